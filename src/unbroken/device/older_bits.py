"""Stops a run of an earlier revision at the first operation whose bits have changed since then.

There is only one arithmetic. Most of its differences from older ones show in a job's fingerprint, or rule a resume out
(older_runs.py). Those in `Change` may first matter at any step, so the code that has changed reports them here.
"""

from collections.abc import Callable
from enum import Enum
from functools import wraps
from typing import Any

import numpy

from unbroken.device.arithmetic import OlderRun, describe_older_run
from unbroken.errors import Refused
from unbroken.torch_private import most_compiled_variants

_OLD_VARIANT_LIMIT = 8
_TWISTER_WORDS, _TWISTER_MULTIPLIER = 624, 1812433253
"""The size of NumPy's global Mersenne Twister, and the constant by which a seed fills it."""


class Change(Enum):
    """What a job can do that had other bits in an earlier revision."""

    NUMPY_SEED = "it draws from NumPy's global generator, which now has another seed"
    BATCH_GRADIENT = "a tensor of a batch requires a gradient, which it used to lose"
    TINY_GRADIENT = "a float64 gradient is so small that it used to lose its bits"
    LEAST_SQUARES = "it calls torch.linalg.lstsq, which now has a repeatable driver"
    COMPILED_VARIANTS = f"torch.compile has made more than {_OLD_VARIANT_LIMIT} variants, and used to go on eagerly"
    COMPILED_DRAW = "compiled code computes with a float from `random`, which it used to misread"
    SHARED_GROUPS = "`optimizer` uses the same group dictionaries in each call, which the layers used to share"
    EAGER_DRAW = "a layer that computes with a float from `random` used to be compiled, and is now eager"
    BUFFER_STRIDES = "`after_step` assigns a tensor with other strides to a buffer, which each resume used to lose"
    CUT = "its `model` does something between its blocks that an earlier version left out, or may have got wrong"


_LAST_REVISION = {
    Change.COMPILED_DRAW: 2,
    Change.SHARED_GROUPS: 2,
    Change.EAGER_DRAW: 3,
    Change.BUFFER_STRIDES: 5,
    Change.CUT: 5,
}
"""The last that had the other bits, unless that is revision 1."""


class OlderBits:
    """Does nothing until `guard` is called."""

    def __init__(self) -> None:
        self._run: OlderRun | None = None
        self._found: Change | None = None
        self._job_has_seeded_numpy = False
        self._numpy_state = numpy.random.get_state

    @property
    def is_guarded(self) -> bool:
        return self._run is not None

    def forbids(self, change: Change) -> bool:
        if self._run is None or (change is Change.SHARED_GROUPS and self._run.trains_one_layer_state):
            return False
        return self._run.revision <= _LAST_REVISION.get(change, 1)

    def guard(self, run: OlderRun) -> None:
        """From now on this process computes for that run. Call it before the job loads."""
        self._run = run
        if not self.forbids(Change.NUMPY_SEED):
            return
        for name in ("seed", "set_state"):
            setattr(numpy.random, name, self._replacing_numpy_state(getattr(numpy.random, name)))
        numpy.random.get_state = self._reading_numpy_state(numpy.random.get_state)

    def changed(self, change: Change) -> None:
        """Call it just before an operation that had other bits. Raises `Refused` in a guarded process."""
        if self._run and self.forbids(change):
            self._found = change  # For `check`, since the job's code may catch the error.
            raise Refused(describe_older_run(self._run.directory, change.value))

    def check(self) -> None:
        """Call it in a guarded process after each call into the job's code."""
        if self._found:
            self.changed(self._found)
        if self.forbids(Change.NUMPY_SEED) and not self._job_has_seeded_numpy and self._has_drawn_from_numpy():
            self.changed(Change.NUMPY_SEED)
        if most_compiled_variants() > _OLD_VARIANT_LIMIT:
            self.changed(Change.COMPILED_VARIANTS)

    def seeder(self, seed_generators: Callable[[int], None]) -> Callable[[int], None]:
        """Wraps a function with the effect of `Device.seed`, so that its seed does not pass for the job's own."""

        def seed(value: int) -> None:
            self._job_has_seeded_numpy = True  # Draws between two calls of the job's code have no effect.
            seed_generators(value)
            self._job_has_seeded_numpy = False

        return seed if self.forbids(Change.NUMPY_SEED) else seed_generators

    def _has_drawn_from_numpy(self) -> bool:
        """A seed makes each word of the state from the one before. The first draw replaces all of them."""
        state: Any = self._numpy_state(legacy=False)
        if state["bit_generator"] != "MT19937":
            return True
        first, second = map(int, state["state"]["key"][:2])
        is_as_seeded = second == (_TWISTER_MULTIPLIER * (first ^ first >> 30) + 1) % 2**32
        return not is_as_seeded or state["state"]["pos"] != _TWISTER_WORDS

    def _replacing_numpy_state(self, function: Callable[..., Any]) -> Callable[..., Any]:
        """What a job draws after it has set the generator's state itself has the same bits as ever."""

        @wraps(function)
        def replace_state(*arguments: Any, **keywords: Any) -> Any:
            self.check()
            self._job_has_seeded_numpy = True
            return function(*arguments, **keywords)

        return replace_state

    def _reading_numpy_state(self, function: Callable[..., Any]) -> Callable[..., Any]:
        """A job can derive a seed from the generator's state without any draw."""

        @wraps(function)
        def read_state(*arguments: Any, **keywords: Any) -> Any:
            if not self._job_has_seeded_numpy:
                self.changed(Change.NUMPY_SEED)
            return function(*arguments, **keywords)

        return read_state
