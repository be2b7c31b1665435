"""What a call changes beside its result, such as an auxiliary loss in a block's attribute.

A layer compares all that the model and the arguments lead to, before and after each of its modules' calls. A change
that a later layer could read goes into the log, or is hidden there, or stops the run.

The log must depend only on the batch, since spot checks compare it. A count, a time, or a cache that fills at first use
would differ among processes. So the trial gives a `Role` to each place that it has seen a call change. A change of any
other place is *late*. If it goes into the log, it is undone before the next pass, which then makes it again.
"""

from collections.abc import Callable, Container, Mapping, Sequence
from functools import partial
from itertools import chain
from numbers import Number
from typing import Any

import torch
from torch import Tensor

from unbroken.cutting.effects import GIVEN, Effects, key_of_place
from unbroken.cutting.generators import set_state
from unbroken.cutting.objects import (
    MISSING,
    are_same,
    follow,
    get_attribute,
    is_fraction,
    name_of,
    path_of,
    set_attribute,
)
from unbroken.cutting.outline import Message, Outline, Role
from unbroken.cutting.reach import ARGUMENTS, Change, Node
from unbroken.cutting.shell import refusal
from unbroken.cutting.state import State, caches_among, is_shared, tensors_added
from unbroken.cutting.undoing import Journal
from unbroken.cutting.unknown import Unknown
from unbroken.cutting.values import FEW_ELEMENTS, PLAIN, Sources, Values, names_for, tensors_within, whole_of
from unbroken.numerics.update.contents import container_of, items_of, pairs_of, set_items

OTHER_WAY = "on a branch that the first micro-batch did not take, it uses"


