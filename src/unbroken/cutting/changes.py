"""What a pass changes beside the results of its calls, such as an auxiliary loss in a block's attribute.

A layer compares all that the model and the arguments lead to, before and after each of its modules' calls. A change
that a later layer could read goes into the log, or is hidden there, or stops the run.

The log must depend only on the batch, since spot checks compare it. A count, a time, or a cache that fills at first use
would differ among processes. So the trial gives a `Role` to each place that it has seen a call change. A change of any
other place is *late*. If it goes into the log, it is undone before the next pass, which then makes it again.

A layer never reaches the end of `forward`, which may put back what it has changed. So that is undone too, apart from
the places that were still changed at the end of the trial. The last layer runs all of `forward`, and refuses the job
if a late change was meant to stay.
"""

from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from contextlib import contextmanager
from functools import cached_property, partial
from numbers import Number
from types import CellType
from typing import Any

import torch
from torch import Tensor, nn

from unbroken.cutting.generators import set_state, state_of
from unbroken.cutting.outline import Outline, Role
from unbroken.cutting.reach import (
    ARGUMENTS,
    GLOBALS,
    MISSING,
    Change,
    Node,
    Path,
    Reach,
    are_same,
    code_of,
    follow,
    get_attribute,
    is_fraction,
    set_attribute,
)
from unbroken.cutting.shell import refusal
from unbroken.cutting.unknown import Unknown
from unbroken.cutting.values import FEW_ELEMENTS, Sources, Values, names_for, tensors_within, whole_of
from unbroken.numerics.update.code_names import names_in
from unbroken.numerics.update.contents import container_of, items_of, pairs_of, set_items
from unbroken.torch_private import is_persistent

OTHER_WAY = "on a branch that the first micro-batch did not take, it uses"
GIVEN = "given"
"""Part of the name of each value that a call leaves in its arguments."""


def path_of(name: str) -> Path:
    return tuple(name.split(".")) if name else ()


def name_of(path: Path) -> str:
    return ".".join(path).replace(".[", "[").replace(".cell_contents", "")


def is_shared(node: Node, unit: Path, reach: Reach) -> bool:
    """Whether anything outside the unit may lead to it, other than through the unit."""
    within = [one for one in node.lineage() if len(one.path) >= len(unit) or one is node]
    paths = (path for one in within for path in (one.path, *one.referrers))
    is_foreign = any(path[: len(unit)] != unit for path in paths)
    is_in_a_closure = any(type(one.thing) is CellType for one in within)  # A running function may have it too.
    return is_foreign or is_in_a_closure or not all(map(reach.is_original, within))


def is_saved(change: Change) -> bool:
    """Whether it is a buffer that checkpoints hold. Other checks refuse a pass that changes one."""
    if change.name is None:
        owner, name = change.node.parent.thing if change.node.parent else None, change.node.path[-1]
    else:
        owner, name = change.node.thing, change.name
    if not isinstance(owner, nn.Module):
        return False
    return name in dict(owner.named_buffers(recurse=False)) and is_persistent(owner, name)


def tensors_added(change: Change, known: Callable[[Any], Node | None]) -> list[Tensor]:
    return [tensor for one in change.added() for tensor in tensors_within(one, known)]


class State:
    """The objects of one copy of the model, from pass to pass."""

    def __init__(self, model: nn.Module, blocks: Sequence[str]) -> None:
        self.model, self._blocks = model, blocks
        self._modules = {path_of(path): module for path, module in model.named_modules()}
        self.reach = Reach(self._modules, has_globals=True)
        self.to_undo: list[Change] = []
        self.to_hide: list[Change] = []
        """Those among them that a pass must not read before it has set them: a plain loop would have kept them."""
        self.standing: dict[tuple[Node, str | None], Change] = {}
        """In the last layer: the late changes that `forward` has not put back."""

    @cached_property
    def named(self) -> frozenset[str]:
        """The names in the code around the blocks. It can hardly read an attribute of theirs that it does not name."""
        blocks = [path_of(block) for block in self._blocks]
        nodes = self.reach.nodes().values()
        within = {id(module) for path in blocks for module in self._modules[path].modules()}
        outer = [
            node.thing
            for node in nodes
            if node.path[:1] != (GLOBALS,)
            and self.reach.is_original(node)
            and not any(id(one.thing) in within for one in node.lineage())
        ]
        code = code_of(outer, (type(node.thing) for node in nodes))
        names = [names_in(function.__code__) for function in code]
        cells = [name for function in code for name in function.__code__.co_freevars]
        return frozenset(name for one in names for name in (*one.attributes, *one.globals, *one.texts)).union(cells)

    def is_named(self, place: Path) -> bool:
        return name_of(place).rpartition(".")[2] in self.named

    def undo_last_pass(self) -> None:
        self.undo(self.to_undo)
        self.to_undo = []

    def undo(self, changes: Iterable[Change]) -> None:
        """Unless something else has been put there since."""
        for node, name, old, new in changes:
            if name is not None and get_attribute(node.thing, name) is new:
                set_attribute(node.thing, name, old)
            elif name is None and are_same(items_of(node.thing), new):
                set_items(node.thing, old)


