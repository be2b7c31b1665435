"""Pins what the data set returns, whatever has read it. So an edit shows even if no file does.

An example's pin is its hash when it is loaded as in step 1, with one fixed seed. A step's own load gives just that,
unless it has drawn a random number or asked for the step. Only then is the example loaded a second time.
"""

import ctypes
import operator
import random
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping
from contextlib import AbstractContextManager, nullcontext, suppress
from itertools import islice
from typing import Any

import numpy
import torch

from unbroken.data.collate_writes import CollateWrites, containers_of
from unbroken.data.example_hashes import ExampleHash, hash_of_arrays, hash_of_objects, own_arrays
from unbroken.data.mixture import Mixture
from unbroken.data.pins import MOST_REMEMBERED, ExampleKind, example_key, is_of_an_example
from unbroken.errors import JobFailed, Refused
from unbroken.events import Pin, Pins
from unbroken.numerics import new_memory
from unbroken.numerics.batches import load_held_out
from unbroken.numerics.data_order import DataOrder
from unbroken.numerics.digests import keyed
from unbroken.numerics.model import Model
from unbroken.numerics.names import DATA_SET
from unbroken.numerics.reading import Reading
from unbroken.step_number import at_step

_MOST_EXAMPLES = 1_000_000
"""Of a larger data set, a fixed sample of about this size is pinned. That takes 250 MB in the coordinator."""
_OBJECTS = ", by its objects,"
"""Ends the key of an example's second pin, which has the contents of its objects."""
_ARRAYS = ", by its arrays,"
"""Likewise, for `ExampleKind.pins_arrays`."""
_PIN_SEED = "pin"
_SURVEYED, _SURVEY_SECONDS = 16, 0.1


class ExamplePins:
    """One process's, for the examples that it loads."""

    def __init__(self, model: Model, kind: ExampleKind, of_run: Pins, name_file: Callable[[str], None]) -> None:
        """`name_file` is called with each path in an example, since `collate` may read that file in C."""
        self._model, self._kind, self._name_file = model, kind, name_file
        self._of_run = {key: pin for key, pin in of_run.items() if is_of_an_example(key)}
        self._loaded: Pins = {}
        self._due: dict[str, tuple[DataOrder, int, bool]] = {}
        """For a second load: the order, the index, and whether the example asks for the step."""
        self._unconfirmed: Pins = {}
        """All three are of the current step, and the first two only of the loads since its last `report`."""
        self._held_out: Pins = {}
        """Of this step's held-out micro-batches, for its samples. The run pins only the hash of all together."""
        self.writes = CollateWrites()

    def note(self, order: DataOrder, position: int, index: int, example: object, asks_for_step: bool) -> None:
        """For `Model.on_example`."""
        key = "" if self.writes and self.writes.has_changed(example) else _key_of(self._model, order, index)
        if not (key or self._model.job.collate):
            return
        hashed = ExampleHash(example)
        for path in hashed.paths if self._model.job.collate else ():
            self._name_file(path)
        if not key:
            return
        pins = _plain_pins(key, example, hashed, self._kind)
        # To hash an object may change it, as it makes an image decode itself. So `collate` gets one that was not.
        needs_second_load = hashed.has_objects and self._kind.has_steady_objects
        if not needs_second_load and not pins.items() <= self._of_run.items():
            may_vary = asks_for_step or self._kind.varies_unseen
            needs_second_load = may_vary or _has_drawn(self._model, "example", position)
        if needs_second_load:
            self._due[key] = order, index, asks_for_step
        else:
            self._loaded |= pins

    def note_held_out(self, micro_batch: int, hashed: int) -> None:
        """For `Model.on_held_out`."""
        self._held_out[_held_out_key(micro_batch)] = Pin(hashed, 0)

    def report(self, disputed: Collection[str]) -> Pins:
        """Those that the run may lack, or may have with other contents."""
        if any(key in self._unconfirmed for key in disputed):  # It may have been one bad read, and the step began anew.
            self._unconfirmed = {}
        if self.writes:  # A second load would get what `collate` has left.
            self._due = {}
        with new_memory.filled_with(0) if self._due else nullcontext():
            for key, (order, index, asks_for_step) in self._due.items():  # Only now does a read see each edit before.
                self._loaded.update(_pins_of(self._model, order, index, key, self._kind, asks_for_step))
        self._unconfirmed |= self._loaded
        self._loaded, self._due = {}, {}
        return {key: pin for key, pin in self._unconfirmed.items() if pin != self._of_run.get(key)}

    def first_change(self) -> str:
        return min((key for key, pin in self._unconfirmed.items() if self._of_run.get(key, pin) != pin), default="")

    def for_samples(self) -> Pins:
        if self.writes:  # So would a checker's.
            return dict(self._held_out)
        return self._held_out | {key: self._of_run.get(key, pin) for key, pin in self._unconfirmed.items()}

    def first_loads(self) -> set[str]:
        """The keys of `for_samples` that rest on this step's load alone."""
        return self._unconfirmed.keys() - self._of_run.keys()

    def confirm(self, new: Mapping[str, Pin]) -> None:
        self._unconfirmed, self._held_out = {}, {}
        examples = (key for key in new if is_of_an_example(key))
        for key in islice(examples, max(MOST_REMEMBERED - len(self._of_run), 0)):
            self._of_run.setdefault(key, new[key])


