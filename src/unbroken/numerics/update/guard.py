"""Lets a layer run the whole model's optimizer without any other layer's numbers.

Other layers' parameters and gradients are stand-ins on the meta device, and so is all that is computed from them. The
guard lets none of that reach a real tensor or Python. So an update that it does not refuse has done to this layer just
what the plain loop does. Meta tensors alone would not do: `real.mul_(meta)` silently does nothing.
"""

import random
from collections.abc import Iterable, Iterator, Sequence
from contextlib import contextmanager, nullcontext
from functools import cache
from typing import Any, NoReturn

import numpy
import torch
from torch import Tensor

from unbroken.numerics.update.disguise import Disguise
from unbroken.numerics.update.reach import Unsealed
from unbroken.torch_private import (
    TorchDispatchMode,
    fusing_on_meta,
    memory_id,
    operator_name,
    without_function_modes,
    written_arguments,
)

PER_LAYER = (
    "If the optimizer treats each parameter by itself, as LAMB does, or if you mean it to act on each layer by itself, "
    "set `per_layer=True` in the Job. Whatever spans parameters, such as a norm, then spans only one layer's."
)
READS = "Those may be on other workers. To clip, use `clip_norm`, and to log, `after_update`."
_DRAWS = "and each layer would draw others. Initialise weights in the layers' builders."
_MOST_FORMS = 1 << 14
_forms: dict[object, tuple[Any, ...]] = {}
"""The shape, strides and type of each operator's result, by its arguments'. Meta kernels take up to a millisecond."""


class Guard(TorchDispatchMode):
    def __init__(self, allows_draws: bool, notes_writes: bool) -> None:
        super().__init__()  # type: ignore[no-untyped-call]
        self.refusal = ""
        self.written: set[int] = set()
        """The `memory_id` of each tensor that an operator has changed in place, if `notes_writes`."""
        self.has_computed = False
        """Whether an operator would have used the values of a stand-in, and not only its shape."""
        self._allows_draws, self._notes_writes = allows_draws, notes_writes

    def __torch_dispatch__(self, operator: Any, _: Any, arguments: Any = (), options: Any = None) -> Any:
        with without_function_modes():  # The disguise must not fool the guard.
            return self._run(operator, arguments, options or {})

    def refuse(self, cause: str) -> NoReturn:
        self.refusal = self.refusal or f"{cause} {PER_LAYER}"
        raise Unsealed(self.refusal)

    def _run(self, operator: Any, arguments: Any, options: Any) -> Any:
        if _changes_only_its_first(operator) and arguments[0].is_meta and not self._notes_writes:
            return arguments[0]  # A shortcut for most of an update's calls.
        has_stand_in = _has_stand_in(arguments) or _has_stand_in(options.values())
        if _draws(operator) and (has_stand_in or not self._allows_draws or str(options.get("device")) == "meta"):
            self.refuse(f"it draws random numbers ({operator_name(operator)}), {_DRAWS}")
        if self._notes_writes:
            self.written.update(map(memory_id, _written(operator, arguments, options)))
        if not has_stand_in:
            return operator(*arguments, **options)
        self.has_computed = self.has_computed or not _needs_no_values(operator)
        if _takes_lists(operator):
            return self._item_by_item(operator, arguments, options)
        return self._on_stand_ins(operator, arguments, options)

    def _on_stand_ins(self, operator: Any, arguments: Any, options: Any) -> Any:
        written = _written(operator, arguments, options)
        if not all(tensor.is_meta for tensor in written):
            self.refuse(f"it mixes values of different layers ({operator_name(operator)}). {READS}")
        if written and written_arguments(operator)[0][0] == 0 and torch.Tag.inplace_view not in operator.tags:
            return None if _takes_lists(operator) else arguments[0]
        if form := _forms.get(key := (operator, _form(arguments), _form(tuple(options.items())))):
            return list(map(_new_stand_in, form)) if _takes_lists(operator) else _new_stand_in(form)
        try:
            result = operator(*arguments, **options)
        except Exception:  # As for `item`, or for `nonzero`, whose result's shape depends on the values.
            result = None
        if not (results := _tensors([result])) or not all(tensor.is_meta for tensor in results):
            self.refuse(f"it reads values of other layers ({operator_name(operator)}). {READS}")
        is_usual = isinstance(result, list if _takes_lists(operator) else Tensor)
        if is_usual and not written and not operator.is_view and len(_forms) < _MOST_FORMS:
            _forms[key] = _form(result)
        return result

    def _item_by_item(self, operator: Any, arguments: Any, options: Any) -> Any:
        """For the operators that take lists, and treat each position by itself."""
        size, results = len(arguments[0]), dict[int, Tensor]()
        has_stand_in = [_has_stand_in(_picked(arguments, [place], size)) for place in range(size)]
        for is_foreign in (False, True):
            if places := [place for place in range(size) if has_stand_in[place] == is_foreign]:
                part = _picked(arguments, places, size)
                if is_foreign or _has_stand_in(options.values()):
                    result = self._on_stand_ins(operator, part, options)
                else:
                    result = operator(*part, **options)
                results.update(zip(places, result or (), strict=False))
        return [results[place] for place in range(size)] if results else None


