"""However large a job's events are, no message has so many of them that it is dropped."""

from unbroken import events
from unbroken.comm import messages as m
from unbroken.comm.sockets import LARGEST_FRAME, Codec, encode, pack
from unbroken.comm.unrecorded_steps import PIECE_BYTES
from unbroken.coordinator.relays import Relays
from unbroken.coordinator.step_log import StepLog
from unbroken.coordinator.subscribers import Subscribers
from unbroken.numerics.data_order import DataOrder
from unbroken.worker.protocol import WorkerProtocol

_METRICS = {f"{number:03000}": 0.5 for number in range(100)}
"""As long as 10,000 metrics with ordinary names, and quicker to handle."""
_STEPS = tuple(events.Stepped(0, step, 1.0, 1.0, 1, "hash", 1.0, metrics=_METRICS) for step in range(1, 301))


def test_a_successor_gets_and_records_all_steps_in_small_pieces() -> None:
    assert len(encode(_STEPS[:256])) > LARGEST_FRAME
    worker, log = WorkerProtocol(m.Peer("h-0-0", "h", 1, "h", 1)), StepLog(DataOrder(10**6, 64, 8, 0, True))
    worker.remember(m.RecentHistory(_STEPS))
    log.learn_history(m.RecentHistory(_STEPS[-1:]))
    while wanted := log.highest_missing:
        worker.backfill(m.Backfill(wanted=wanted))
        report = Codec[m.Report](m.Report).decode(pack(worker.report()))
        assert report and report.piece
        log.learn_history(report.piece)
    turns = [*iter(lambda: log.take_backlog(300), []), log.publish(m.StateHashes(300), 0)]
    assert [event.step for turn in turns for event in turn] == list(range(1, 301))
    assert max(len(encode(turn)) for turn in turns) < 1.1 * PIECE_BYTES


def test_a_host_that_has_missed_many_gets_the_newest() -> None:
    sent: list[m.EventBatch] = []
    subscribers = Subscribers(1, 5, lambda _, batch: sent.append(batch), Relays("c:1", m.RouteTable(), 64, 5))
    for event in _STEPS:
        subscribers.publish(event)
    subscribers.flush(0)
    subscribers.hear(b"route", m.HostHeartbeat("host", 1, m.SequenceNumber(1, 0)), 0, ())
    batch = Codec[m.EventBatch](m.EventBatch).decode(pack(sent[-1]))
    assert batch and batch.events == _STEPS[batch.after.number :] != ()
