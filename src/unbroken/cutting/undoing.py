"""Undoes the late changes of a pass, so that the next one begins as it would on any other worker.

A layer never reaches the end of `forward`, which may put back what it has changed. So all that `forward` has changed is
undone, apart from the places that were still changed at the end of the trial. The last layer runs all of `forward`, and
refuses the job if a change was meant to stay. A call's late changes are undone if they are in the log: see changes.py.
"""

from collections.abc import Iterable, Sequence
from contextvars import ContextVar
from functools import partial
from typing import Any

import torch
from torch import Tensor, nn

from unbroken.cutting.hidden import Hidden
from unbroken.cutting.objects import (
    MISSING,
    are_same,
    get_attribute,
    is_fraction,
    name_of,
    path_of,
)
from unbroken.cutting.outline import Outline
from unbroken.cutting.reach import Change, Node
from unbroken.cutting.shell import refusal
from unbroken.cutting.state import State, caches_among, is_resized, leads_to, undo
from unbroken.cutting.unknown import Unknown
from unbroken.numerics.state import SCALARS
from unbroken.numerics.update.contents import items_of

_Key = tuple[Node, str | None]


class Journal:
    """Of one pass of one layer."""

    def __init__(self, state: State, outline: Outline) -> None:
        self._state, self._outline = state, outline
        self.hidden = Hidden()
        self._late: dict[_Key, Change] = {}
        """From the first old value to the last new one."""
        self._prepared: dict[_Key, None] = {}
        """Those of them that `forward` has made."""
        self._prepared_earlier: set[str] = set()
        """The places of those that earlier layers have seen it make."""
        self._by_forward: list[Change] = []
        """Late or not."""
        self.carried: set[str] = set()
        """The places of the changes in the log."""
        self._to_hide: dict[_Key, None] = {}
        self._left: dict[int, tuple[str, Any]] = {}
        """By `id`: the place of each tensor and fraction that an earlier `forward` has left, and that value."""
        self._used: set[str] = set()

    def begin(self) -> None:
        state = self._state
        for change in state.to_hide:
            reason = f"it reads {name_of(change.place)}, which an earlier pass has left. Set that in every pass"
            self.hidden.hide_change(change, partial(Unknown, partial(refusal, state.model, reason)))
        state.reach.changes()
        for key, change in state.standing.items():
            now, place = self._now(change), name_of(change.place)
            if not (key in state.caches or place in self._outline.resets or _is_as_before(change, now)):
                self._left |= {id(one): (place, one) for one in ([now] if is_fraction(now) else _tensors_of(now))}

    def end(self, is_whole: bool) -> None:
        """`is_whole` says that `forward` has run to its end in the last layer. A checkpoint may cut that short too."""
        self.note_forward_s_changes()
        state = self._state
        unset = [one for one in state.to_hide if self.hidden.is_in(one) and (one.node, one.name) not in self._to_hide]
        state.to_hide = unset + [self._late[key] for key in self._to_hide]
        self.hidden.show_all()
        undone = [one for one in self._late.values() if name_of(one.place) in self.carried]
        own = {key: self._late[key] for key in self._prepared if name_of(self._late[key].place) not in self.carried}
        if not is_whole:
            undone += own.values()
        else:
            state.standing = own | state.standing
            state.caches.update((one.node, one.name) for one in caches_among(own.values()))
        # The backward pass may still read an attribute. But other layers in this process share the globals, and an
        # evaluation would save and restore a mode.
        undo(one for one in undone if one.is_global or one.name == "training")
        state.to_undo = [one for one in undone if not (one.is_global or one.name == "training")]

    def changes(self) -> list[Change]:
        """Since the last look."""
        return list(self.hidden.real(self._state.changes()))

    def note_forward_s_changes(self) -> None:
        changes = self.changes()
        self._by_forward += changes
        in_globals = (one.node.thing for one in changes if one.is_global)  # A context's values count as arguments.
        self._state.has_changed_a_global |= any(type(thing) is not ContextVar for thing in in_globals)
        for node, name, old, _ in changes:
            if name and self._state.reach.is_original(node) and name_of((*node.path, name)) not in self._outline.roles:
                self._state.settings.setdefault((node, name), old)
        self._prepared |= dict.fromkeys(filter(None, map(self._note, changes)))

    def note_carried(self, change: Change, may_be_kept: bool) -> None:
        """`may_be_kept` says that a later pass of a plain loop could use the new value."""
        self.carried.add(name_of(change.place))
        if (key := self._note(change)) and may_be_kept and name_of(change.place) not in self._outline.resets:
            self._to_hide[key] = None

    def _note(self, change: Change) -> _Key | None:
        if change.is_in_place or name_of(change.place) in self._outline.lasting:
            return None
        key = change.node, change.name
        self._late[key] = change._replace(old=self._late.get(key, change).old)
        return key

    def prepared_for(self, unit: str) -> list[str]:
        """The places of the late changes that `forward` has made to what this unit leads to.

        Those to a tensor outside the blocks count too. A shared replay does not look at the other blocks.
        """
        if not self._prepared:
            return []
        own = [self._late[key] for key in self._prepared]
        of_tensors = [one for one in own if _has_a_tensor(one.new) and not self._state.is_in_a_block(one.node.path)]
        changes = (*of_tensors, *(one for one in own if leads_to(path_of(unit), one.node)))
        places = {name_of(one.place) for one in changes if not are_same(one.old, one.new)}
        return sorted(places - self.carried)

    def _now(self, change: Change) -> Any:
        thing = change.node.thing
        return items_of(thing) if change.name is None else self.hidden.unwrap(get_attribute(thing, change.name))

    def note_use(self, values: Iterable[Any]) -> None:
        """In the last layer: the arguments of an operation that an earlier layer has run too."""
        self._used.update(self._left[id(one)][0] for one in values if id(one) in self._left)

    def refuse_what_was_used_again(self) -> None:
        """At the end of the last layer. The others had no such tensor or number, unless they have made it anew."""
        for place in sorted(self._used - self._prepared_earlier):
            raise self._stays(place)

    def _stays(self, place: str) -> Exception:
        reason = f"its `forward` leaves {place} changed for later passes, which other workers would not see"
        return refusal(self._state.model, f"{reason}. Set it in every pass, by the input or `current_step()`")

    def refuse_what_was_meant_to_stay(self, unit: str, prepared: Sequence[str]) -> None:
        """In a plain loop the unit would still have such a change, but its own layer has undone that."""
        self._prepared_earlier.update(prepared)
        for (node, name), change in self._state.standing.items():
            now = self._now(change)
            place = name_of(change.place)
            is_read = self._state.may_read(path_of(unit), change)
            is_alike = (node, name) in self._state.caches or _is_as_before(change, now) or place in prepared
            if is_read and not is_alike:
                raise self._stays(place)

    def has_a_new_setting(self, unit: str) -> bool:
        """For older_cuts.py: whether `forward` has given the unit's objects or hooks something new."""
        self.note_forward_s_changes()
        own = [one for one in self._by_forward if leads_to(path_of(unit), one.node)]
        has_hooks = any(one.place[-1].endswith("_hooks") for one in own)
        numbers = [one for one in own if type(one.new) in SCALARS and not isinstance(one.node.thing, nn.Module)]
        has_numbers = any(not are_same(one.old, one.new) and one.old is not None for one in numbers)
        return (has_hooks or has_numbers) and self._state.passes > 1

    def has_put_something_back(self) -> bool:
        """For older_cuts.py, in the last layer: whether it has done so for a change that an earlier layer saw."""
        self.note_forward_s_changes()
        changes = (*self._late.values(), *self._state.standing.values())
        return bool(
            self._prepared_earlier
            - {name_of(one.place) for one in changes if is_resized(one) or not _is_as_before(one, one.new)}
        )


def _has_a_tensor(value: Any) -> bool:
    """A stand-in counts, since it is one only in some layers."""
    return any(issubclass(type(one), Tensor) for one in (value if type(value) in (tuple, list) else [value]))


def _tensors_of(value: Any) -> list[Tensor]:
    return [one for one in (value if type(value) in (tuple, list) else [value]) if type(one) is Tensor]


def _is_as_before(change: Change, now: Any) -> bool:
    """An attribute that was not there had its class's value."""
    if type(now) is type(change.old) is Tensor:  # A table that has been made again.
        return now is change.old or (now.device == change.old.device and torch.equal(now, change.old))
    has_default = change.old is MISSING and change.name is not None
    default = getattr(type(change.node.thing), str(change.name), MISSING) if has_default else change.old
    return are_same(now, change.old) or are_same(now, default)
