"""Tries an optimizer at the updates at which its code may act, however late, by moving a miniature's counts ahead.

Run these in a confined process: at such a count, a hook might overwrite a file with the miniature. A false count can
leave a cache stale, so a difference counts only if it comes again after a long stretch of real updates.
"""

import dis
import sys
from collections.abc import Iterable, Iterator
from contextlib import contextmanager, suppress
from itertools import islice
from math import nan
from types import CodeType, FrameType
from typing import Any

import torch
from torch import Tensor

from unbroken.device.host import tensor_digest
from unbroken.errors import JobFailed, Refused
from unbroken.numerics.layer_state import LayerState, without_held_state
from unbroken.numerics.model import Model
from unbroken.numerics.optimizer_attributes import CARRIED, OptimizerAttributes
from unbroken.numerics.optimizer_state import optimizers_within
from unbroken.preflight.checks.counters import telling_counts
from unbroken.preflight.checks.optimizers import cannot_be_exact, kinds_of_gradient, miniature, trial_update
from unbroken.preflight.spot_checks.side_effects import is_library_name

_STRETCH, _MOST_STRETCHES = 5000, 3
_MOST_ENTRIES = 64
"""A count is not looked for in a longer list or dictionary."""
_Place = tuple[object, ...]


class _Trial:
    """A miniature that can skip updates."""

    def __init__(self, model: Model, state: LayerState, sparse: bool, counts: Iterable[_Place] = ()) -> None:
        self._model, self._real, self._sparse, self._counts = model, state, sparse, set(counts)
        self.state, self._done = miniature(model, state), 0

    def new(self) -> "_Trial":
        return _Trial(self._model, self._real, self._sparse, self._counts)

    def scout(self, last: int) -> list[int]:
        """Learns where the counts are. Returns the updates up to `last` at which the job's code may act."""
        self.run([1])
        before = self._numbers()
        self.run([2])
        self._counts = {place for place, value in self._numbers().items() if value - 1 == before.get(place)}

        def update_with(spying: Any) -> None:
            for place, (holder, key) in self._places().items():
                if place in self._counts and type(holder[key]) is int:
                    holder[key] = spying(holder[key])
            self.run([3])

        return telling_counts(update_with, last) if self._counts else []

    def run(self, updates: Iterable[int]) -> None:
        """Makes those of the updates that lie ahead. The first is number 1."""
        for number in sorted({number for number in updates if number > self._done}):
            if skipped := number - 1 - self._done:
                self._skip(skipped)
            trial_update(self._model, self.state, number, self._sparse)
            self._done = number

    def resumes_differently(self, updates: Iterable[int], is_earlier: bool = False) -> bool:
        """`is_earlier` makes the checkpoint one of an earlier version."""
        try:
            saved = {name: tensor.clone() for name, tensor in self.state.state().items()}
            (resumed := self.new()).state.load(without_held_state(self.state.name, saved) if is_earlier else saved)
        except Refused as error:  # The run stops by itself if that ever happens.
            raise JobFailed(str(error)) from None
        resumed._done, differs = self._done, resumed.weights() != self.weights()
        self.run(updates)
        try:
            resumed.run(updates)
        except JobFailed:
            return True
        return differs or resumed.weights() != self.weights()

    def weights(self) -> list[tuple[str, bool]]:
        return [(tensor_digest(one.parameter), one.parameter.requires_grad) for one in self.state.trainables]

    def carried_copies(self) -> list[Tensor]:
        if (attributes := self._attributes) is None:
            return []
        values, unsaved = attributes.current(), self._model.unsaved_attributes
        return attributes.weight_copies(
            [one for key, one in values.items() if attributes.label(key) + CARRIED in unsaved]
        )

    @property
    def _attributes(self) -> OptimizerAttributes | None:
        return self.state.optimizer_state.attributes if self.state.optimizer_state else None

    def _skip(self, updates: int) -> None:
        counts = [(*found, found[0][found[1]]) for place, found in self._places().items() if place in self._counts]
        for tensor in {count for _, _, count in counts if isinstance(count, Tensor)}:
            tensor.detach().add_(updates)
        for holder, key, count in counts:
            if not isinstance(count, Tensor):
                holder[key] = count + updates

    def _numbers(self) -> dict[_Place, Any]:
        values = {place: holder[key] for place, (holder, key) in self._places().items()}
        return {place: value.item() if isinstance(value, Tensor) else value for place, value in values.items()}

    def _places(self) -> dict[_Place, tuple[Any, Any]]:
        """Each number, as its holder and its key, by a name that it has in every such miniature."""
        slots: dict[_Place, tuple[Any, Any]] = {}
        holders: dict[_Place, Any] = {}
        if attributes := self._attributes:
            slots |= {key: (attributes.namespace(key), key[1]) for key in attributes.current()}
            holders.update(attributes.current().items())
        for number, optimizer in enumerate(optimizers_within(self.state.optimizer)):
            own = [optimizer.state.get(one.parameter) for one in self.state.trainables]
            inner = enumerate([optimizer.state, *own, *optimizer.param_groups])
            holders |= {("optimizer", number, place): holder for place, holder in inner}
        for name, holder in holders.items():
            if isinstance(holder, dict | list) and len(holder) <= _MOST_ENTRIES:
                keys = enumerate(holder if isinstance(holder, dict) else range(len(holder)))
                slots |= {(*name, key if isinstance(key, str) else place): (holder, key) for place, key in keys}
        return {place: (holder, key) for place, (holder, key) in slots.items() if _is_number(holder[key])}


