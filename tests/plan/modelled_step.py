"""Simulates one step on one-core hosts, with the real scheduler, router, offloading and all-reduce pattern.

A host's only core also pays for its messages. journal/idle-hosts.md compares the results with real hosts.
"""

import heapq
from collections import Counter
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from itertools import count
from typing import Any

from unbroken.comm.messages import SequenceNumber, Vote
from unbroken.comm.transport import Key, Message
from unbroken.numerics.step_result import StepStats
from unbroken.plan import butterfly
from unbroken.plan.costs import Costs
from unbroken.plan.layout import Layout
from unbroken.plan.offload import Offloader, may_help, offload_peers
from unbroken.plan.pace import SpeedEstimator
from unbroken.plan.schedule import Pass, PassKind, successor
from unbroken.plan.scheduler import PassScheduler, Queues, pass_queues
from unbroken.preflight.profile import JobProfile
from unbroken.worker.router import LoadReports, Router

MEMORY = 3300 << 20
MESSAGE_SECONDS, BYTE_SECONDS = 0.0006, 4.4e-9
"""The processor time that each end of a message pays."""
LATENCY, DECISION_SECONDS = 0.002, 0.035
PACKING_SECONDS, CHECK_SECONDS, UPDATE_SECONDS = 0.8e-9, 4e-9, 12e-9
"""For a byte that the all-reduce packs or unpacks, and for a parameter before and after the vote."""
SPLIT_COST = 0.055
"""The share of a backward pass that splitting it adds."""

Speed = Callable[[float], float]
"""A host's speed at a time."""
Reduction = Iterator[Key | float]
"""An all-reduce. It yields the key of a message that it waits for, or seconds of work."""


class ModelledStep:
    """Plays the step that the coordinator commands at time `start`. The workers' `paces` last from step to step."""

    def __init__(
        self,
        profile: JobProfile,
        layout: Layout,
        speeds: Mapping[str, Speed],
        paces: Mapping[str, SpeedEstimator],
        start: float,
    ) -> None:
        self.profile, self.layout, self.costs, self.routes = profile, layout, Costs(profile), layout.routes()
        self.start = self.now = start
        self._events: list[tuple[float, int, Callable[..., None], tuple[object, ...]]] = []
        self._order = count()
        queues = pass_queues(layout, self.routes, range(len(layout.chunks)))
        self.hosts = {name: Host(self, name, own, speeds[name], paces[name]) for name, own in queues.items()}
        while self._events:
            self.now, _, call, arguments = heapq.heappop(self._events)
            call(*arguments)
        assert all(host.voted_at for host in self.hosts.values()), "The step deadlocks."
        self.end = max(host.voted_at for host in self.hosts.values()) + DECISION_SECONDS

    def at(self, time: float, call: Callable[..., None], *arguments: object) -> None:
        heapq.heappush(self._events, (time, next(self._order), call, arguments))