class Changes:
    """Of the calls in one pass of one layer."""

    def __init__(self, state: State, journal: Journal, outline: Outline, index: int, values: Values) -> None:
        self._state, self._journal, self._outline, self._index, self._values = state, journal, outline, index, values
        self._hidden, self._at_start = journal.hidden, state.reach.finder()
        self.kept: set[str | None] = set()
        """The names of values that go on to the end."""
        self.has_changed_the_model = False
        """Whether a call of this layer has, other than by filling a cache."""
        for place in chain.from_iterable(outline.places.values()) if state.passes == 1 else ():
            if outline.roles[name_of(place)] is Role.VARIABLE:
                state.built[place] = follow(state.model, place, self._hidden.unwrap)

    # The layer's own calls.

    def before_call(self, args: Sequence[Any], kwargs: Mapping[str, Any]) -> Effects:
        self._journal.note_forward_s_changes()
        return Effects(self._state, args, kwargs)

    def after_call(self, effects: Effects, unit: str, key: str, operands: Sequence[Tensor], is_open: bool) -> None:
        """Adds the changes in the model. `is_open` says whether `forward` may yet read what it did not in the trial."""
        known, late = self._for_the_log(effects, unit, is_open)
        has_tensors = any(tensors_added(one, effects.in_model) for one in late)
        caches = set(map(id, caches_among(late, may_shrink=True)))
        for change in known:
            self._journal.note_carried(change, False)
        logged = []
        for change in late:
            is_number = change.name is not None and self._may_be_a_count_or_a_time(change, change.new, has_tensors)
            if not (is_number and is_fraction(change.new)):  # That changes in every pass, with no undoing.
                has_gradient = any(one.grad_fn for one in tensors_added(change, effects.in_model))
                may_be_kept = torch.is_grad_enabled() and not (has_gradient or id(change) in caches)
                self._journal.note_carried(change, may_be_kept)
            if change.name and is_number:
                effects.hide(change.node, change.name)
            else:
                logged.append(self._without_times(change))
        logged += self._without_a_new_tensor(unit, known) if is_open else []
        for change in self._in_order(known + logged, unit):
            if change.is_in_place and isinstance(change.node.thing, Tensor) and self._at_start(change.node.thing):
                self._refuse_if_another_layer_has(change, unit)
            else:
                names = names_for(f"{key}/{key_of_place(change.node.path, change.name)}")
                effects.carry(change, unit, names, self._values, operands)

    def _for_the_log(self, effects: Effects, unit: str, is_open: bool) -> tuple[list[Change], list[Change]]:
        """The changes that a later layer could read: those of the trial's places, and the late ones."""
        known, late = list[Change](), list[Change]()
        for change in self._journal.changes():
            role = self._outline.roles.get(name_of(change.place))
            if role is Role.CACHE:
                continue
            self.has_changed_the_model = True
            tensors = tensors_added(change, effects.in_model)
            has_gradient = any(one.grad_fn for one in tensors)
            if change.is_global:
                self._refuse_if_forward_reads(change, unit, tensors)
            elif role is Role.READ or (is_open and tensors and (role is Role.VARIABLE or (role and has_gradient))):
                known.append(change)
            elif role is None and (has_gradient or self._may_be_read(change, unit)):
                late.append(change)
        return known, late

    def _without_a_new_tensor(self, unit: str, known: Sequence[Change]) -> list[Change]:
        """An attribute that got a tensor in the trial may now be None. Another pass's tensor counts as not there."""
        found, done = [], {one.place for one in known}
        for place in self._outline.places.get(unit, ()):
            if place in self._state.built and place not in done:
                owner = follow(self._state.model, place[:-1], self._hidden.unwrap)
                value = get_attribute(owner, place[-1])
                value = self._state.built[place] if isinstance(self._hidden.unwrap(value), Tensor) else value
                if type(value) in PLAIN and not is_fraction(value):
                    found.append(Change(Node(owner, place[:-1], None, 0), place[-1], MISSING, value))
        return found

    def _may_be_a_count_or_a_time(self, change: Change, value: Any, has_tensors: bool) -> bool:
        """Beside a tensor, a whole number is rather its size."""
        is_number = is_fraction(value) or (type(value) is int and not has_tensors)
        return type(value) is Unknown or (is_number and change.place[-1] not in self._outline.reads)

    def _without_times(self, change: Change) -> Change:
        """Among the items of a container."""
        if change.name is not None or change.is_in_place:
            return change
        times = {id(one) for one in change.added() if self._may_be_a_count_or_a_time(change, one, True)}
        unknown = self._unknown(name_of(change.place))
        return change._replace(new=tuple(unknown if id(one) in times else one for one in change.new))

    def _in_order(self, changes: list[Change], unit: str) -> list[Change]:
        """With each place that `forward` reads, since a call may have set it to the value that it had."""
        there = {(id(one.node.thing), one.name) for one in changes}
        always = []
        for place in self._outline.places.get(unit, ()):
            if self._outline.roles[name_of(place)] is not Role.READ:
                continue
            owner = follow(self._state.model, place[:-1], self._hidden.unwrap)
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
            elif tensors and (is_named or not (tensors[0].ndim or isinstance(key, str))):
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

    def find(self, path: Sequence[str], args: Sequence[Any], kwargs: Mapping[str, Any]) -> Any:
        if path[:1] in ([ARGUMENTS], (ARGUMENTS,)):
            return follow(self._state.given_to(args, kwargs), path[1:], self._hidden.unwrap)
        return follow(self._state.model, path, self._hidden.unwrap)

    def apply(
        self, operations: Sequence[Any], unit: str, key: str, sources: Sources, take: Callable[[Tensor, str], None]
    ) -> None:
        """Makes the changes of an answered call, and hides those that the log does not have."""
        given, done = names_for(f"{key}/{GIVEN}"), set[str]()
        for owner, (path, name, place, kind, *rest) in [(sources.find(one[0]), one) for one in operations]:
            if owner is MISSING:
                raise refusal(self._state.model, f"{unit} changes {place}, which later layers cannot find")
            is_given = path[:1] == [ARGUMENTS]
            names = given if is_given else names_for(f"{key}/{key_of_place(path, name)}")
            done.add(place)
            if not is_given:
                self._journal.carried.add(place)
                self._hidden.show(owner, name)
            if kind == "write":
                take(whole_of(owner), next(names))
            elif kind == "seed":
                set_state(owner, rest[0])
            elif kind == "delete":
                set_attribute(owner, name, MISSING)
            elif kind == "hide":
                self._hidden.hide(owner, name, self._unknown(place), True)
            else:
                value = self._values.mimic(rest[0], names, sources._replace(unknown=partial(self._unknown, place)))
                set_items(owner, value) if name is None else set_attribute(owner, name, value)
        for message in self._outline.messages.get(unit, ()):
            self._hide_from_modules(message, done)
        for place in self._outline.places.get(unit, ()):
            role = self._outline.roles[name_of(place)]
            is_hidden = name_of(place) not in done and role not in (Role.READ, Role.CACHE)
            if is_hidden and (owner := follow(self._state.model, place[:-1], self._hidden.unwrap)) is not MISSING:
                self._hidden.hide(owner, place[-1], self._unknown(name_of(place)), role is Role.NUMBER)

    def _hide_from_modules(self, message: Message, logged: Container[str]) -> None:
        """This layer's copy has what its own modules left there, which a later one would take for this unit's."""
        holder = follow(self._state.model, message.path, self._hidden.unwrap)
        items = tuple(one for key in message.keys for one in (key, object()))
        change = Change(Node(holder, message.path, None, 0), message.name, (), items)
        place = name_of(change.place)
        is_there = holder is not MISSING and (message.name is not None or container_of(type(holder)))
        if is_there and place not in logged and self._outline.roles[place] is not Role.READ:
            self._hidden.hide_change(change, partial(self._unknown, place))

    def _unknown(self, place: str) -> Unknown:
        reason = f"{OTHER_WAY} the attribute {place}, which only another layer has set. Return that as a tensor"
        return Unknown(partial(refusal, self._state.model, reason))

    # Both.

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
