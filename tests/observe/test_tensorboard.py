"""TensorBoard's series reader finds each point once, whatever failures occurred and however many writers raced."""

import os
import signal
import subprocess
import sys
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy
import pytest
from tensorboard.backend.event_processing.event_accumulator import EventAccumulator

from tests.support.harness import JOBS, Command, bits_of, sets, unbroken
from tests.support.servers import S3Server
from unbroken.checkpoint.records.logs import history_log
from unbroken.checkpoint.store import open_store
from unbroken.events import Evaluated, Evicted, SetResult, Stepped
from unbroken.observe.scalars import scalars_of
from unbroken.observe.tensorboard import FOLDER, update_event_files
from unbroken.observe.totals import Totals

JOB = JOBS / "varied.py"


@pytest.fixture(params=["directory", "s3"])
def location(request: pytest.FixtureRequest, tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Iterator[str]:
    if request.param == "directory":
        yield str(tmp_path / "run")
        return
    with S3Server(tmp_path / "s3") as s3:
        for name, value in s3.env.items():
            monkeypatch.setenv(name, value)
        yield s3.location("run")


def read_back(location: str, copy: Path) -> dict[str, list[tuple[int, float]]]:
    store = open_store(location)
    (copy / FOLDER).mkdir(parents=True, exist_ok=True)
    for path in store.list(FOLDER):
        (copy / path).write_bytes(store.get(path))
    # Otherwise the reader itself would hide points that go back.
    reader = EventAccumulator(str(copy / FOLDER), {"scalars": 0}, purge_orphaned_data=False).Reload()
    return {tag: [(point.step, point.value) for point in reader.Scalars(tag)] for tag in reader.Tags()["scalars"]}


def test_no_gap_or_double_point_through_failovers_a_restore_and_a_resume(location: str, tmp_path: Path) -> None:
    words = ("run", JOB, "--dir", location, "--json", "--tensorboard", "--workers", 2, "--stages", 2)
    with Command(*words, "--save-every", 20, *sets(steps=10**6, every=7)) as first, ThreadPoolExecutor(3) as writers:

        def kill(pid: int, awaited: str) -> None:
            assert min(writers.map(lambda _: update_event_files(open_store(location)), range(3))) > 0  # They race.
            since, furthest = len(first.events), max(first.bits())
            os.kill(pid, signal.SIGKILL)
            since = first.events.index(first.wait_for(awaited, since=since))
            first.wait_for("saved", lambda event: event["step"] > furthest, since)

        first.wait_for("saved")
        for _ in range(2):
            kill(first.all("layout")[-1]["coordinator"]["pid"], "layout")
        kill(first.all("layout")[-1]["workers"][0]["pid"], "restored")
        update_event_files(open_store(location))
    steps = max(first.bits()) + 50
    second = unbroken(*words, "--save-every", 20, *sets(steps=steps, every=7))
    assert second.errors == ""
    bits, points = bits_of(first.events + second.events), read_back(location, tmp_path / "copy")
    for tag, field in (("train/loss", 0), ("train/grad_norm", 1)):
        assert points[tag] == [(step, float(numpy.float32(bits[step][field]))) for step in range(1, steps + 1)]
    scores = {e["step"]: float(numpy.float32(e["loss"])) for e in first.all("evaluated") + second.all("evaluated")}
    assert points.pop("eval/loss") == [(step, scores[step]) for step in (*range(0, steps, 7), steps)]
    checkpoints = [step for step, _ in points.pop("checkpoint/step")]
    assert checkpoints == [step for step, _ in points.pop("checkpoint/seconds_between")] == sorted(set(checkpoints))
    assert checkpoints[-1] == steps and {event["step"] for event in second.all("saved")} <= set(checkpoints)
    assert {tag.partition("/")[0] for tag in points} == {"train", "throughput", "membership", "checkpoint"}
    assert all([step for step, _ in series] == list(range(1, steps + 1)) for series in points.values())
    assert points["membership/failovers"][-1][1] >= 2 and points["checkpoint/restores"][-1][1] >= 1
    files = open_store(location).list(FOLDER)
    assert f"reaches step {steps}" in unbroken("tensorboard", location).output
    assert len(files) >= 5 and open_store(location).list(FOLDER) == files


def test_a_missing_extra_gets_one_sentence(tmp_path: Path) -> None:
    without = "import sys; sys.modules['tensorboard'] = None; from unbroken.cli.main import main; main()"
    for words in (["run", JOB, "--tensorboard", "--dir"], ["tensorboard"]):
        done = subprocess.run([sys.executable, "-c", without, *words, tmp_path], capture_output=True, text=True)
        (complaint,) = done.stderr.splitlines()
        assert done.returncode == 2 and "pip install 'unbroken[tensorboard]'" in complaint


def test_an_eviction_that_two_coordinators_have_recorded_counts_once(tmp_path: Path) -> None:
    store = open_store(str(tmp_path))
    for step, key in enumerate(["a.0", "a.0", "b.1"], 1):
        log = history_log(store, step << 40)
        log.append(Evicted(step, "w", "silent", key))
        log.append(Stepped(step, step, 1.0, 1.0, 1, "hash", 0.1))
        log.flush()
        update_event_files(store)
    assert read_back(str(tmp_path), tmp_path / "copy")["membership/evictions"] == [(1, 1), (2, 1), (3, 2)]


def test_a_set_that_a_resume_adds_gets_its_first_point_and_no_other_is_repeated() -> None:
    def evaluated(step: int, *names: str) -> Evaluated:
        return Evaluated(1.0, step, 0.5, 2, sets=tuple(SetResult(0.5, 1, {}, name) for name in names))

    totals = Totals()
    events = evaluated(10, "web"), *[evaluated(10, "web", "code")] * 2, evaluated(20, "web", "code")
    tags = [list(scalars_of(event, totals)) for event in events]
    assert tags == [["eval/web/loss"], ["eval/code/loss"], [], ["eval/web/loss", "eval/code/loss"]]
