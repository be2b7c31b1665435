"""Checkpoints are complete, and a resume is exact or refused. All with real processes and a real S3 server."""

import json
import os
import shutil
import signal
import subprocess
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

import pytest

from tests.support.checkpoint_runs import JOB, assert_exact, last, run, start, step_on
from tests.support.clusters import cluster
from tests.support.fault_trial import Trial
from tests.support.harness import PATIENCE, Command, unbroken
from tests.support.servers import S3Server, eventually
from unbroken.checkpoint.catalog import read_manifest, saved_steps
from unbroken.checkpoint.manifest import manifest_path
from unbroken.checkpoint.store import Store, open_store
from unbroken.comm.settings import KEPT
from unbroken.observe.promises import Promise
from unbroken.observe.status import status
from unbroken.observe.verify import verify


@pytest.fixture
def s3(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Iterator[S3Server]:
    with S3Server(tmp_path / "s3") as server:
        server.use(monkeypatch)
        yield server


@pytest.fixture(params=["directory", "s3"])
def place(request: pytest.FixtureRequest, tmp_path: Path) -> str:
    """A --dir of each kind."""
    return request.getfixturevalue("s3").location("a/run") if request.param == "s3" else str(tmp_path / "run")


def strays(store: Store) -> set[str]:
    """Files that belong to no checkpoint."""
    steps = saved_steps(store)
    shards = {shard.path for step in steps for shard in read_manifest(store, step).shards}
    return set(store.list("saves")) - shards - set(map(manifest_path, steps))


def kill_during_a_checkpoint(command: Command, store: Store, trial: Trial) -> None:
    """One writer is held between the upload of its shard and its report of that, so no manifest can follow."""
    trial.arm("saving", "sleep", PATIENCE).fired()
    command.signal_all(signal.SIGKILL)
    command.wait(-signal.SIGKILL)
    files = store.list("saves")
    assert max(files).endswith(".safetensors") and f"{max(files).rpartition('/')[0]}/manifest.json" not in files


def test_a_run_killed_during_a_checkpoint_resumes_on_other_workers_and_stages(
    place: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    store, trial = open_store(place), Trial(tmp_path)
    trial.hurry()
    with monkeypatch.context() as patch:
        patch.setenv("TRAPS", trial.environment["TRAPS"])
        first = start(place, "--workers", 4, "--stages", 2, "--max-stages", 2, "--save-every", 1)
    with first:
        first.wait_for("saved", lambda event: event["step"] >= 5)
        assert status(place).live and verify(place).ok
        assert "A run is using" in run(place, status=2).errors
        kill_during_a_checkpoint(first, store, trial)
    assert verify(place).ok and status(place).state == "dead"
    manifest = read_manifest(store, saved_steps(store)[-1])
    names = [name for shard in manifest.shards for tensors in shard.tensors.values() for name in tensors]
    writers = {shard.path.rpartition("-")[0] for shard in manifest.shards}  # The tied weight has shards of its own.
    assert len(writers) == 4 and len(names) == len(set(names)), "each replica writes a share of its own"

    steps = last(first, "step") + 12
    second = run(place, "--workers", 3, "--stages", 3, "--save-every", 2, steps=steps)
    assert second.all("started")[0]["from_step"] == last(second, "restored") >= last(first, "saved")
    assert len(saved_steps(store)) == KEPT and strays(store) == set()

    again = run(place, steps=steps)
    assert again.all("step") == [] and again.all("finished")[0]["hash"] == second.all("finished")[0]["hash"]
    further = run(place, "--workers", 2, steps=steps + 3)
    assert sorted(further.bits()) == [steps + 1, steps + 2, steps + 3]
    assert_exact(place, tmp_path, first, second, further)
    unbroken("export", place, tmp_path / "out")
    assert os.listdir(tmp_path / "out") == ["model.safetensors"]


def flipped(data: bytes) -> bytes:
    return data[:-9] + bytes([data[-9] ^ 1]) + data[-8:]


HARMS: dict[str, Callable[[bytes], bytes | None]] = {
    "flipped": flipped,
    "truncated": lambda data: data[: len(data) // 2],
    "missing": lambda _: None,
}


@contextmanager
def harmed(store: Store, path: str, harm: str) -> Iterator[None]:
    whole = store.get(path)
    assert whole
    data = HARMS[harm](whole)
    store.delete(path) if data is None else store.put(path, data)
    yield
    store.put(path, whole)


@pytest.mark.parametrize("victim", ["shard", "manifest"])
def test_damage_is_named_and_only_from_save_goes_back(place: str, victim: str, tmp_path: Path) -> None:
    store = open_store(place)
    first = run(place, "--workers", 2, "--save-every", 3, steps=12)
    older = saved_steps(store)[-2]
    path = read_manifest(store, 12).shards[-1].path if victim == "shard" else manifest_path(12)
    cases = list(zip(HARMS, (15, 12, 15), strict=True))  # With 12 steps, the run has finished already.
    for harm, steps in cases[2:] if "://" in place else cases:  # Only absence looks different on S3.
        with harmed(store, path, harm):
            refused = run(place, "--workers", 2, status=1, steps=steps)
            assert path in refused.errors and "--from-save" in refused.errors and "Traceback" not in refused.errors
            assert refused.all("step") == refused.all("restored") == refused.all("finished") == []
            assert path in str(verify(place).findings[Promise.CHECKPOINTS])
    with harmed(store, path, "flipped"):
        assert path in unbroken("export", place, tmp_path / "out", status=1).errors
        assert not list((tmp_path / "out").glob("*"))
    store.delete(path)
    assert f"{older}, 12]" in run(place, "--from-save", 13, status=2, steps=15).errors
    back = run(place, "--from-save", older, "--save-every", 3, steps=15)
    assert last(back, "restored") == older and min(back.bits()) == older + 1
    assert_exact(place, tmp_path, first, back)


def outlasts(command: Command, begin: Callable[[], object], end: Callable[[], object]) -> None:
    """While the store is in trouble, training goes on with a warning, and nothing is called saved."""
    command.wait_for("saved", since=len(command.events))
    since = len(command.events)
    begin()
    began, heard = time.time(), len(command.events)
    step_on(command, 20)
    warning = command.wait_for("warning", lambda event: "checkpoint" in event["message"].lower(), since)
    step_on(command, 10)
    # The checkpoint in the warning may be of an earlier step, and must not be reported either.
    assert "saved" not in {event["event"] for event in command.events[max(heard, command.events.index(warning)) :]}
    # A checkpoint from before the trouble may be reported late. One of a step that ended later cannot exist.
    assert last(command, "saved") < next(event["step"] for event in command.all("step") if event["time"] > began)
    reached = last(command, "step")
    end()
    command.wait_for("saved", lambda event: event["step"] >= reached)


def stop(command: Command) -> None:
    command.process.terminate()
    command.wait(128 + signal.SIGTERM)
    assert last(command, "saved") == last(command, "step")


@pytest.mark.parametrize("trouble", ["frozen", "away"])
def test_training_outlasts_trouble_with_s3(s3: S3Server, trouble: str, tmp_path: Path) -> None:
    with start(s3.location("run"), "--workers", 2, "--save-every", 2) as command:
        outlasts(command, *((s3.freeze, s3.thaw) if trouble == "frozen" else (s3.stop, s3.start)))
        stop(command)
    assert command.all("evicted") == []
    assert_exact(s3.location("run"), tmp_path, command)


def test_training_outlasts_a_directory_that_is_away_and_a_coordinator_that_dies_meanwhile(tmp_path: Path) -> None:
    directory, elsewhere = tmp_path / "run", tmp_path / "elsewhere"

    def leave() -> None:
        directory.rename(elsewhere)
        step_on(command, 5)
        since = len(command.events)
        os.kill(command.all("layout")[-1]["coordinator"]["pid"], signal.SIGKILL)
        command.wait_for("layout", since=since)

    with start(directory, "--workers", 2, "--save-every", 2) as command:
        outlasts(command, leave, lambda: elsewhere.rename(directory))
        stop(command)
    assert_exact(directory, tmp_path, command)


@pytest.fixture
def small_disk(tmp_path: Path) -> Iterator[Path]:
    disk = tmp_path / "disk"
    disk.mkdir()
    if subprocess.run(["mount", "-t", "tmpfs", "-o", "size=16m", "tmpfs", disk], capture_output=True).returncode:
        pytest.skip("mounting a small disk needs root")
    yield disk
    subprocess.run(["umount", "--lazy", disk], check=True)


def test_training_outlasts_a_full_disk(small_disk: Path, tmp_path: Path) -> None:
    def fill() -> None:
        """Fills the disk repeatedly, since a checkpoint that was under way frees the room of an old one."""
        for _ in range(3):
            with suppress(OSError), (small_disk / "filler").open("ab", buffering=0) as filler:
                while filler.write(bytes(4096)):
                    pass
            step_on(command, 5)
        step_on(command, 20)  # The growing logs take what room is left.

    with start(small_disk / "run", "--workers", 2, "--save-every", 2) as command:
        outlasts(command, fill, (small_disk / "filler").unlink)
        assert "No space left" in json.dumps(command.all("warning"))
        stop(command)
    assert_exact(small_disk / "run", tmp_path, command)


def test_a_stop_while_the_store_is_away_says_that_nothing_was_saved(tmp_path: Path) -> None:
    directory = tmp_path / "run"
    with start(directory, "--workers", 2, "--save-every", 2, "--stop-timeout", 1) as first:
        first.wait_for("saved")
        directory.rename(tmp_path / "elsewhere")
        step_on(first, 20)
        first.process.terminate()
        first.wait(128 + signal.SIGTERM)
    assert "--stop-timeout" in json.dumps(first.all("warning")) and last(first, "saved") < last(first, "step")
    (tmp_path / "elsewhere").rename(directory)
    second = run(directory, steps=last(first, "step"))
    assert last(second, "restored") >= last(first, "saved")
    assert_exact(directory, tmp_path, first, second)


def test_another_job_is_refused_on_resume_and_on_join_and_told_what_differs(tmp_path: Path) -> None:
    directory, text, edited = tmp_path / "run", tmp_path / "text", tmp_path / "edited.py"
    text.write_bytes(b"other words")
    edited.write_text(JOB.read_text().replace("GAIN = 1.0", "GAIN = 0.5"))

    def refusal(*flags: object, **arguments: object) -> str:
        refused = run(directory, *flags, status=2, **arguments)
        assert "Traceback" not in refused.errors and refused.all("step") == []
        return refused.errors

    with start(directory) as first:
        join = ("--etcd", first.wait_for("started")["etcd"])
        step_on(first)
        assert "the data set differs" in refusal(*join, command="join", text=str(text))
        assert "layer 1 (Block) computes something else" in refusal(*join, command="join", job=edited)
        assert "--arithmetic is native in the run" in refusal(*join, "--arithmetic", "portable", command="join")
        assert "steps is 1000000 in the live run" in refusal(*join, command="join", steps=10**7)
        stop(first)
    assert {len(layout["workers"]) for layout in first.all("layout")} == {1}
    assert "seed is 0 in the run and 1 here" in refusal(seed=1)
    assert "the length of the data set is 50 in the run and 51 here" in refusal(size=51)
    assert "the optimizer of layer" in refusal(rate=0.02)
    assert "steps can only rise" in refusal(steps=1)
    with harmed(open_store(str(directory)), "run.json", "missing"):
        assert "run.json is missing" in run(directory, status=1, seed=1, steps=last(first, "saved")).errors
    moved = Path(shutil.copy(JOB, tmp_path / "moved.py"))
    second = run(directory, job=moved, steps=last(first, "saved") + 2)
    assert_exact(directory, tmp_path, first, second)


@pytest.mark.parametrize("what", ["job", "data"])
def test_no_worker_starts_from_files_that_were_edited_under_the_run(what: str, tmp_path: Path) -> None:
    directory, job, text = tmp_path / "run", Path(shutil.copy(JOB, tmp_path / "job.py")), tmp_path / "text"
    text.write_bytes(b"keepsake")
    victim, old, new = (job, "GAIN = 1.0", "GAIN = 0.5") if what == "job" else (text, "keepsake", "souvenir")
    with start(directory, "--workers", 2, job=job, text=str(text)) as command:
        layout = command.wait_for("layout", lambda event: len(event["workers"]) == 2)
        original = victim.read_text()
        victim.write_text(original.replace(old, new))
        step_on(command)
        os.kill(layout["workers"][0]["pid"], signal.SIGKILL)
        since = command.events.index(command.wait_for("evicted"))

        def joined(event: dict[str, list[object]]) -> bool:
            return len(event.get("workers", ())) == 2

        eventually(lambda: "cannot start" in command.errors or any(map(joined, command.events[since:])), "a restart")
        assert not any(map(joined, command.events[since:]))
        victim.write_text(original + "# A harmless edit.\n" * (what == "job"))
        command.wait_for("layout", joined, since)
        step_on(command)
        stop(command)
    assert_exact(directory, tmp_path, command)


@pytest.mark.parametrize("barred", [0, 1], ids=["the coordinator's", "another"])
def test_one_host_that_cannot_write_holds_up_no_checkpoint(tmp_path: Path, barred: int) -> None:
    def writers_of_a_new_checkpoint() -> set[str]:
        reached = last(watcher, "step")
        watcher.wait_for("saved", lambda event: event["step"] > reached)
        shards = read_manifest(open_store(str(c.trial.directory)), last(watcher, "saved")).shards
        return {w["host"] for w in c.layout["workers"] if any(w["id"] in shard.path for shard in shards)}

    with cluster(tmp_path, [1, 1], "--max-stages", 1, "--save-every", 3) as c:
        watcher = c.hosts[1 - barred]
        (door := tmp_path / f"door{barred}").unlink()
        watcher.wait_for("warning", lambda event: "cannot write to the store" in event["message"])
        assert writers_of_a_new_checkpoint() == {f"host{1 - barred}"}
        door.symlink_to(tmp_path)
        eventually(lambda: len(writers_of_a_new_checkpoint()) == 2, "both hosts to write")
        assert watcher.all("evicted") == []


def test_checkpoints_go_on_if_the_only_writer_s_host_loses_the_store_while_another_lacks_it_too(tmp_path: Path) -> None:
    """A new host that has the store could be a copy, so it waits until one member has it again."""
    with cluster(tmp_path, [1, 1], "--max-stages", 1, "--save-every", 3) as c:
        watcher, doors = c.hosts[1], [tmp_path / f"door{host}" for host in range(3)]
        doors[1].unlink()
        watcher.wait_for("warning", lambda event: "Peer replicas write those shards" in event["message"])
        # The coordinator's host writes a checkpoint alone, and loses the store before it can write the manifest.
        c.trial.arm("saving", "unlink", str(doors[0]), only=c.pid(0)).fired()
        watcher.wait_for("warning", lambda event: "Checkpoints and restores are delayed" in event["message"])
        doors[2].symlink_to(tmp_path)
        etcd = watcher.wait_for("started")["etcd"]
        c.hosts.append(c.trial.join(etcd, 1, "--dir", doors[2] / "run", prefix=c.network.prefix(2)))
        c.hosts[2].wait_for("warning", lambda event: "cannot read the store" in event["message"])
        assert c.hosts[2].all("started") == watcher.all("restored") == []
        doors[1].symlink_to(tmp_path)  # The coordinator's host still lacks it.
        c.hosts[2].wait_for("started")
        doors[1].unlink()
        reached = last(watcher, "step")
        watcher.wait_for("saved", lambda event: event["step"] > reached)
        for door in doors[:2]:
            door.symlink_to(tmp_path)
