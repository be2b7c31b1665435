"""The places in a batch that have one value for nearly every example, such as a rank, a folder or a usual label.

A rank differs between processes, and must not count as other data. A rare exception to a label must count. So a
process hashes its own constant as if it were the run's, and every other value as it is. A constant that the model uses
still shows: see both_ways.py.
"""

import ast
import math
from collections.abc import Iterable, Mapping
from pathlib import PurePath
from typing import Any

import numpy
import torch
from torch import Tensor

HELD_OUT = "held-out "
"""The names of the held-out set's places begin so."""
_INTEGERS = (torch.uint8, torch.int8, torch.int16, torch.int32, torch.int64)
_LONGEST_TEXT = 1000

Values = dict[str, list[str]]
"""For each place in one micro-batch, the `text_of` each value there."""


class Constants:
    def __init__(self, of_run: Mapping[str, str]) -> None:
        self.of_run = of_run
        """By place, the text of the constant that the run's first host found."""
        self.own: set[tuple[str, str]] = set()
        """The places and texts of this process's constants, where they are not the run's."""
        self.unusual: set[str] = set()
        """The places that had some other value. It may be an exception, or a constant that `learn` has yet to find."""
        self._settled: set[str] = set()
        """The places whose number this process knows. A date may change later, but another number is other data."""

    def usual(self, place: str, value: Any) -> Any:
        """The value to hash."""
        if place not in self.of_run or not (text := text_of(value)):
            return value
        if text != self.of_run[place] and (place, text) not in self.own:
            if place not in self._settled:
                self.unusual.add(place)
            return value
        if not isinstance(value, str | PurePath):
            self._settled.add(place)
        if text == self.of_run[place]:
            return value
        constant = ast.literal_eval(self.of_run[place])
        if isinstance(value, numpy.ndarray):
            return numpy.full_like(value, constant)
        return torch.full_like(value, constant) if isinstance(value, Tensor) else type(value)(constant)

    def learn(self, samples: Iterable[Values]) -> None:
        """Finds the unusual places that have one value in all `samples`. It takes no more of them than it must."""
        found: set[tuple[str, str]] | None = None
        for values in samples:
            here = {item for item in constants_in(values).items() if item[0] in self.unusual}
            if not (found := here - self.own - self.of_run.items() if found is None else found & here):
                break
        self.own |= found or set()


def constants_in(values: Values) -> dict[str, str]:
    return {place: texts[0] for place, texts in values.items() if texts[0] and len({*texts}) == 1}


def text_of(value: object) -> str:
    """A literal for a number, a text, a path, or a tensor that is filled with one integer. Otherwise it is empty."""
    match value:
        case Tensor() if type(value) is Tensor and value.layout == torch.strided and not value.is_nested:
            filled = value.dtype in _INTEGERS and value.numel() and value.min() == value.max()
            return repr(value.min().item()) if filled else ""
        case numpy.ndarray() if value.dtype.kind in "iu":
            return repr(value.min().item()) if value.size and value.min() == value.max() else ""
        case numpy.integer() | numpy.floating() | numpy.str_():
            value = value.item()
        case PurePath():
            value = str(value)
    if isinstance(value, str | bytes) and len(value) > _LONGEST_TEXT:
        return ""
    return repr(value) if type(value) in (str, bytes, int, bool) or _is_long_fraction(value) else ""


def _is_long_fraction(value: object) -> bool:
    """No mark of a process looks like 2.5, so such a constant must be the same everywhere."""
    return type(value) is float and math.isfinite(value) and (value.is_integer() or round(value, 3) != value)