class Host:
    """A worker on its own core. It also stands in for the transport, the backend and the attempt of its `Router`."""

    def __init__(self, step: ModelledStep, name: str, queues: Queues, speed: Speed, pace: SpeedEstimator) -> None:
        self.me, self.stage, self.voted_at = name, step.layout.chunks[min(queues)].stage, 0.0
        self.seconds = Counter[str]()
        self.passes: list[tuple[Pass, float, float]] = []
        self._step, self._speed, self._chunks = step, speed, sorted(queues, reverse=True)
        self._inbox: dict[Key, Message] = {}
        self._busy_until = self._network_until = step.now
        self._scheduler, peers = PassScheduler(step.layout, queues), offload_peers(step.layout, name)
        capacity = step.costs.memory_budget(step.layout, self.stage, MEMORY, repairs=True).offloads
        self.offloads = Offloader(1, self._scheduler, pace, peers, capacity * may_help(step.layout, name))
        stand_in: Any = self
        reports, seq = LoadReports(stand_in, 0, peers), SequenceNumber(0, 1)
        self._router = Router(stand_in, stand_in, seq, step.routes, None, reports, self.offloads, stand_in)
        self._thread, self._is_waiting = self._train(), False
        step.at(step.now, self._resume)

    def vote(self) -> Vote:
        busy, layout, layers = self.offloads.finish(), self._step.layout, self._step.profile.layers
        slowdown = self.seconds["passes"] / (self.seconds["work"] or 1)
        times = {index: layers[index].seconds * slowdown for index in layout.layers_of(self.stage)}
        waited = self.voted_at - (self.passes[-1][2] if self.passes else self._step.start)
        times_spent = {
            "preempted": self.seconds["preempted"],
            "all_reduce": waited,
            "queued": self.seconds["preempted"],
        }
        times_spent["longest_pass"] = self.offloads.longest_pass
        return Vote(StepStats({}, {}, {}, True, True, None), busy, layer_seconds=times, **times_spent)

    # What `Router` calls. A tensor is represented by its size in bytes.

    def __contains__(self, key: Key) -> bool:
        return key in self._inbox

    def __iter__(self) -> Iterator[Key]:
        return iter(self._inbox)

    def take(self, generation: int, key: Key, device: object) -> Message:
        return self._inbox.pop(key)

    def send(self, generation: int, peer: str, key: Key, tensors: Any = (), note: bytes = b"") -> None:
        if peer == self.me:
            self._inbox[key] = Message(tensors, note)
        else:
            start, end = self._use_network(sum(tensors))
            self._step.at((start + end) / 2 + LATENCY, self._step.hosts[peer]._receive, key, Message(tensors, note))

    def forget(self, forward: Pass) -> tuple[int]:
        return (self._step.costs.bytes_at_cut[self._step.layout.chunks[forward.chunk].start],)

    # The core.

    def _use_network(self, size: float) -> tuple[float, float]:
        """Messages take turns, and interrupt the training thread. Returns when this one's turn starts and ends."""
        now = self._step.now
        start, seconds = max(now, self._network_until), (MESSAGE_SECONDS + size * BYTE_SECONDS) / self._speed(now)
        self._network_until = start + seconds
        self.seconds["network"] += seconds
        if self._busy_until > now:
            self._busy_until += seconds
            self.seconds["preempted"] += seconds
        return start, start + seconds

    def _receive(self, key: Key, message: Message) -> None:
        self._step.at(self._use_network(sum(message.tensors))[1], self._deliver, key, message)

    def _deliver(self, key: Key, message: Message) -> None:
        self._inbox[key] = message
        if self._is_waiting:
            self._resume()

    def _resume(self) -> None:
        """Runs the training thread up to its next piece of work, or its next wait."""
        now = self._step.now
        if now >= self._busy_until:
            work = next(self._thread, None)
            self._is_waiting = work is None
            if work is None:
                return
            seconds = work / self._speed(now + work / 2)
            self.seconds["thread"] += seconds
            self._busy_until = max(now, self._network_until) + seconds
        self._step.at(self._busy_until, self._resume)

    # The training thread. Its generators yield seconds of work on a typical host, or None to wait for a message.

    def _train(self) -> Iterator[float | None]:
        """Follows `StageRuntime._run_until_done`."""
        parameters, router = sum(map(self._parameters, self._chunks)), self._router
        yield parameters * UPDATE_SECONDS
        not_started, in_progress = list(self._chunks), dict[Key, Reduction]()
        while not_started or in_progress or router.awaited:
            if router.has_offload_work():
                router.do_offload_work(self)
            elif ready := self._scheduler.take(router.arrived(), idle=False):
                yield from self._run_pass(ready)
            elif key := next(filter(self.__contains__, in_progress), None):
                yield from self._advance(in_progress.pop(key), in_progress)
            elif (chunk := next(filter(self.offloads.has_finished, not_started), None)) is not None:
                not_started.remove(chunk)
                yield from self._advance(self._all_reduce(chunk), in_progress)
            elif deferred := self._scheduler.take((), idle=True):
                yield from self._run_pass(deferred)
            else:
                yield None
        yield parameters * CHECK_SECONDS
        self.voted_at = self._step.now

    def _run_pass(self, pass_: Pass) -> Iterator[float]:
        step, router, split, began = self._step, self._router, self._scheduler.splits(pass_), self._step.now
        chunk = step.layout.chunks[pass_.chunk]
        cost = step.costs.chunk(chunk.start, chunk.stop)
        backward = cost.seconds - cost.forward
        work = (cost.forward, backward - split * cost.deferrable, cost.deferrable + SPLIT_COST * backward)[pass_.kind]
        router.take(pass_)
        yield work
        if following := successor(pass_, len(step.routes)):
            router.send(following, (cost.output if pass_.kind == PassKind.FORWARD else cost.input,), made_by=pass_)
        self.offloads.record(pass_, split, step.now - began, router.arrived)
        self.seconds.update(passes=step.now - began, work=work)
        self.passes.append((pass_, began, step.now))

    def _advance(self, reduction: Reduction, in_progress: dict[Key, Reduction]) -> Iterator[float]:
        for item in reduction:
            if isinstance(item, tuple):
                in_progress[item] = reduction
                return
            yield item

    def _all_reduce(self, chunk: int) -> Reduction:
        members, quotas = self._step.layout.dp_groups[self.stage], self._step.layout.quotas[self.stage]
        elements, weights = self._parameters(chunk), butterfly.slice_weights(members, quotas)
        spared = butterfly.spared_share(len(members), elements)
        hops = butterfly.hops(members, self.me, range(elements), weights, spared=spared)
        for depth, hop in enumerate(hops):
            yield from self._exchange(("in", chunk, depth), hop.gives, hop.takes, butterfly.PACKED_SUM_BYTES)
        for depth, hop in reversed(list(enumerate(hops))):
            yield from self._exchange(("out", chunk, depth), hop.takes, hop.gives, butterfly.PACKED_TOTAL_BYTES)

    def _exchange(
        self, key: Key, gives: Sequence[butterfly.Piece], takes: Iterable[butterfly.Piece], element_bytes: float
    ) -> Reduction:
        yield sum(piece.stop - piece.start for piece in gives) * element_bytes * PACKING_SECONDS
        for piece in gives:
            self.send(0, piece.peer, (*key, self.me), ((piece.stop - piece.start) * element_bytes,))
        received = 0.0
        for piece in takes:
            yield (*key, piece.peer)
            received += sum(self._inbox.pop((*key, piece.peer)).tensors)
        yield received * PACKING_SECONDS

    def _parameters(self, index: int) -> int:
        chunk = self._step.layout.chunks[index]
        return int(self._step.costs.chunk(chunk.start, chunk.stop).sums) // 8
