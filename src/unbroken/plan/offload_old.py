"""Work stealing within a step: a worker that has fallen behind moves micro-batches to a peer replica that is ahead.

The unit is one micro-batch in one model chunk, and it can move at two moments:

- **Rerouted,** when its input has arrived. That wastes no work. The peer takes the owner's place between the
  neighbouring stages, so it must be of an adjacent rank, to which those stages are connected anyway.
- **Offloaded,** when its output's gradient has arrived too. The owner discards its forward pass, as if that had been
  lost, and the peer runs both passes, as in a repair. The result goes back through the owner, so any peer will do.

journal/rerouting.md and journal/offloading.md have the designs that lost to this one.

Load reports cost processor time, so a worker sends none until its step is taking longer than usual. It then asks some
peers for help. A peer that is ahead offers to take some chunks' micro-batches. The peer's gradient sums for those
chunks are final only when the worker that asked has said that no more micro-batches will come. Each assumes that the
other works as steadily as itself, so a worker reports again only when that has become wrong.
"""

import math
from collections.abc import Callable, Collection, Sequence
from dataclasses import dataclass
from typing import NamedTuple

import msgspec

from unbroken.plan.butterfly import hops
from unbroken.plan.layout import BESIDE, Layout, Routes
from unbroken.plan.pace import SpeedEstimator
from unbroken.plan.schedule import TRAITS, Pass
from unbroken.plan.scheduler import PassScheduler

_OFFLOAD_IMBALANCE, _REROUTE_IMBALANCE = 1.3, 1.1
"""A sender must have this many times its peer's work left, since speeds do not last. An offload also wastes a pass."""
_OFFLOAD_MARGIN, _REROUTE_MARGIN = 1.4, 1.0
"""The lead that remains must be this many times what the peer needs for the micro-batch."""
_MIN_SECONDS = 0.02
"""A smaller gain is not worth a message."""
_TOLERANCE = 0.25
"""A helper reports again when its last report is off by this share of its work left. A worker that asks, by twice."""
_LATE_FACTOR = 1.03
"""A worker asks for help if its passes will take this many times their usual time."""
_PEERS_ASKED_AT_ONCE = 8


Arrived = Callable[[], Collection[Pass]]
"""Lists the passes whose inputs have arrived."""


class LoadReport(msgspec.Struct, frozen=True, array_like=True):
    """What a worker tells one peer replica. It serves as a request for help, an offer, and a notice of new work."""

    seq: int
    """The sequence number of the command that started the step."""
    seconds_left: float
    """Of the passes that the worker has yet to run."""
    micro_batch_seconds: float | None
    """What the worker needs for one micro-batch in all of its chunks. None before its first pass."""
    capacity: int
    """How many micro-batches from each peer the worker has memory for, in this step."""
    requested: frozenset[int]
    """The chunks of which the worker may still move micro-batches to this peer."""
    moved: tuple[tuple[int, int, bool], ...]
    """What the worker has given this peer since its last report: the chunk, the micro-batch and `Move.is_reroute`."""
    offered: frozenset[int]
    """The chunks of which the worker accepts micro-batches from this peer."""


class Move(NamedTuple):
    peer: str
    pass_: Pass
    """The micro-batch's next pass."""
    is_reroute: bool


def adjacent_peers(layout: Layout, worker: str) -> list[str]:
    """The peer replicas to which a worker may reroute. GPipe has memory for no further micro-batch in flight."""
    if TRAITS[layout.schedule].forwards_first:
        return []
    dp_group = layout.dp_groups[layout.stage_of(worker)]
    rank = dp_group.index(worker)
    return [peer for peer in dp_group[max(rank - BESIDE, 0) : rank + BESIDE + 1] if peer != worker]