@contextmanager
def guarded(allows_draws: bool = False, notes_writes: bool = False, disguises: bool = True) -> Iterator[Guard]:
    """Code that gets the same seed in every layer, as a scheduler does, may draw numbers.

    Code that names none of the `QUESTIONS` runs faster without `disguises`.
    """
    guard, generators = Guard(allows_draws, notes_writes), _generators()
    try:
        with fusing_on_meta(), Disguise(guard.refuse) if disguises else nullcontext(), guard:
            yield guard
        if not allows_draws and _generators() != generators:
            guard.refuse(f"it draws random numbers, {_DRAWS}")
    except Exception as error:
        if guard.refusal or "meta" not in str(error).lower().replace("metadata", ""):
            raise
        guard.refuse(f"it needs values of other layers ({str(error).splitlines()[0]}). {READS}")
    finally:
        if guard.refusal:  # Even if the job's code has caught it.
            raise Unsealed(guard.refusal) from None


def _generators() -> object:
    of_numpy = numpy.random.get_bit_generator().state["state"]  # type: ignore[attr-defined]
    return random.getstate(), [numpy.asarray(value).tobytes() for value in of_numpy.values()]


@cache
def _draws(operator: Any) -> bool:
    return torch.Tag.nondeterministic_seeded in operator.tags


@cache
def _changes_only_its_first(operator: Any) -> bool:
    """Whether it writes values to a single tensor, its first argument, and returns that."""
    if _draws(operator) or "foreach" in operator_name(operator) or _takes_lists(operator):
        return False
    return written_arguments(operator) == [(0, "self")] and torch.Tag.inplace_view not in operator.tags


@cache
def _needs_no_values(operator: Any) -> bool:
    name = operator_name(operator)
    return name == "detach" or name.endswith("_like") or name.startswith("new_")


@cache
def _takes_lists(operator: Any) -> bool:
    return operator_name(operator).startswith(("_foreach_", "_fused_"))


def _has_stand_in(values: Iterable[Any]) -> bool:
    for value in values:
        if value.is_meta if isinstance(value, Tensor) else isinstance(value, list | tuple) and _has_stand_in(value):
            return True
    return False


def _tensors(values: Iterable[Any]) -> list[Tensor]:
    flat = (item for value in values for item in (value if isinstance(value, list | tuple) else (value,)))
    return [item for item in flat if isinstance(item, Tensor)]


def _written(operator: Any, arguments: Any, options: Any) -> list[Tensor]:
    places = written_arguments(operator)
    return _tensors([arguments[place] if place < len(arguments) else options.get(name) for place, name in places])


def _picked(arguments: Sequence[Any], places: list[int], size: int) -> list[Any]:
    return [
        [one[n] for n in places] if isinstance(one, list | tuple) and len(one) == size else one for one in arguments
    ]


def _new_stand_in(form: tuple[Any, ...]) -> Tensor:
    return torch.empty_strided(form[0], form[1], dtype=form[2], device="meta")


def _form(value: Any) -> Any:
    if isinstance(value, Tensor):
        return value.shape, value.stride(), value.dtype, value.is_meta
    if isinstance(value, list | tuple):
        return tuple(map(_form, value))
    return float if type(value) is float else (type(value), value)
