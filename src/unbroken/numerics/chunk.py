"""Runs the forward passes of a model chunk for one micro-batch, and lets one layer's call make those of the next too.

The layers of a job's `model` use that to share one run of its `forward`: see cutting/shared_replay.py. Each still gets
its own seed, its own copies of its inputs and its own autograd graph, so the bits are those of separate calls.
"""

import weakref
from collections.abc import Callable, Generator, Mapping, Sequence
from contextvars import ContextVar
from typing import Any, Protocol

from torch import nn

from unbroken.numerics.calls import MicroBatchCall
from unbroken.numerics.tensors import Tensors

LayerPass = Generator[Sequence[Any], Any, Tensors]
"""Yields the arguments of a layer's call, is sent what that has returned, and returns the next layer's inputs."""


class ChunkLayer(Protocol):
    module: nn.Module
    call: Callable[..., Any]
    forward: MicroBatchCall
    may_share: bool
    """Whether `call` does nothing that would have to begin or end with this very layer."""


class Chunk:
    def __init__(
        self,
        layers: Mapping[int, ChunkLayer],
        indices: range,
        micro_batch: int,
        begin: Callable[[int, Tensors], LayerPass],
    ) -> None:
        self._layers, self._indices, self._micro_batch, self._begin = layers, indices, micro_batch, begin
        self._index = indices.start
        self._inputs: Tensors = ()
        self._pass: LayerPass | None = None
        """Of the layer at `_index`, unless that has yet to begin."""
        self._error: Exception | None = None

    def run(self, inputs: Tensors) -> Tensors:
        self._inputs, token = inputs, _running.set(weakref.ref(self))
        try:
            while self._index in self._indices:
                layer = self._layers[self._index]
                output = layer.forward.run(self._micro_batch, layer.call, self._arguments())
                if self._error:
                    raise self._error
                if self._pass:
                    self._finish(output)
        finally:
            _running.reset(token)
        return self._inputs

    def _arguments(self) -> Sequence[Any]:
        self._pass = self._begin(self._index, self._inputs)
        return next(self._pass)

    def _finish(self, output: Any) -> None:
        assert self._pass
        try:
            self._pass.send(output)
        except StopIteration as end:
            self._inputs, self._index, self._pass = end.value, self._index + 1, None

    def is_at(self, module: nn.Module) -> bool:
        return self._layers[self._index].module is module

    def next_module(self) -> nn.Module | None:
        """The next layer, if the call that is under way may make its pass too."""
        if self._index + 1 not in self._indices:
            return None
        current, following = self._layers[self._index], self._layers[self._index + 1]
        return following.module if current.may_share and following.may_share else None

    def hand_over(self, output: Any) -> Sequence[Any] | None:
        """Ends the current layer's pass, and begins the next one's. Returns its arguments.

        The call must then return that layer's output, or `give_up`. After None it must return at once.
        """
        try:
            self._layers[self._index].forward.announce("")
            self._finish(output)
            arguments = self._arguments()
            self._layers[self._index].forward.begin(self._micro_batch)
        except Exception as error:  # The job's code, which is on the stack, must neither catch it nor get the blame.
            self._error = error
            return None
        return arguments

    def give_up(self) -> None:
        """The layer that was handed over to begins again, with a call of its own."""
        self._pass = None


_running: ContextVar[Callable[[], Chunk | None]] = ContextVar("chunk", default=lambda: None)
"""Weak, since a copy of the context must not keep the layers alive."""


def chunk_of(module: nn.Module) -> Chunk | None:
    """If this layer is being called for a chunk in which it may make the next one's pass too."""
    chunk = _running.get()()
    return chunk if chunk and chunk.is_at(module) and chunk.next_module() is not None else None
