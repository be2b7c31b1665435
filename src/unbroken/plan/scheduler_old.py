"""Picks the pass that a worker runs next, for every schedule in schedule.py.

A worker has a queue of micro-batches for each of its model chunks. Of the passes whose input has arrived and that stay
within the chunk's in-flight limit, it runs the one that is furthest behind in an ideal pipeline. Unlike a fixed list of
passes, this rule never waits for one message while another pass could run.

With one chunk per stage, forward passes are preferred, since backward passes that pile up can be offloaded to a peer
replica. That gives 1F1B: forward passes run up to the limit, and then each backward pass admits one more. For example,
with limits of 2 and 1:

    stage 0    F0  F1  .   B0  F2  B1  F3  B2  .   B3
    stage 1    .   F0  B0  F1  B1  F2  B2  F3  B3

The rule cannot deadlock. The in-flight limit admits a queue's lowest-numbered unfinished micro-batches, in any order,
so the lowest of the whole step is always admitted. tests/plan checks that on random layouts.
"""

import math
from collections import defaultdict, deque
from collections.abc import Container, Iterable

from unbroken.plan.layout import Layout, Routes
from unbroken.plan.schedule import TRAITS, Pass, PassKind

FORWARD, BACKWARD, WEIGHTS = PassKind

Queues = dict[int, list[int]]
"""For each of one worker's model chunks, the micro-batches that the worker runs through it."""


def pass_queues(layout: Layout, routes: Routes, chunks: Iterable[int]) -> dict[str, Queues]:
    """Each worker's queues for these model chunks."""
    queues: dict[str, Queues] = defaultdict(dict)
    for chunk in chunks:
        for worker in layout.dp_groups[layout.chunks[chunk].stage]:
            queues[worker][chunk] = []
        for micro_batch, worker in enumerate(routes[chunk]):
            queues[worker][chunk].append(micro_batch)
    return queues


