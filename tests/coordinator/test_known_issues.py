"""Bugs in the coordinator's parts that are still open. Each has a line in the README's known issues."""

import pytest

from tests.simulation.test_findings import CoordinatorHarness, _state
from unbroken import events
from unbroken.agent.election_backoff import backoff
from unbroken.comm import messages as m
from unbroken.plan.layout import Chunk, Layout

known_issue = pytest.mark.xfail(strict=True, raises=AssertionError, reason="It is a known issue.")
_DEADLINE = 5


def report(worker: str, serial: int = 1, live_peers: tuple[str, ...] = ()) -> m.Report:
    peer, seq = m.Peer(worker, m.host_of(worker), 1, worker, 1 << 30), m.SequenceNumber(0, 0)
    return m.Report(peer, serial, seq, None, m.StateHashes(), None, None, (), (), "", False, live_peers=live_peers)


def successor(replicas: int, awaited: tuple[str, ...], absent: int = 0, has_state: bool = True) -> CoordinatorHarness:
    """A new coordinator, to which all but the last `absent` replicas of each of two stages have just reported."""
    groups = tuple(tuple(f"s{stage}r{replica}-0-0" for replica in range(replicas)) for stage in range(2))
    quotas = ((4, *(0,) * (replicas - 1)),) * 2
    layout = Layout((Chunk(0, 1, 0, 1), Chunk(1, 2, 1, 1)), groups, quotas, "1f1b")
    harness = CoordinatorHarness()
    inventory = m.Inventory(None, None, m.RecentHistory(), layout, suspects=m.Suspects(awaited=awaited))
    for stage, group in enumerate(groups):
        for worker in group[: replicas - absent]:
            harness.say(worker, inventory, _state(3, str(stage)) if has_state else m.StateHashes())
    return harness


@pytest.mark.parametrize(
    ("replicas", "has_state"),
    [(1, True), pytest.param(1, False, marks=known_issue), pytest.param(150, True, marks=known_issue)],
    ids=["a small run", "a restore", "a large run"],
)
def test_a_successor_gives_time_to_a_worker_that_its_predecessor_still_awaited(replicas: int, has_state: bool) -> None:
    assert events.Evicted not in successor(replicas, awaited=("late-0-0",), has_state=has_state).events()


@known_issue
def test_a_large_run_evicts_no_worker_that_its_peers_hear_while_its_first_packets_are_slow() -> None:
    machine = successor(150, awaited=(), absent=1).machine
    membership, late = machine.membership, tuple(sorted(machine.membership.awaited))
    membership.now = 0.95 * _DEADLINE
    for worker in list(membership.live):
        membership.hear(report(worker, 1000, live_peers=late), needed=False)
    if len(membership.vouched_for()) != 2:
        pytest.fail("The two late workers were to be heard by their peers.")
    assert not machine.rendezvous.overdue()


@known_issue
def test_a_large_run_elects_within_the_deadline_although_all_its_first_candidates_are_gone() -> None:
    delays = sorted(backoff(1000, host / 1000, True, _DEADLINE).candidacy_delay for host in range(1000))
    assert delays[10] < _DEADLINE
