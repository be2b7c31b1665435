"""A worker has exactly one liveness state, and changes it only as the transition table allows."""

import pytest

from unbroken.comm.messages import Peer
from unbroken.coordinator.liveness import Eviction, Liveness, Reason
from unbroken.coordinator.membership import Membership
from unbroken.worker.protocol import WorkerProtocol


def states(membership: Membership, worker: str) -> list[Liveness]:
    """Every state under which the worker is indexed."""
    return [state for state in Liveness if worker in membership.liveness.workers(state)]


def test_a_worker_is_in_one_state_from_a_failover_until_it_is_forgotten() -> None:
    announced = []
    membership = Membership(5, lambda _, reason: announced.append(reason))
    worker = WorkerProtocol(Peer("w", "host", 1, "address", 1))
    membership.wait_for(["w"], seen_at=-1)
    assert states(membership, "w") == [Liveness.AWAITED] and membership.sightings.deadline_began("w") == -1
    membership.give_up(["w"], Eviction(Reason.NEVER_REPORTED))
    assert states(membership, "w") == [Liveness.GIVEN_UP] and announced == [Reason.NEVER_REPORTED.value]
    membership.hear(worker.report(), needed=False)
    membership.wait_for(["w"], seen_at=-1)
    assert states(membership, "w") == [Liveness.ACTIVE]
    membership.now = 1
    membership.suspect("w")
    assert states(membership, "w") == [Liveness.SUSPECTED] and membership.sightings.deadline_began("w") == 0
    membership.evict("w", Eviction(Reason.CLOSED))
    assert states(membership, "w") == [Liveness.EVICTED] and not membership.live
    membership.now = 1000
    membership.stalled()
    assert states(membership, "w") == [] and membership.liveness.of("w") is Liveness.UNKNOWN


def test_a_transition_that_is_not_in_the_table_is_refused() -> None:
    membership = Membership(5)
    membership.hear(WorkerProtocol(Peer("w", "host", 1, "address", 1)).report(), needed=False)
    membership.evict("w", Eviction(Reason.CLOSED))
    with pytest.raises(AssertionError, match="cannot go from EVICTED to SUSPECTED"):
        membership.suspect("w")


def test_a_worker_that_left_on_purpose_is_not_awaited() -> None:
    membership = Membership(5)
    membership.wait_for(["left", "missing"])
    membership.have_left(["left"])
    membership.wait_for(["left", "missing"])
    assert membership.awaited.keys() == {"missing"}
