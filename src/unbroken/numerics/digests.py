"""Hashes that find accidents: flipped bits, torn files, different jobs. They are no defence against malice."""

from collections.abc import Callable, Mapping
from typing import Any

import msgspec
import xxhash

NOTES = "@notes."
"""How the name of the one tensor begins that a layer state saves but does not hash. See update/encoding.py."""
PLACES = f"{NOTES}places."
"""Begins the name of the note with `SealedUpdate.places`, which only a fork reads."""
SCHEDULER_NOTES = f"{NOTES}scheduler."
"""Likewise, but not even the name is hashed, and only format 2 has it."""
SCHEDULE = f"{PLACES}@schedule."
"""Begins the name of the note with `ForkStart.schedule`, unless that is 0. Its name is not hashed either."""


class Digests(msgspec.Struct, frozen=True, array_like=True):
    """The hashes of one layer state."""

    weights: str
    """The hash of its parameters."""
    state: str
    """The hash of all that later steps depend on: parameters, buffers, optimizer state and scales."""


def digest(data: Any) -> str:
    """The hash of anything that exposes a contiguous buffer."""
    return xxhash.xxh3_128_hexdigest(data)


def running_digest() -> xxhash.xxh3_128:
    """Gives the `digest` of all that it was updated with."""
    return xxhash.xxh3_128()


def combine(named: Mapping[str, str]) -> str:
    """One hash for many named hashes, whatever order they were gathered in."""
    return digest(msgspec.json.encode(sorted(named.items())))


def state_hash(tensors: Mapping[str, str]) -> str:
    """`Digests.state`, from the hashes of a layer state's tensors. The notes must be there, but may hold anything."""
    names = (name for name in tensors if not name.startswith((SCHEDULER_NOTES, PLACES)))
    return combine({name: "" if name.startswith(NOTES) else tensors[name] for name in names})


def model_hash(layer_states: Mapping[str, Digests]) -> str:
    """The `hash` of a step event."""
    return combine({name: digests.weights for name, digests in layer_states.items()})


def whole_hash(layer_states: Mapping[str, Digests]) -> str:
    """The `state` of a step event."""
    return combine({name: digests.state for name, digests in layer_states.items()})


def keyed(*key: int | str) -> int:
    """64 random-looking bits that depend on nothing but the key."""
    return xxhash.xxh3_64_intdigest(repr(key).encode())


def keyed_by_number(*key: int | str) -> Callable[[int], int]:
    """A faster `lambda number: keyed(*key, number)`. The key must not be empty."""
    template = repr((*key, 0)).encode().replace(b"%", b"%%").removesuffix(b"0)") + b"%d)"
    return lambda number: xxhash.xxh3_64_intdigest(template % number)
