"""Edits the JSON record of a parent's layer state, so that a fork with other groups or trainable weights can load it.

A record has one of two forms: the flat one of numerics/update/stock_state.py, which formats 1 and 2 used for every
optimizer, or the objects of numerics/update/graph.py. Only the flat form can be edited.
"""

import copy
from functools import partial
from typing import Any

from torch.optim.lr_scheduler import LRScheduler

from unbroken.agent.init_from import own_share
from unbroken.agent.init_from.recipe import RecipeChange
from unbroken.errors import Refused
from unbroken.numerics.digests import NOTES, PLACES
from unbroken.numerics.layer_state import LayerState
from unbroken.numerics.model import Model
from unbroken.numerics.names import describe_state
from unbroken.numerics.state import EXTRA, State, flatten, read_json, unflatten, write_json
from unbroken.numerics.update.sealed import SealedUpdate

Record = dict[str, Any]
_SCALES = "grids"


def is_graph(record: Record) -> bool:
    return "update" in record


class _ConstantRates(LRScheduler):
    """It is not one of PyTorch's, so an update that has it is saved and loaded as a graph."""

    def get_lr(self) -> list[Any]:
        return [group["lr"] for group in self.optimizer.param_groups]


def converted(model: Model, layer_state: LayerState, saved: State, had_one_group: bool) -> State:
    """`saved` in the form that the fork's update has, if that lacks the parent's own code or its stand-ins."""
    name, update, job = EXTRA + layer_state.name, layer_state.update, model.job
    if not is_graph(record := read_json(saved[name])) or update is None:
        return saved
    weights, tensors = layer_state.parameters | layer_state.buffers(), State()
    new_update = partial(SealedUpdate, own_name=model.own_name, position=model.position)
    if not update.graph:
        job = copy.copy(job)  # `dataclasses.replace` would check the job again, which calls its data sets.
        object.__setattr__(job, "lr_scheduler", _ConstantRates)
        reader = new_update(job, model.calls, layer_state.name, update.own, weights)
        own_share.restore_for_stock_optimizers(reader, record["update"], saved)
        record = {_SCALES: record[_SCALES], "optimizers": reader.stock_state.record(tensors)["optimizers"]}
    elif record["whole"] and job.per_layer:
        reader = new_update(job, model.calls, layer_state.name, update.own, weights)
        own_share.restore_per_layer(reader, record["update"], saved, had_one_group)
        record |= reader.record(tensors)
    return saved | tensors | {name: write_json(record)}


def match_trainables(layer_state: LayerState, record: Record, change: RecipeChange) -> None:
    """For a fork that freezes or thaws weights. The record's lists have an item for each trainable weight."""
    parameters = layer_state.parameters
    if all((name in change.parent.frozen) == (name in change.fork.frozen) for name in parameters):
        return
    before = [name for name in parameters if name not in change.parent.frozen]
    after = [trainable.name for trainable in layer_state.trainables]
    optimizers = record.get("optimizers", []) if after else []
    is_plain = all(one.keys() == {"state", "groups"} for one in optimizers)
    is_plain &= not after or record.keys() <= {_SCALES, "optimizers", "scheduler"}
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

    record[_SCALES] = matched(record[_SCALES], [trainable.scale for trainable in layer_state.trainables])
    for optimizer in optimizers:
        optimizer["state"] = matched(optimizer["state"], [None] * len(after))


def refuse_regrouping(update: SealedUpdate, record: Record, saved: State) -> None:
    """A graph's record has the groups, and any list that the job's code keeps, by their positions."""
    if not is_graph(record) or PLACES + update.name not in saved:
        return
    before, now = read_json(saved[PLACES + update.name]), update.places
    # A parent of revision 5 or less gave `optimizer` another order, which alone does no harm to `state`.
    has_same_groups = {name: at[0] for name, at in before.items()} == {name: at[0] for name, at in now.items()}
    if before != now and (not has_same_groups or own_share.goes_by_position(record["update"])):
        raise Refused(
            f"A fork cannot give the parameters of {describe_state(update.name)} other groups or another order, since "
            "this optimizer's or scheduler's state is saved by position. Keep the parent's groups in their order."
        )


def refuse_moved_weights(update: SealedUpdate, record: Record, saved: State) -> None:
    """Saved state goes to the optimizer at the same place in the list, so a weight that moves begins without any.

    That is right if it moves to another kind of optimizer, which is told by its other settings.
    """
    optimizers = update.built.all_optimizers()
    places = {p: place for place, one in enumerate(optimizers) for group in one.param_groups for p in group["params"]}
    for saved_place, flat in enumerate(record.get("optimizers", ())):
        for (name, parameter), state in zip(update.own.items(), flat["state"], strict=False):
            if state is None or (place := places.get(parameter, saved_place)) == saved_place:
                continue
            groups = unflatten(flat["groups"], saved, parameter.device)
            if any(optimizers[place].defaults.keys() <= group.keys() for group in groups):
                raise Refused(
                    f"A fork cannot move {name} to another place in the list of optimizers, since its saved state "
                    "would be lost. Let `optimizer` return the parent's optimizers in the parent's order."
                )


def choose_guard(update: SealedUpdate, record: Record, saved: State) -> None:
    """A load would take the stand-ins away for any flat record. That is needed only if the job's code has saved state.

    Call it before the schedule is replayed, since it may build the optimizers again.
    """
    are_pytorch_s = all(type(one).__module__.startswith("torch.optim.") for one in update.optimizers)
    has_no_own_state = not record.get("optimizers") or (are_pytorch_s and NOTES + update.name not in saved)
    if not is_graph(record) and has_no_own_state:
        record["whole"] = update.is_whole
    if update.is_whole and not record.get("whole"):
        update.drop_guard()


def drop_groups(update: SealedUpdate, record: Record) -> bool:
    """Takes the settings out of the record, and returns True, if the fork's can replace them whole."""
    if is_graph(record):
        return False
    optimizers = update.built.all_optimizers()
    if not record["optimizers"]:  # The parent did not train this layer state.
        record["optimizers"] = [{"state": [None] * len(update.own), "groups": []} for _ in optimizers]
    if len(record["optimizers"]) != len(optimizers):
        raise Refused(f"A fork cannot change the number of optimizers of {describe_state(update.name)}.")
    pairs = list(zip(record["optimizers"], optimizers, strict=True))
    is_regrouped = "members" not in record and any(len(flat["groups"]) != len(one.param_groups) for flat, one in pairs)
    if update.graph and not is_regrouped:  # Without a graph they are PyTorch's optimizers, which only read settings.
        return False
    for flat, optimizer in pairs:
        flat["groups"] = flatten([{} for _ in optimizer.param_groups], "", {})
    return True