def has_other_examples(model: Model, step: int, micro_batch: int, pins: Pins) -> bool:
    """Whether the data set now gives an example of the micro-batch with other contents than these."""
    order = model.order
    with new_memory.filled_with(0):
        for index in map(order.example, order.positions(step, micro_batch)):
            if (key := _key_of(model, order, index)) in pins:
                kind = ExampleKind(has_steady_objects=key + _OBJECTS in pins, pins_arrays=key + _ARRAYS in pins)
                if any(pins[name] != pin for name, pin in _pins_of(model, order, index, key, kind)):
                    return True
    return False


def has_other_held_out(model: Model, micro_batch: int, pins: Pins) -> bool:
    """Likewise for a micro-batch of the held-out sets. The next evaluation then stops the run."""
    if (key := _held_out_key(micro_batch)) not in pins:
        return False
    with new_memory.filled_with(0):
        return load_held_out(model, micro_batch, "in a spot check").hash != pins[key].contents


def survey_examples(
    model: Model, now: Callable[[], float], elsewhere: Callable[[Callable[[], list[int]]], Iterable[int]]
) -> ExampleKind:
    """Loads a few examples twice. `elsewhere` calls a function in another process, if there may be several."""
    order, end = model.order.unforked(), now() + _SURVEY_SECONDS
    varies_unseen, objects = False, dict[int, int]()
    is_stored = shares_objects = has_unsteady_arrays = False
    for index in dict.fromkeys(keyed(number) % len(model.job.dataset) for number in range(_SURVEYED)):
        with suppress(JobFailed, Refused):  # The step that uses the example reports that.
            with new_memory.filled_with(0x55):
                first = ExampleHash(example := _load(model, order, index, _PIN_SEED))
            arrays = hash_of_arrays(example)
            has_drawn = _has_drawn(model, _PIN_SEED)
            with new_memory.filled_with(0xAA):
                again = _load(model, order, index, _PIN_SEED if has_drawn else "another")
            is_stored |= model.job.collate is not None and _share_a_container(example, again)
            has_unsteady_arrays |= hash_of_arrays(again) != arrays
            # `collate` may write into such an array, and only a stored object would be remembered for that.
            has_unsteady_arrays |= example is not again and _share_an_array(example, again)
            if not has_drawn:
                varies_unseen |= ExampleHash(again).contents != first.contents
                shares_objects |= first.has_objects and _share_an_object(example, again)
            if first.has_objects:
                objects[index] = hash_of_objects(example)
        if now() > end:
            break

    def hash_objects_again() -> list[int]:
        with suppress(JobFailed, Refused):
            return [hash_of_objects(_load(model, order, index, _PIN_SEED)) for index in objects]
        return []

    is_steady = not objects or (all(objects.values()) and list(elsewhere(hash_objects_again)) == [*objects.values()])
    has_steady_objects = is_steady and not shares_objects
    return ExampleKind(varies_unseen, has_steady_objects, is_stored, not (has_steady_objects or has_unsteady_arrays))


