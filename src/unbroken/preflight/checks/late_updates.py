"""Tries an optimizer at the updates at which its code may act, however late, by moving a miniature's counts ahead.

Run these in a confined process: at such a count, a hook might overwrite a file with the miniature. A false count can
leave a cache stale, so a difference counts only if it comes again after a long stretch of real updates.
"""

import dis
import sys
import warnings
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
from unbroken.numerics.model import Model, describe_state
from unbroken.numerics.optimizer_attributes import CARRIED
from unbroken.numerics.optimizer_state import optimizers_within
from unbroken.preflight.checks.optimizers import cannot_be_exact, kinds_of_gradient, miniature, trial_update
from unbroken.preflight.checks.skipping import Place, SkippingTrial, around
from unbroken.preflight.spot_checks.side_effects import is_library_name
from unbroken.torch_private import hook_numbers, through_hooks

_STRETCH, _MOST_STRETCHES = 5000, 3


class _Trial(SkippingTrial):
    """A miniature of one layer state."""

    def __init__(
        self, model: Model, state: LayerState, sparse: bool, counts: Iterable[Place] = (), scheduled: bool = False
    ) -> None:
        super().__init__(miniature(model, state, scheduled=scheduled), counts)
        self._model, self._real, self._sparse = model, state, sparse

    def update(self, number: int) -> None:
        trial_update(self._model, self.state, number, self._sparse)
        if self.state.scheduler:
            with warnings.catch_warnings(action="ignore"), self.state.scheduling():
                self._model.step_scheduler(self.state, number)

    def new(self) -> "_Trial":
        return _Trial(self._model, self._real, self._sparse, self._counts, self.state.scheduler is not None)

    def resumes_differently(self, updates: Iterable[int], is_earlier: bool = False) -> bool:
        """`is_earlier` makes the checkpoint one of an earlier version."""
        try:
            saved = {name: tensor.clone() for name, tensor in self.state.state().items()}
            (resumed := self.new()).state.load(without_held_state(self.state.name, saved) if is_earlier else saved)
        except Refused as error:  # The run stops by itself if that ever happens.
            raise JobFailed(str(error)) from None
        resumed._done, differs = self._done, resumed.weights() != self.weights() or self._hooks_differ(resumed)
        self.run(updates)
        try:
            resumed.run(updates)
        except JobFailed:
            return True
        return differs or resumed.weights() != self.weights()

    def resumes_differently_after(self, count: int) -> bool:
        """Whether the updates around a count leave what no checkpoint has, such as another function or a new hook."""
        self.run(around([count]))
        return self.resumes_differently([count + 3, count + 4])

    def _hooks_differ(self, resumed: "_Trial") -> bool:
        """Whether updates have added or removed hooks that change a gradient. A trial's gradients pass no hook."""

        def hooked(weight: Tensor) -> str:
            with self._model.calls("a gradient hook", "", "hook"):
                return tensor_digest(through_hooks(weight, torch.rand_like(weight)))

        pairs = zip(self.state.parameters.values(), resumed.state.parameters.values(), strict=True)
        with suppress(JobFailed):
            return any(len(hook_numbers(a)) != len(hook_numbers(b)) and hooked(a) != hooked(b) for a, b in pairs)
        return False

    def code(self) -> list[object]:
        """The functions that the optimizer and its groups hold, and the numbers of the parameters' hooks."""
        holders = [one for own in optimizers_within(self.state.optimizer) for one in (vars(own), *own.param_groups)]
        functions = [value for holder in holders for value in holder.values() if callable(value)]
        return [*functions, *(hook_numbers(one.parameter) for one in self.state.trainables)]

    def weights(self) -> list[tuple[str, bool]]:
        return [(tensor_digest(one.parameter), one.parameter.requires_grad) for one in self.state.trainables]

    def carried_copies(self) -> list[Tensor]:
        if (attributes := self._attributes) is None:
            return []
        values, unsaved = attributes.current(), self._model.unsaved_attributes
        return attributes.weight_copies(
            [one for key, one in values.items() if attributes.label(key) + CARRIED in unsaved]
        )