def _is_number(value: object) -> bool:
    if type(value) is Tensor:
        return value.numel() == 1 and value.layout == torch.strided and not value.is_meta
    return type(value) in (int, float)


def _trials(model: Model) -> Iterator[_Trial]:
    for state in [state for state in model.layer_states.values() if state.has_own_optimizer]:
        for sparse in kinds_of_gradient(state):
            with suppress(JobFailed):
                yield _Trial(model, state, sparse)


def _around(counts: Iterable[int]) -> list[int]:
    """The job's code may compare a count before or after it adds 1."""
    return [count + offset for count in counts for offset in (-1, 0, 1, 2)]


def _next_multiples(counts: Iterable[int], step: int) -> set[int]:
    return {(step // count + 1) * count for count in counts}


def check_late_resumes(model: Model) -> None:
    """Refuses an optimizer of the model's layers that acts on state that no checkpoint has, such as a global."""

    def differs_after_a_stretch(count: int) -> bool:
        (trial := scout.new()).run([1, 2, *range(count - _STRETCH, count - 1)])
        return trial.resumes_differently(_around([count]))

    def suspects(trial: _Trial, counts: Iterable[int]) -> Iterator[int]:
        for count in counts:
            trial.run([1, 2, count - 2])
            yield from [count] * trial.resumes_differently(_around([count]))

    for scout in _trials(model):
        with suppress(JobFailed):
            counts = scout.scout(model.job.steps)
            due = sorted(n for n in {*counts, *_next_multiples(counts, model.saved_step)} if n <= model.job.steps)
            ahead = (count for count in suspects(scout.new(), due) if count >= model.saved_step)
            for count in filter(differs_after_a_stretch, islice(ahead, _MOST_STRETCHES)):
                raise Refused(
                    f"{cannot_be_exact(scout.state)}: around update {count} it acts on state that a checkpoint would "
                    "lose, as in a global or an object that layers share. Keep it in `state` or an attribute."
                )


def check_earlier_checkpoint(model: Model, step: int) -> None:
    """Refuses to resume from `step` without what its version did not save, if the model's layers need that."""

    def differs(counts: list[int], stretch: int) -> bool:
        earlier = [number for number in _around(counts) if number < step]
        (trial := scout.new()).run([1, min(2, step), *earlier, *range(step - stretch, step + 1)])
        later = {step + 1, *counts, *_next_multiples(counts, step), *(step + count for count in counts)}
        updates = [number for number in _around(later) if number <= model.job.steps]
        return trial.resumes_differently(updates, is_earlier=True)

    for scout in _trials(model) if step < model.job.steps else ():
        with suppress(JobFailed):
            if differs(counts := scout.scout(model.job.steps), 2) and differs(counts, _STRETCH):
                raise Refused(
                    f"{cannot_be_exact(scout.state)} in this run: the checkpoint of step {step} was written by an "
                    "earlier version of Unbroken, which did not save which parameters it had frozen, or all that it "
                    "holds. Export the weights, and begin a new run."
                )


def copies_are_idle(model: Model) -> bool:
    """Whether the copies of the weights that the updates carry on never reach a weight, as when they are only logged.

    Only trials that have run all of the job's code can show that. The rest might roll back after a spike.
    """
    try:
        return all(map(_has_idle_copies, _trials(model)))
    except JobFailed:
        return False


def _has_idle_copies(scout: _Trial) -> bool:
    updates, usual = [3, 4, *_around(scout.scout(sys.maxsize))], scout.new()
    if not scout.carried_copies():
        return True
    usual.run([1, 2, *updates])
    for value in (0.0, 1e4, nan):
        (spoilt := scout.new()).run([1, 2])
        for number in sorted(updates):  # An update may use the last one's copy, and then make a new one.
            for copy in spoilt.carried_copies():
                copy.detach().fill_(value if copy.is_floating_point() else 0)
            spoilt.run([number])
        if spoilt.weights() != usual.weights():
            return False
    traced = scout.new()
    with _unused_loads() as unused:  # Last, so that nothing is left to import.
        traced.run([1, 2, *updates])
    return not any(unused.values())


@contextmanager
def _unused_loads() -> Iterator[dict[CodeType, set[int]]]:
    """For each function of the job's that is called, the instructions that would load a value and have not run."""

    def trace(frame: FrameType, event: str, _: object) -> Any:
        if event == "call":
            if is_library_name(frame.f_globals.get("__name__")):
                return None
            frame.f_trace_opcodes = True
            if frame.f_code not in unused:
                loads = [one for one in dis.get_instructions(frame.f_code) if one.opname.startswith("LOAD_")]
                unused[frame.f_code] = {one.offset for one in loads if one.argval is not None}
        unused[frame.f_code].discard(frame.f_lasti)
        return trace

    unused, earlier = dict[CodeType, set[int]](), sys.gettrace()
    sys.settrace(trace)
    try:
        yield unused
    finally:
        sys.settrace(earlier)
