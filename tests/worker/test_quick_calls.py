"""A call that is announced in the quick way is watched and timed like any other."""

import math
import threading
from collections.abc import Iterator
from unittest.mock import Mock

import pytest

from unbroken.numerics.names import BUILDING, DATA_SET
from unbroken.worker import quick_calls
from unbroken.worker.call_timer import CallTimer
from unbroken.worker.process import _TrainingThread
from unbroken.worker.state_access import TaskSpoilt
from unbroken.worker.trainer import LoadGivenUp
from unbroken.worker.warm_pages import WarmPages
from unbroken.worker.watchdog import CallWatchdog

DEADLINE = 5
LAYER = "the forward pass of layer 1 (Linear)"


class Worker:
    """Its layer has been called several times."""

    def __init__(self, watchdog: CallWatchdog) -> None:
        self.watchdog, self.timer = watchdog, CallTimer(DEADLINE, None, {}, restarted=False)
        self.transport = Mock(heartbeat_overdue_at=math.inf)
        self.thread = _TrainingThread(self.transport, watchdog, self.timer, WarmPages(0))
        self._now = 0.0
        for _ in range(3):
            self.call(LAYER)

    def call(self, name: str) -> bool:
        """Returns whether the call was announced in full, which lets an overdue heartbeat go first."""
        self.transport.reset_mock()
        self.thread.announce_call(name)
        self.thread.announce_call("")
        return bool(self.transport.yield_to_heartbeat.called)

    def tick(self, seconds: float) -> int:
        self._now += seconds
        self.thread.quick_calls.close(wait=False)
        return self.timer.overrun(self._now)


@pytest.fixture(params=["with C", "without C"])
def worker(request: pytest.FixtureRequest, monkeypatch: pytest.MonkeyPatch) -> Iterator[Worker]:
    if request.param == "without C":
        monkeypatch.setattr(quick_calls, "kernel", None)
    yield Worker(watchdog := CallWatchdog())
    watchdog.close()


def test_a_known_call_is_named_in_the_page_and_overruns_in_time(worker: Worker) -> None:
    assert worker.call(LAYER) == (quick_calls.kernel is None)
    between = worker.watchdog.read()
    assert not between.name and between.may_block > DEADLINE
    worker.thread.announce_call(LAYER)
    assert worker.watchdog.read() == (between.serial + 1, 0, DEADLINE, LAYER)
    assert [worker.tick(seconds) for seconds in (0, 0.95 * DEADLINE, 0.03 * DEADLINE)] == [0, 0, 1]


def test_a_known_call_that_has_become_slow_gets_a_longer_timeout(worker: Worker) -> None:
    for seconds in (4, 11):
        worker.thread.announce_call(LAYER)
        assert not worker.tick(0) and not worker.tick(seconds)
        worker.thread.announce_call("")
    assert not worker.tick(0) and not worker.tick(1000), "no call is under way"


def test_only_a_long_load_can_be_given_up(worker: Worker) -> None:
    for _ in range(3):
        worker.call(DATA_SET)
    worker.thread.announce_call(DATA_SET)
    worker.thread.give_up_load()
    assert not worker.tick(0) and not worker.tick(0.6 * DEADLINE)
    with pytest.raises(LoadGivenUp):
        worker.thread.give_up_load()
    worker.thread.announce_call(LAYER)
    assert not worker.tick(0) and not worker.tick(0.6 * DEADLINE)
    worker.thread.give_up_load()


def test_new_layers_and_overdue_heartbeats_need_the_full_way(worker: Worker) -> None:
    assert worker.call(f"{BUILDING} layer 1") and worker.call(LAYER)
    worker.transport.heartbeat_overdue_at = 1e-9
    assert all(worker.call(LAYER) for _ in range(5))


def test_a_reader_s_call_spoils_the_task(worker: Worker) -> None:
    def read() -> None:
        with worker.thread.access.reading():
            worker.call(LAYER)

    serial = worker.watchdog.read().serial
    (reader := threading.Thread(target=read)).start()
    reader.join()
    assert worker.watchdog.read().serial == serial
    with pytest.raises(TaskSpoilt):
        worker.call(LAYER)