def _share_a_container(one: object, other: object) -> bool:
    """Whether two loads of an example gave the very same dictionary or list, alone or in a tuple."""
    return any(map(operator.is_, containers_of(one), containers_of(other)))


def _share_an_array(one: object, other: object) -> bool:
    """Likewise for the memory of an attribute."""
    return not set(map(_address_of, own_arrays(one).values())).isdisjoint(map(_address_of, own_arrays(other).values()))


def _address_of(array: Any) -> int:
    if isinstance(array, numpy.ndarray):
        return int(array.ctypes.data)
    with suppress(RuntimeError):  # It has no plain memory.
        return int(array.data_ptr())
    return id(array)


def _share_an_object(one: Any, other: Any, depth: int = 3) -> bool:
    """Likewise for an object, such as a tokenizer, whose cache may grow."""
    if one is other:
        return hasattr(one, "__dict__") and not isinstance(one, torch.Tensor)
    pairs = zip(_parts_of(one), _parts_of(other), strict=False) if depth else ()
    return any(_share_an_object(left, right, depth - 1) for left, right in pairs)


def _parts_of(value: Any) -> Iterable[object]:
    if isinstance(value, Mapping):
        return value.values()
    if isinstance(value, tuple | list):
        return value
    return list(getattr(value, "__dict__", {}).values())


def _key_of(model: Model, order: DataOrder, index: int) -> str:
    """Empty for an example that is not in the sample."""
    dataset, source, size = model.job.dataset, None, order.size
    if isinstance(dataset, Mixture):
        source, index = dataset.origin_of(index, order.sources)
        size = len(dataset)
    return example_key(index, source) if size <= _MOST_EXAMPLES or keyed(index) % size < _MOST_EXAMPLES else ""


def _held_out_key(micro_batch: int) -> str:
    return f"{example_key(micro_batch, None)} of the held-out batches"


def _pins_of(
    model: Model, order: DataOrder, index: int, key: str, kind: ExampleKind, asks_for_step: bool = True
) -> Iterator[tuple[str, Pin]]:
    """None for an example that raises in step 1, or with this seed. What only step 1 reads may be gone by now."""
    try:
        example = _load(model, order, index, _PIN_SEED, nullcontext if asks_for_step else model.loading)
    except (JobFailed, Refused):
        return
    hashed = ExampleHash(example)
    yield from _plain_pins(key, example, hashed, kind).items()
    if hashed.has_objects and kind.has_steady_objects:
        yield key + _OBJECTS, Pin(hash_of_objects(example), 0)


def _plain_pins(key: str, example: object, hashed: ExampleHash, kind: ExampleKind) -> Pins:
    """Those that leave the example as it is."""
    pins = {key: Pin(hashed.contents, 0)}
    if kind.pins_arrays and (arrays := hash_of_arrays(example)):
        pins[key + _ARRAYS] = Pin(arrays, 0)
    return pins


def _load(
    model: Model,
    order: DataOrder,
    index: int,
    seed: str,
    loading: Callable[[], AbstractContextManager[None]] | None = None,
) -> object:
    with at_step(1), (loading or model.loading)(), model.calls(DATA_SET, "", seed):
        return Reading(model.job.dataset, order.sources).example(index)


def _has_drawn(model: Model, *key: int | str) -> bool:
    """Whether the call with this `key`, which has just ended, has used one of the global generators."""
    after = _generator_states()
    model.calls.reseed(*key)
    return after != _generator_states()


def _generator_states() -> tuple[Any, ...]:
    of_numpy: Any = numpy.random.get_bit_generator()  # type: ignore[attr-defined]
    if type(of_numpy) is numpy.random.MT19937:  # Its `state` takes twenty times as long.
        of_numpy = ctypes.string_at(of_numpy.ctypes.state_address, 625 * 4)
    else:
        of_numpy = repr(of_numpy.state)
    of_python = random.getrandbits(64)  # Its state takes five times as long, and each call is seeded anew.
    return of_python, of_numpy, torch.default_generator.get_state().numpy().tobytes()
