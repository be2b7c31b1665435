"""The micro-batches that one process loads in one step.

A load between two passes runs with cold caches, and takes several times as long as one that follows another load. So
small batches that load quickly are loaded several in a row.
"""

import time
from collections import deque
from collections.abc import Iterable, Set

import torch
from torch import Tensor

from unbroken.numerics.batches import Batch, load_batch
from unbroken.numerics.model import Model

_SMALL_BYTES = 64 << 10
"""Others are loaded early only after a batch that consists of tensors of this size at most."""
_AHEAD_SECONDS = 0.004
"""No early load begins once a pass has waited this long."""


class StepBatches:
    def __init__(self, model: Model, step: int) -> None:
        self.hashes: set[tuple[int, int]] = set()
        """The micro-batch and the hash of each load."""
        self._model, self._order, self._step = model, model.order, step
        self._expected = deque[int]()
        self._early: dict[int, list[Batch]] = {}

    def expect(self, micro_batches: Iterable[int]) -> None:
        """Names the loads that may be done early, in the order in which they will be needed."""
        self._expected = deque(() if self.hashes else micro_batches)  # A repair needs only some of them.

    def take(self, micro_batch: int) -> Batch:
        """Each call gets a load of its own, so the first and the last layer's loads can be compared."""
        if early := self._early.get(micro_batch):
            return early.pop()
        if micro_batch in self._expected:
            self._expected.remove(micro_batch)
        if batch := self._model.loaded_ahead(self._step, micro_batch):  # An early load would wait for the loader.
            self.hashes.add((micro_batch, batch.hash))
            return batch
        is_first, until = not self.hashes, time.perf_counter() + _AHEAD_SECONDS
        batch = latest = self._load(micro_batch)
        if is_first:  # The whole pipeline may be waiting for this batch.
            return batch
        while self._expected and _is_small(latest) and time.perf_counter() < until:
            latest = self._load(following := self._expected.popleft())
            self._early.setdefault(following, []).append(latest)
        return batch

    def witness(self, micro_batches: Set[int]) -> None:
        """Loads these micro-batches if it has not yet, only for their hashes."""
        for micro_batch in sorted(micro_batches - {loaded for loaded, _ in self.hashes}):
            self._load(micro_batch)

    def load_again(self) -> None:
        """Repeats each load, so that a micro-batch that has changed has two hashes."""
        for micro_batch in sorted({loaded for loaded, _ in self.hashes}):
            self._load(micro_batch)

    def _load(self, micro_batch: int) -> Batch:
        batch = load_batch(self._model, self._order, self._step, micro_batch)
        self.hashes.add((micro_batch, batch.hash))
        return batch


def _is_small(batch: Batch) -> bool:
    for part in (*batch.inputs, batch.target):
        if type(part) is not Tensor or part.layout is not torch.strided or part.nbytes > _SMALL_BYTES:
            return False
    return True
