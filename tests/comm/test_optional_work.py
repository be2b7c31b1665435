"""Work that a process can do without never ends it, and a freeze is not held against that work."""

import itertools
import threading
from collections.abc import Callable
from concurrent.futures import wait
from typing import NoReturn

import pytest

from tests.support.harness import PATIENCE
from unbroken.comm.optional_work import Late, NoThread, Pool, begin, in_background
from unbroken.comm.system import System


class _Scripted(System):
    """Each reading of its clock is `jump` seconds later, and no wait takes any time. Its threads never run."""

    def __init__(self, jump: float, on_wait: Callable[[int], None]) -> None:
        readings, waits, self.threads = itertools.count(), itertools.count(1), []

        class Event(threading.Event):
            def wait(self, timeout: float | None = None) -> bool:
                on_wait(next(waits))
                return self.is_set()

        self.monotonic, self.Event = lambda: jump * next(readings), Event

    def start(self, name: str, work: Callable[[], object]) -> None:
        self.threads.append(work)


def _refuse(_: object) -> NoReturn:
    raise RuntimeError("can't start new thread")


def test_a_freeze_is_not_held_against_the_work() -> None:
    system = _Scripted(jump=1000.0, on_wait=lambda number: system.threads[0]() if number == 3 else None)
    assert begin("any", lambda _: 7, system).outcome(1.0) == 7


def test_work_that_makes_progress_has_no_time_limit() -> None:
    system = _Scripted(0.05, lambda number: system.threads[0]() if number == 500 else number % 10 or work.progress())
    work = begin("any", lambda _: 7, system)
    assert work.outcome(1.0) == 7


def test_late_work_learns_at_its_next_piece_that_it_was_given_up() -> None:
    system, pieces = _Scripted(0.05, lambda _: None), []
    work = begin("any", lambda progress: [pieces.append(piece) or progress() for piece in range(5)], system)
    with pytest.raises(Late):
        work.outcome(1.0)
    system.threads[0]()
    assert pieces == [0]


@pytest.mark.parametrize("error", [MemoryError(), OSError(), ValueError("a bug")])
def test_no_error_ends_the_process_and_only_a_bug_is_shown(
    error: Exception, capsys: pytest.CaptureFixture[str]
) -> None:
    def fail(*_: object) -> NoReturn:
        raise error

    with pytest.raises(type(error)):
        begin("any", fail).outcome(PATIENCE)
    system = _Scripted(0.0, lambda _: None)
    assert in_background("any", fail, system)
    system.threads[0]()
    assert ("Traceback" in capsys.readouterr().err) == isinstance(error, ValueError)


def test_without_threads_work_fails_or_runs_on_the_caller_s(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(threading.Thread, "start", _refuse)
    with pytest.raises(NoThread):
        begin("any", lambda _: 7).outcome(PATIENCE)
    assert not in_background("any", list)
    assert begin("any", lambda _: 7, or_here=True).outcome(PATIENCE) == 7
    assert Pool("any", 2).submit(lambda: 7).result(PATIENCE) == 7


def test_a_pool_keeps_to_its_threads_and_skips_what_was_cancelled() -> None:
    pool, go, threads = Pool("any", 2), threading.Event(), []
    futures = [pool.submit(lambda: go.wait(PATIENCE) and threads.append(threading.get_ident())) for _ in range(6)]
    assert futures.pop().cancel()
    go.set()
    assert not wait(futures, PATIENCE).not_done
    assert len(threads) == 5 and len(set(threads)) <= 2
