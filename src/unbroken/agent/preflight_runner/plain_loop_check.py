"""Runs the plain loop and the isolated layers of preflight/checks/plain_loop.py in separate processes, to compare."""

from collections.abc import Callable, Iterator, Sequence
from contextlib import suppress
from dataclasses import dataclass, replace
from typing import TypeVar

import msgspec

from unbroken.agent.preflight_runner.subprocesses import Limits, NoAnswer, skipped
from unbroken.comm import frames
from unbroken.errors import JobFailed
from unbroken.numerics.model import Model
from unbroken.preflight.checks.comparison import compare, with_reads
from unbroken.preflight.checks.plain_loop import GroupResult, LayerGroup, Variant, run_isolated, run_plain_loop

T = TypeVar("T")

_CALLS = 5  # Calls into the user's code for each layer: its builder, two forward and two backward passes.
_ROUNDINGS = 3  # The effect of rounding is measured up to this often, since one result may be small by chance.


class _Chained(msgspec.Struct, frozen=True):
    record: GroupResult
    inputs: dict[tuple[int, int], tuple[frames.Forms, list[bytes]]]


@dataclass(frozen=True)
class PlainLoopCheck:
    """Makes the comparison for one window of consecutive layers at a time, since the model may not fit in memory."""

    model: Model  # Has no layers: only children build them. Its calls are not timed, since they differ from a step's.
    limits: Limits

    def compare(self, windows: Sequence[LayerGroup]) -> list[GroupResult] | str:
        """Returns the plain loop's records. If the job raises, returns a warning, and leaves the error for training."""
        for variant in (Variant(), Variant(copy_inputs=True)):
            try:
                return list(self._compare(windows, variant))
            except NoAnswer:
                raise
            except JobFailed as error:
                warning = skipped("the comparison with a plain loop", error)
        return warning

    def _compare(self, windows: Sequence[LayerGroup], variant: Variant) -> Iterator[GroupResult]:
        for count, plain in enumerate(self._chained(windows, variant), 1):
            window = windows[count - 1]
            if (alone := self._isolated(window, plain)).failure:
                alone = self._isolated(window, plain)  # The error may be transient, such as a failed file read.
            compare(self.model.job, plain.record, alone, self._rounded(windows[:count], variant))
            yield with_reads(plain.record, alone)

    def _chained(self, windows: Sequence[LayerGroup], variant: Variant) -> Iterator[_Chained]:
        def produce() -> Iterator[_Chained]:
            for record, inputs in run_plain_loop(self.model, windows, variant):
                packed = {} if variant.rounding else {key: frames.pack(tensors) for key, tensors in inputs.items()}
                yield _Chained(record, {key: (forms, [*map(bytes, data)]) for key, (forms, data) in packed.items()})

        return self._in_child("the plain loop over the layers", produce, max(map(len, windows)), _Chained)

    def _isolated(self, window: LayerGroup, plain: _Chained) -> GroupResult:
        def produce() -> Iterator[GroupResult]:
            inputs = {
                key: frames.unpack(*packed, self.model.device.torch_device) for key, packed in plain.inputs.items()
            }
            yield run_isolated(self.model, window, inputs)

        (record,) = self._in_child(f"one of layers {window[0]} to {window[-1]}", produce, len(window), GroupResult)
        return record

    def _rounded(self, windows: Sequence[LayerGroup], variant: Variant) -> Iterator[GroupResult]:
        """The last window's record under different rounding noise, which shows how far rounding alone moves it."""
        for seed in range(1, _ROUNDINGS + 1):
            with suppress(JobFailed):
                yield [*self._chained(windows, Variant(variant.copy_inputs, rounding=2 * seed))][-1].record

    def _in_child(self, what: str, produce: Callable[[], Iterator[T]], layers: int, kind: type[T]) -> Iterator[T]:
        limits = replace(self.limits, call_timeout=_CALLS * layers * self.limits.call_timeout, log=None)
        return limits.subprocess(lambda _: what, produce, kind).items()
