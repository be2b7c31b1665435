"""The hashes of the learning rates to come, which later hosts must match, and what older versions found of the data."""

from collections.abc import Iterator

import msgspec

from unbroken.checkpoint.records import checked_json, pins
from unbroken.checkpoint.records.texts import TextPin
from unbroken.checkpoint.store import Store
from unbroken.numerics.rate_hashes import RateHashes

FOLDER = "fingerprints"
_OLD_HASHING, _RATES = f"{FOLDER}/hashing.json", f"{FOLDER}/rates.json"


class _OldHashing(msgspec.Struct, frozen=True):
    """What a run of format 2 chose to hash of a batch."""

    hashed: str
    notes: tuple[str, ...] = ()


class _Hashes(msgspec.Struct, frozen=True):
    hashes: list[int]


def has_old_hashes(store: Store) -> bool:
    """Whether an older version has left parts of the run's batches out of their hashes, which this one never does."""
    hashing = checked_json.read(store, _OLD_HASHING, _OldHashing)
    return hashing is not None and (hashing.hashed != "batch" or bool(hashing.notes))


def read_rates(store: Store) -> RateHashes | None:
    return checked_json.read(store, _RATES, RateHashes)


def write_rates(store: Store, rates: RateHashes) -> None:
    store.put(_RATES, checked_json.encode(rates))


def check_readable(store: Store) -> None:
    """Raises `Damaged` if a starting host would."""
    has_old_hashes(store)
    read_rates(store)
    TextPin(store)
    number, baseline = pins.read_baseline(store)
    pins.read_pins(store, number, baseline)
    for name in () if baseline else ("steps", "held-out"):
        HashList(store, name).read()


class HashList:
    """A list of numbers that only grows. Each piece is written once, so the first host's wins."""

    def __init__(self, store: Store, name: str) -> None:
        self._store, self._name = store, name

    def read(self) -> list[int]:
        return [hashed for piece in self._pieces() for hashed in piece]

    def extend(self, start: int, hashes: list[int]) -> None:
        """`start` is the length of the list when it was read."""
        self._store.create(self._path(start), checked_json.encode(_Hashes(hashes)))

    def _pieces(self) -> Iterator[list[int]]:
        start = 0
        while piece := _read_hashes(self._store, self._path(start)):
            yield piece
            start += len(piece)

    def _path(self, start: int) -> str:
        return f"{FOLDER}/{self._name}-{start:09}.json"


def _read_hashes(store: Store, path: str) -> list[int] | None:
    """An earlier version wrote a bare list."""
    found: _Hashes | list[int] | None = checked_json.read(store, path, _Hashes | list[int])  # type: ignore[arg-type]
    return found.hashes if isinstance(found, _Hashes) else found
