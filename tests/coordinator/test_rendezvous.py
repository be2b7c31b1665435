"""How long a new coordinator waits for the workers of the last."""

from unittest.mock import Mock

import pytest

from tests.simulation.test_findings import CoordinatorHarness, _checkpoint, _state
from unbroken import events
from unbroken.agent.election_backoff import backoff
from unbroken.checkpoint.ledger.changes import Bar, GoBack
from unbroken.checkpoint.ledger.state import LedgerState, apply
from unbroken.comm import messages as m
from unbroken.comm.etcd import EtcdAway
from unbroken.coordinator.election import Claim, Leadership
from unbroken.coordinator.lease import Lease
from unbroken.coordinator.liveness import Eviction, Reason
from unbroken.plan.layout import Chunk, Layout

_EARLIER = m.first_generation(1, 0)


@pytest.mark.parametrize(
    ("replicas", "has_state"), [(1, True), (1, False), (150, True)], ids=["a small run", "a restore", "a large run"]
)
def test_a_successor_gives_time_to_a_worker_that_its_predecessor_still_awaited(replicas: int, has_state: bool) -> None:
    groups = tuple(tuple(f"s{stage}r{replica}-0-0" for replica in range(replicas)) for stage in range(2))
    layout = Layout((Chunk(0, 1, 0, 1), Chunk(1, 2, 1, 1)), groups, ((4, *(0,) * (replicas - 1)),) * 2, "1f1b")
    harness, inventory = CoordinatorHarness(), m.Inventory(None, None, m.RecentHistory(), layout)
    harness.machine.hear_host("host", m.Roster(_EARLIER, frozenset(layout.workers), {"late-0-0": 0}, time=2))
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
    harness.machine.hear_host("host", m.Roster(_EARLIER, frozenset("ab")))
    harness.machine.found(_checkpoint(9))
    harness.effects += harness.machine.effects()
    assert harness.events() == [events.Finished]


def test_a_large_run_elects_within_the_deadline_although_all_its_first_candidates_are_gone() -> None:
    delays = sorted(backoff(1000, host / 1000, True, 5).candidacy_delay for host in range(1000))
    assert delays[10] < 5


@pytest.mark.parametrize("order", [1, -1], ids=["it comes last", "it comes first"])
def test_the_roster_of_a_host_that_was_frozen_puts_off_no_eviction(order: int) -> None:
    """Seed 4000000374. That host's clock has left out most of the roster's age."""
    machine = CoordinatorHarness().machine
    for time, age in [(2, 1.5), (2.01, 0.3)][::order]:
        machine.hear_host("host", m.Roster(_EARLIER, frozenset(), {"dead-0-0": 1}, time=time, age=age))
    assert machine.membership.awaited == {"dead-0-0": pytest.approx(-2.5)}


@pytest.mark.parametrize("order", [1, -1], ids=["it comes last", "it comes first"])
def test_a_roster_from_just_after_a_pause_does_not_make_that_pause_count_twice(order: int) -> None:
    """Seed 48000000829. The coordinator's clock has left out one second, which it has added to the silence."""
    machine = CoordinatorHarness().machine
    for since, time, age in [(1.1, 4, 1.4), (0.1, 4.4, 0)][::order]:
        machine.hear_host("host", m.Roster(_EARLIER, frozenset(), {"dead-0-0": since}, time=time, age=age))
    assert machine.membership.awaited == {"dead-0-0": pytest.approx(-4.3)}


@pytest.mark.parametrize(("later", "key"), [({}, "1.0"), ({"w-0-0": 1.0}, "1.1")], ids=["reported", "was back"])
def test_a_withheld_eviction_keeps_an_inherited_key_when_a_later_roster_comes(
    later: dict[str, float], key: str
) -> None:
    machine = CoordinatorHarness().machine
    machine.membership.evictions.may_report = lambda *_: False
    machine.hear_host("a", m.Roster(_EARLIER, frozenset(), {"w-0-0": 0}, time=1, keys={"w-0-0": "1.0"}))
    machine.membership.give_up(["w-0-0"], Eviction(Reason.NEVER_REPORTED))
    machine.hear_host("b", m.Roster(_EARLIER, frozenset(), later, time=9, keys=dict.fromkeys(later, "1.1")))
    machine.membership.evictions.may_report = lambda *_: True
    machine.commit.evict_awaited()
    assert [event.key for event in machine.roster.unwritten] == [key]


@pytest.mark.parametrize("went_back", [False, True])
def test_the_ledger_hands_a_bar_on_unless_the_run_has_gone_back_since(went_back: bool) -> None:
    state = apply(LedgerState(), Bar((m.HOST, "bad-a1"), 5, until=3.0))
    if went_back:
        state = apply(state, GoBack(events.Started(0.0, None, 0, None, 10, timeline=1)))
    machine = CoordinatorHarness(term=m.first_term(went_back) + 2).machine
    machine.read_ledger(state)
    blame = machine.recovery.blame
    assert blame.doubted(["bad-a1-0-7", "bad-b2-0-0"]) == (set() if went_back else {"bad-a1-0-7"})
    assert [blame.seconds_left(bar) for bar in blame.offenders()] == ([] if went_back else [3.0])


@pytest.mark.parametrize("is_replaced", [False, True])
def test_after_a_short_pause_a_due_eviction_does_not_wait_for_etcd(is_replaced: bool) -> None:
    patient, hasty, later = Mock(), Mock(), Claim(m.first_generation(3, 0), "later")
    hasty.look.side_effect = [Leadership(later, 1) if is_replaced else EtcdAway()]
    (lease := Lease(patient, Claim(m.first_generation(2, 0), "own"), 5.0, hasty)).hurried = True
    assert lease.rival_after_pause(0.6) == 3 * is_replaced and not patient.mock_calls
