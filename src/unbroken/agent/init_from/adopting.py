"""Loads a parent's layer state so that the fork's recipe takes effect.

A checkpoint holds the optimizer's settings and the scheduler's state, and a plain load would bring back the parent's.
A fork instead gets those that its own job has after that many steps, as if it had had its schedule from the start.
"""

from dataclasses import dataclass
from typing import Any
from warnings import catch_warnings

import torch

from unbroken.agent.init_from.recipe import OptimizerSettings
from unbroken.errors import JobFailed, Refused
from unbroken.numerics.layer_state import LayerState
from unbroken.numerics.model import Model
from unbroken.numerics.names import describe_state
from unbroken.numerics.optimizer_state import optimizers_within
from unbroken.numerics.state import EXTRA, State, read_json, write_json

_CYCLED = ("lr", "momentum", "betas")
"""The settings that PyTorch's schedulers set."""
_SCALES = "grids"
_PLAIN_RECORD = {_SCALES, "optimizers", "scheduler"}
_Record = dict[str, Any]
"""The part of a layer state that is saved as JSON."""


@dataclass(frozen=True)
class RecipeChange:
    """How the parent's job and the fork's set up one layer's optimizers."""

    parent: OptimizerSettings
    fork: OptimizerSettings
    begins_alike: bool
    """Whether the layer has the same fingerprint in both, which covers settings of any type."""

    def may_have_changed(self, key: str) -> bool:
        """Whether the two jobs may begin with different values of this setting."""
        if key in self.parent.values or key in self.fork.values:
            return self.parent.values.get(key) != self.fork.values.get(key)
        return not self.begins_alike


def adopt(model: Model, layer_state: LayerState, saved: State, step: int, change: RecipeChange) -> None:
    """`layer_state` is as built, and `saved` is the parent's after `step`."""
    _replay_schedule(model, layer_state, step)
    own, name = layer_state.state(), EXTRA + layer_state.name
    record, own_record = read_json(saved[name]), read_json(own[name])
    state = own | saved  # What an older version did not save, such as extra state, stays as it was built.
    _match_trainables(layer_state, record, own_record, change)
    if _take_own_groups(layer_state, record, own_record):
        state |= {key: tensor for key, tensor in own.items() if key.startswith(name) and ".groups." in key}
    state[name] = write_json(record)
    if not layer_state.has_own_optimizer:
        _load_but_for_the_scheduler(layer_state, state)
        return
    scheduled = [_copy_of(group) for group in _groups(layer_state)]
    keeps_schedule = _keeps_schedule(layer_state, change, record.get("scheduler") == own_record.get("scheduler"))
    if keeps_schedule:
        layer_state.load(state, step)
    else:
        _load_but_for_the_scheduler(layer_state, state)
    for group, wanted, built in zip(_groups(layer_state), scheduled, layer_state.initial_groups, strict=False):
        for key, value in wanted.items():
            if _is_same(group.get(key, value), value) and key in group:
                continue
            is_scheduled = not _is_same(built.get(key), value) or _is_scheduled(key, change)
            if (is_scheduled and not keeps_schedule) or (not is_scheduled and _takes(layer_state, group, key, change)):
                group[key] = value


def _match_trainables(layer_state: LayerState, record: _Record, own_record: _Record, change: RecipeChange) -> None:
    """Edits the parent's `record` if the fork freezes or thaws weights. Its lists go by the trainable weights."""
    parameters = layer_state.parameters
    if all((name in change.parent.frozen) == (name in change.fork.frozen) for name in parameters):
        return
    before = [name for name in parameters if name not in change.parent.frozen]
    after = [trainable.name for trainable in layer_state.trainables]
    optimizers = record.get("optimizers", [])
    is_plain = all(one.keys() == {"state", "groups"} for one in optimizers) and record.keys() <= _PLAIN_RECORD
    if not (is_plain and len(before) == len(record[_SCALES])):
        if before == after:  # It is `optimizer` that freezes them.
            return
        raise Refused(
            f"A fork cannot freeze or thaw weights of {describe_state(layer_state.name)}, since it cannot tell which "
            "of the optimizer's state belongs to which weight. Train the same weights as the parent."
        )

    def matched(items: list[Any], defaults: list[Any]) -> list[Any]:
        by_name = dict(zip(before, items, strict=True))
        return [by_name.get(name, default) for name, default in zip(after, defaults, strict=True)]

    record[_SCALES] = matched(record[_SCALES], own_record[_SCALES])
    for optimizer in optimizers:
        optimizer["state"] = matched(optimizer["state"], [None] * len(after))