class Effects:
    """One call's changes, for its entry in the log. Make it before the call."""

    def __init__(self, state: State, args: Sequence[Any], kwargs: Mapping[str, Any]) -> None:
        self._state, self._arguments = state, (tuple(args), dict(kwargs))
        self._given = Reach({(ARGUMENTS,): self._arguments}, without=state.reach.finder())
        self._in_arguments, self.in_model = self._given.finder(), state.reach.finder()
        self.operations: list[Any] = []

    def references(self, thing: Any, is_last_resort: bool) -> Path | None:
        """For `Values.describe`. A container of the model's is described by what it holds."""
        node = self._in_arguments(thing) or (self.in_model(thing) if is_last_resort else None)
        return node.path if node and not isinstance(thing, tuple) else None

    def carry_arguments(self, key: str, name: str, values: Values, operands: Sequence[Tensor]) -> None:
        names = names_for(f"{key}/{GIVEN}")
        for change in self._given.changes():
            if not any(change.node.thing is one for one in operands):
                self.carry(change, name, names, values, operands)

    def carry(self, change: Change, unit: str, names: Iterator[str], values: Values, operands: Any) -> None:
        thing, describe = change.node.thing, partial(values.describe, names=names, operands=operands)
        if change.name is not None:
            operation = ["delete"] if change.new is MISSING else ["set", describe(change.new)]
        elif not change.is_in_place:
            operation = ["fill", describe(list(change.new))]
        elif isinstance(thing, torch.Generator):
            operation = ["seed", state_of(thing)]
        elif not isinstance(thing, Tensor):
            reason = f"{unit} changes an object of type {type(thing).__name__} that other layers use too"
            raise refusal(self._state.model, f"{reason}. Use a tensor or a `torch.Generator`, or return the value")
        elif values.name_of(thing) is None:
            values.add(next(names), whole_of(thing))
            operation = ["write"]
        else:
            return
        self.operations.append([change.node.path, change.name, name_of(change.place), *operation])

    def hide(self, node: Node, name: str) -> None:
        self.operations.append([node.path, name, name_of((*node.path, name)), "hide"])


