"""A job that becomes inexact in mid-run, or a host that computes wrong gradients, stops the run with a remedy."""

import re
import signal
from contextlib import ExitStack, suppress
from pathlib import Path

import psutil
import pytest

from tests.support.harness import JOBS, Command, Event, bits_of, sets, unbroken
from unbroken.checkpoint.catalog import saved_steps
from unbroken.checkpoint.store import open_store

JOB, START = JOBS / "late.py", 150
TOKEN = {"UNBROKEN_TOKEN": "the secret of a test"}


def train(directory: Path, *flags: object, command: str = "run", env: dict[str, str] | None = None) -> Command:
    return Command(command, JOB, "--dir", directory, "--json", "--save-every", 10, *flags, env=TOKEN | (env or {}))


def remedy(failure: Event, directory: Path, first_wrong: int) -> int:
    """The checkpoint that the message names, which must be there and from before the first wrong step."""
    first, last = failure["in_doubt"]
    assert first <= first_wrong <= last and f"steps {first} to {last}" in failure["message"]
    (step,) = map(int, re.findall(r"--from-save (\d+)", failure["message"]))
    assert step < first and step in (0, *saved_steps(open_store(str(directory))))
    return step


@pytest.mark.parametrize(
    ("trap", "flags", "culprit", "first_wrong"),
    [
        ("generator", ["--workers", 4, "--stages", 2], "layer 1 (Mixer)", START),
        ("global", ["--workers", 1], "layer 1 (Mixer)", START),
        (
            "data set",
            ["--workers", 2],
            ("layer 0 (Mixer) or the data set", "layer 2 (Mixer), the loss or the data set"),
            START,
        ),
        ("auxiliary loss", ["--workers", 3, "--stages", 3], "layer 2 (Mixer)", START),
        ("attribute", ["--workers", 3, "--stages", 3], "layer 2 (Mixer) with the loss can tell", START),
        ("optimizer", ["--workers", 2], "the update of layer", 121),
    ],
)
def test_a_job_that_becomes_inexact_is_stopped_within_100_steps(
    tmp_path: Path, trap: str, flags: list[object], culprit: str | tuple[str, ...], first_wrong: int
) -> None:
    with train(tmp_path, *flags, *sets(trap=trap)) as command:
        (failure,) = command.wait(1).all("failed")
    assert any(name in failure["message"] for name in ([culprit] if isinstance(culprit, str) else culprit))
    assert failure["message"] in command.errors
    assert first_wrong - 1 <= max(command.bits()) < first_wrong + 100
    remedy(failure, tmp_path, first_wrong)
    assert re.search(r"FAIL +The run is exact.*\n.*in doubt", unbroken("verify", tmp_path, status=1).output)
    assert "--from-save" in unbroken("export", tmp_path, tmp_path / "out", status=2).errors


def test_a_data_set_that_depends_on_its_past_is_stopped_although_a_server_may_change_its_examples(
    tmp_path: Path,
) -> None:
    with train(tmp_path, "--workers", 1, *sets(trap="data set", served=True)) as command:
        (failure,) = command.wait(1).all("failed")
    assert "the data set (unless its server" in failure["message"] and max(command.bits()) < START + 100
    remedy(failure, tmp_path, START)


def test_an_optimizer_that_begins_to_look_across_layers_is_refused_before_that_step_counts(tmp_path: Path) -> None:
    with train(tmp_path, "--workers", 1, *sets(trap="common norm")) as command:
        (failure,) = command.wait(2).all("failed")
    assert re.search(r"of layer \d .* at step 121, .* values of (other|different) layers", failure["message"])
    assert max(command.bits()) == 120
    unbroken("verify", tmp_path)


def test_a_cache_that_a_rare_input_changes_stops_even_a_short_run_on_one_worker(tmp_path: Path) -> None:
    command = unbroken("run", JOBS / "rescaled_table.py", "--dir", tmp_path, "--json", "--workers", 1, status=1)
    assert "layer 1 (Table)" in command.errors and "--from-save 0" in command.errors and not command.all("finished")


def test_a_host_with_wrong_gradients_is_found_and_the_run_recovers_as_the_message_says(tmp_path: Path) -> None:
    """The faulty host's own checker agrees with it, so only another host can tell."""
    run, start = tmp_path / "run", 260
    job = sets(trap="host", start=start, steps=start + 200)
    with ExitStack() as hosts:
        first = hosts.enter_context(train(run, *job, "--stages", 3))
        flags = (*job, "--stages", 3, "--etcd", first.wait_for("started")["etcd"])
        faulty = hosts.enter_context(train(run, *flags, command="join", env={"FAULTY_HOST": "1"}))
        sound = hosts.enter_context(train(run, *flags, command="join"))
        workers = first.wait_for("layout")["workers"]
        children = {child.pid for child in psutil.Process(faulty.process.pid).children()}
        failure = first.wait_for("failed")
        for host in (first, faulty, sound):
            host.wait(1)
    (culprit,) = (worker["id"] for worker in workers if worker["pid"] in children)
    assert culprit in failure["message"] and "computes wrongly" in failure["message"]
    step = remedy(failure, run, start)
    assert step > 0

    for refused in ([], ["--from-save", max(saved_steps(open_store(str(run))))]):
        with train(run, *job, *refused) as command:
            assert f"--from-save {step}" in command.wait(2).errors
    with train(run, *job, "--from-save", step) as resumed:
        resumed.wait()
    reference = unbroken("reference", JOB, "--dir", tmp_path / "reference", "--json", *job).bits()
    assert bits_of(unbroken("history", run).events) == reference
    assert "ok    The run is exact" in unbroken("verify", run, "--against", tmp_path / "reference").output


def test_training_survives_the_loss_of_its_checker_and_a_later_fault_is_still_found(tmp_path: Path) -> None:
    with train(tmp_path, "--workers", 2, *sets(trap="generator", start=700, steps=1000)) as command:
        for step, harm in ((20, signal.SIGKILL), (200, signal.SIGSTOP)):
            command.wait_for("step", lambda event, step=step: event["step"] >= step)
            for child in psutil.Process(command.process.pid).children():
                with suppress(psutil.Error):
                    if child.name() == "ub-checker":
                        child.send_signal(harm)
        (failure,) = command.wait(1).all("failed")
    assert not command.all("evicted") and 699 <= max(command.bits()) < 800
    remedy(failure, tmp_path, 700)


def test_verify_does_not_call_a_run_exact_that_it_has_not_compared(tmp_path: Path) -> None:
    unbroken("reference", JOB, "--dir", tmp_path, *sets(steps=3))
    output = unbroken("verify", tmp_path).output
    assert "The run is exact" not in output and "3 steps were not compared" in output
