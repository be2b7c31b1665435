"""Work stealing within a step: a worker that has fallen behind offloads micro-batches to a peer replica that is ahead.

The unit is one micro-batch in one model chunk, once it needs no further message. The owner discards its forward pass,
as if that had been lost, and the helper runs both passes, as in a repair. Three messages arrange that:

    request    A worker whose step is taking longer than usual tells its peers how much it has left.
    offer      A peer that is ahead picks the worker that is furthest behind, and offers to help it.
    answer     That worker hands over what pays, which may be nothing. It may wait for a micro-batch to become ready.

A helper has one offer open at a time, and makes it between two of its passes. So a host that stalls is not handed work
by several peers that all believe it to be ahead. Its gradient sums are final only when its offer has been answered.

Messages cost processor time, so a step in which nobody is late has none. Each worker assumes that the others work as
steadily as itself, and a request is repeated only when that has become wrong. journal/work-stealing.md has the designs
that lost to this one.
"""

import math
from collections.abc import Callable, Collection, Sequence
from dataclasses import dataclass
from typing import NamedTuple

import msgspec

from unbroken.plan.butterfly import hops
from unbroken.plan.layout import Layout
from unbroken.plan.pace import SpeedEstimator
from unbroken.plan.schedule import Pass
from unbroken.plan.scheduler import PassScheduler

_IMBALANCE = 1.15
"""An owner must have this many times its helper's work left, since speeds do not last."""
_MARGIN = 1.3
"""The lead that remains must be this many times what the helper needs for the micro-batch."""
_MIN_SECONDS = 0.02
"""A smaller gain is not worth a message."""
_TOLERANCE = 0.25
"""A request is repeated when the last one is too low by this share of the work left."""
_LATE_FACTOR = 1.03
"""A worker asks for help if its passes will take this many times their usual time."""
_MOST_PEERS_ASKED = 8
LARGE_GROUP = 16
"""So many replicas can do without the work of one."""

Arrived = Callable[[], Collection[Pass]]
"""Lists the passes whose inputs have arrived."""


class Request(msgspec.Struct, frozen=True, array_like=True, tag=True):
    seq: int
    """The sequence number of the command that started the step."""
    seconds_left: float
    """Of the passes that the owner has yet to run. 0 if it has nothing left to hand over."""


class Answer(Request, frozen=True):
    """Closes an offer, and brings the request up to date."""

    moved: tuple[tuple[int, int], ...] = ()
    """The chunk and the micro-batch of each offload."""


class Offer(msgspec.Struct, frozen=True, array_like=True, tag=True):
    seq: int
    seconds_left: float
    micro_batch_seconds: float
    """What the helper needs for one micro-batch in all of its chunks."""
    room: int
    """How many micro-batches it still has memory for."""
    chunks: frozenset[int]
    """Those whose gradient sums it keeps open."""


LoadReport = Request | Answer | Offer


class Move(NamedTuple):
    peer: str
    pass_: Pass
    """The micro-batch's next pass."""


def offload_peers(layout: Layout, worker: str) -> list[str]:
    """The peer replicas in the worker's row of the all-reduce, to which it is connected anyway."""
    first_hop = hops(layout.dp_groups[layout.stage_of(worker)], worker, range(0))[:1]
    return list(dict.fromkeys(piece.peer for hop in first_hop for piece in (*hop.gives, *hop.takes)))


def may_help(layout: Layout, worker: str) -> bool:
    """A worker whose quota is far below its peers' is slow or unsteady. A large group has better helpers."""
    stage = layout.stage_of(worker)
    quotas = layout.quotas[stage]
    own = quotas[layout.dp_groups[stage].index(worker)]
    return len(quotas) < LARGE_GROUP or 2 * own >= sum(quotas) / len(quotas)


@dataclass
class _OpenOffer:
    """An offer that this worker has yet to answer."""

    offer: Offer
    ends_at: float
    """When the helper should finish, with the micro-batches that are `moved` to it."""
    moved: tuple[tuple[int, int], ...] = ()


