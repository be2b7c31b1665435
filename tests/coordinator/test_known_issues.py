"""Bugs in the coordinator's parts that are still open. Each has a line in the README's known issues."""

import pytest

from tests.simulation.test_findings import CoordinatorHarness
from unbroken.comm import messages as m

known_issue = pytest.mark.xfail(strict=True, raises=AssertionError, reason="It is a known issue.")
_DEADLINE = 5


def report(worker: str, serial: int = 1, live_peers: tuple[str, ...] = ()) -> m.Report:
    peer, seq = m.Peer(worker, m.host_of(worker), 1, worker, 1 << 30), m.SequenceNumber(0, 0)
    return m.Report(peer, serial, seq, None, m.StateHashes(), None, None, (), (), "", False, live_peers=live_peers)


@known_issue
def test_a_large_run_evicts_no_worker_that_its_peers_hear_while_its_first_packets_are_slow() -> None:
    machine, late = CoordinatorHarness().machine, ("late-0-0", "late-1-0")
    membership, present = machine.membership, [f"h{host}-0-0" for host in range(298)]
    machine.hear_host("host", m.Roster(m.first_generation(1, 0), frozenset([*present, *late])))
    membership.now = 0.95 * _DEADLINE
    for worker in present:
        membership.hear(report(worker, live_peers=late), needed=False)
    if len(membership.vouched_for()) != 2:
        pytest.fail("The two late workers were to be heard by their peers.")
    assert not machine.rendezvous.overdue()
