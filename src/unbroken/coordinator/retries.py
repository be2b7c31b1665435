"""What follows an exception in the user's code: a retry elsewhere, the eviction of a host, or the job's failure.

The step is retried without the workers that raised. If it then completes, the fault was theirs, and a host that has
such faults in several steps is evicted. If the same call keeps raising, the fault is the job's.
"""

import statistics
from collections import Counter
from collections.abc import Callable, Iterator, Mapping, Set
from dataclasses import dataclass

from unbroken.wire import messages as m
from unbroken.wire.names import host_of

_SAME_CALL = 3
"""Attempts in which one call must raise for the job to fail. Two would not do: the first and the last stage both load
each example, and one short outage can hit them in turn."""
_ANY_CALL = 10
"""Failed attempts at one step after which the job fails, even if it was another call each time."""
_PAUSE_SECONDS = 1.0
"""Before the third and later attempts at a step, so that a short outage of all hosts can end."""
_RECURRING, _WINDOW = 3, 100
"""A host is evicted for errors in 3 of the last 100 steps."""
_FIRST_BACKOFF, _LONGEST_BACKOFF = 6, 48
"""In deadlines. It doubles with each eviction."""

Scope = tuple[int, str]
"""Workers that may share a fault: those of a machine (0), those of one `run` or `join` on it (1), or one worker (2)."""


@dataclass(frozen=True)
class _Error:
    peer: m.Peer
    step: int
    generation: int
    call: str
    summary: str


@dataclass(frozen=True)
class Eviction:
    worker: str
    reason: str
    backoff: float
    """Seconds before it may return."""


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
        """Takes an error that holds up the votes on `step`. Returns a warning, or None if it was known already."""
        if any((known.peer, known.generation) == (peer, problem.generation) for known in self._open):
            return None
        self._open.append(error := _Error(peer, step, problem.generation, problem.call, problem.summary))
        if len({known.generation for known in self._open if known.step == step}) > 1:
            self.not_before = now + _PAUSE_SECONDS
        return f"Worker {peer.id} raised an error in {error.call}. The work is retried. {error.summary}"

    def exhausted(self, call: str, step: int) -> bool:
        """Whether the job has failed, now that this call has raised."""
        same_call = [error for error in self._open if error.call == call]
        # The host with the most errors may have a lasting fault of its own, so only the others can convict the job.
        worst = statistics.mode(host_of(error.peer.id) for error in same_call) if same_call else ""
        elsewhere = [error for error in same_call if host_of(error.peer.id) != worst]
        repeats = {error.generation for error in elsewhere or same_call}
        same_step = {error.generation for error in self._open if error.step == step}
        return len(repeats) >= _SAME_CALL or len(same_step) >= _ANY_CALL

    def avoided(self, workers: Mapping[str, m.Report], usable: Callable[[Set[str]], object]) -> set[str]:
        """The workers to leave out of the retry: whole hosts if the rest are `usable`, and else single workers."""
        avoided: set[str] = set()
        for scope, _ in _by_scope(self._open, self._past):
            if usable(workers.keys() - (more := avoided | _workers_in(scope, workers))):
                avoided = more
        return avoided

    def completed(self, step: int, workers: Mapping[str, m.Report], placed: Set[str]) -> list[Eviction]:
        """The `placed` workers have voted on `step`. Returns those of the others on which errors keep recurring."""
        if not (closed := [error for error in self._open if error.step <= step]):
            return []
        self._open = [error for error in self._open if error.step > step]
        earlier = [error for error in self._past if step - error.step < _WINDOW]
        evictions: dict[str, Eviction] = {}
        self._past = earlier + closed
        for scope, errors in _by_scope(closed, earlier):
            steps, members = {error.step for error in errors}, _workers_in(scope, workers)
            if len(steps) >= _RECURRING and members.isdisjoint(placed) and members.isdisjoint(evictions):
                backoff = min(_FIRST_BACKOFF * 2 ** self._evictions[scope], _LONGEST_BACKOFF) * self._deadline
                self._evictions[scope] += 1
                reason = (
                    f"errors keep recurring on {scope[1]}, in {len(steps)} steps that other workers completed. "
                    f"It may return in {backoff:g} s. The last was in {errors[-1].call}: {errors[-1].summary}"
                )
                evictions |= {worker: Eviction(worker, reason, backoff) for worker in sorted(members)}
        return list(evictions.values())


def _scopes(peer: m.Peer) -> Iterator[Scope]:
    return enumerate((peer.host, host_of(peer.id), peer.id))


def _workers_in(scope: Scope, workers: Mapping[str, m.Report]) -> set[str]:
    return {worker for worker, report in workers.items() if scope in _scopes(report.peer)}


def _by_scope(errors: list[_Error], earlier: list[_Error]) -> list[tuple[Scope, list[_Error]]]:
    """The scopes of `errors`, each with all its errors: widest first, then by most errors, then by the latest."""
    scopes = dict.fromkeys(scope for error in reversed(errors) for scope in _scopes(error.peer))
    found = [(scope, [error for error in earlier + errors if scope in _scopes(error.peer)]) for scope in scopes]
    return sorted(found, key=lambda pair: (pair[0][0], -len(pair[1])))
