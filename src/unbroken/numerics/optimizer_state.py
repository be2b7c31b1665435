"""The state of one layer state's optimizer, and of those that it holds, as JSON and named tensors."""

from collections.abc import Container, Iterator, Mapping
from contextlib import contextmanager, nullcontext
from typing import Any

from torch import Tensor
from torch.optim import Optimizer

from unbroken.errors import Refused
from unbroken.numerics.containers import from_plain, references_to, to_plain
from unbroken.numerics.digests import NOTES
from unbroken.numerics.names import describe_state
from unbroken.numerics.optimizer_attributes import OptimizerAttributes
from unbroken.numerics.state import (
    EXTRA,
    State,
    flatten,
    nested,
    read_json,
    savable,
    unflatten,
    write_json,
)

_Members = list[list[tuple[int, list[int | None]]]]
"""For each group of each optimizer: a number, equal where optimizers share a group, and its parameters' places."""


def is_stock(optimizer: object) -> bool:
    """Whether this is one of PyTorch's own optimizers, with no hook and no scheduler that wraps its `step`."""
    added = any(name == "step" or (name.endswith("hooks") and value) for name, value in vars(optimizer).items())
    return type(optimizer).__module__.startswith("torch.optim.") and not added


def optimizers_within(optimizer: Optimizer | None) -> list[Optimizer]:
    """An optimizer and those that it holds, as when Muon takes a layer's matrices and AdamW the rest."""
    return [] if optimizer is None else nested(optimizer, Optimizer)


