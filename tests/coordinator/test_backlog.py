"""A coordinator that is behind with its messages judges no worker meanwhile. A stop cannot wait for that."""

import time
from unittest.mock import MagicMock, Mock

from tests.coordinator.test_large_runs import _STATE, LongStep
from unbroken.comm import messages as m
from unbroken.coordinator.dispatcher import Dispatcher


def _seconds_until_a_stop_interrupts_the_step(is_behind: bool) -> float:
    run = LongStep()
    listener = MagicMock(receive=lambda most: [(b"c", b"junk")] * most * is_behind)
    dispatcher = Dispatcher(Mock(routes=m.RouteTable(), hosts=1), run.coordinator, Mock(), listener, "here")
    run.coordinator.stop.closing, now = True, 0.0
    while isinstance(run.coordinator.command, m.Work) and now < 60:
        now += 0.1
        dispatcher.tick(now, time.time, busy=0.1)
        dispatcher.take_messages(now)
        for worker in "ab":
            run.report(worker, None, _STATE)
    return now


def test_a_backlog_does_not_delay_a_stop() -> None:
    assert _seconds_until_a_stop_interrupts_the_step(True) == _seconds_until_a_stop_interrupts_the_step(False) < 2
