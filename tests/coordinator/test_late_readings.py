"""A process that waits for its core between reading its clock and its messages must not make a dead worker younger."""

import time
from unittest.mock import MagicMock, Mock

import pytest

from tests.coordinator.test_large_runs import LongStep
from unbroken.agent.following.watcher import Watcher
from unbroken.comm import messages as m
from unbroken.comm.sockets import Codec, encode
from unbroken.coordinator.dispatcher import Dispatcher

_DEAD, _WAIT = "dead-0-0-0", 0.2


@pytest.mark.parametrize("slow", ["coordinator", "watcher"])
def test_a_sighting_keeps_its_age_between_a_watcher_and_the_coordinator(slow: str) -> None:
    """Both clocks show the true time, and the worker was last seen at 0."""
    coordinator, watcher, now = LongStep().coordinator, Watcher("w", 5), 0.0
    waiting: list[tuple[bytes, bytes]] = []
    listener = MagicMock(receive=lambda most: [waiting.pop(0) for _ in waiting[:most]])
    listener.__contains__.return_value = True
    candidacy = Mock(routes=m.RouteTable(), hosts=1)
    dispatcher = Dispatcher(candidacy, coordinator, Mock(), listener, "here")
    dispatcher.read_clock = watcher.read_clock = lambda: now
    dispatcher.tick(now, time.time, busy=0.0)
    coordinator.membership.wait_for([_DEAD])
    for wait in (0.0, _WAIT, _WAIT) * 4:
        dispatcher.tick(now, time.time, busy=0.0)
        now += wait * (slow == "coordinator")
        watcher.tick(now, now, {}, {})
        heartbeat = watcher.add_to(m.HostHeartbeat("w", 0, m.SequenceNumber(0, 0), ()), "w:1", is_lost=True)
        waiting.append((b"w", encode(heartbeat)))
        if slow == "watcher":  # Its next turn has begun, but the answer has yet to be made.
            now += wait
            dispatcher.tick(now, time.time, busy=0.0)
        dispatcher.take_messages(now)
        watcher.hear_coordinator(Codec[m.EventBatch](m.EventBatch).decode(listener.send.call_args.args[1]))
    assert watcher.table.present[_DEAD].time < 1e-9
    assert coordinator.membership.sightings.present[_DEAD].time < 1e-9


def test_a_sighting_keeps_its_age_between_two_watchers() -> None:
    watchers, now = [Watcher("a", 5), Watcher("b", 5)], 2.0
    for watcher in watchers:
        watcher.watchers, watcher.read_clock = {"a": "a:1", "b": "b:1"}, lambda: now
        watcher.table.admit(_DEAD, 0.0)
    for caller, other in (watchers, watchers[::-1]):
        other.tick(now, now, {}, {})
        now += _WAIT
        caller.tick(now, now, {}, {})
        caller.hear(other.answer(caller.roll_call()))
    assert [watcher.table.present[_DEAD].time for watcher in watchers] == [0.0, 0.0]
