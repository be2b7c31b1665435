"""Refuses a `forward` that sets a global generator in one layer for the draws of another.

Each layer has a seed of its own, and an answered call draws nothing. So a state that `forward` saves in one layer and
restores in another would not repeat any draw. To show such a restore, a replay gives PyTorch's generator a state of
its own, a mark, for the calls of each earlier layer.
"""

import random
from collections.abc import Callable

import numpy
import torch

from unbroken.torch_private import without_modes

OWN_RANDOMNESS = (
    "between its modules it seeds a global generator or restores its state, or draws from the generator of Python or "
    "NumPy, or in a way that cannot be seen. Use PyTorch's own random operations there, with a `torch.Generator` if "
    "they need a seed"
)
_MARKS = range(0x756E62726F6B0000, 0x756E62726F6C0000)
"""The seeds of the marks, by layer."""


def state_of(generator: torch.Generator) -> str:
    with without_modes():
        return generator.get_state().numpy().tobytes().hex()


def set_state(generator: torch.Generator, state: str) -> None:
    with without_modes():
        generator.set_state(torch.frombuffer(bytearray.fromhex(state), dtype=torch.uint8))


def other_generators() -> object:
    """Only a call may move these, since every later layer would repeat any other draw, with a seed of its own."""
    state: object = numpy.random.get_state(legacy=False)["state"]
    assert isinstance(state, dict)
    of_numpy = state.get("pos"), numpy.asarray(state.get("key", state.get("state"))).tobytes()
    return random.getstate(), of_numpy


class Marks:
    """For one pass of a layer that is not the first. Its methods are called where no mode sees them."""

    def __init__(self, index: int, refusal: Callable[[str], Exception]) -> None:
        self._index, self._refusal = index, refusal
        self._at_start, self._own = other_generators(), torch.get_rng_state()
        self._layer, self._mark = -1, self._own
        self._has_begun = False
        self.enter(0)

    def enter(self, layer: int) -> None:
        """After each answered call, with the layer of the next. A seed that is still in force may end before that."""
        if layer != self._layer and torch.equal(torch.get_rng_state(), self._mark):
            if layer < self._index:
                torch.default_generator.manual_seed(_MARKS[layer])
            else:
                torch.set_rng_state(self._own)
            self._layer, self._mark = layer, torch.get_rng_state()

    def before_call(self, layer: int) -> None:
        is_first = layer != self._layer or (layer == self._index and not self._has_begun)
        if is_first:
            self.enter(layer)
            self._has_begun = layer == self._index
            if layer != self._layer or (self._has_begun and self._has_moved()):
                raise self._refusal(OWN_RANDOMNESS)
        seed = torch.initial_seed()
        if seed in _MARKS and seed != _MARKS[layer]:
            raise self._refusal(OWN_RANDOMNESS)

    def _has_moved(self) -> bool:
        return other_generators() != self._at_start or not torch.equal(torch.get_rng_state(), self._own)

    def end(self) -> None:
        """The loss draws next, and must not get a mark that `forward` has restored at its end."""
        if torch.initial_seed() in _MARKS:
            torch.set_rng_state(self._own)
