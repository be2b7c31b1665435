"""Runs the plain loop and the isolated layers of preflight/checks/plain_loop.py in separate processes, to compare."""

from collections.abc import Callable, Generator, Iterator, Sequence
from contextlib import closing, suppress
from dataclasses import dataclass, replace
from functools import cache
from typing import cast

import msgspec

from unbroken.agent.checking.preflight_runner.subprocesses import Limits, NoAnswer, Subprocess
from unbroken.comm import frames
from unbroken.errors import JobFailed
from unbroken.numerics.model import Model
from unbroken.preflight.checks.comparison import compare, with_reads
from unbroken.preflight.checks.plain_loop import GroupResult, LayerGroup, Variant, run_isolated, run_plain_loop

_CALLS = 5  # Calls into the user's code for each layer: its builder, two forward and two backward passes.
_ROUNDINGS = 3  # The effect of rounding is measured up to this often, since one result may be small by chance.


_Inputs = dict[tuple[int, int], tuple[frames.Forms, list[bytes]]]


class _Chained(msgspec.Struct, frozen=True):
    """An item of `run_plain_loop`. It has only one of the two fields."""

    inputs: _Inputs = {}
    record: GroupResult = msgspec.field(default_factory=GroupResult)


@dataclass(frozen=True)
class PlainLoopCheck:
    """Makes the comparison for one window of consecutive layers at a time, since the model may not fit in memory."""

    model: Model  # Has no layers: only children build them. Its calls are not timed, since they differ from a step's.
    limits: Limits
    has_room_for_both: bool = False
    """Whether a window's isolated layers may run while the plain loop finishes that window."""

    def compare(self, windows: Sequence[LayerGroup]) -> list[GroupResult] | str:
        """Returns the plain loop's records. If the job raises, returns that error's text."""
        for variant in (Variant(), Variant(copy_inputs=True)):
            try:
                return list(self._compare(windows, variant))
            except NoAnswer:
                raise
            except JobFailed as error:
                failure = str(error)
        return failure

    def _compare(self, windows: Sequence[LayerGroup], variant: Variant) -> Iterator[GroupResult]:
        with closing(self._chained(windows, variant)) as chain:
            for count, window in enumerate(windows, 1):
                inputs, get_plain = next(chain).inputs, cache(lambda: next(chain).record)
                if not self.has_room_for_both:
                    get_plain()
                if (alone := self._isolated(window, inputs, meanwhile=get_plain)).failure:
                    alone = self._isolated(window, inputs)  # The error may be transient, such as a failed file read.
                compare(self.model.job, get_plain(), alone, self._rounded(windows[:count], variant))
                yield with_reads(get_plain(), alone)

    def _chained(self, windows: Sequence[LayerGroup], variant: Variant) -> Generator[_Chained, None, None]:
        def produce() -> Iterator[_Chained]:
            for item in run_plain_loop(self.model, windows, variant):
                if isinstance(item, GroupResult):
                    yield _Chained(record=item)
                elif not variant.rounding:
                    packed = {key: frames.pack(tensors) for key, tensors in item.items()}
                    yield _Chained(inputs={key: (forms, [*map(bytes, data)]) for key, (forms, data) in packed.items()})

        return self._child("the plain loop over the layers", produce, max(map(len, windows)), _Chained).items()

    def _isolated(self, window: LayerGroup, inputs: _Inputs, meanwhile: Callable[[], object] = tuple) -> GroupResult:
        def produce() -> Iterator[GroupResult]:
            device = self.model.device.torch_device
            yield run_isolated(self.model, window, {key: frames.unpack(*one, device) for key, one in inputs.items()})

        child = self._child(f"one of layers {window[0]} to {window[-1]}", produce, len(window), GroupResult)
        (record,) = child.items(meanwhile)
        return cast(GroupResult, record)

    def _rounded(self, windows: Sequence[LayerGroup], variant: Variant) -> Iterator[GroupResult]:
        """The last window's record under different rounding noise, which shows how far rounding alone moves it."""
        for seed in range(1, _ROUNDINGS + 1):
            with suppress(JobFailed):
                yield [*self._chained(windows, Variant(variant.copy_inputs, rounding=2 * seed))][-1].record

    def _child(self, what: str, produce: Callable[[], Iterator[object]], layers: int, kind: type) -> Subprocess:
        limits = replace(self.limits, call_timeout=_CALLS * layers * self.limits.call_timeout, log=None)
        return limits.subprocess(lambda _: what, produce, kind)