def _trials(model: Model) -> Iterator[_Trial]:
    for state in [state for state in model.layer_states.values() if state.has_own_optimizer]:
        for sparse in kinds_of_gradient(state):
            with suppress(JobFailed):
                yield _Trial(model, state, sparse)


def _next_multiples(counts: Iterable[int], step: int) -> set[int]:
    return {(step // count + 1) * count for count in counts}


def check_late_resumes(model: Model) -> None:
    """Refuses an optimizer of the model's layers that acts on state that no checkpoint has, such as a global."""

    def differs_after_a_stretch(count: int) -> bool:
        (trial := scout.new()).run([1, 2, *range(count - _STRETCH, count - 1)])
        return trial.resumes_differently(around([count]))

    def suspects(trial: _Trial, counts: Iterable[int]) -> Iterator[int]:
        for count in counts:
            trial.run([1, 2, count - 2])
            yield from [count] * trial.resumes_differently(around([count]))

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


def check_late_changes(model: Model) -> None:
    """Refuses an optimizer of the model's layers that changes its own code for good. Past counts matter too."""

    def differs(trial: _Trial, count: int, stretch: int = 2) -> bool:
        trial.run([1, 2, *range(count - stretch, count - 1)])
        return trial.resumes_differently_after(count)

    for scout in _trials(model):
        with suppress(JobFailed):
            counts, trial = scout.scout(model.job.steps - 1), scout.new()
            suspects = islice((count for count in counts if differs(trial, count)), _MOST_STRETCHES)
            for count in (count for count in suspects if differs(scout.new(), count, _STRETCH)):
                raise Refused(
                    f"{cannot_be_exact(scout.state)}: by update {count + 2} it has made a change that a checkpoint "
                    "would lose, as by swapping a function or hooking a parameter. Make functions and hooks together "
                    "with the optimizer, and let them go by a flag or a mask in `state` or an attribute."
                )


def check_scheduled_changes(model: Model) -> None:
    """The same for a scheduler that changes the optimizer's code. A restore that replays it makes the change again."""

    def differs(count: int, stretch: int) -> bool:
        (trial := scout.new()).run([1])
        before = trial.code()
        trial.run([2, *range(count - stretch, count - 1), *around([count])])
        if trial.code() == before or not trial.state.scheduler or trial.state.scheduler.is_slow_to_restore:
            return False
        return trial.resumes_differently([count + 3, count + 4])

    for state in [state for state in model.layer_states.values() if state.scheduler and not state.scheduler.is_stock]:
        with suppress(JobFailed):
            scout = _Trial(model, state, kinds_of_gradient(state)[0], scheduled=True)
            suspects = (count for count in scout.scout(model.job.steps - 1) if differs(count, 2))
            for count in (count for count in islice(suspects, _MOST_STRETCHES) if differs(count, _STRETCH)):
                raise Refused(
                    f"The lr_scheduler of {describe_state(state.name)} cannot be made exact: by step {count + 2} it "
                    "has made a change that a checkpoint would lose, as by swapping a function or hooking a parameter. "
                    "Make those together with the optimizer, and let them go by a flag or a mask in an attribute."
                )


def check_earlier_checkpoint(model: Model, step: int) -> None:
    """Refuses to resume from `step` without what its version did not save, if the model's layers need that."""

    def differs(counts: list[int], stretch: int) -> bool:
        earlier = [number for number in around(counts) if number < step]
        (trial := scout.new()).run([1, min(2, step), *earlier, *range(step - stretch, step + 1)])
        later = {step + 1, *counts, *_next_multiples(counts, step), *(step + count for count in counts)}
        updates = [number for number in around(later) if number <= model.job.steps]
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
    updates, usual = [3, 4, *around(scout.scout(sys.maxsize))], scout.new()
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
