"""Notices when an update or a scheduler swaps a function that the optimizer holds. No checkpoint has functions.

Most swaps are harmless, as that of a logger is. So a swap only asks for a spot check of that layer state's next update,
which a new optimizer then has to reproduce.
"""

from collections.abc import Iterator, Mapping, Sequence
from contextlib import contextmanager

from unbroken.numerics.aliases import contents
from unbroken.numerics.layer_state import LayerState
from unbroken.numerics.optimizer_state import optimizers_within

_Place = tuple[object, int]
"""An attribute or a group's key, and a function's number within its value."""
_LONGEST = 64
"""A longer container is not looked into. It may be a log or a data set."""


class Swaps:
    def __init__(self) -> None:
        self.unchecked: set[str] = set()
        """The layer states that have swapped a function, and wait for their check."""
        self._last: dict[str, set[_Place]] = {}

    @contextmanager
    def watching(self, states: Mapping[str, LayerState]) -> Iterator[None]:
        """Wraps an update. A function that every update makes anew counts only once."""
        before = {name: _functions(state) for name, state in states.items() if _runs_job_code(state)}
        yield
        for name, old in before.items():
            new = _functions(states[name])
            swapped = {place for place in old.keys() | new.keys() if old.get(place) is not new.get(place)}
            if swapped - self._last.get(name, set()):
                self.unchecked.add(name)
            self._last[name] = swapped


def _runs_job_code(state: LayerState) -> bool:
    return state.has_own_optimizer or (state.scheduler is not None and not state.scheduler.is_stock)


def _functions(state: LayerState) -> dict[_Place, object]:
    attributes = state.optimizer_state and state.optimizer_state.attributes
    values: dict[object, object] = dict(attributes.current().items()) if attributes else {}
    for number, optimizer in enumerate(optimizers_within(state.optimizer)):
        for place, holder in enumerate([vars(optimizer), *optimizer.param_groups]):
            values |= {(number, place, key): value for key, value in holder.items()}
    found = {key: filter(callable, (value, *_items(value))) for key, value in values.items()}
    return {(key, number): function for key, functions in found.items() for number, function in enumerate(functions)}


def _items(value: object) -> Sequence[object]:
    return contents(value) if isinstance(value, dict | list | tuple) and len(value) <= _LONGEST else ()