class PassScheduler:
    """The passes that one worker still has to run in a step. `take` returns the next."""

    def __init__(
        self, layout: Layout, queues: Queues, done: Container[Pass] = (), deferred: Iterable[Pass] = ()
    ) -> None:
        """A step that resumes after a repair has passes that are `done`, and `deferred` weight passes that are not."""
        self._queues, self._chunks = queues, layout.chunks
        self._forwards_first = TRAITS[layout.schedule].forwards_first
        self._chunk_count, self._pipelines = len(layout.chunks), layout.pipelines
        self._head_start = sum(layout.quotas[0]) + 2 * self._chunk_count if len(queues) == 1 else 0
        """The forward passes' bonus in `_ideal_tick`. With one chunk per stage, any of them beats any backward pass."""
        self._most_in_memory = sum(layout.chunks[chunk].max_in_memory for chunk in queues)
        self._deferred = deque(deferred)
        self._offloaded: list[Pass] = []
        """The forward passes of micro-batches that peer replicas have offloaded to this worker."""
        self._offloaded_backward: Pass | None = None
        self._waiting: dict[int, deque[int]] = {}
        """By chunk, the micro-batches whose forward pass has not run."""
        self._in_flight: dict[int, list[int]] = {}
        """By chunk, the micro-batches between their forward and their backward pass."""
        for chunk, queue in queues.items():
            unfinished = [m for m in queue if Pass(chunk, m, BACKWARD) not in done]
            self._waiting[chunk] = deque(m for m in unfinished if Pass(chunk, m, FORWARD) not in done)
            self._in_flight[chunk] = [m for m in unfinished if Pass(chunk, m, FORWARD) in done]

    def take(self, arrived: Container[Pass], idle: bool = True) -> Pass | None:
        """Removes and returns the pass to run now, given the passes whose input has `arrived`.

        A deferred weight pass runs only when memory requires it, or when no other pass can and the worker is `idle`.
        """
        if (chosen := self._offloaded_backward) is not None:  # At once, so that it never counts as in flight.
            self._offloaded_backward = None
            return chosen
        chosen, earliest = None, math.inf
        for pass_ in self._ready(arrived):  # Between two passes, plain loops cost far less than generators and `min`.
            if (tick := self._ideal_tick(pass_)) < earliest:
                chosen, earliest = pass_, tick
        if self._deferred and (self._memory_is_full() or (idle and chosen is None)):
            return self._deferred.popleft()
        if chosen is None:
            return None
        if chosen in self._offloaded:
            self._offloaded.remove(chosen)
            self._offloaded_backward = chosen._replace(kind=BACKWARD)
            return chosen
        self.remove(chosen)
        if chosen.kind == FORWARD:
            self._in_flight[chosen.chunk].append(chosen.micro_batch)
        elif self.splits(chosen):
            self._deferred.append(chosen._replace(kind=WEIGHTS))
        return chosen

    def splits(self, pass_: Pass) -> bool:
        """Whether this is a backward pass that defers its weight gradients."""
        split = self._chunks[pass_.chunk].split
        return pass_.kind == BACKWARD and split > 0 and pass_.micro_batch in self._queues[pass_.chunk][-split:]

    @property
    def finished(self) -> bool:
        own = any(self._in_flight.values()) or any(self._waiting.values()) or self._deferred
        return not (own or self._offloaded or self._offloaded_backward)

    def has_finished(self, chunk: int) -> bool:
        return not any(self.passes_left(chunk))

    def passes_left(self, chunk: int) -> tuple[int, int, int]:
        """How many passes of each `PassKind` remain."""
        forwards = len(self._waiting[chunk]) + sum(pass_.chunk == chunk for pass_ in self._offloaded)
        offloaded = self._offloaded_backward is not None and self._offloaded_backward.chunk == chunk
        backwards = forwards + len(self._in_flight[chunk]) + offloaded
        return forwards, backwards, sum(pass_.chunk == chunk for pass_ in self._deferred)

    def chunks_with_backlog(self) -> frozenset[int]:
        """The chunks in which more than one of this worker's own micro-batches is unfinished."""
        return frozenset(c for c in self._queues if len(self._waiting[c]) + len(self._in_flight[c]) > 1)

    def offloadable(self, arrived: Container[Pass]) -> list[Pass]:
        """The next passes of the micro-batches that need no further message to finish, the most urgent first."""
        last = self._chunk_count - 1
        passes = [Pass(chunk, m, BACKWARD) for chunk, begun in self._in_flight.items() if chunk < last for m in begun]
        passes += [Pass(last, m, FORWARD) for m in self._waiting.get(last, ())]
        return sorted((pass_ for pass_ in passes if not last or pass_ in arrived), key=self._ideal_tick)

    def remove(self, pass_: Pass) -> None:
        """Takes a micro-batch out of the queue, given its next pass."""
        (self._waiting if pass_.kind == FORWARD else self._in_flight)[pass_.chunk].remove(pass_.micro_batch)

    def add_offloaded(self, chunk: int, micro_batch: int) -> None:
        self._offloaded.append(Pass(chunk, micro_batch, FORWARD))

    def _memory_is_full(self) -> bool:
        return len(self._deferred) + sum(map(len, self._in_flight.values())) > self._most_in_memory

    def _ready(self, arrived: Container[Pass]) -> list[Pass]:
        ready = []
        for pass_ in self._offloaded:
            has_input = pass_.chunk == 0 or pass_ in arrived
            if has_input and (pass_.chunk == self._chunk_count - 1 or pass_._replace(kind=BACKWARD) in arrived):
                ready.append(pass_)
        for chunk in self._waiting:
            if forward := self._next_forward(chunk, arrived):
                ready.append(forward)
        if self._forwards_first and any(self._waiting.values()):
            return ready
        for chunk, begun in self._in_flight.items():
            for micro_batch in begun:
                if (backward := Pass(chunk, micro_batch, BACKWARD)) in arrived:
                    ready.append(backward)
        return ready

    def _next_forward(self, chunk: int, arrived: Container[Pass]) -> Pass | None:
        in_flight, limit = self._in_flight[chunk], self._chunks[chunk].in_flight_limit
        for skipped, micro_batch in enumerate(self._waiting[chunk]):
            if skipped == limit:
                break
            forward = Pass(chunk, micro_batch, FORWARD)
            if chunk == 0 or forward in arrived:
                earlier = skipped + len([other for other in in_flight if other < micro_batch])
                return forward if earlier < limit else None
        return None

    def _ideal_tick(self, pass_: Pass) -> float:
        """When the pass would run if, at every tick, each pipeline took in a micro-batch and advanced by one chunk.

        With 4 chunks, a pipeline's second micro-batch goes forward in ticks 1 to 4, and backward in ticks 6 to 9.
        """
        forward = pass_.kind == FORWARD and pass_ not in self._offloaded
        depth = pass_.chunk - self._head_start if forward else 2 * self._chunk_count - pass_.chunk
        return pass_.micro_batch / self._pipelines + depth