def offload_peers(layout: Layout, worker: str) -> list[str]:
    """The adjacent peer replicas, and those in the worker's row of the all-reduce, to which it is connected anyway."""
    first_hop = hops(layout.dp_groups[layout.stage_of(worker)], worker, range(0))[:1]
    row = {piece.peer for hop in first_hop for piece in (*hop.gives, *hop.takes)}
    return sorted(row.union(adjacent_peers(layout, worker)))


_NO_REPORT = LoadReport(0, math.inf, None, 0, frozenset(), (), frozenset())


@dataclass
class _Peer:
    """What a worker knows about one peer replica in this step."""

    heard: LoadReport = _NO_REPORT
    sent: LoadReport = _NO_REPORT
    """The peer's last report, and this worker's last report to the peer."""
    heard_at: float = 0.0
    sent_at: float = 0.0
    """For how many seconds this worker's passes had run at those reports."""
    is_asked: bool = False
    # The micro-batches moved to the peer: their number, and those that no report has announced yet.
    offloads: int = 0
    unreported: tuple[tuple[int, int, bool], ...] = ()

    def is_willing(self) -> bool:
        return bool(self.heard.offered and self.heard.micro_batch_seconds and self.offloads < self.heard.capacity)


class Offloader:
    """One worker's side of the offloading protocol for one step. It has no sockets or clocks."""

    def __init__(
        self,
        seq: int,
        scheduler: PassScheduler,
        speed: SpeedEstimator,
        peers: Sequence[str],
        capacity: int,
        adjacent: Sequence[str] = (),
        two_way_routes: Routes = (),
    ) -> None:
        """Each peer keeps to this worker's `capacity` by itself, since it may offload many times between reports.

        Only the `adjacent` ones of the `peers` are rerouted to, and never the one that has the micro-batch in the other
        direction of `two_way_routes`.
        """
        self.rerouted_from: dict[tuple[int, int], str] = {}
        """For each (chunk, micro-batch) rerouted to this worker, the peer that it came from."""
        self._adjacent, self._two_way_routes = adjacent, two_way_routes
        self._backlog = scheduler.chunks_with_backlog()
        """It only shrinks, since a peer's sums may be final once a chunk has left it."""
        self.senders: dict[tuple[int, int], str] = {}
        """For each (chunk, micro-batch) offloaded to this worker, the peer that it came from."""
        self._seq, self._scheduler, self._speed, self._capacity = seq, scheduler, speed, capacity
        self._peers = {name: _Peer() for name in peers}
        first = seq * _PEERS_ASKED_AT_ONCE % max(len(peers), 1)
        self._not_asked = [name for name in (*peers[first:], *peers[:first]) if name not in adjacent]
        self._adjacent_not_asked = adjacent
        self._involved: dict[str, _Peer] = {}
        """The peers that this worker has asked for help, or that have asked it."""
        self._final_chunks: set[int] = set()
        self._quota_work = self._work_left = speed.work_left(scheduler)
        self._work_done = self._seconds = 0.0

    def record(self, pass_: Pass, split: bool, seconds: float, arrived: Arrived) -> None:
        """Notes a finished pass, and picks peers to ask for help if the step is running late."""
        work = self._speed.record(pass_, split, seconds)
        self._work_done, self._work_left = self._work_done + work, self._work_left - work
        self._seconds += seconds
        if self._adjacent_not_asked and self._is_late():
            self._ask(self._adjacent_not_asked)
            self._adjacent_not_asked = ()
        if self._not_asked and self._needs_more_help() and self._scheduler.offloadable(arrived()):
            self._ask(self._not_asked[:_PEERS_ASKED_AT_ONCE])
            del self._not_asked[:_PEERS_ASKED_AT_ONCE]

    def reports_to_send(self, is_last: bool = False) -> dict[str, LoadReport]:
        """The load reports that are due now, by peer.

        A request is withdrawn only from peers that answer it, unless this `is_last` and no answer will be read.
        """
        if not self._involved:
            return {}
        left, micro_batch_seconds = self._seconds_left(), self._speed.slowdown * self._speed.micro_batch_work or None
        tolerance, reports = max(_TOLERANCE * left, self._chunk_seconds(), _MIN_SECONDS), {}
        self._backlog &= self._scheduler.chunks_with_backlog()
        for name, peer in self._involved.items():
            request = self._backlog if peer.is_asked else _NO_REPORT.requested
            offering = self._should_offer(name, left, tolerance)
            requesting = peer.sent.requested if is_last else self._should_request(peer, request, left - 2 * tolerance)
            if offering or requesting or peer.unreported:
                offer = peer.sent.offered | (peer.heard.requested - self._final_chunks if offering else frozenset())
                peer.sent = LoadReport(
                    self._seq, left, micro_batch_seconds, self._capacity, request, peer.unreported, offer
                )
                reports[name], peer.unreported, peer.sent_at = peer.sent, (), self._seconds
        return reports

    def receive(self, name: str, report: LoadReport) -> None:
        """Takes in a peer's load report, and schedules the micro-batches that come with it."""
        if report.seq == self._seq:
            peer = self._involved[name] = self._peers[name]
            peer.heard, peer.heard_at = report, self._seconds
            for chunk, micro_batch, is_reroute in report.moved:
                if is_reroute:
                    self.rerouted_from[chunk, micro_batch] = name
                    self._scheduler.add_rerouted(chunk, micro_batch)
                else:
                    self.senders[chunk, micro_batch] = name
                    self._scheduler.add_offloaded(chunk, micro_batch)
                self._work_left += self._speed.chunk_work(chunk)

    def choose(self, arrived: Arrived) -> Move | None:
        """A micro-batch that is worth moving to a peer now."""
        if not self._involved:
            return None
        if leads := self._leads(self._adjacent, _REROUTE_IMBALANCE):
            own = [pass_ for pass_ in self._scheduler.not_begun(arrived()) if pass_[:2] not in self.rerouted_from]
            if move := self._best_move(own, leads, is_reroute=True):
                return move
        if leads := self._leads(self._involved, _OFFLOAD_IMBALANCE):
            return self._best_move(self._scheduler.offloadable(arrived())[::-1], leads, is_reroute=False)
        return None

    def give(self, move: Move) -> None:
        """The peer learns of the micro-batch from the next load report."""
        name, pass_, is_reroute = move
        self._scheduler.remove(pass_)
        self._work_left, peer = self._speed.work_left(self._scheduler), self._peers[name]
        peer_left = self._left_by_now(peer.heard, peer.heard_at) + self._seconds_on(name, pass_)
        peer.heard, peer.heard_at = msgspec.structs.replace(peer.heard, seconds_left=peer_left), self._seconds
        peer.offloads += 1
        peer.unreported += ((pass_.chunk, pass_.micro_batch, is_reroute),)

    def sender_of(self, pass_: Pass) -> str | None:
        """The peer on whose behalf this worker runs the pass. None for its own micro-batches."""
        return self.senders.get((pass_.chunk, pass_.micro_batch))

    def has_finished(self, chunk: int) -> bool:
        """Whether the chunk's gradient sums are final: no pass is left, and no peer can still add one."""
        done = chunk not in self._final_chunks and self._scheduler.has_finished(chunk)
        if done and not any(chunk in peer.heard.requested & peer.sent.offered for peer in self._involved.values()):
            self._final_chunks.add(chunk)
        return chunk in self._final_chunks

    def finish(self) -> float:
        """Ends the step. Returns the seconds that the worker's own quota took, or would have without offloading."""
        busy = self._seconds * self._quota_work / self._work_done if self._work_done else self._seconds
        if self._work_done:
            self._speed.record_step(self._seconds / self._work_done)
        before = self._speed.usual_seconds
        usual = (before + busy) / 2 if before else busy
        # The usual time of a worker that needed help does not rise, so it asks early in the next step too.
        needed_help = any(peer.offloads for peer in self._involved.values())
        self._speed.usual_seconds = min(usual, before or self._seconds) if needed_help else usual
        return busy

    def _best_move(self, passes: Sequence[Pass], leads: dict[str, float], is_reroute: bool) -> Move | None:
        """Considers only the first of the `passes` that some peer accepts."""
        margin = _REROUTE_MARGIN if is_reroute else _OFFLOAD_MARGIN
        for pass_ in passes:
            is_two_way = is_reroute and self._two_way_routes
            in_other_direction = self._two_way_routes[-1 - pass_.chunk][pass_.micro_batch] if is_two_way else None
            gains = [
                (lead - margin * self._seconds_on(name, pass_), name)
                for name, lead in leads.items()
                if pass_.chunk in self._peers[name].heard.offered & self._peers[name].sent.requested
                if name != in_other_direction
            ]
            if gains:
                gain, name = max(gains)
                return Move(name, pass_, is_reroute) if gain > 0 else None
        return None

    def _ask(self, names: Sequence[str]) -> None:
        for name in names:
            peer = self._involved[name] = self._peers[name]
            peer.is_asked = True

    def _is_late(self) -> bool:
        speed, left = self._speed, self._seconds_left()
        if self._work_done < speed.min_progress * self._quota_work or left <= 2 * _MIN_SECONDS:
            return False
        return self._seconds + left > _LATE_FACTOR * speed.usual_seconds + _MIN_SECONDS

    def _needs_more_help(self) -> bool:
        if not self._is_late():
            return False
        return max(self._leads(self._involved, _OFFLOAD_IMBALANCE).values(), default=0.0) <= self._chunk_seconds()

    def _should_request(self, peer: _Peer, request: frozenset[int], least_left: float) -> bool:
        """Whether the peer must hear of this `request`: it is new, or frees a sum, or has become far more urgent."""
        if request != peer.sent.requested and (
            request - peer.sent.requested or (peer.sent.requested - request) & peer.heard.offered
        ):
            return True
        return bool(request) and not peer.heard.offered and self._left_by_now(peer.sent, peer.sent_at) < least_left

    def _should_offer(self, name: str, left: float, tolerance: float) -> bool:
        """Whether a peer that has asked for help should get an offer, or a newer figure for the seconds `left`."""
        peer, imbalance = self._peers[name], _REROUTE_IMBALANCE if name in self._adjacent else _OFFLOAD_IMBALANCE
        if not (self._capacity and self._speed.slowdown) or peer.heard.requested <= self._final_chunks:
            return False
        if peer.sent.offered:
            return abs(left - self._left_by_now(peer.sent, peer.sent_at)) > tolerance
        return _lead(left, self._left_by_now(peer.heard, peer.heard_at), imbalance) > self._chunk_seconds()

    def _leads(self, names: Collection[str], imbalance: float) -> dict[str, float]:
        """For each of these peers that has offered help and is ahead, the seconds of work that it could take."""
        left, leads = self._seconds_left(), {}
        for name in names:
            if (peer := self._peers[name]).is_willing():
                leads[name] = _lead(self._left_by_now(peer.heard, peer.heard_at), left, imbalance)
        return {name: lead for name, lead in leads.items() if lead > 0}

    def _seconds_left(self) -> float:
        return self._speed.slowdown * max(self._work_left, 0.0)

    def _left_by_now(self, report: LoadReport, reported_at: float) -> float:
        return max(report.seconds_left - (self._seconds - reported_at), 0.0)

    def _chunk_seconds(self) -> float:
        return self._speed.slowdown * self._speed.mean_chunk_work

    def _seconds_on(self, name: str, pass_: Pass) -> float:
        """What a peer would need for both passes of this micro-batch."""
        share = self._speed.chunk_work(pass_.chunk) / self._speed.micro_batch_work
        return share * (self._peers[name].heard.micro_batch_seconds or 0.0)


def _lead(helper_seconds_left: float, sender_seconds_left: float, imbalance: float) -> float:
    return sender_seconds_left - imbalance * helper_seconds_left - _MIN_SECONDS
