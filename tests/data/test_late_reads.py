"""No step counts on an edit of a file that only a few passes read, or of an example on a server."""

from collections.abc import Callable, Iterator
from functools import partial
from http.server import SimpleHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import pytest

from tests.support.harness import JOBS, Command, sets, unbroken
from tests.support.open_bugs import expect, open_bug
from tests.support.servers import S3Server
from unbroken.checkpoint.store import open_store
from unbroken.comm.system import REAL_SYSTEM
from unbroken.data import TokenShards
from unbroken.data.unpinned import UnpinnedReads, connections

JOB = JOBS / "late_reads.py"


def line(top: Path) -> tuple[object, ...]:
    return "run", JOB, "--dir", top / "run", "--json", "--workers", 2, "--call-timeout", 600, "--deadline", 60


def run_with_an_edit(top: Path, edit: Callable[[], object], status: int, *words: object, **variables: str) -> Command:
    """The edit comes in step 8."""
    (top / "hold").touch()
    with Command(*line(top), *words, env={"TOP": str(top)} | variables) as run:
        run.wait_for("step", lambda event: event["step"] == 7)
        edit()
        (top / "hold").unlink()
        run.wait(status)
    return run


def test_an_edited_file_of_a_few_passes_stops_the_run_and_its_resume(tmp_path: Path) -> None:
    (table := tmp_path / "table").write_bytes(b"\1")
    variables = {"TOP": str(tmp_path)}
    right = unbroken("reference", JOB, "--dir", tmp_path / "reference", "--json", env=variables).bits()
    run = run_with_an_edit(tmp_path, partial(table.write_bytes, b"\2"), 2)
    assert "table (which a layer or the loss reads) does not have" in run.errors and max(run.bits()) == 10
    table.write_text("7")
    resumed = unbroken(*line(tmp_path), env=variables, status=2)
    assert "table (which" in resumed.errors and not resumed.all("layout")
    table.write_bytes(b"\1")
    assert unbroken(*line(tmp_path), env=variables).bits()[12] == right[12]


def test_a_file_that_only_steers_a_layer_s_printing_may_be_edited(tmp_path: Path) -> None:
    (tmp_path / "table").write_text("1")
    (verbose := tmp_path / "verbose").write_text("a little")
    assert max(run_with_an_edit(tmp_path, partial(verbose.write_text, "a lot"), 0).bits()) == 12


def test_a_short_text_that_is_edited_during_the_run_stops_it(tmp_path: Path) -> None:
    (table := tmp_path / "table").write_text("1")
    assert "table (which" in run_with_an_edit(tmp_path, partial(table.write_text, "2"), 2).errors


@pytest.fixture
def served(tmp_path: Path) -> Iterator[dict[str, str]]:
    """The job's variables, for examples from a server."""
    for file in ("table", *range(8)):
        (tmp_path / str(file)).write_text("1")
    with ThreadingHTTPServer(("127.0.0.1", 0), partial(SimpleHTTPRequestHandler, directory=tmp_path)) as server:
        REAL_SYSTEM.start("server", server.serve_forever)
        yield {"TOP": str(tmp_path), "SERVER": f"http://127.0.0.1:{server.server_port}"}
        server.shutdown()


def test_a_pin_needs_no_lone_example_and_no_file_of_a_past_step(served: dict[str, str], tmp_path: Path) -> None:
    (file := tmp_path / "warm-up").write_text("1")
    assert max(run_with_an_edit(tmp_path, file.unlink, 0, *sets(paired=True), WARM_UP=str(file), **served).bits()) == 12


@pytest.mark.parametrize(("mixed", "name"), [(False, "example 7 "), (True, "example 1 of source 2 ")])
def test_an_edited_example_on_a_server_stops_the_run(
    mixed: bool, name: str, served: dict[str, str], tmp_path: Path
) -> None:
    (edited := tmp_path / "edited").write_text("2")
    right = unbroken("reference", JOB, "--dir", tmp_path / "alone", "--json", *sets(mixed=mixed), env=served)
    edit = partial(edited.rename, tmp_path / "7")
    run = run_with_an_edit(tmp_path, edit, 2, *sets(mixed=mixed), PROMPT_CHECKS="1", **served)
    assert f"{name}does not have" in run.errors and run.bits().items() <= right.bits().items()


@pytest.mark.parametrize(("command", "first"), [("run", 1), ("run", 7), ("reference", 7)])
def test_no_step_counts_with_served_examples_unless_they_are_declared(
    served: dict[str, str], tmp_path: Path, command: str, first: int
) -> None:
    """No pin could cover example 0, which asks for the step. The server is first asked in step `first`."""
    words, variables = line(tmp_path)[1 : None if command == "run" else 5], served | {"SERVED_FROM": str(first)}
    (job := tmp_path / "job.py").write_text(JOB.read_text().replace('unpinned=["examples"],', ""))
    refused = unbroken(command, job, *words[1:], env=variables, status=2)
    assert 'add `unpinned=["examples"]` to the Job' in refused.errors and max(refused.bits(), default=0) == first - 1
    if command == "run" and first > 1:
        job.write_text(JOB.read_text())
        resumed = unbroken(command, job, *words[1:], env=variables)
        right = unbroken("reference", job, "--dir", tmp_path / "alone", "--json", env=variables)
        assert refused.bits() | resumed.bits() == right.bits()


def test_a_spot_check_that_is_first_to_get_an_edited_example_blames_no_worker(
    served: dict[str, str], tmp_path: Path
) -> None:
    """In the first epoch, nothing tells that edit from a data set that depends on its earlier loads."""
    (tmp_path / "edit at a spot check").write_text("2")
    run = unbroken(*line(tmp_path), "--workers", 1, *sets(steps=4), env=served, status=1)
    assert "the data set (unless its server has just changed an example)" in run.errors
    assert not run.all("evicted") and not run.all("finished")


@open_bug("served-edit-is-blamed-on-the-job")
def test_a_spot_check_that_is_first_to_get_an_edited_example_names_it(served: dict[str, str], tmp_path: Path) -> None:
    (tmp_path / "edit at a spot check").write_text("2")
    run = unbroken(*line(tmp_path), "--workers", 1, *sets(steps=4), env=served, status=None)
    expect(run.process.returncode == 2 and "the copy of example" in run.errors, run.errors)


def test_token_shards_on_s3_are_not_taken_for_unpinned_reads(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    with S3Server(tmp_path / "s3") as s3:
        s3.use(monkeypatch)
        open_store(location := s3.location("tokens")).put("0.bin", bytes(4096))
        reads = UnpinnedReads(connections())
        shards = TokenShards(f"{location}/*.bin", 8, "uint16")
        with reads.loading():
            shards[0]
        assert not reads.any_beside(())
