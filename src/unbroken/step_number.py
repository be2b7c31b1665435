"""Tells the job's code which step is being computed."""

from collections.abc import Iterator
from contextlib import contextmanager
from contextvars import ContextVar

from unbroken.errors import Refused

HELD_OUT_STEP = 0
"""What the held-out set is told, since every evaluation must see the same examples."""

_step: ContextVar[int | None] = ContextVar("step", default=None)
enter_step, leave_step = _step.set, _step.reset
"""The two halves of `at_step`, for passes: a context manager costs them 20 microseconds."""
_asked = ContextVar("asked", default=0)
times_asked = _asked.get
"""How often this thread has called `current_step`."""


def current_step() -> int:
    """The number of the step being computed, for a layer, the loss, a data set or `collate`. The first is 1.

    In an evaluation, the layers and the loss get the step that is evaluated, and the held-out set always gets 0.
    """
    step = _step.get()
    if step is None:
        raise Refused(
            "unbroken.current_step() was called while no step was being computed. Call it in a layer's pass, the loss, "
            "a data set's __getitem__ or `collate`, and not in a thread that those start. To call such code yourself, "
            "put the call in `with unbroken.at_step(N):`."
        )
    _asked.set(_asked.get() + 1)
    return step


def is_in_a_step() -> bool:
    """Whether this thread is in a pass or a load."""
    return _step.get() is not None


@contextmanager
def at_step(step: int) -> Iterator[None]:
    """Makes `current_step()` return `step` in this thread."""
    token = _step.set(step)
    try:
        yield
    finally:
        _step.reset(token)


def steps_to_try(last: int) -> Iterator[int]:
    """For a check of the job's code: step 1, and steps all over the run if the code then asks for `current_step()`."""
    before = times_asked()
    yield 1
    if times_asked() > before:
        yield from later_steps(last)


def later_steps(last: int) -> list[int]:
    return [last >> halvings for halvings in reversed(range(last.bit_length() - 1))]
