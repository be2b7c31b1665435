"""Keeps a parent's trained weights from an `optimizer` that initialises weights, for a fork with --weights-only."""

from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from typing import Any

from torch import Tensor

from unbroken.torch_private import TorchDispatchMode, memory_id, without_function_modes


@contextmanager
def keeping_values(weights: Iterable[Tensor]) -> Iterator[None]:
    """Undoes each write to the weights before an operator can read it, so that a master copy has their values too."""
    with _Keeper(weights) as keeper:
        yield
    keeper.restore(keeper.values)


class _Keeper(TorchDispatchMode):
    def __init__(self, weights: Iterable[Tensor]) -> None:
        super().__init__()  # type: ignore[no-untyped-call]
        self.values = {weight: weight.detach().clone() for weight in weights}

    def __torch_dispatch__(self, operator: Any, _: Any, arguments: Any = (), options: Any = None) -> Any:
        with without_function_modes():
            given = (*arguments, *(options or {}).values())
            flat = (item for value in given for item in (value if isinstance(value, list | tuple) else (value,)))
            if used := {memory_id(item) for item in flat if isinstance(item, Tensor) and not item.is_meta}:
                self.restore(weight for weight in self.values if memory_id(weight) in used)
            return operator(*arguments, **(options or {}))

    def restore(self, weights: Iterable[Tensor]) -> None:
        for weight in weights:
            weight.data.copy_(self.values[weight])
