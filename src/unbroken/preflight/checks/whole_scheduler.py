"""Compares the layer states' schedulers with the whole model's. One may go by its groups' positions or sizes."""

import warnings
from collections.abc import Iterator, Sequence
from contextlib import suppress
from typing import NamedTuple

from unbroken.errors import JobFailed
from unbroken.numerics.hidden_state import outline
from unbroken.numerics.layer_state import LayerState
from unbroken.numerics.miniatures import with_new_optimizer
from unbroken.numerics.model import Model, describe_state
from unbroken.numerics.rate_hashes import scheduled_settings
from unbroken.preflight.checks.late_rates import telling_steps

_BUDGET, _GROUPS_PER_CALL = 1 << 22, 4
"""How many rates of a group are computed, and how many of them cost as much as one call of a scheduler's `step`.

That takes some 10 s. The limit is not a time, since every host must come to the same result. Later steps are sampled.
"""
_FEW_STEPS = 4096
"""The steps before the samples if only sizes can differ, as in most jobs. That changes many steps, not just one."""
_BLOCK = 64


class _Part(NamedTuple):
    state: LayerState
    places: list[tuple[int, int]]
    """The position of each parameter's group in this layer state's optimizer, and in the whole model's."""


def scheduled_difference(model: Model, whole: LayerState, states: Sequence[LayerState], part_model: Model) -> str:
    """Says where the rates first differ, if they do. The layer states have new optimizers, `states` by `part_model`."""
    parts = [_Part(state, _places(state, whole)) for state in states if state.optimizer is not None]
    parts = [part for part in parts if part.places]
    if not parts:
        return ""
    with suppress(JobFailed):  # The job's `lr_scheduler` need not work for the whole model.
        whole = _scheduled(model, whole)
        parts = [part._replace(state=_scheduled(part_model, part.state)) for part in parts]
        parts = [part for part in parts if not _is_built_alike(part, whole)]
        kinds: dict[str, _Part] = {}  # One stands for all that begin alike, which saves most of the time.
        for part in parts:
            first = kinds.setdefault(repr(scheduled_settings(_groups(part.state))), _Part(part.state, []))
            first.places.extend(part.places)
        dense = _BUDGET // (len(_groups(whole)) + _GROUPS_PER_CALL * (1 + len(kinds)))
        if only_sizes := all(_has_same_positions(part, whole) for part in parts):
            dense = min(dense, _FEW_STEPS)
        has_samples = bool(parts) and dense < model.job.steps
        telling = telling_steps(model, _scheduled(model, whole)) if has_samples else []
        blocks = list(_blocks(model.job.steps, dense, telling)) if parts else []
        if parts and _first_difference(model, whole, list(kinds.values()), blocks, dense):
            second = [_Part(_scheduled(model, whole), _places(whole, whole))] if only_sizes else []
            if second and _first_difference(model, _scheduled(model, whole), second, blocks, dense):
                return ""  # Its schedulers share something, which all_rates.py finds and explains.
            parts = [part._replace(state=_scheduled(part_model, part.state)) for part in parts]
            return _first_difference(model, _scheduled(model, whole), parts, blocks, dense)
    return ""


def _groups(state: LayerState) -> list[dict[str, object]]:
    return state.optimizer.param_groups if state.optimizer else []


def _scheduled(model: Model, state: LayerState) -> LayerState:
    return with_new_optimizer(model, state.name, state.trainables, scheduled=True)


def _positions(state: LayerState) -> dict[str, int]:
    groups = state.optimizer.param_groups if state.optimizer else []
    found = {parameter: place for place, group in enumerate(groups) for parameter in group["params"]}
    return {t.name: found[t.parameter] for t in state.trainables if t.parameter in found}


def _places(state: LayerState, whole: LayerState) -> list[tuple[int, int]]:
    """Leaves out groups that differ before they have a scheduler, as those with a random rate do."""
    own, expected, in_whole = scheduled_settings(_groups(state)), scheduled_settings(_groups(whole)), _positions(whole)
    pairs = {(place, in_whole[name]) for name, place in _positions(state).items() if name in in_whole}
    return sorted((ours, theirs) for ours, theirs in pairs if own[ours] == expected[theirs])


def _has_same_positions(part: _Part, whole: LayerState) -> bool:
    return len(_groups(part.state)) == len(_groups(whole)) and all(ours == theirs for ours, theirs in part.places)


def _is_built_alike(part: _Part, whole: LayerState) -> bool:
    """Whether both have PyTorch's schedulers, with the same arguments for these groups. They then never differ."""
    ours, theirs = part.state.scheduler, whole.scheduler
    if not (ours and theirs and ours.is_stock and [*map(type, ours.members)] == [*map(type, theirs.members)]):
        return False
    counts, members = (len(_groups(part.state)), len(_groups(whole))), [*ours.members, *theirs.members]

    def are_alike(own: object, other: object) -> bool:
        pairs = [(own, other)]
        if isinstance(own, list) and isinstance(other, list) and (len(own), len(other)) == counts:
            pairs = [(own[here], other[there]) for here, there in part.places]
        return all(one is two or outline(one, members) == outline(two, members) for one, two in pairs)

    both = zip(map(vars, ours.members), map(vars, theirs.members), strict=True)
    return all(are_alike(value, other.get(key)) for own, other in both for key, value in own.items())


def _first_difference(
    model: Model, whole: LayerState, parts: Sequence[_Part], blocks: Sequence[Sequence[int]], dense: int
) -> str:
    for steps in blocks:
        expected = _settings(model, whole, steps, dense)
        for part in parts:
            for step, own, right in zip(steps, _settings(model, part.state, steps, dense), expected, strict=True):
                if any(own[ours] != right[theirs] for ours, theirs in part.places):
                    return (
                        f"the lr_scheduler of {describe_state(part.state.name)} gives other rates at step {step} "
                        "than with one optimizer for the whole model"
                    )
    return ""


def _blocks(steps: int, dense: int, telling: Sequence[int]) -> Iterator[Sequence[int]]:
    yield from (range(start, min(start + _BLOCK, steps, dense)) for start in range(0, min(steps, dense), _BLOCK))
    samples = {int(dense * 1.01**i) for i in range(2000)} | {steps - 1, *telling}
    yield from ([step] for step in sorted(samples) if dense <= step < steps)


def _settings(model: Model, state: LayerState, steps: Sequence[int], dense: int) -> list[list[list[object]]]:
    """Steps the scheduler through `steps`. From `dense` on it skips ahead."""
    assert state.scheduler is not None
    found = []
    # PyTorch warns that no update was made.
    with warnings.catch_warnings(action="ignore"), model.calls("the trial of lr_scheduler", "", "rates", steps[0]):
        for step in steps:
            for member in state.scheduler.members if step >= dense else ():
                member.last_epoch = step - 1
            if step:
                state.scheduler.step()
            found.append(scheduled_settings(_groups(state)))
    return found
