"""Saves and restores the objects that one call of `optimizer` and `lr_scheduler` has made, as JSON and named tensors.

The job makes them again in every process, so a record has only what differs from the build. It refers to a built
object, a function or a class by its label in `Reach`, and can name no other.
Views and shared objects come back as such.
"""

from collections.abc import Callable, Collection, Mapping
from typing import Any

import numpy
import torch
from torch import Tensor

from unbroken.numerics.state import State
from unbroken.numerics.update import libraries
from unbroken.numerics.update.contents import is_same, is_transparent, items_of, set_items
from unbroken.numerics.update.encoding import Decoder, Encoder, Fields, Known
from unbroken.numerics.update.frozen import LARGE_BYTES, MemoryWatch, bytes_in, storage_of
from unbroken.numerics.update.reach import Reach, Unsealed


class _BuiltMemory:
    """The memory of a tensor that the job has made together with the optimizer. A constant is not saved."""

    def __init__(self, storage: torch.UntypedStorage) -> None:
        self.storage = storage
        self._watch, self._was_changed = MemoryWatch(storage), False
        self._as_built = bytes_in(storage).clone() if storage.nbytes() < LARGE_BYTES else None

    def has_changed(self) -> bool:
        """Large memory that has changed once is saved from then on, and so is not hashed a second time here."""
        if self._as_built is not None:
            return self._watch.has_changed()
        self._was_changed = self._was_changed or self._watch.has_changed()
        return self._was_changed

    def restore(self, saved: Tensor | None) -> None:
        if saved is None and not self.has_changed():
            return
        source = self._as_built if saved is None else saved
        assert source is not None, "A layer state cannot go back to an earlier step without being built again."
        bytes_in(self.storage).resize_(len(source)).copy_(source)
        self._was_changed = True


class Graph:
    def __init__(self, reach: Reach, made: Collection[int], weights: Mapping[str, Tensor], prefix: str) -> None:
        """`made` has the `id` of each object to save. The memory of the `weights` is saved by the layer state.

        `prefix` begins the names of the record's tensors.
        """
        self._prefix = prefix
        self.saved = {key: thing for key, thing in reach.things.items() if key in made and _is_data(thing)}
        """By `id`. The other objects are code, or are shared, and must never change."""
        self._known = Known(reach, weights)
        fields = Fields(self._known)
        self._built = {
            reach.labels[key]: (thing, items_of(thing), fields.of(thing)) for key, thing in self.saved.items()
        }
        self._memories: dict[str, _BuiltMemory] = {}
        shared = {id(storage_of(thing)) for key, thing in reach.things.items() if key not in made}
        for key, thing in reach.things.items():
            storage = storage_of(thing)
            if (
                storage is not None
                and id(storage) not in fields.weight_memory
                and id(storage) not in self._known.labels
            ):
                self._known.add(label := f"memory of {reach.labels[key]}", storage)
                if id(storage) not in shared:
                    self._memories[label] = _BuiltMemory(storage)

    def note_changes(self) -> None:
        """Call it after each update, so that no record depends on the steps at which others were taken."""
        for memory in self._memories.values():
            memory.has_changed()

    def changed_memory(self) -> set[int]:
        return {id(memory.storage) for memory in self._memories.values() if memory.has_changed()}

    def record(self, tensors: State) -> tuple[dict[str, Any], list[list[int]]]:
        """The record, with its tensors moved into `tensors`, and the orders of `Encoder.orders`."""
        encoder, rows = Encoder(self._known, tensors, self._prefix), {}
        for label in sorted(self._built):
            thing, items, built = self._built[label]
            now, row = encoder.fields.of(thing), dict[str, Any]()
            if not _holds(thing, items):
                row["items"] = encoder.items(thing, label, built=items)
            changed = {
                name: value for name, value in now.items() if name not in built or not is_same(built[name], value)
            }
            if changed:
                row["fields"] = encoder.named(changed, label)
            if deleted := sorted(built.keys() - now.keys()):
                row["deleted"] = deleted
            if row:
                rows[label] = row
        memories = {
            label: encoder.bytes_of(self._memories[label].storage, label)
            for label in sorted(self._memories)
            if id(self._memories[label].storage) not in encoder.fields.weight_memory
            if self._memories[label].has_changed()
        }
        return {"objects": rows, "memory": memories}, encoder.orders

    def restore(
        self, record: Mapping[str, Any], orders: list[list[int]], tensors: State, is_skipped: Callable[[str], bool]
    ) -> None:
        """Call it once the weights are loaded. An object whose label `is_skipped` stays as it is, or may be missing."""
        rows, decoder = record["objects"], Decoder(self._known, tensors, orders, is_skipped)
        if unknown := [
            label for label in {*rows, *record["memory"]} - {*self._built, *self._memories} if not is_skipped(label)
        ]:
            raise Unsealed(f"its checkpoint has changes to `{min(unknown)}`, which the job no longer makes.")
        for label, memory in self._memories.items():
            if not is_skipped(label) and id(memory.storage) not in decoder.fields.weight_memory:
                memory.restore(decoder.bytes_of(record["memory"][label]) if label in record["memory"] else None)
        for label in sorted({*self._built, *rows}):
            thing, items, built = self._built.get(label, (None, (), {}))
            row = rows.get(label, {})  # A row that is skipped is decoded too, since later rows may refer to it.
            if "items" in row:
                items = decoder.items(row["items"], built=items)
            values = built | decoder.named(row.get("fields", {}))
            if thing is not None and not is_skipped(label):
                if not _holds(thing, items):
                    set_items(thing, items)
                decoder.fields.set(thing, {name: values[name] for name in values if name not in row.get("deleted", ())})


def _holds(thing: object, items: tuple[Any, ...]) -> bool:
    """The order of a set's items depends on its history."""
    return set(items) == thing if isinstance(thing, set) else is_same(items, items_of(thing))


def _is_data(thing: object) -> bool:
    if libraries.ways_out_of(type(thing)) is not None:
        return False
    return isinstance(thing, Tensor | numpy.ndarray) or (is_transparent(type(thing)) and not isinstance(thing, type))