class OptimizerState:
    """Make it before a scheduler wraps the optimizer, and wrap each update in `updating`."""

    def __init__(
        self, name: str, optimizer: Optimizer, parameters: Mapping[str, Tensor], unsaved: Container[str]
    ) -> None:
        """`name` is the layer state's, `parameters` has its trainable ones, and `unsaved` is as in the attributes'."""
        self._name, self._names, self._parameters = name, list(parameters), list(parameters.values())
        self._optimizers = optimizers_within(optimizer)
        self.attributes: OptimizerAttributes | None = None
        """None for PyTorch's own optimizers, which keep everything in `state` and `param_groups`."""
        if not is_stock(optimizer):
            self.attributes = OptimizerAttributes(self._optimizers, self._parameters, unsaved)
        self.idle_sets: set[int] = set()
        """The places in `OptimizerPlan.never_idle` of the sets that have had no gradient in some step."""
        self._complete = self.attributes is not None
        self._references = references_to(self._parameters)
        self._places = {id(parameter): place for place, parameter in enumerate(self._parameters)}
        self._initial_members = self._members()
        self._arrivals: list[dict[Any, int]] = [dict.fromkeys(one.state, 0) for one in self._optimizers]
        """For each key of each optimizer's `state`, a number that is larger if a later update added the key."""

    @contextmanager
    def updating(self) -> Iterator[None]:
        with self.attributes.watching() if self.attributes else nullcontext():
            yield
        for place, optimizer in enumerate(self._optimizers if self._complete else ()):
            known = self._arrivals[place]
            latest = max(known.values(), default=0) + 1
            self._arrivals[place] = {key: known.get(key, latest) for key in optimizer.state}

    def record(self, tensors: State, notes: bool) -> dict[str, Any]:
        """The state as JSON, with its tensors moved into `tensors`. `notes` is as in `LayerState.state`."""
        if self._holds_a_new_optimizer():
            raise self._unsavable("it replaces or adds an optimizer that it holds", "Make them all in its constructor")
        record: dict[str, Any] = {"optimizers": [self._record(n, tensors) for n in range(len(self._optimizers))]}
        if (members := self._members()) != self._initial_members:
            if any(None in places for groups in members for _, places in groups):
                raise self._unsavable("it changes groups with a tensor that it was not given", "Keep those groups")
            record["members"] = members
        if self.attributes and self._complete:
            name = f"{EXTRA}{self._name}.attributes"
            counts, others = self.attributes.record(name, tensors, describe_state(self._name), logs=notes)
            record |= {} if counts is None else {"attributes": counts}
            others |= {"idle": sorted(self.idle_sets)} if self.idle_sets else {}
            tensors[NOTES + self._name] = write_json(others if notes else [])
        return record

    def restore(self, record: dict[str, Any], tensors: State) -> None:
        self.idle_sets = set()
        self._regroup(record.get("members", self._initial_members))
        for place, saved in zip(range(len(self._optimizers)), record["optimizers"], strict=True):
            self._restore(place, saved, tensors)
        if self.attributes and self._complete:
            notes = read_json(tensors[NOTES + self._name])
            self.idle_sets = set(notes.get("idle", ()) if isinstance(notes, dict) else ())
            self.attributes.restore(record.get("attributes"), notes, tensors, self._parameters[0].device)

    def _holds_a_new_optimizer(self) -> bool:
        if self.attributes is None:
            return False
        held = optimizers_within(self._optimizers[0])
        return not all(map(self.attributes.knows, held)) if self._complete else held != self._optimizers

    def _record(self, place: int, tensors: State) -> dict[str, Any]:
        optimizer, suffix = self._optimizers[place], "#" * place
        prefix = f"{EXTRA}{self._name}{suffix}"
        own = [_or_none(optimizer.state.get(parameter)) for parameter in self._parameters]
        # State that belongs to no parameter, such as a count of steps.
        common = {key: value for key, value in optimizer.state.items() if not isinstance(key, Tensor)}
        groups = [self._settings(group) for group in optimizer.param_groups]
        record = {
            "state": [self._flatten(v, f"{EXTRA}{n}{suffix}", tensors) for n, v in zip(self._names, own, strict=True)],
            "groups": flatten(groups, f"{prefix}.groups", tensors),
        }
        if common:
            record["common"] = self._flatten(common, f"{prefix}.common", tensors)
        # A user's optimizer may iterate over `state`, which is in the order of the parameters' first gradients.
        if self._complete:
            record |= self._record_order(place, common)
        return record

    def _settings(self, group: Mapping[str, Any]) -> dict[str, Any]:
        settings = {key: value for key, value in group.items() if key != "params"}
        return savable(to_plain(settings, self._references) if self._complete else settings)

    def _flatten(self, value: object, name: str, tensors: State) -> Any:
        return flatten(to_plain(value, self._references) if self._complete else value, name, tensors)

    def _record_order(self, place: int, common: Mapping[Any, object]) -> dict[str, Any]:
        """Keys that arrived together are usually in the groups' order, which differs by worker if they are sets."""
        optimizer, keys, record = self._optimizers[place], self._keys(common), dict[str, Any]()
        order = [keys[key] for key in optimizer.state if key in keys]
        if self._complete:
            found = {keys[key]: self._arrivals[place].get(key, 0) for key in optimizer.state if key in keys}
            ranks = {number: rank for rank, number in enumerate(sorted(set(found.values())))}
            if len(ranks) > 1 or set(order) != set(self._usual_order(optimizer, common, None)):
                record["arrivals"] = [[key, ranks[number]] for key, number in sorted(found.items())]
        if order != self._usual_order(optimizer, common, record.get("arrivals")):
            record["order"] = order
        return record

    def _restore(self, place: int, record: dict[str, Any], tensors: State) -> None:
        def value_of(flat: Any) -> Any:
            return from_plain(unflatten(flat, tensors, device), self._parameters)

        # Optimizer.load_state_dict would cast the state to the parameter's type, which loses bits.
        optimizer, device = self._optimizers[place], self._parameters[0].device
        for key in list(optimizer.state):  # The state of other tensors is among the attributes.
            if not self._complete or not isinstance(key, Tensor) or id(key) in self._places:
                del optimizer.state[key]
        optimizer.state.update(common := value_of(record.get("common", {})))
        for parameter, value in zip(self._parameters, record["state"], strict=True):
            if value is not None:
                optimizer.state[parameter] = value_of(value)
        keys, arrivals = list(self._keys(common)), record.get("arrivals")
        for key in record.get("order", self._usual_order(optimizer, common, arrivals)):
            optimizer.state[keys[key]] = optimizer.state.pop(keys[key], {})
        self._arrivals[place] = dict.fromkeys(optimizer.state, 0) | {keys[key]: rank for key, rank in arrivals or ()}
        if len(groups := value_of(record["groups"])) != len(optimizer.param_groups):
            raise Refused(
                f"The checkpoint cannot be resumed: the optimizer of {describe_state(self._name)} had changed its "
                "parameter groups, and an earlier version of Unbroken did not save their members. Go back to an "
                "earlier checkpoint with --from-save, or export the weights and begin a new run."
            )
        for group, values in zip(optimizer.param_groups, groups, strict=True):
            for key in self._settings(group).keys() - values.keys():
                del group[key]
            group.update(values)

    def _keys(self, common: Mapping[Any, object]) -> dict[Any, int]:
        """Numbers all keys that an optimizer's `state` may have, in the order in which they are recorded."""
        return {key: place for place, key in enumerate([*common, *self._parameters])}

    def _usual_order(self, optimizer: Optimizer, common: Mapping[Any, object], arrivals: Any) -> list[int]:
        """The keys by their `arrivals`, if there are any, and then in the order of the parameter groups."""
        keys = self._keys(common)
        grouped = [parameter for group in optimizer.param_groups for parameter in group["params"]]
        ordered = [key for key in dict.fromkeys([*common, *grouped, *keys]) if key in keys]
        if arrivals is None:
            return [keys[key] for key in ordered if key in common or _or_none(optimizer.state.get(key)) is not None]
        ranks = dict(arrivals)
        return sorted((keys[key] for key in ordered if keys[key] in ranks), key=ranks.__getitem__)

    def _members(self) -> _Members:
        """Stand-ins for other layers' parameters, which are on the meta device, do not count."""
        groups = [one.param_groups for one in self._optimizers]
        numbers = {key: n for n, key in enumerate(dict.fromkeys(id(group) for own in groups for group in own))}
        return [
            [(numbers[id(group)], [self._places.get(id(p)) for p in group["params"] if not p.is_meta]) for group in own]
            for own in groups
        ]

    def _regroup(self, members: Any) -> None:
        """Gives the optimizers these groups, as after `add_param_group`. `_restore` then fills in their settings."""
        if [[tuple(group) for group in groups] for groups in members] == self._members():
            return
        made: dict[int, dict[str, Any]] = {}
        present = [list(one.param_groups) for one in self._optimizers]
        for optimizer, old, groups in zip(self._optimizers, present, members, strict=True):
            for position, (number, places) in enumerate(groups):
                if number not in made:
                    unused = position < len(old) and not any(old[position] is other for other in made.values())
                    made[number] = old[position] if unused else {**getattr(optimizer, "defaults", {}), "params": []}
                    made[number]["params"][:] = [self._parameters[place] for place in places]
            optimizer.param_groups[:] = [made[number] for number, _ in groups]

    def _unsavable(self, problem: str, remedy: str) -> Refused:
        owner = f"The optimizer {type(self._optimizers[0]).__name__} of {describe_state(self._name)}"
        return Refused(f"{owner} cannot be made exact: {problem}, which a checkpoint would lose. {remedy}.")


def _or_none(value: object) -> object:
    """`state` is a defaultdict, so an empty entry is as good as none. An entry may also be a tensor."""
    return value if isinstance(value, Tensor) else value or None
