"""Tries what the plain loop's one optimizer and scheduler would do across layers: late in a run, or on rare steps.

It works on miniatures of several layers, with false counts, so run it in a confined process. What it cannot decide is
left to numerics/lone_updates.py and to the spot checks, which go by the run's real state.
"""

import random
import time
import warnings
from collections.abc import Container, Iterable, Iterator, Sequence
from contextlib import suppress
from functools import partial

import msgspec
import numpy
import torch

from unbroken.device.host import tensor_digest
from unbroken.errors import JobFailed, Refused
from unbroken.numerics.lone_updates import ADD_AT_THE_START
from unbroken.numerics.model import Model, describe_state
from unbroken.numerics.optimizer_plan import OptimizerPlan
from unbroken.numerics.optimizer_state import optimizers_within
from unbroken.numerics.planned_optimizer import plan_of
from unbroken.preflight.checks.optimizers import HUGE, set_gradient, with_trial_rates
from unbroken.preflight.checks.skipping import Place, SkippingTrial, around
from unbroken.preflight.checks.whole_optimizer import Specs, hurt_by_idling, joint_miniature

_FIRST_UPDATES, _MULTIPLES, _SECONDS = 8, 6, 3.0
"""A scheduler may need to see several periods before it acts. A trial is given up after so much processor time."""
_MOST_KINDS = 6

IdleSets = dict[str, tuple[tuple[str, ...], ...]]


class _Trial(SkippingTrial):
    """One optimizer and scheduler for these parameters. The `disturbed` layer states get other gradients and values."""

    def __init__(
        self, model: Model, specs: Specs, sparse: bool, disturbed: Container[str] = (), counts: Iterable[Place] = ()
    ) -> None:
        super().__init__(state := with_trial_rates(joint_miniature(model, specs)), counts)
        state.scheduler = model.make_scheduler(state.name, state.optimizer)
        self._model, self._specs, self._sparse, self._disturbed = model, specs, sparse, disturbed
        self.draws: tuple[float, ...] = ()
        """They tell how many random numbers the latest update drew."""

    def new(self, disturbed: Container[str] = ()) -> "_Trial":
        return _Trial(self._model, self._specs, self._sparse, disturbed, self._counts)

    @property
    def runs_job_code(self) -> bool:
        return self.state.has_own_optimizer or bool(self.state.scheduler and self.state.scheduler.runs_job_code)

    @property
    def group_count(self) -> int:
        return sum(len(optimizer.param_groups) for optimizer in optimizers_within(self.state.optimizer))

    def telling_updates(self) -> list[int]:
        """Uses this trial up."""
        last = self._model.job.steps
        multiples = [count * times for count in self.scout(last) for times in range(1, _MULTIPLES + 1)]
        return sorted({number for number in [*range(1, _FIRST_UPDATES), *around(multiples)] if number <= last})

    def update(self, number: int) -> None:
        assert self.state.optimizer is not None
        with self._model.calls("the update of several layers", "", "check", number):
            size = random.uniform(0.1, 30)
            for spec, trainable in zip(self._specs, self.state.trainables, strict=True):
                values, parameter, scale = torch.rand_like(trainable.parameter), trainable.parameter, 0.1
                if spec.layer_state in self._disturbed:
                    parameter.detach().copy_(values * size)
                    scale = HUGE if number % 3 == 0 else -30.0
                set_gradient(trainable, values, scale, self._sparse)
                parameter.grad = parameter.grad if parameter.requires_grad else None
            self.state.optimizer.step()
            self.draws = torch.rand(()).item(), random.random(), numpy.random.random()
        with warnings.catch_warnings(action="ignore"):
            self._model.step_scheduler(self.state, number)

    def weights(self, of: Container[str]) -> dict[str, str]:
        pairs = zip(self._specs, self.state.trainables, strict=True)
        return {spec.name: tensor_digest(one.parameter) for spec, one in pairs if spec.layer_state in of}


def check_other_layers(model: Model, specs: Specs) -> OptimizerPlan:
    """Takes an empty model. Returns its plan with what the run must watch for, or refuses the job."""
    found = []
    for sparse in _kinds_of_gradient(specs):
        with suppress(JobFailed):  # As in `kinds_of_gradient`.
            found.append(_check_left_out(model, specs, sparse))
        with suppress(JobFailed):
            _check_independence(model, _sample(specs), sparse)
    return msgspec.structs.replace(plan_of(model.job), left_out=max(found, default=first_left_out(specs)))