def _take_own_groups(layer_state: LayerState, record: _Record, own_record: _Record) -> bool:
    """Edits the parent's `record` to have the fork's parameter groups, where those can replace the saved ones whole."""
    saved, own = record["optimizers"], own_record["optimizers"]
    if not saved or not own:  # Only one of the two jobs trains this layer state.
        record["optimizers"] = own
        return True
    if len(saved) != len(own):
        raise Refused(f"A fork cannot change the number of optimizers of {describe_state(layer_state.name)}.")
    is_regrouped = "members" not in record and [len(o["groups"]) for o in saved] != [len(o["groups"]) for o in own]
    if layer_state.has_own_optimizer and not is_regrouped:  # PyTorch's optimizers only read their settings.
        return False
    for optimizer, own_optimizer in zip(saved, own, strict=True):
        optimizer["groups"] = own_optimizer["groups"]
    return True


def _replay_schedule(model: Model, layer_state: LayerState, step: int) -> None:
    try:
        with layer_state.switching(), catch_warnings(action="ignore"):  # PyTorch warns that no update was made.
            for number in range(1, step + 1) if layer_state.scheduler else ():
                model.step_scheduler(layer_state, number)
    except JobFailed as error:
        raise Refused(f"The fork's lr_scheduler must also cover its parent's {step} steps. {error}") from None


def _load_but_for_the_scheduler(layer_state: LayerState, state: State) -> None:
    scheduler, layer_state.scheduler = layer_state.scheduler, None
    layer_state.load(state)
    layer_state.scheduler = scheduler


def _keeps_schedule(layer_state: LayerState, change: RecipeChange, replay_has_the_saved_state: bool) -> bool:
    """An optimizer of the user's may set the rate too, which a replay would miss. So an unchanged schedule is kept."""
    parent, fork = change.parent, change.fork
    if (parent.scheduler, parent.has_learning_rate) != (fork.scheduler, fork.has_learning_rate):
        return False
    if any(change.may_have_changed(key) for key in _CYCLED if key in fork.values):
        return False
    return replay_has_the_saved_state or not (layer_state.scheduler and layer_state.scheduler.runs_job_code)


def _is_scheduled(key: str, change: RecipeChange) -> bool:
    if change.parent.scheduler or change.fork.scheduler:
        return key in _CYCLED
    return key == "lr" and (change.parent.has_learning_rate or change.fork.has_learning_rate)


def _takes(layer_state: LayerState, group: dict[str, Any], key: str, change: RecipeChange) -> bool:
    """Whether the job's value replaces a saved one. An optimizer of the user's may keep state among its settings."""
    if not change.may_have_changed(key):
        return False
    if key in group and str(group[key]) not in change.parent.values.get(key, ()):
        raise Refused(
            f"A fork cannot tell which value to give `{key}` in the optimizer of {describe_state(layer_state.name)}: "
            f"the checkpoint has {group[key]}, which the optimizer may have set itself, and the job may have changed "
            "it. Begin with the parent's value, or set the rate with learning_rate."
        )
    return True


def _groups(layer_state: LayerState) -> list[dict[str, Any]]:
    return [group for optimizer in optimizers_within(layer_state.optimizer) for group in optimizer.param_groups]


def _copy_of(group: dict[str, Any]) -> dict[str, Any]:
    settings = {key: value for key, value in group.items() if key != "params"}
    return {key: value.clone() if isinstance(value, torch.Tensor) else value for key, value in settings.items()}


def _is_same(one: object, other: object) -> bool:
    if isinstance(one, torch.Tensor) and isinstance(other, torch.Tensor):
        return torch.equal(one, other)
    return one is other or repr(one) == repr(other)
