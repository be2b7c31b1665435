"""Picks the pass that a worker runs next, for every schedule in schedule.py.

A worker has a queue of micro-batches for each of its model chunks. Of the passes whose input has arrived and that stay
within the chunk's in-flight limit, it runs the one that is furthest behind in an ideal pipeline. Unlike a fixed list of
passes, this rule never waits for one message while another pass could run.

With one chunk per stage that gives 1F1B: forward passes run up to the limit, and then each backward pass admits one
more. For example, with limits of 2 and 1:

    stage 0    F0  F1  .   B0  F2  B1  F3  B2  .   B3
    stage 1    .   F0  B0  F1  B1  F2  B2  F3  B3

The rule cannot deadlock, in whatever order inputs arrive, and whichever replica runs a micro-batch. The last chunk
finishes each micro-batch that it admits, so in the end it admits all that arrive. That frees every place in the chunk
before it, and so on. tests/plan checks that on random layouts.
"""

import math
from collections import defaultdict, deque
from collections.abc import Collection, Container, Iterable

from unbroken import trial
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
        self._forwards_first = TRAITS[layout.schedule].forwards_first
        self._chunk_count, self._pipelines = len(layout.chunks), layout.pipelines
        self._deferred = deque(deferred)
        self._late = 1000 * trial.arm('prio', default=0)
        self._offloaded: list[Pass] = []
        """The forward passes of micro-batches that peer replicas have offloaded to this worker."""
        self._offloaded_backward: Pass | None = None
        self._whole: set[Pass] = set()
        """The backward passes of offloaded micro-batches, which are never split."""
        self._waiting: dict[int, set[int]] = {}
        """By chunk, the micro-batches whose forward pass has not run."""
        self._in_flight: dict[int, set[int]] = {}
        """By chunk, the micro-batches between their forward and their backward pass."""
        self._limits: dict[int, int] = {}
        self._first_split: dict[int, float] = {}
        """By chunk, the micro-batch from which on backward passes are split."""
        self._most_in_memory = 0
        for index, queue in queues.items():
            unfinished = {m for m in queue if Pass(index, m, BACKWARD) not in done}
            self._in_flight[index] = {m for m in unfinished if Pass(index, m, FORWARD) in done}
            self._waiting[index] = unfinished - self._in_flight[index]
            # A worker may get more micro-batches than the largest quota, but memory is reserved for no more.
            chunk = layout.chunks[index]
            most = chunk.max_in_memory if self._forwards_first else max(layout.quotas[chunk.stage])
            self._limits[index] = min(chunk.in_flight_limit, most)
            self._most_in_memory += min(chunk.max_in_memory, most)
            self._first_split[index] = queue[-chunk.split :][0] if chunk.split and queue else math.inf

    def take(self, arrived: Collection[Pass], idle: bool = True) -> Pass | None:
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
            self._in_flight[chosen.chunk].add(chosen.micro_batch)
        elif self.splits(chosen):
            self._deferred.append(chosen._replace(kind=WEIGHTS))
        return chosen

    def splits(self, pass_: Pass) -> bool:
        """Whether this is a backward pass that defers its weight gradients."""
        is_late = pass_.kind == BACKWARD and pass_.micro_batch >= self._first_split[pass_.chunk]
        return is_late and pass_ not in self._whole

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

    def unfinished_chunks(self) -> set[int]:
        """The chunks in which one of this worker's own micro-batches has yet to run its backward pass."""
        return {chunk for chunk, waiting in self._waiting.items() if waiting or self._in_flight[chunk]}

    def offloadable(self, arrived: Iterable[Pass]) -> list[Pass]:
        """The next passes of the micro-batches that need no further message to finish, the most urgent first."""
        last = self._chunk_count - 1
        if not last:
            return [Pass(0, m, FORWARD) for m in sorted(self._waiting[0])]
        own = filter(self._is_next, arrived)
        return sorted(
            (pass_ for pass_ in own if (pass_.kind == FORWARD) == (pass_.chunk == last)), key=self._ideal_tick
        )

    def remove(self, pass_: Pass) -> None:
        """Takes a micro-batch out of the queue, given its next pass."""
        (self._waiting if pass_.kind == FORWARD else self._in_flight)[pass_.chunk].remove(pass_.micro_batch)

    def add_offloaded(self, chunk: int, micro_batch: int) -> None:
        self._offloaded.append(Pass(chunk, micro_batch, FORWARD))
        self._whole.add(Pass(chunk, micro_batch, BACKWARD))

    def _memory_is_full(self) -> bool:
        return len(self._deferred) + sum(map(len, self._in_flight.values())) > self._most_in_memory

    def _is_next(self, pass_: Pass) -> bool:
        """Whether this is the next pass of one of the worker's own micro-batches."""
        return pass_.micro_batch in (self._waiting if pass_.kind == FORWARD else self._in_flight).get(pass_.chunk, ())

    def _has_room(self, chunk: int) -> bool:
        return len(self._in_flight[chunk]) < self._limits[chunk]

    def _ready(self, arrived: Collection[Pass]) -> list[Pass]:
        ready = []
        for pass_ in self._offloaded:
            has_input = pass_.chunk == 0 or pass_ in arrived
            if has_input and (pass_.chunk == self._chunk_count - 1 or pass_._replace(kind=BACKWARD) in arrived):
                ready.append(pass_)
        if self._waiting.get(0) and self._has_room(0):
            ready.append(Pass(0, min(self._waiting[0]), FORWARD))
        only_forwards = self._forwards_first and any(self._waiting.values())
        for pass_ in arrived:
            if self._is_next(pass_) and (self._has_room(pass_.chunk) if pass_.kind == FORWARD else not only_forwards):
                ready.append(pass_)
        return ready

    def _ideal_tick(self, pass_: Pass) -> float:
        """When the pass would run if, at every tick, each pipeline took in a micro-batch and advanced by one chunk.

        With 4 chunks, a pipeline's second micro-batch goes forward in ticks 1 to 4, and backward in ticks 6 to 9.
        """
        forward = pass_.kind == FORWARD and pass_ not in self._offloaded
        depth = pass_.chunk if forward else 2 * self._chunk_count - pass_.chunk
        return pass_.micro_batch / self._pipelines + depth + forward * self._late
