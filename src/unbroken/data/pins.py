"""A pin is the hash of a data file, of one block of it, or of an example. The first step that uses that sets it."""

import zlib
from collections import defaultdict
from collections.abc import Iterable, Mapping

import msgspec

from unbroken.data.names import FileNames
from unbroken.events import Pin, Pins

BLOCK_BYTES = 2 << 20
"""A mapped file is pinned in blocks of this size. Runs have stored their hashes, so it must not change."""
WRITTEN = Pin(0, 0)
"""Stands for a file that the data set writes, such as a cache or a log. Its contents are not compared."""
ABSENT = Pin(2, 0)
"""Stands for a file that the data set has looked for, and that was not there."""
PRESENT = Pin(3, 0)
"""The opposite, under a key that ends with `EXISTENCE`."""
MOST_REMEMBERED = 250_000
"""How many of the run's pins a worker keeps, in about 60 MB. It hashes any other block again whenever it uses it."""
_SEPARATOR = "//"
"""Comes between a file's name and the number of a block. No normalised path contains it."""
OF_PASSES = "/."
"""Ends the key of a file that a layer or the loss reads. Nor does any normalised path end with this."""
EXISTENCE = OF_PASSES + OF_PASSES
"""Ends the key of the answer to a layer's question whether a file exists."""


class PinsItself:
    """An object in a data set that is pinned by its own hash, and not by what it holds."""

    def __init__(self, pin: str) -> None:
        self.pin = pin


class ExampleKind(msgspec.Struct, frozen=True):
    """What `survey_examples` has found."""

    varies_unseen: bool = False
    """Whether an example may differ from load to load without a draw: it takes the seed itself, or has padding."""
    has_steady_objects: bool = True
    """False if the objects within examples hold what `collate` must drop, such as a time or the whole data set."""
    is_stored: bool = False
    """Whether `collate` gets the data set's own containers, and so may change them."""
    pins_arrays: bool = False
    """Whether an example that is an object is pinned by its arrays, since it cannot be as a whole."""


class DataPlan(msgspec.Struct, frozen=True):
    """What a host's check of its data passes on to its workers."""

    names: FileNames = FileNames()
    paths: FileNames = FileNames()
    """From this host's paths to the run's names for the files, and back."""
    pins: Pins = {}
    """The run's pins so far, or the first of them. Those that this host has checked have the stamps of its copy."""
    memory: dict[str, str] | None = None
    """`DataInMemory.digests`, which each worker must find again. None if the data has not been checked."""
    job_reads: dict[str, int] = {}
    """What `hash_reads` has found, likewise."""
    writable: frozenset[str] = frozenset()
    """`DataInMemory.writable`."""
    written: frozenset[str] = frozenset()
    """`PreflightResult.written`."""
    unseen: dict[str, list[str]] = {}
    """What `find_unseen_reads` has found."""
    loaded_with_job: dict[str, int] = {}
    """The anchors among the files that `job()` has mapped or opened. A worker may find them under other paths."""
    has_files: bool = False
    loads_into_zeros: bool = False
    """Whether batches have uninitialised padding."""
    examples: ExampleKind = ExampleKind()
    began: float = 0.0
    """The Unix time at which the host began to check its data."""


class DataUsed(msgspec.Struct, frozen=True, omit_defaults=True):
    """The files that one worker has read for a step."""

    pins: Pins = {}
    changed: str = ""
    """A key for which the worker knows another pin. A new coordinator may not have read the run's pins yet."""


def block_key(name: str, block: int) -> str:
    return f"{name}{_SEPARATOR}{block}"


def split_key(key: str) -> tuple[str, int | None]:
    """The file's name, and the block's number unless the key stands for the whole file."""
    name, separator, block = key.rpartition(_SEPARATOR)
    return (name, int(block)) if separator and name else (key, None)


def example_key(index: int, source: int | None) -> str:
    return f"example {index}" + ("" if source is None else f" of source {source}")


def is_of_an_example(key: str) -> bool:
    return key.startswith("example ")


def describe_key(key: str) -> str:
    name, block = split_key(key)
    if name.endswith(EXISTENCE):
        return f"{name.removesuffix(EXISTENCE)} (of which a layer or the loss asks whether it exists)"
    if name.endswith(OF_PASSES):
        return f"{name.removesuffix(OF_PASSES)} (which a layer or the loss reads)"
    return name if block is None else f"{name} (from byte {block * BLOCK_BYTES})"


def changed_keys(pinned: Mapping[str, Pin], found: Mapping[str, Pin]) -> list[str]:
    """The keys for which `found` has other contents than are `pinned`."""
    differing = (key for key, pin in found.items() if pinned.get(key, pin).contents != pin.contents)
    return [key for key in differing if not is_written(key, pinned, found)]


def is_written(key: str, *tables: Mapping[str, Pin]) -> bool:
    name, _ = split_key(key)
    return any(table.get(name) == WRITTEN for table in tables)


def add_pins(pinned: Pins, new: Mapping[str, Pin]) -> None:
    """The first contents stay, unless the file turns out to be written. A later stamp replaces an earlier one."""
    for key, pin in new.items():
        if pin == WRITTEN or pinned.get(key, pin).contents == pin.contents:
            pinned[key] = pin


def new_pins(pinned: Mapping[str, Pin], by_worker: Iterable[Pins]) -> Pins:
    """What a step adds to the run's pins, once no worker's differ.

    If all the workers that read a file have the same new stamp, they share a copy, and others need not read it again.
    """
    found: dict[str, set[Pin]] = defaultdict(set)
    for used in by_worker:
        for key, pin in used.items():
            if is_of_an_example(key) or not is_written(key, pinned):
                found[key].add(pin)
    news = {}
    for key, pins in found.items():
        if is_of_an_example(key) and len(pins) > 1:  # The batches agree, so `collate` drops what differs.
            continue
        pin = WRITTEN if WRITTEN in pins else max(pins)
        if key not in pinned or pin == WRITTEN or (len(pins) == 1 and pin.stamp not in (0, pinned[key].stamp)):
            news[key] = pin
    return news


def pack_pins(pins: Pins) -> bytes:
    """Every worker gets a step's new pins, and gives them to the next coordinator, who needs only one of those copies.

    As bytes they cost nothing to pass on or to drop. The keys come first, since they compress best together.
    """
    return zlib.compress(msgspec.msgpack.encode((list(pins), list(pins.values()))), level=1) if pins else b""


def unpack_pins(packed: bytes) -> Pins:
    if not packed:
        return {}
    keys, pins = msgspec.msgpack.decode(zlib.decompress(packed), type=tuple[list[str], list[Pin]])
    return dict(zip(keys, pins, strict=True))


def describe_other_held_out(step: int) -> str:
    return f"After step {step}, the held-out set is not the one of the run's earlier evaluations. Put that one back."


def describe_change(key: str) -> str:
    """A clause for an error message."""
    if key.endswith(EXISTENCE):
        return (
            f"a layer or the loss acts on whether {key.removesuffix(EXISTENCE)} exists, and that has changed since the "
            "run first asked. Undo that, or fork the run with --init-from. If it changes no result, name the file in "
            "`unpinned_files`"
        )
    return (
        f"the data set differs: the copy of {describe_key(key)} does not have the contents that the run has pinned. "
        "Put the run's data back, or fork the run with --init-from"
    ) + ("" if is_of_an_example(key) else ". If the file is no data, name it in `unpinned_files`")