class Offloader:
    """One worker's side of the offloading protocol for one step. It has no sockets or clocks.

    Times are counted in the seconds for which this worker's passes have run.
    """

    def __init__(
        self, seq: int, scheduler: PassScheduler, speed: SpeedEstimator, peers: Sequence[str], capacity: int
    ) -> None:
        """`capacity` is how many offloaded micro-batches this worker has memory for."""
        self.senders: dict[tuple[int, int], str] = {}
        """For each (chunk, micro-batch) offloaded to this worker, the peer that it came from."""
        self.longest_pass = 0.0
        self.has_news = False
        """Whether a pass has ended that may have made a message due."""
        self._seq, self._scheduler, self._speed, self._capacity = seq, scheduler, speed, capacity
        self._quota_work = self._work_left = speed.work_left(scheduler)
        self._work_done = self._seconds = 0.0
        # As an owner.
        self._asked_peers = peers[:_MOST_PEERS_ASKED]
        self._requested_until = -math.inf
        """The end of this worker's passes, according to its last request."""
        self._is_request_due = self._has_offloaded = False
        self._offers: dict[str, _OpenOffer] = {}
        # As a helper.
        self._requests: dict[str, float] = {}
        """When each peer that has asked for help should finish."""
        self._refused_by: set[str] = set()
        """The peers that have turned down an offer since this worker's last pass."""
        self._offered_to: str | None = None
        self._open_chunks = set(speed.chunks)

    def record(self, pass_: Pass, split: bool, seconds: float, arrived: Arrived) -> None:
        """Notes a finished pass, and decides whether to ask for help."""
        work = self._speed.record(pass_, split, seconds)
        self._work_done, self._work_left = self._work_done + work, self._work_left - work
        self._seconds, self.longest_pass = self._seconds + seconds, max(self.longest_pass, seconds)
        if self._asked_peers and self._needs_more_help() and self._scheduler.offloadable(arrived()):
            self._is_request_due = True
        self._refused_by.clear()
        self.has_news = bool(self._offers or self._requests or self._is_request_due)

    def reports_to_send(self) -> list[tuple[str, LoadReport]]:
        """The messages that are due now, each with its receiver. Call it when `choose` has no further move."""
        reports: list[tuple[str, LoadReport]] = []
        self.has_news, left = False, self._seconds_left()
        if self._is_request_due:
            self._is_request_due, self._requested_until = False, self._seconds + left
            reports += [(peer, Request(self._seq, left)) for peer in self._asked_peers if peer not in self._offers]
        for peer, one in list(self._offers.items()):
            chunks = self._scheduler.unfinished_chunks()
            if one.moved or all(self._gain(one, chunk) <= 0 for chunk in chunks):
                del self._offers[peer]
                self._requested_until = min(self._requested_until, self._seconds + left)
                has_more = bool(chunks & one.offer.chunks)
                reports.append((peer, Answer(self._seq, left if has_more else 0.0, one.moved)))
        if owner := self._owner_to_help(left):
            self._offered_to = owner
            room, pace = self._capacity - len(self.senders), self._speed.slowdown * self._speed.micro_batch_work
            reports.append((owner, Offer(self._seq, left, pace, room, frozenset(self._open_chunks))))
        return reports

    def last_reports(self) -> list[tuple[str, LoadReport]]:
        """Answers all offers in advance, for a worker that ends its step without having waited for its peers."""
        has_asked = self._requested_until > -math.inf
        return [(peer, Answer(self._seq, 0.0)) for peer in self._asked_peers if has_asked]

    def receive(self, peer: str, report: LoadReport) -> None:
        """Takes in a peer's message, and schedules the micro-batches that come with it."""
        if report.seq != self._seq:
            return
        if isinstance(report, Offer):
            self._offers[peer] = _OpenOffer(report, self._seconds + report.seconds_left)
            return
        self._requests[peer] = self._seconds + report.seconds_left
        self._refused_by.discard(peer)
        if isinstance(report, Answer) and peer == self._offered_to:
            self._offered_to = None
            for chunk, micro_batch in report.moved:
                self.senders[chunk, micro_batch] = peer
                self._scheduler.add_offloaded(chunk, micro_batch)
                self._work_left += self._speed.chunk_work(chunk)
            if not report.moved:
                self._refused_by.add(peer)

    def choose(self, arrived: Arrived) -> Move | None:
        """A micro-batch that is worth offloading now."""
        if not self._offers:
            return None
        # A micro-batch that has not begun wastes no pass. Of the others, the least urgent can best afford the detour.
        least_urgent_first = self._scheduler.offloadable(arrived())[::-1]
        for pass_ in sorted(least_urgent_first, key=lambda pass_: pass_.kind):
            gain, peer = max((self._gain(one, pass_.chunk), peer) for peer, one in self._offers.items())
            if gain > 0:
                return Move(peer, pass_)
        return None

    def give(self, move: Move) -> None:
        """The peer learns of the micro-batch from the answer to its offer."""
        one, pass_ = self._offers[move.peer], move.pass_
        self._scheduler.remove(pass_)
        self._work_left, self._has_offloaded = self._speed.work_left(self._scheduler), True
        one.ends_at = max(one.ends_at, self._seconds) + self._seconds_on(one.offer, pass_.chunk)
        one.moved += ((pass_.chunk, pass_.micro_batch),)

    def sender_of(self, pass_: Pass) -> str | None:
        """The peer on whose behalf this worker runs the pass. None for its own micro-batches."""
        return self.senders.get((pass_.chunk, pass_.micro_batch))

    def has_finished(self, chunk: int) -> bool:
        """Whether the chunk's gradient sums are final: no pass is left, and no peer can still add one."""
        if chunk in self._open_chunks and self._offered_to is None and self._scheduler.has_finished(chunk):
            self._open_chunks.remove(chunk)
        return chunk not in self._open_chunks

    def finish(self) -> float:
        """Ends the step. Returns the seconds that the worker's own quota took, or would have without offloading."""
        busy = self._seconds * self._quota_work / self._work_done if self._work_done else self._seconds
        if self._work_done:
            self._speed.record_step(self._seconds / self._work_done)
        before = self._speed.usual_seconds
        usual = (before + busy) / 2 if before else busy
        # The usual time of a worker that needed help does not rise, so it asks early in the next step too.
        self._speed.usual_seconds = min(usual, before or self._seconds) if self._has_offloaded else usual
        return busy

    def _needs_more_help(self) -> bool:
        """Whether this worker is late, and by more than its peers have been told."""
        speed, left = self._speed, self._seconds_left()
        if self._work_done < speed.min_progress * self._quota_work or left <= 2 * _MIN_SECONDS:
            return False
        tolerance = max(_TOLERANCE * left, speed.slowdown * speed.mean_chunk_work, _MIN_SECONDS)
        expected = max(_LATE_FACTOR * speed.usual_seconds + _MIN_SECONDS, self._requested_until + tolerance)
        return self._seconds + left > expected

    def _owner_to_help(self, left: float) -> str | None:
        can_help = self._open_chunks and self._speed.slowdown and len(self.senders) < self._capacity
        owners = [(ends_at, peer) for peer, ends_at in self._requests.items() if peer not in self._refused_by]
        if self._offered_to or not (can_help and owners):
            return None
        ends_at, owner = max(owners)
        cost = self._speed.slowdown * min(map(self._speed.chunk_work, self._open_chunks))
        return owner if _gain(ends_at - self._seconds, left, cost) > 0 else None

    def _gain(self, one: _OpenOffer, chunk: int) -> float:
        """Positive if this helper should get a further micro-batch of the chunk."""
        if chunk not in one.offer.chunks or len(one.moved) >= one.offer.room:
            return 0.0
        return _gain(self._seconds_left(), max(one.ends_at - self._seconds, 0.0), self._seconds_on(one.offer, chunk))

    def _seconds_left(self) -> float:
        return self._speed.slowdown * max(self._work_left, 0.0)

    def _seconds_on(self, offer: Offer, chunk: int) -> float:
        """What a helper would need for both passes of one micro-batch in this chunk."""
        return offer.micro_batch_seconds * self._speed.chunk_work(chunk) / self._speed.micro_batch_work


def _gain(owner_seconds_left: float, helper_seconds_left: float, cost: float) -> float:
    return owner_seconds_left - _IMBALANCE * helper_seconds_left - _MARGIN * cost - _MIN_SECONDS
