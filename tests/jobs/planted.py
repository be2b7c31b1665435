"""keepsake.py, with the bug that PLANTED_BUG names put into Unbroken's own code in every process that loads the job."""

import os
from collections.abc import Callable, Sequence
from functools import partial
from typing import Any

from keepsake import job

from unbroken.exact import step as step_module
from unbroken.exact.order import DataOrder
from unbroken.exact.summation import Slot
from unbroken.worker.writer import Writer

__all__ = ["job"]


def _wrap(owner: object, name: str, instead: Callable[..., Any]) -> None:
    real = getattr(owner, name)
    setattr(owner, name, lambda *arguments: instead(real, *arguments))


def _add_as_floats(real: Any, gradients: Sequence[tuple[Slot, Any]], *arguments: Any) -> None:
    real(gradients, *arguments)
    for slot, _ in gradients:
        slot._values.copy_(slot._values.float())


def _skip_an_example(real: Any, order: DataOrder, step: int, micro_batch: int) -> range:
    return real(order, step, micro_batch)[(step, micro_batch) == (3, 1) :]


def _copy_late(real: Any, writer: Writer, turn: Any, step: int, *arguments: Any) -> None:
    """The save of step 2 loses its race with the next update, as any save without a copy could."""
    if step != 2:
        return real(writer, turn, step, *arguments)

    def after_the_next_update(evidence: Any) -> None:
        del writer.testify
        writer.testify(evidence)
        real(writer, turn, step, *arguments)

    writer.testify = after_the_next_update
    return None


_BUGS = {
    "a float sum": partial(_wrap, step_module, "add_gradients", _add_as_floats),
    "a skipped example": partial(_wrap, DataOrder, "positions", _skip_an_example),
    "a snapshot without a copy": partial(_wrap, Writer, "save", _copy_late),
}
if bug := os.environ.get("PLANTED_BUG"):
    _BUGS[bug]()
