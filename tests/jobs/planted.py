"""keepsake.py, with the bug that PLANTED_BUG names put into Unbroken's own code in every process that loads the job."""

import os
from collections.abc import Callable, Sequence
from functools import partial
from typing import Any

from keepsake import job

from unbroken.checkpoint.writer import Writer
from unbroken.comm.all_reduce import AllReduce
from unbroken.device.gradient_sum import GradientSum
from unbroken.device.interface import get_device
from unbroken.numerics.data_order import DataOrder

__all__ = ["job"]
CPU = get_device("cpu")


def _wrap(owner: object, name: str, instead: Callable[..., Any]) -> None:
    real = getattr(owner, name)
    setattr(owner, name, lambda *arguments: instead(real, *arguments))


def _add_as_floats(real: Any, gradients: Sequence[tuple[GradientSum, Any]], *arguments: Any) -> None:
    real(gradients, *arguments)
    for total, _ in gradients:
        total.values.copy_(total.values.float())


def _plant_unchecked_float_sum() -> None:
    _wrap(CPU, "add_gradients", _add_as_floats)
    _wrap(AllReduce, "checksum", lambda *_: 0)


def _skip_an_example(real: Any, order: DataOrder, step: int, micro_batch: int) -> range:
    return real(order, step, micro_batch)[(step, micro_batch) == (3, 1) :]


def _copy_late(real: Any, writer: Writer, seq: Any, state: Any, *arguments: Any) -> None:
    """The checkpoint of step 2 loses its race with the next update, as any checkpoint without a copy could."""
    if state.step != 2:
        return real(writer, seq, state, *arguments)

    def after_the_next_update(evidence: Any) -> None:
        del writer.record_evidence
        writer.record_evidence(evidence)
        real(writer, seq, state, *arguments)

    writer.record_evidence = after_the_next_update
    return None


_BUGS = {
    "a float sum": partial(_wrap, CPU, "add_gradients", _add_as_floats),
    "an unchecked float sum": _plant_unchecked_float_sum,
    "a skipped example": partial(_wrap, DataOrder, "positions", _skip_an_example),
    "a snapshot without a copy": partial(_wrap, Writer, "save", _copy_late),
}
if bug := os.environ.get("PLANTED_BUG"):
    _BUGS[bug]()
