"""Loads a parent's layer state so that the fork's recipe takes effect.

A checkpoint holds the optimizer's settings and the scheduler's state, and a plain load would bring back the parent's.
A fork instead gets those that its own job has after that many steps, as if it had had its schedule from the start.
"""

import inspect
from dataclasses import dataclass
from typing import Any

import torch

from unbroken.agent.init_from import saved_record
from unbroken.agent.init_from.recipe import RecipeChange
from unbroken.errors import JobFailed, Refused
from unbroken.numerics.digests import PLACES
from unbroken.numerics.layer_state import LayerState
from unbroken.numerics.names import describe_state
from unbroken.numerics.state import EXTRA, State, read_json, write_json
from unbroken.numerics.update import audited
from unbroken.numerics.update.code_names import keys_assigned_in
from unbroken.numerics.update.sealed import SealedUpdate
from unbroken.preflight.definitions import first_values

_CYCLED = ("lr", "momentum", "betas")
"""The settings that PyTorch's schedulers set."""
_MOMENTUM_BOUNDS = {"base_momentum", "max_momentum"}
"""What those that cycle the momentum keep in each group, and not in their own attributes."""
_Settings = dict[str, Any]


def adopt(layer_state: LayerState, saved: State, step: int, change: RecipeChange) -> None:
    """`layer_state` is as built, and `saved` is the parent's after `step`."""
    update, name = layer_state.update, EXTRA + layer_state.name
    record = read_json(saved[name])
    state = layer_state.weights() | saved  # An older version saved no extra state, so that stays as it was built.
    saved_record.match_trainables(layer_state, record, change)
    if update is None:
        layer_state.load(state | {name: write_json(record)}, for_fork=True)
        return
    saved_record.choose_guard(update, record, saved)
    saved_record.refuse_moved_weights(update, record, saved)
    saved_record.refuse_regrouping(update, record, saved)
    built = _settings(update)
    replay_schedule(layer_state, update, step)
    replayed, own_values = _settings(update), first_values(update) if change.new_first_values else {}
    has_dropped_groups = saved_record.drop_groups(update, record)
    # Unless the job's own code can change a setting by the gradients, the replay is all that there is to know.
    is_replay_whole = audited.only_schedules(update.built.all_optimizers(), update.built.all_schedulers())
    has_own_scheduler = not all(map(audited.is_stock_scheduler, update.built.all_schedulers()))
    may_follow_training = saved_record.is_graph(record) and has_own_scheduler and not is_replay_whole
    resumes_scheduler = may_follow_training and change.has_same_schedule
    layer_state.load(state | {name: write_json(record)}, for_fork=not resumes_scheduler)
    merge = _Merge(update, change, resumes_scheduler, [] if PLACES + update.name in saved else replayed)
    for group, first, wanted in zip(update.groups(), built, replayed, strict=False):
        if has_dropped_groups:
            group.update(wanted)
        elif is_replay_whole:
            group.update({key: value for key, value in wanted.items() if not _is_same(group.get(key, ...), value)})
        else:
            group.update({key: value for key, value in wanted.items() if merge.takes(key, group, first, value)})
    loaded = first_values(update) if change.new_first_values else {}
    for label in sorted(label for label in change.new_first_values if loaded.get(label) != own_values.get(label)):
        raise Refused(
            f"The job gives `{label}` of {describe_state(update.name)} another first value than the parent did. A fork "
            "would ignore it, since updates have changed that state. Keep the parent's value. To change a setting at a "
            "fork, keep it in `param_groups`, or in an attribute that no update changes."
        )


def replay_schedule(layer_state: LayerState, update: SealedUpdate, step: int) -> None:
    try:
        with layer_state.switching():
            update.replay_schedule(step)
    except JobFailed as error:
        raise Refused(f"The fork's lr_scheduler must also cover its parent's {step} steps. {error}") from None


