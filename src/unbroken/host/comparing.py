"""Runs the plain loop and the isolated layers of exact/plain_loop.py in separate processes, and compares them."""

import gc
from collections.abc import Callable, Iterator, Sequence
from contextlib import suppress
from dataclasses import dataclass
from typing import TypeVar

import msgspec

from unbroken.errors import JobFailed
from unbroken.exact.comparison import compare, with_reads
from unbroken.exact.model import Model
from unbroken.exact.plain_loop import Record, Variant, Window, chained, isolated
from unbroken.host.children import NoAnswer, in_child, limit_growth
from unbroken.wire import frames

T = TypeVar("T")

_CALLS = 5
"""For each layer: its builder, and two passes each way."""
_ROUNDINGS = 3
"""The effect of rounding is measured so many times at most, since one measurement may be small by chance."""


class _Chained(msgspec.Struct, frozen=True):
    record: Record
    inputs: dict[tuple[int, int], tuple[frames.Forms, list[bytes]]]


@dataclass(frozen=True)
class Comparer:
    model: Model
    """Empty. Only children build layers. Its calls are not timed, since they are not those of a step."""
    threads: int
    patience: float
    """Seconds for one call into the user's code."""
    growth: int
    """Bytes by which a child may grow."""

    def compare(self, windows: Sequence[Window]) -> list[Record]:
        """Returns the plain loop's records, or none if it raises. An error of the job's is left for its step."""
        for variant in (Variant(), Variant(copy_inputs=True)):
            try:
                return list(self._compare(windows, variant))
            except NoAnswer:
                raise
            except JobFailed:
                continue
        return []

    def _compare(self, windows: Sequence[Window], variant: Variant) -> Iterator[Record]:
        for count, plain in enumerate(self._chained(windows, variant), 1):
            window = windows[count - 1]
            if (alone := self._isolated(window, plain)).failure:
                alone = self._isolated(window, plain)  # The error may have been a passing one, as in reading a file.
            compare(self.model.job, window, plain.record, alone, self._rounded(windows[:count], variant))
            yield with_reads(plain.record, alone)

    def _chained(self, windows: Sequence[Window], variant: Variant) -> Iterator[_Chained]:
        def produce() -> Iterator[_Chained]:
            for record, inputs in chained(self.model, windows, variant):
                packed = {} if variant.rounding else {key: frames.pack(tensors) for key, tensors in inputs.items()}
                yield _Chained(record, {key: (forms, [*map(bytes, data)]) for key, (forms, data) in packed.items()})

        return self._in_child("the plain loop over the layers", produce, max(map(len, windows)), _Chained)

    def _isolated(self, window: Window, plain: _Chained) -> Record:
        def produce() -> Iterator[Record]:
            inputs = {key: frames.unpack(*packed, self.model.device) for key, packed in plain.inputs.items()}
            yield isolated(self.model, window, inputs)

        (record,) = self._in_child(f"one of layers {window[0]} to {window[-1]}", produce, len(window), Record)
        return record

    def _rounded(self, windows: Sequence[Window], variant: Variant) -> Iterator[Record]:
        """Records of the last window."""
        for seed in range(1, _ROUNDINGS + 1):
            with suppress(JobFailed):
                yield [*self._chained(windows, Variant(variant.copy_inputs, rounding=2 * seed))][-1].record

    def _in_child(self, what: str, produce: Callable[[], Iterator[T]], layers: int, kind: type[T]) -> Iterator[T]:
        def limited() -> Iterator[T]:
            limit_growth(self.growth)
            gc.freeze()  # So that collecting looks only at what the layers leave.
            return produce()

        for answer in in_child(lambda: what, limited, self.threads, _CALLS * layers * self.patience):
            yield msgspec.msgpack.decode(answer, type=kind)
