"""Looks at an `lr_scheduler` beyond the steps that there is time to compute, by moving its counts ahead."""

import warnings
from collections.abc import Callable
from contextlib import suppress
from typing import Any

from unbroken.errors import JobFailed
from unbroken.numerics.layer_state import LayerState
from unbroken.numerics.model import Model
from unbroken.numerics.rate_hashes import settings_hash
from unbroken.preflight.checks.counters import telling_counts
from unbroken.preflight.checks.optimizers import miniature

_LAST_SUSPECT = 1 << 23
"""Computing this many rates takes some minutes."""


def telling_steps(model: Model, trial: LayerState) -> list[int]:
    """The steps at which the job's code may act, and those beside them. It spoils the trial's new scheduler."""

    def step_with(spying: Callable[[int], int]) -> None:
        for attributes, name in counts:
            attributes[name] = spying(attributes[name])
        _step(model, trial, 2)

    with suppress(JobFailed):
        if trial.scheduler and trial.scheduler.runs_job_code:
            counts = _counts(model, trial)
            return [step + offset for step in telling_counts(step_with, model.job.steps) for offset in (-1, 0, 1)]
    return []


def suspect_step(model: Model, beyond: int) -> int:
    """A step `beyond` the table at which two of a layer's schedulers differ once they have skipped ahead, or 0.

    Skipping may confuse a sound scheduler, so only a table that goes so far can tell. Run it in a confined process.
    """
    samples = {int(beyond * 1.05**power) for power in range(400)} | {model.job.steps - 1}
    for state in model.layer_states.values():
        if not (state.scheduler and state.scheduler.runs_job_code):
            continue
        steps = {*telling_steps(model, miniature(model, state, scheduled=True)), *samples}
        trials = [miniature(model, state, scheduled=True) for _ in range(2)]
        counts, done = [count for trial in trials for count in _counts(model, trial)], 1
        for step in sorted(step for step in steps if 1 < step < min(model.job.steps, _LAST_SUSPECT)):
            for attributes, name in counts:
                attributes[name] += step - 1 - done
            done = step
            if len({_step(model, trial, step) for trial in trials}) > 1 and step >= beyond:
                return step
    return 0


def _counts(model: Model, trial: LayerState) -> list[tuple[dict[str, Any], str]]:
    """Steps a new scheduler once. Returns each attribute that has counted that, with its holder."""
    holders = [vars(member) for member in trial.scheduler.members] if trial.scheduler else []
    before = [(own, name, value) for own in holders for name, value in own.items() if type(value) is int]
    _step(model, trial, 1)
    return [(own, name) for own, name, value in before if type(own.get(name)) is int and own[name] == value + 1]


def _step(model: Model, trial: LayerState, step: int) -> int:
    with warnings.catch_warnings(action="ignore"):  # PyTorch warns that no update was made.
        model.step_scheduler(trial, step)
    return settings_hash(trial.optimizer.param_groups if trial.optimizer else [])