def first_left_out(specs: Specs) -> str:
    """`OptimizerPlan.left_out` if no trial could tell, as when a hook fails because it is confined."""
    return next((spec.name for spec in specs if not spec.has_optimizer), "")


def check_idling(model: Model, specs: Specs) -> IdleSets:
    """Takes an empty model, and returns `OptimizerPlan.never_idle`. It uses no false count, so needs no confinement."""
    found: IdleSets = {}
    for sparse in _kinds_of_gradient(specs):
        with suppress(JobFailed):
            found |= hurt_by_idling(model, specs, sparse)
    return found


def _kinds_of_gradient(specs: Specs) -> tuple[bool, ...]:
    return (False, True) if any(spec.may_be_sparse for spec in specs) else (False,)


def _check_left_out(model: Model, specs: Specs, sparse: bool) -> str:
    """Refuses a job that comes to train a layer that has no optimizer. Returns `OptimizerPlan.left_out`."""
    names = {spec.layer_state for spec in specs if not spec.has_optimizer}
    if not names or not (scout := _Trial(model, specs, sparse)).runs_job_code:
        return ""
    updates, trial = scout.telling_updates(), scout.new()
    initial, groups = trial.weights(names), trial.group_count
    with suppress(JobFailed):
        for number in _in_time(updates):
            trial.run([number])
            for name in (name for name, now in trial.weights(names).items() if now != initial[name]):
                raise Refused(
                    f"{name} would never be trained: the plain loop trains it from about step {number}, but a layer "
                    f"that begins in no parameter group has no optimizer. {ADD_AT_THE_START}"
                )
    return next(iter(initial)) if trial.group_count == groups else ""  # If not, its new groups are for other layers.


def _sample(specs: Specs) -> Specs:
    """The parameters of the first and the last layer state of each kind."""
    kinds: dict[str, list[str]] = {}
    for name in dict.fromkeys(spec.layer_state for spec in specs if spec.has_optimizer):
        own = [(spec.name.partition(".")[2], spec.shape) for spec in specs if spec.layer_state == name]
        kinds.setdefault(repr(own), []).append(name)
    chosen = {names[place] for names in list(kinds.values())[:_MOST_KINDS] for place in (0, -1)}
    return [spec for spec in specs if spec.layer_state in chosen]


def _check_independence(model: Model, specs: Specs, sparse: bool) -> None:
    """Whatever a hook or a scheduler reads and logs, other layers must never change a layer's weights."""
    names = list(dict.fromkeys(spec.layer_state for spec in specs))
    if len(names) < 2 or not (scout := _Trial(model, specs, sparse)).runs_job_code:
        return
    updates = scout.telling_updates()
    for watched, others in ((names[::2], names[1::2]), (names[1::2], names[::2])):
        differences = partial(_first_difference, watched)
        if found := differences(scout.new(), scout.new(others), _in_time(updates)):
            number, name = found
            again = [one for one in updates if one <= number]
            if differences(scout.new(), scout.new(), again) or not differences(scout.new(), scout.new(others), again):
                return  # The trials share some state, which other checks look for.
            layer_state = next(spec.layer_state for spec in specs if spec.name == name)
            raise Refused(
                f"The optimizer{' or the lr_scheduler' * bool(scout.state.scheduler)} of {describe_state(layer_state)} "
                f"cannot be made exact: from about step {number} its update of {name} depends on the gradients or "
                "weights of other layers, which may be on other workers. Use a per-parameter optimizer, clip_norm "
                "for clipping, and rates that depend only on the step."
            )


def _first_difference(
    watched: Sequence[str], usual: _Trial, other: _Trial, updates: Iterable[int]
) -> tuple[int, str] | None:
    for number in updates:
        usual.run([number])
        other.run([number])
        if usual.draws != other.draws:  # The watched layers have got other random numbers, which are as good.
            return None
        expected, got = usual.weights(watched), other.weights(watched)
        if expected != got:
            return number, next(name for name in expected if expected[name] != got[name])
    return None


def _in_time(updates: Iterable[int]) -> Iterator[int]:
    end = time.process_time() + _SECONDS
    return (number for number in updates if number <= 3 or time.process_time() < end)
