"""A watcher in cases that the simulation seldom or never reaches."""

from unbroken.agent.following.watcher import Watcher
from unbroken.comm import messages as m
from unbroken.coordinator.sightings import SightingTable

_LOST_AT = 3.0


def test_the_host_of_a_worker_that_has_just_returned_gets_the_time_to_connect_again() -> None:
    """After a cut, TCP may bring a worker back a second before its agent. The coordinator is lost in between."""
    watcher, table = Watcher("a", deadline=1.0), SightingTable(1.0)
    own = ["a-0-0", "a-1-0", "a-2-0"]
    for now in (tick / 100 for tick in range(500)):
        watcher.tick(now, now, dict.fromkeys(own, 0.0), {})
        if now > _LOST_AT:
            continue
        for worker in [*own, "dead-0-0"] + (["back-0-0"] if now == _LOST_AT else []):
            table.admit(worker, now)
        watch = m.Watch(table.copy(now), {"a": "a:1"}, misses_workers=False, lacks_etcd=False)
        watcher.hear_coordinator(m.EventBatch(m.SequenceNumber(1, 0), (), catching_up=True, time=now, watch=watch))
    waits = {event.worker: event.time - _LOST_AT for event in watcher.take_evictions()}
    assert waits["dead-0-0"] < 1.0 and 1.4 < waits["back-0-0"] < 1.6


def test_a_worker_s_return_that_only_a_roll_call_shows_is_dated_by_its_last_sighting() -> None:
    """The time in another watcher's roll call cannot be moved to this host's clock."""
    watcher, table = Watcher("a", deadline=1.0), SightingTable(1.0)
    watcher.tick(0.0, 0.0, {}, {})
    table.admit("back-0-0", 0.0)
    watch = m.Watch(table.copy(0.0), {"a": "a:1", "b": "b:1"}, misses_workers=False, lacks_etcd=False)
    watcher.hear_coordinator(m.EventBatch(m.SequenceNumber(1, 0), (), catching_up=True, time=0.0, watch=watch))
    table.remove("back-0-0", 0.1)
    for worker in ("back-0-0", "unknown-0-0"):
        table.admit(worker, 0.2)
    watcher.tick(0.5, 0.5, {}, {})
    watcher.answer(m.RollCall("b:1", table.copy(0.5), 0))
    assert watcher.table.present == {"back-0-0": m.Sighting(1, False, 0.0)}
    assert watcher.notice(has_relays=False).silences == {"back-0-0": 0.5}


def test_a_hundred_evictions_take_few_roll_calls_and_no_answer_repeats_them() -> None:
    caller, other, calls = Watcher("a", 5), Watcher("b", 5), list[m.RollCall]()
    workers = [f"host{number}-0-0" for number in range(100)]
    for watcher in (caller, other):
        watcher.watchers = {"a": "a:1"}
        for worker in workers:
            watcher.table.admit(worker, 0)
    for number, worker in enumerate(workers):
        caller.now = other.now = 4.5 + number / 200
        caller._evict(worker, "silent")
        calls += filter(None, [caller.roll_call()])
    assert len(calls) <= 10
    assert not any(other.answer(call).sightings.unwritten for call in calls)
    assert other.table.gone.keys() == {event.worker for event in calls[-1].missing.unwritten}
