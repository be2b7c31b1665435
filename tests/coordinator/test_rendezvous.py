"""How long a new coordinator waits for the workers of the last."""

import pytest

from tests.simulation.test_findings import CoordinatorHarness, _checkpoint, _state, unseen_for
from unbroken import events
from unbroken.agent.following.election_backoff import backoff
from unbroken.checkpoint.ledger.changes import Bar, GoBack
from unbroken.checkpoint.ledger.state import LedgerState, apply
from unbroken.comm import messages as m
from unbroken.coordinator.liveness import Eviction, Reason
from unbroken.plan.layout import Chunk, Layout


@pytest.mark.parametrize(
    ("replicas", "has_state"), [(1, True), (1, False), (150, True)], ids=["a small run", "a restore", "a large run"]
)
def test_a_successor_gives_time_to_a_worker_that_its_predecessor_still_awaited(replicas: int, has_state: bool) -> None:
    groups = tuple(tuple(f"s{stage}r{replica}-0-0" for replica in range(replicas)) for stage in range(2))
    layout = Layout((Chunk(0, 1, 0, 1), Chunk(1, 2, 1, 1)), groups, ((4, *(0,) * (replicas - 1)),) * 2, "1f1b")
    harness, inventory = CoordinatorHarness(), m.Inventory(None, None, m.RecentHistory(), layout)
    harness.hear_host(unseen_for(dict.fromkeys(layout.workers, 0) | {"late-0-0": 2}))
    for stage, group in enumerate(groups):
        for worker in group:
            harness.say(worker, inventory, _state(3, str(stage)) if has_state else m.StateHashes())
    for tick in range(43):
        harness.machine.tick(tick / 20, 0)
        for worker in layout.workers if tick % 10 == 0 else ():
            harness.say(
                worker,
                inventory if harness.machine.round.is_quiesce else None,
                harness.machine.membership.live[worker].state_hashes,
            )
        assert tick >= 40 or not harness.machine.membership.evictions.announced
    assert harness.machine.membership.evictions.announced == {"late-0-0"}


def test_a_successor_that_finds_the_run_finished_does_not_report_the_workers_that_were_dismissed() -> None:
    harness = CoordinatorHarness()
    harness.hear_host(unseen_for({"a": 0, "b": 0}))
    harness.machine.found(_checkpoint(9))
    harness.effects += harness.machine.effects()
    assert harness.events() == [events.Finished]


def test_a_large_run_elects_within_the_deadline_although_all_its_first_candidates_are_gone() -> None:
    delays = sorted(backoff(1000, host / 1000, True, 5).candidacy_delay for host in range(1000))
    assert delays[10] < 5


@pytest.mark.parametrize("order", [1, -1], ids=["it comes last", "it comes first"])
def test_the_table_of_a_host_that_was_frozen_changes_no_deadline(order: int) -> None:
    harness = CoordinatorHarness()
    for seconds in [2.5, 9][::order]:
        harness.hear_host(unseen_for({"dead-0-0": seconds}))
    assert harness.machine.membership.sightings.deadline_began("dead-0-0") == pytest.approx(-2.5)


@pytest.mark.parametrize(("incarnation", "is_gone", "keys"), [(0, False, ["0"]), (1, False, ["1"]), (0, True, [])])
def test_a_withheld_eviction_goes_by_a_later_table(incarnation: int, is_gone: bool, keys: list[str]) -> None:
    harness = CoordinatorHarness()
    (membership := harness.machine.membership).evictions.may_report = lambda *_: False
    harness.hear_host(unseen_for({"w-0-0": 1}))
    membership.give_up(["w-0-0"], Eviction(Reason.NEVER_REPORTED))
    harness.hear_host(m.Sightings(9, {"w-0-0": m.Sighting(incarnation, is_gone, 1)}))
    membership.evictions.may_report = lambda *_: True
    harness.machine.commit.evict_awaited()
    assert [event.key for event in membership.sightings.unwritten] == keys


@pytest.mark.parametrize("is_gone", [False, True])
def test_a_worker_that_only_an_outdated_table_knew_is_evicted_under_a_new_key(is_gone: bool) -> None:
    harness = CoordinatorHarness()
    membership = harness.machine.membership
    harness.hear_host(m.Sightings(0, {"w-0-0": m.Sighting(7, is_gone, 0)}))
    harness.say("w-0-0", None, m.StateHashes())
    membership.laid_out(["w-0-0"], previous=[])
    harness.machine.closed(["w-0-0"])
    (event,) = membership.sightings.unwritten
    assert int(event.key) == membership.sightings.first_incarnation


def test_a_large_run_evicts_no_worker_that_the_watchers_see_while_its_first_packets_are_slow() -> None:
    harness, present = CoordinatorHarness(), [f"h{host}-0-0" for host in range(298)]
    harness.hear_host(unseen_for(dict.fromkeys([*present, "late-0-0", "frozen-0-0"], 0)))
    for tick in range(30):
        harness.machine.tick(tick / 4, 0)
        harness.hear_host(unseen_for({"late-0-0": 0.5}))
        for worker in present:
            harness.say(worker, None, m.StateHashes())
    assert harness.machine.membership.evictions.announced == {"frozen-0-0"}


@pytest.mark.parametrize("went_back", [False, True])
def test_the_ledger_hands_a_bar_on_unless_the_run_has_gone_back_since(went_back: bool) -> None:
    state = apply(LedgerState(), Bar((m.HOST, "bad-a1"), 5, until=3.0, beside=("bad-b2",)))
    if went_back:
        state = apply(state, GoBack(events.Started(0.0, None, 0, None, 10, timeline=1)))
    machine = CoordinatorHarness(term=m.first_term(went_back) + 2).machine
    machine.read_ledger(state)
    blame = machine.recovery.blame
    doubted = blame.doubted(["bad-a1-0-7", "bad-b2-0-0", "bad-later-0-0"])
    assert doubted == (set() if went_back else {"bad-a1-0-7", "bad-later-0-0"})
    assert [blame.seconds_left(bar) for bar in blame.offenders()] == ([] if went_back else [3.0])