class PassState:
    """The changes in one pass of one layer."""

    def __init__(self, state: State, outline: Outline, index: int, values: Values) -> None:
        self._state, self._outline, self._index, self._values = state, outline, index, values
        self._is_last = index == len(outline.layers) - 1
        self._hidden: dict[tuple[int, str], tuple[Any, str, Any, Unknown, bool]] = {}
        """Each attribute's owner, name and value, what is in its place, and whether modules must not see it either."""
        self._journal: dict[tuple[Node, str | None], Change] = {}
        """The late changes, from the first old value to the last new one."""
        self._carried: set[str] = set()
        """The places of the late changes in the log."""
        self._prepared: dict[tuple[Node, str | None], None] = {}
        """Those in the journal that `forward` has made."""
        self.kept: set[str | None] = set()
        self._to_hide: list[Change] = []
        self._unknowns: dict[int, tuple[Unknown, Any]] = {}
        """By `id`: each that has hidden a value, with that value."""
        state.reach.changes()
        self._at_start = state.reach.finder()
        for node, name, *_ in state.to_hide:
            assert name is not None
            reason = f"it reads {name_of((*node.path, name))}, which an earlier pass has left. Set that in every pass"
            self._hide(node.thing, name, Unknown(partial(refusal, state.model, reason)), True)
        if state.to_hide:
            state.reach.changes()

    def end(self) -> None:
        self._note_forward_s_changes()
        unset = {(id(owner), name) for owner, name, *_ in self._show(all_of_them=True)}
        self._state.to_hide = [one for one in self._state.to_hide if (id(one.node.thing), one.name) in unset]
        self._state.to_hide += self._to_hide
        state, own = self._state, {key: self._journal[key] for key in self._prepared}
        undone = [one for one in self._journal.values() if name_of(one.place) in self._carried]
        if self._is_last:
            for key, change in own.items():
                if name_of(change.place) not in self._carried:
                    state.standing.setdefault(key, change)
            if any(map(_has_grown, own.values())):  # A cache, with whatever notes its size.
                state.standing = {key: one for key, one in state.standing.items() if key not in own}
        else:
            undone += own.values()
        # The backward pass may still read an attribute. But other layers in this process share the globals.
        state.undo(one for one in undone if one.is_global)
        state.to_undo = [one for one in undone if not one.is_global]

    def _note(self, change: Change) -> tuple[Node, str | None] | None:
        if change.is_in_place or name_of(change.place) in self._outline.lasting or is_saved(change):
            return None
        key = change.node, change.name
        self._journal[key] = change._replace(old=self._journal.get(key, change).old)
        return key

    def _note_forward_s_changes(self) -> None:
        self._prepared |= dict.fromkeys(filter(None, map(self._note, self._changes())))

    # The layer's own calls.

    @contextmanager
    def shown(self) -> Iterator[None]:
        """A module may add to a container that others have added to."""
        hidden = self._show(all_of_them=False)
        try:
            yield
        finally:
            for owner, name, _, unknown, is_for_good in hidden:
                self._hide(owner, name, unknown, is_for_good)

    def before_call(self, args: Sequence[Any], kwargs: Mapping[str, Any]) -> Effects:
        self._note_forward_s_changes()
        return Effects(self._state, args, kwargs)

    def prepared_for(self, unit: str) -> list[str]:
        """The places of the late changes that `forward` has made to what this unit leads to."""
        changes = (self._journal[key] for key in self._prepared if _leads_to(path_of(unit), key[0]))
        places = {name_of(one.place) for one in changes if not are_same(one.old, one.new)}
        return sorted(places - self._carried)

    def after_call(self, effects: Effects, unit: str, key: str, operands: Sequence[Tensor], is_open: bool) -> None:
        """Adds the changes in the model. `is_open` says whether `forward` may yet read what it did not in the trial."""
        changes = [one for one in self._changes() if not is_saved(one)]
        carried, late = list[Change](), list[Change]()
        for change in sorted(changes, key=lambda one: not one.is_in_place):
            role = self._outline.roles.get(name_of(change.place))
            tensors = tensors_added(change, effects.in_model)
            has_gradient = any(one.grad_fn for one in tensors)
            if role is Role.CACHE:
                continue
            if change.is_global:
                self._refuse_if_forward_reads(change, unit, tensors)
            elif role is Role.READ or (is_open and tensors and (role is Role.VARIABLE or (role and has_gradient))):
                carried.append(change)
            elif role is None and (has_gradient or self._may_be_read(change, unit)):
                late.append(change)
        has_tensors = any(tensors_added(one, effects.in_model) for one in late)
        numbers = [one for one in late if self._may_be_a_count_or_a_time(one, has_tensors)]
        for change in (*carried, *late):
            if not (is_fraction(change.new) and any(change is one for one in numbers)):  # That changes in every pass.
                self._carried.add(name_of(change.place))
                self._note(change)
        if torch.is_grad_enabled() and not any(map(_has_grown, late)):
            kept = (one for one in late if one.name and (one.node, one.name) in self._journal)
            self._to_hide += [one for one in kept if not any(t.grad_fn for t in tensors_added(one, effects.in_model))]
        for change in self._in_order(carried + late, unit):
            if change.is_in_place and isinstance(change.node.thing, Tensor) and self._at_start(change.node.thing):
                self._refuse_if_another_layer_has(change, unit)
            elif change.name and any(change is one for one in numbers):
                effects.hide(change.node, change.name)
            else:
                effects.carry(change, unit, names_for(f"{key}/{key_of_place(change)}"), self._values, operands)

    def keep_small_tensors(self, unit: str) -> None:
        """One in an attribute that `forward` reads goes on to the end, in case that only some batches need it there."""
        for place in self._outline.places.get(unit, ()):
            if self._outline.roles[name_of(place)] is Role.READ:
                tensors = tensors_within(
                    follow(self._state.model, place, lambda one: one), self._at_start_unless_a_container
                )
                self.kept.update(self._values.name_of(one) for one in tensors if one.numel() <= FEW_ELEMENTS)

    def _at_start_unless_a_container(self, thing: Any) -> Node | None:
        return None if container_of(type(thing)) else self._at_start(thing)

    def reach_now(self) -> Reach:
        self._note_forward_s_changes()
        return self._state.reach

    def _may_be_a_count_or_a_time(self, change: Change, has_tensors: bool) -> bool:
        """Beside a tensor, a whole number is rather its size."""
        is_number = is_fraction(change.new) or (type(change.new) is int and not has_tensors)
        return type(change.new) is Unknown or (is_number and change.name not in self._outline.reads)

    def _in_order(self, changes: list[Change], unit: str) -> list[Change]:
        """With each place that `forward` reads, since a call may have set it to the value that it had."""
        there = {(id(one.node.thing), one.name) for one in changes}
        always = []
        for place in self._outline.places.get(unit, ()):
            if self._outline.roles[name_of(place)] is not Role.READ:
                continue
            owner = follow(self._state.model, place[:-1], self._unwrap)
            if owner is MISSING or (value := get_attribute(owner, place[-1])) is MISSING:
                continue
            if container_of(type(value)) and (id(owner), place[-1]) not in there:
                always.append(Change(Node(value, place, None, 0), None, (), items_of(value)))
            else:
                always.append(Change(Node(owner, place[:-1], None, 0), place[-1], MISSING, value))
        covered = {(id(one.node.thing), one.name) for one in always}
        others = [one for one in changes if (id(one.node.thing), one.name) not in covered]
        return [*(one for one in others if one.is_in_place), *always, *(one for one in others if not one.is_in_place)]

    def _may_be_read(self, change: Change, unit: str) -> bool:
        return self._state.is_named(change.place) or is_shared(change.node, path_of(unit), self._state.reach)

    def _refuse_if_forward_reads(self, change: Change, unit: str, tensors: Sequence[Tensor]) -> None:
        """No log can carry a global, which all layers in a process share."""
        state, thing = self._state, change.node.thing
        if not all(step in state.named for step in change.place[2:] if step[0] not in "[#" and step != "cell_contents"):
            return
        pairs = [(name_of(change.place).rpartition(".")[2], one) for one in change.added()]
        if change.name is None and isinstance(thing, dict):
            before = dict(pairs_of(change.old))
            pairs = [(key, one) for key, one in pairs_of(change.new) if not are_same(before.get(key, MISSING), one)]
        reads_all = not state.named.isdisjoint(("values", "items"))
        for key, value in pairs:
            is_named = isinstance(key, str) and (key in state.named or reads_all)
            if any(one.grad_fn for one in tensors):
                left = "a tensor with a gradient"
            elif issubclass(type(value), Number) and (is_named or not isinstance(key, str)):
                left = f"the number `{key}`" if is_named else "a number"
            elif tensors and (is_named or not tensors[0].ndim):
                left = "a tensor"
            else:
                continue
            raise refusal(state.model, f"{unit} leaves {left} in a global. Return it, or keep it in an attribute")

    def _refuse_if_another_layer_has(self, change: Change, unit: str) -> None:
        """The log cannot carry this, since nothing could undo it."""
        place = name_of(change.place)
        is_held = any(place in layer.tensors for layer in self._outline.layers[self._index + 1 :])
        if is_held or is_shared(change.node, path_of(unit), self._state.reach):
            reason = f"{unit} changes {place} in place, which later layers use too. Assign a new tensor to it"
            raise refusal(self._state.model, reason)

    # The answered calls.

    def refuse_what_was_meant_to_stay(self, unit: str, prepared: Sequence[str]) -> None:
        """In a plain loop the unit would still have such a change, but its own layer has undone that."""
        for (node, name), change in self._state.standing.items():
            now = items_of(node.thing) if name is None else self._unwrap(get_attribute(node.thing, name))
            if name is not None and change.old is MISSING and are_same(now, getattr(type(node.thing), name, MISSING)):
                continue
            place = name_of(change.place)
            if _leads_to(path_of(unit), node) and not are_same(now, change.old) and place not in prepared:
                reason = f"its `forward` leaves {place} changed for later passes, which other workers would not see"
                raise refusal(self._state.model, f"{reason}. Set it in every pass, by the input or `current_step()`")

    def find(self, path: Sequence[str], args: Sequence[Any], kwargs: Mapping[str, Any]) -> Any:
        if path[:1] in ([ARGUMENTS], (ARGUMENTS,)):
            return follow((tuple(args), dict(kwargs)), path[1:], self._unwrap)
        return follow(self._state.model, path, self._unwrap)

    def apply(
        self, operations: Sequence[Any], unit: str, key: str, sources: Sources, take: Callable[[Tensor, str], None]
    ) -> None:
        """Makes the changes of an answered call, and hides those that the log does not have."""
        given, done = names_for(f"{key}/{GIVEN}"), set[str]()
        for owner, (path, name, place, kind, *rest) in [(sources.find(one[0]), one) for one in operations]:
            if owner is MISSING:
                raise refusal(self._state.model, f"{unit} changes {place}, which later layers cannot find")
            is_given = path[:1] == [ARGUMENTS]
            names = given if is_given else names_for(f"{key}/{_key_from(tuple(path), name)}")
            done.add(place)
            if not is_given:
                self._carried.add(place)
                self._show_place(place, owner, name)
            if kind == "write":
                take(whole_of(owner), next(names))
            elif kind == "seed":
                set_state(owner, rest[0])
            elif kind == "delete":
                set_attribute(owner, name, MISSING)
            elif kind == "hide":
                self._hide(owner, name, self._unknown(place), True)
            else:
                value = self._values.mimic(rest[0], names, sources._replace(unknown=partial(self._unknown, place)))
                set_items(owner, value) if name is None else set_attribute(owner, name, value)
        for place in self._outline.places.get(unit, ()):
            is_hidden = name_of(place) not in done and self._outline.roles[name_of(place)] in (
                Role.VARIABLE,
                Role.HIDDEN,
            )
            if is_hidden and (owner := follow(self._state.model, place[:-1], self._unwrap)) is not MISSING:
                self._hide(owner, place[-1], self._unknown(name_of(place)), False)

    def _unknown(self, place: str) -> Unknown:
        reason = f"{OTHER_WAY} the attribute {place}, which only another layer has set. Return that as a tensor"
        return Unknown(partial(refusal, self._state.model, reason))

    def _hide(self, owner: Any, name: str, unknown: Unknown, is_for_good: bool) -> None:
        if type(value := get_attribute(owner, name)) is not Unknown:
            self._unknowns[id(unknown)] = unknown, value
            self._hidden[id(owner), name] = owner, name, value, unknown, is_for_good
            set_attribute(owner, name, unknown)

    def _unwrap(self, value: Any) -> Any:
        return self._unknowns.get(id(value), (None, value))[1]

    def _changes(self) -> list[Change]:
        """To hide a value or to show it is no change."""
        found = []
        for change in self._state.reach.changes():
            old, new = self._unwrap(change.old), self._unwrap(change.new)
            if (old is change.old and new is change.new) or not are_same(old, new):
                found.append(change._replace(old=old))
            if type(new) is Unknown and change.name:  # It was computed.
                self._unknowns[id(new)] = new, old
                self._hidden[id(change.node.thing), change.name] = change.node.thing, change.name, old, new, True
        return found

    def _show_place(self, place: str, owner: Any, name: str | None) -> None:
        """An earlier call's change of it may have been hidden."""
        for key, (holder, attribute, value, unknown, _) in list(self._hidden.items()):
            if (holder is owner and attribute == name) or (name is None and value is owner):
                del self._hidden[key]
                if get_attribute(holder, attribute) is unknown:
                    set_attribute(holder, attribute, value)

    def _show(self, all_of_them: bool) -> list[tuple[Any, str, Any, Unknown, bool]]:
        """Returns what was still hidden: `forward` may have assigned an attribute since."""
        shown = []
        for key, one in list(self._hidden.items()):
            owner, name, value, unknown, is_for_good = one
            if all_of_them or not is_for_good:
                del self._hidden[key]
                if get_attribute(owner, name) is unknown:
                    set_attribute(owner, name, value)
                    shown.append(one)
        return shown


def key_of_place(change: Change) -> str:
    return _key_from(change.node.path, change.name)


def _key_from(path: Path, name: str | None) -> str:
    return name_of(path if name is None else (*path, name))


def _leads_to(unit: Path, node: Node) -> bool:
    paths = (path for one in node.lineage() for path in (one.path, *one.referrers))
    return any(path[: len(unit)] == unit for path in paths)


def _has_grown(change: Change) -> bool:
    if change.name is None:
        added = [one for one in change.added() if type(one) is Tensor]
        return isinstance(change.node.thing, dict) and bool(added) and not any(one.grad_fn for one in added)
    return type(change.old) is type(change.new) is Tensor and change.new.numel() > change.old.numel()
