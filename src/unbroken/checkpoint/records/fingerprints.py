"""What the run's first hosts found of its data and its rates, ahead of training. Later hosts must find the same."""

from collections.abc import Iterator

import msgspec

from unbroken.checkpoint.records import checked_json
from unbroken.checkpoint.store import Store
from unbroken.numerics.data_order import Hashed
from unbroken.numerics.rate_hashes import RateHashes

FOLDER = "fingerprints"
_HASHING, _RATES = f"{FOLDER}/hashing.json", f"{FOLDER}/rates.json"


class Hashing(msgspec.Struct, frozen=True):
    """What the run's hash of a batch covers."""

    hashed: Hashed
    since: int
    """The steps up to this one were recorded earlier, perhaps with another kind of hash."""
    notes: tuple[str, ...] = ()
    """See `BatchHasher.notes`."""
    constants: dict[str, str] = {}
    """See `Constants.of_run`."""


class _Hashes(msgspec.Struct, frozen=True):
    hashes: list[int]


def read_hashing(store: Store) -> Hashing | None:
    return checked_json.read(store, _HASHING, Hashing)


def agree_on_hashing(store: Store, proposed: Hashing) -> Hashing:
    """The first host's proposal wins."""
    store.create(_HASHING, checked_json.encode(proposed))
    return read_hashing(store) or proposed


def read_rates(store: Store) -> RateHashes | None:
    return checked_json.read(store, _RATES, RateHashes)


def write_rates(store: Store, rates: RateHashes) -> None:
    store.put(_RATES, checked_json.encode(rates))


def check_readable(store: Store) -> None:
    """Raises `Damaged` if a starting host would."""
    read_hashing(store)
    read_rates(store)
    for name in ("steps", "held-out"):
        HashList(store, name).read()


class HashList:
    """A list of hashes that grows when `steps` is raised. Each piece is written once, so the first host's wins."""

    def __init__(self, store: Store, name: str) -> None:
        self._store, self._name = store, name

    def read(self) -> list[int]:
        return [hashed for _, piece in self._pieces() for hashed in piece]

    def extend(self, start: int, hashes: list[int]) -> None:
        """`start` is the length of the list when it was read."""
        self._store.create(self._path(start), checked_json.encode(_Hashes(hashes)))

    def forget_from(self, index: int) -> None:
        """Deletes the piece that has `index`, and all later ones."""
        for start, piece in reversed(list(self._pieces())):
            if start + len(piece) > index:
                self._store.delete(self._path(start))

    def claim_mend(self, failed_at: float, number: int, hashed: int) -> bool:
        """Whether this is the first change after that failure, or the same change as the first."""
        path = f"{FOLDER}/mended-{self._name}-{failed_at:.3f}.json"
        self._store.create(path, checked_json.encode(_Hashes([number, hashed])))
        return _read_hashes(self._store, path) == [number, hashed]

    def _pieces(self) -> Iterator[tuple[int, list[int]]]:
        start = 0
        while piece := _read_hashes(self._store, self._path(start)):
            yield start, piece
            start += len(piece)

    def _path(self, start: int) -> str:
        return f"{FOLDER}/{self._name}-{start:09}.json"


def _read_hashes(store: Store, path: str) -> list[int] | None:
    """An earlier version wrote a bare list."""
    found: _Hashes | list[int] | None = checked_json.read(store, path, _Hashes | list[int])  # type: ignore[arg-type]
    return found.hashes if isinstance(found, _Hashes) else found
