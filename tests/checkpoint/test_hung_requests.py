"""One request to the store hangs while all others are answered. A store that is merely slow must still work."""

import math
import os
from collections.abc import Callable
from pathlib import Path
from typing import Any

import pytest

from tests.simulation.system import SimulatedSystem
from tests.simulation.world import Process, Thread, World
from tests.support.fault_trial import Trial, settled
from tests.support.servers import eventually
from unbroken.checkpoint.store import NoRoom, StoreError
from unbroken.checkpoint.store.timeouts import MAX_READS, ReadThreads, RepeatingStore, StoreWatchdog

LIMIT = 10.0
SHARD = "saves/a.safetensors"


class Timed:
    """A store in simulated time. Its requests take the given seconds in turn, and all later ones take the last."""

    def __init__(self, *seconds: float, **options: Any) -> None:
        self.world, self.seconds, self.requests = World(0, verbose=False), list(seconds), 0
        self._process = Process(self.world, "client", "host")
        self.threads = ReadThreads(SimulatedSystem(self._process))
        self.store = RepeatingStore(self, LIMIT, threads=self.threads, **options)

    def request(self, *_: object) -> None:
        self.requests += 1
        self.world.sleep(self.seconds.pop(0) if len(self.seconds) > 1 else self.seconds[0])

    get = put = create = delete = list = request

    def time(self, work: Callable[[], object]) -> float:
        began, ended = self.world.now, []
        Thread(self._process, lambda: ended.append(work()))
        while not ended:
            self.world.advance()
        return self.world.now - began


@pytest.mark.parametrize("request_", [("get",), ("put", b""), ("create", b""), ("delete",), ("list",)], ids=str)
def test_a_request_that_hangs_is_repeated_and_does_not_raise_the_limit(request_: tuple[Any, ...]) -> None:
    timed = Timed(1000, 0.1, math.inf, 0.1)
    for _ in range(2):
        assert LIMIT < timed.time(lambda: getattr(timed.store, request_[0])("a", *request_[1:])) < LIMIT + 1
        timed.time(lambda: timed.world.sleep(2000))


def test_a_repeated_write_says_so_since_the_first_may_still_arrive() -> None:
    timed, answers = Timed(math.inf, 0.1), []
    timed.time(lambda: answers.extend(timed.store.put("a", b"") for _ in range(2)))
    assert answers == [True, None]


def test_a_large_shard_gets_longer() -> None:
    timed = Timed(100)
    timed.time(lambda: (timed.store.put(SHARD, bytes(100 << 20)), timed.store.get(SHARD, 100 << 20)))
    assert timed.requests == 2


def test_a_slow_store_loses_no_request_and_soon_gets_no_more_repeats() -> None:
    timed = Timed(300, on_overdue=lambda *_: None)
    assert timed.time(lambda: timed.store.put("a", b"")) == pytest.approx(300)
    before = timed.requests
    timed.time(lambda: timed.store.put("b", b""))
    assert timed.requests == before + 1


def test_a_caller_that_gives_up_gets_through_a_slow_store_at_last() -> None:
    timed = Timed(100)

    def read() -> None:
        for _ in range(2):
            with pytest.raises(StoreError, match="to read a for"):
                timed.store.get("a")
        timed.store.get("a")

    assert timed.time(read) < 300


def test_a_store_that_stays_slow_is_called_silent_only_at_first() -> None:
    timed, barks = Timed(1.2 * LIMIT), list[float]()
    watchdog = StoreWatchdog(timed, LIMIT, lambda _, silence: barks.append(silence), timed.threads)

    def barks_at(seconds: float) -> bool:
        def work() -> None:
            with watchdog.watching():
                timed.world.sleep(seconds)

        barks.clear()
        timed.time(work)
        return bool(barks)

    assert [barks_at(5 * LIMIT) for _ in range(3)] == [True, False, False]
    timed.time(lambda: timed.world.sleep(2 * LIMIT))
    timed.seconds = [math.inf]
    assert not barks_at(0.1) and barks_at(1.5 * LIMIT), "once the store is quick again, so is the watchdog"


class Cramped(Timed):
    """It has no room for a write while another is under way."""

    is_writing = False

    def put(self, *_: object) -> None:
        if self.is_writing:
            raise NoRoom("No space left on device.")
        self.is_writing = True
        self.request()
        self.is_writing = False


