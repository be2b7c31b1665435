"""When a host that cannot follow a live coordinator should replace it, although the claim is not weak.

A coordinator marks its claim as weak if it misses most workers. But it knows only its own workers, and those with which
they have last trained. A host that was cut off from the others, and has trained alone since, misses nobody if it wins
an election. So each host remembers how large the run was, and the larger side keeps the leadership.

Such elections cannot go on for ever: a host that wins and is not followed then remembers only its own small run.
"""

from typing import NamedTuple

from unbroken.comm.messages import coordinator_of
from unbroken.coordinator.election import Claim


class Standing(NamedTuple):
    """The run as this host last saw it, in a `layout` or `paused` event."""

    generation: int = 0
    """The first generation of the coordinator that reported the event."""
    workers: int = 0

    def outranks(self, claim: Claim) -> bool:
        """Whether this host, which cannot reach the coordinator of `claim`, speaks for a larger side of the run."""
        if self._is_known_to(claim):
            return False  # Its claim is weak if it misses most of the run.
        if claim.predecessor < self.generation:
            return self._is_larger(claim)
        # Either the run has gone on without this host, or a newcomer has won twice in a row.
        return claim.workers is not None and 0 < 2 * claim.workers <= self.workers

    def goes_first(self, claim: Claim) -> bool:
        """Whether to challenge early. Otherwise two paused newcomers could pass the leadership to and fro for ever."""
        return not self._is_known_to(claim) and self.workers > (claim.workers or 1)

    def _is_known_to(self, claim: Claim) -> bool:
        return coordinator_of(self.generation) in map(coordinator_of, (claim.generation, claim.predecessor))

    def _is_larger(self, claim: Claim) -> bool:
        """A tie goes against a coordinator whose workers came with no state."""
        if claim.workers is None or not self.workers:
            return False
        return claim.workers < self.workers or (claim.workers == self.workers and not claim.predecessor)
