"""What follows an exception in the user's code: a retry elsewhere, the eviction of a host, or the job's failure.

The step is retried without the workers that raised. If it then completes, those workers were at fault, and a host that
has such faults in several steps is evicted. If the same call keeps raising, the job is at fault.
"""

import statistics
from collections import Counter
from collections.abc import Callable, Iterator, Mapping, Set
from typing import NamedTuple

from unbroken.comm import messages as m
from unbroken.comm.messages import host_of
from unbroken.coordinator.liveness import Eviction, Reason

_SAME_CALL = 3
"""The job fails once one call has raised in this many attempts. Two would not do: the first and the last stage both
load each example, and one short outage can hit them in turn."""
_ANY_CALL = 10
"""The job also fails after this many failed attempts at one step, even if a different call raised each time."""
_PAUSE_SECONDS = 1.0
"""The wait before the third and later attempts at a step, so that a short outage of all hosts can end."""
_BAD_STEPS, _RECENT_STEPS = 3, 100
"""A host is evicted for errors in 3 of the last 100 steps."""
_FIRST_BACKOFF, _MAX_BACKOFF = 6, 48
"""Deadlines before an evicted host may return. The backoff doubles with each eviction."""

Scope = tuple[int, str]
"""Workers that may share a fault: those of a machine (0), those of one `run` or `join` on it (1), or one worker (2)."""


class _Error(NamedTuple):
    peer: m.Peer
    step: int
    generation: int
    call: str
    summary: str


class Retries:
    def __init__(self, deadline: float) -> None:
        self.not_before = 0.0
        """The earliest time for the next attempt."""
        self._deadline = deadline
        self._open: list[_Error] = []
        """Errors in steps that have not completed since."""
        self._past: list[_Error] = []
        self._evictions: Counter[Scope] = Counter()

    def record(self, peer: m.Peer, problem: m.Problem, step: int, now: float) -> str | None:
        """Takes an error that prevents the votes on `step`. Returns a warning, or None if the error is not new."""
        if any((known.peer, known.generation) == (peer, problem.generation) for known in self._open):
            return None
        self._open.append(_Error(peer, step, problem.generation, problem.call, problem.summary))
        if len({known.generation for known in self._open if known.step == step}) > 1:
            self.not_before = now + _PAUSE_SECONDS
        return f"Worker {peer.id} raised an error in {problem.call}. The work is retried. {problem.summary}"

    def exhausted(self, call: str, step: int) -> bool:
        """Whether the job has failed, now that this call has raised."""
        same_call = [error for error in self._open if error.call == call]
        # The host with the most errors may have a lasting fault of its own, so only other hosts' errors blame the job.
        worst = statistics.mode(host_of(error.peer.id) for error in same_call) if same_call else ""
        elsewhere = [error for error in same_call if host_of(error.peer.id) != worst]
        repeats = {error.generation for error in elsewhere or same_call}
        same_step = {error.generation for error in self._open if error.step == step}
        return len(repeats) >= _SAME_CALL or len(same_step) >= _ANY_CALL

    def avoided(self, workers: Mapping[str, m.Report], usable: Callable[[Set[str]], object]) -> set[str]:
        """The workers to leave out of the retry: whole hosts if the rest are `usable`, and otherwise single workers."""
        avoided: set[str] = set()
        for scope, _ in _by_scope(self._open, self._past):
            if usable(workers.keys() - (more := avoided | _workers_in(scope, workers))):
                avoided = more
        return avoided

    def completed(self, step: int, workers: Mapping[str, m.Report], placed: Set[str]) -> dict[str, Eviction]:
        """The `placed` workers have voted on `step`. Returns the other workers on which errors keep recurring."""
        if not (closed := [error for error in self._open if error.step <= step]):
            return {}
        self._open = [error for error in self._open if error.step > step]
        earlier = [error for error in self._past if step - error.step < _RECENT_STEPS]
        evictions: dict[str, Eviction] = {}
        self._past = earlier + closed
        for scope, errors in _by_scope(closed, earlier):
            steps, members = {error.step for error in errors}, _workers_in(scope, workers)
            if len(steps) >= _BAD_STEPS and members.isdisjoint(placed) and members.isdisjoint(evictions):
                backoff = min(_FIRST_BACKOFF * 2 ** self._evictions[scope], _MAX_BACKOFF) * self._deadline
                self._evictions[scope] += 1
                detail = (
                    f"{scope[1]}, in {len(steps)} steps that other workers completed. "
                    f"It may return in {backoff:g} s. The last was in {errors[-1].call}: {errors[-1].summary}"
                )
                evictions |= dict.fromkeys(sorted(members), Eviction(Reason.ERRORS, detail, backoff))
        return evictions


def _scopes(peer: m.Peer) -> Iterator[Scope]:
    return enumerate((peer.host, host_of(peer.id), peer.id))


def _workers_in(scope: Scope, workers: Mapping[str, m.Report]) -> set[str]:
    return {worker for worker, report in workers.items() if scope in _scopes(report.peer)}


def _by_scope(errors: list[_Error], earlier: list[_Error]) -> list[tuple[Scope, list[_Error]]]:
    """The scopes of `errors`, each with all its errors: widest first, then by most errors, then by the latest."""
    scopes = dict.fromkeys(scope for error in reversed(errors) for scope in _scopes(error.peer))
    found = [(scope, [error for error in earlier + errors if scope in _scopes(error.peer)]) for scope in scopes]
    return sorted(found, key=lambda pair: (pair[0][0], -len(pair[1])))