def test_a_slow_write_is_not_failed_by_the_refusal_of_its_repeat() -> None:
    timed = Cramped(3 * LIMIT)
    assert timed.time(lambda: timed.store.put("a", b"")) == pytest.approx(3 * LIMIT)


def test_the_refusal_is_reported_if_the_first_request_hangs() -> None:
    timed = Cramped(math.inf, on_overdue=lambda *_: None)

    def write() -> None:
        with pytest.raises(NoRoom):
            timed.store.put("a", b"")

    assert timed.time(write) < 5 * LIMIT


def test_a_mount_that_is_replaced_is_used_however_many_requests_hang_in_the_old_one() -> None:
    timed = Timed(*[math.inf] * MAX_READS, 0.1)
    assert all(timed.threads.start(timed.request) for _ in range(MAX_READS))
    assert timed.threads.start(timed.request) is None
    assert timed.time(lambda: timed.store.get("a")) < 4 * LIMIT
    assert timed.time(lambda: timed.store.get("a")) < 1


def test_a_file_that_hangs_for_good_takes_few_threads_although_others_are_answered() -> None:
    timed, hung = Timed(0.1), []

    def hang() -> None:
        hung.append(timed.world.now)
        timed.world.sleep(math.inf)

    def retry_for_an_hour() -> None:
        while timed.world.now < 3600:
            with pytest.raises(StoreError):
                timed.store.ask("read", "bad", hang)
            timed.store.get("good")

    timed.time(retry_for_an_hour)
    assert len(hung) < 2.5 * MAX_READS
    assert timed.time(lambda: timed.store.get("good")) < 1


HOOK = """
import os, sys, time

def hang(event, arguments):
    reads = event == "open" and isinstance(arguments[2], int) and not arguments[2] & (os.O_WRONLY | os.O_RDWR)
    if reads or event in ("os.link", "os.rename"):
        name = ("read" if reads else "write") + os.path.splitext(str(arguments[0 if reads else 1]))[1]
        if not name.endswith(".json") or str(arguments[0 if reads else 1]).endswith(("manifest.json", "run.json")):
            try:
                os.rmdir(os.path.join({folder!r}, name))
            except OSError:
                return
            while not os.path.exists(os.path.join({folder!r}, "release")):
                time.sleep(0.1)
            os.mkdir(os.path.join({folder!r}, "released"))

sys.addaudithook(hang)
"""


@pytest.fixture
def hangs(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Path:
    """A folder. The first request, of any process, for which it has an entry hangs until it has one named `release`."""
    (folder := tmp_path / "hangs").mkdir()
    (folder / "sitecustomize.py").write_text(HOOK.format(folder=str(folder)))
    monkeypatch.setenv("PYTHONPATH", str(folder), prepend=os.pathsep)
    return folder


@pytest.mark.parametrize("write", ["write.safetensors", "write.json"], ids=["a shard", "a manifest"])
def test_checkpoints_go_on_past_a_write_that_hangs_and_survive_its_arrival(
    tmp_path: Path, hangs: Path, write: str
) -> None:
    with Trial(tmp_path, "--max-stages", 1, "--save-every", 2) as trial:
        run = trial.run(2)
        run.wait_for("saved")
        (hangs / write).mkdir()
        eventually(lambda: not (hangs / write).exists(), "the write to hang")
        saves = len(run.all("saved"))
        eventually(lambda: len(run.all("saved")) > saves + 5, "that checkpoint to be committed and pruned")
        (hangs / "release").touch()
        eventually((hangs / "released").exists, "the write to go on")
        trial.finish(run)
        assert not run.all("evicted")


@pytest.mark.parametrize("read", ["read.safetensors", "read.json"], ids=["a shard", "the run's record"])
def test_a_run_resumes_past_a_read_that_hangs(tmp_path: Path, hangs: Path, read: str) -> None:
    with Trial(tmp_path, "--max-stages", 1) as trial:
        first = trial.run(2)
        settled(first, 2)
        first.process.terminate()
        first.wait(None)
        (hangs / read).mkdir()
        second = trial.run(2)
        assert second.wait_for("restored")["step"] > 0 and not (hangs / read).exists()
        trial.finish(second)