@dataclass
class _Merge:
    """Chooses between a saved setting and the fork's, where the job's own code may keep state among the settings."""

    update: SealedUpdate
    change: RecipeChange
    resumes_scheduler: bool
    unplaced: list[_Settings]
    """The fork's groups, if the checkpoint does not say which parameters the parent's had."""

    def takes(self, key: str, saved: _Settings, built: _Settings, replayed: object) -> bool:
        """Whether the value that the fork's job has after the replay of its schedule replaces the `saved` one."""
        if key not in saved:
            return True
        if _is_same(saved[key], replayed):
            return False
        is_replaced = self._is_replaced(key, saved, built, replayed)
        if not is_replaced and any(_is_same(saved[key], other.get(key)) for other in self.unplaced):
            raise self._unclear(key, saved[key], "Another group has that value. Keep the parent's order of groups.")
        return is_replaced

    def _is_replaced(self, key: str, saved: _Settings, built: _Settings, replayed: object) -> bool:
        if self._is_scheduled(key) or not _is_same(built.get(key), replayed):
            return self._has_another_schedule(key, saved[key])
        if self.change.parent.scheduler and not self.change.has_same_schedule and self._is_only_read(key):
            return True
        if not self.change.may_have_changed(key):
            return False
        is_described = not all(parameter.is_meta for parameter in saved["params"])  # If not, it is another layer's.
        if is_described and str(saved[key]) not in self.change.parent.values.get(key, ()):
            raise self._unclear(key, saved[key], "Begin with the parent's value, or set the rate with learning_rate.")
        return True

    def _is_only_read(self, key: str) -> bool:
        """Whether it is an argument of the optimizer, such as `weight_decay`, that no code of an update assigns."""
        classes = {base for one in self.update.built.all_optimizers() for base in type(one).__mro__}
        constructors = filter(inspect.isfunction, (vars(base).get("__init__") for base in classes))
        reached = filter(inspect.isfunction, self.update.reach.things.values() if self.update.graph else ())
        is_argument = any(key in inspect.signature(constructor).parameters for constructor in constructors)
        return is_argument and not any(key in keys_assigned_in(function.__code__) for function in reached)

    def _is_scheduled(self, key: str) -> bool:
        parent, fork = self.change.parent, self.change.fork
        if parent.scheduler or fork.scheduler:
            return key in _CYCLED
        return key == "lr" and (parent.has_learning_rate or fork.has_learning_rate)

    def _has_another_schedule(self, key: str, saved: object) -> bool:
        """For a setting that the replay gets otherwise than the parent did. The optimizer may have changed it too.

        Fingerprints that are equal do not settle it, since the job's code may first differ at the fork's step.
        """
        if not self.change.has_same_schedule or self.change.may_have_changed(key):
            return True
        if key != "lr" and any(map(self.change.may_have_changed, _MOMENTUM_BOUNDS & self.change.fork.values.keys())):
            return True
        schedulers = self.update.built.all_schedulers()
        if all(map(audited.is_stock_scheduler, schedulers)):
            return bool(audited.functions_of(schedulers)) and not self.change.is_same_job
        if self.resumes_scheduler:
            raise self._unclear(key, saved, "To change the schedule, change an attribute of the scheduler.")
        return True

    def _unclear(self, key: str, saved: object, remedy: str) -> Refused:
        return Refused(
            f"A fork cannot tell which value to give `{key}` in the optimizer of {describe_state(self.update.name)}: "
            f"the checkpoint has {saved}, which an update may have set, and the job may have changed it. {remedy}"
        )


def _settings(update: SealedUpdate) -> list[_Settings]:
    """A copy of each parameter group, without its parameters."""
    return [
        {
            key: value.clone() if isinstance(value, torch.Tensor) else value
            for key, value in group.items()
            if key not in ("params", "param_names")
        }
        for group in update.groups()
    ]


def _is_same(one: object, other: object) -> bool:
    if isinstance(one, torch.Tensor) and isinstance(other, torch.Tensor):
        return one.is_meta or other.is_meta or torch.equal(one, other)
    return one is other or repr(one) == repr(other)
