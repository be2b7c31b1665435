"""The pins of a run's data: see the data package.

`pins/N/start.json` has what the first host found as it started. Beside it, each coordinator has a log of the pins that
steps have added. N rises by one each time the data is mended, and only the highest counts.
"""

import re
from collections.abc import Callable, Collection
from itertools import islice

import msgspec
from msgspec.structs import replace

from unbroken.checkpoint.catalog import LARGEST_RECORD
from unbroken.checkpoint.records import checked_json
from unbroken.checkpoint.records.logs import Log, read_checked_lines
from unbroken.checkpoint.store import Store
from unbroken.data.pins import add_pins, changed_keys, describe_change, unpack_pins
from unbroken.errors import Refused
from unbroken.events import Event, LaidOut, Pins, Stepped
from unbroken.numerics.future import Future, Part
from unbroken.preflight.fingerprint import unaffected_examples

FOLDER = "pins"
_LOADER = f"{FOLDER}/loader"


class Baseline(msgspec.Struct, frozen=True):
    """What a host found of the data as it started. Every later host must find the same."""

    anchors: dict[str, int] = {}
    """See data/names.py."""
    files: Pins = {}
    memory: dict[str, str] = {}
    """`DataInMemory.digests`."""
    examples: dict[int, str] = {}
    """As in `BitsIdentity`."""
    first_batch: dict[str, int] = {}
    """The hash of each part of the first micro-batch, so that a refusal can name the one that differs."""
    steps: dict[int, int] = {}
    held_out: dict[int, int] = {}
    """The hashes of the steps to come and of the held-out micro-batches, for as many as loaded quickly."""
    since: int = 0
    """The steps up to this one were trained without pins."""
    mends: float = 0.0
    """The time of the failure after which the user has changed the data, if that is why this baseline was taken."""
    job_reads: dict[str, int] = {}
    """What `hash_reads` has found."""
    loader: str = ""
    """That host's `read_loader`, for those that start before it has been written."""
    future: Future | None = None

    def apart_from(self, replaced: Collection[Part]) -> "Baseline":
        """Without the examples and the batches that these parts of the job decide."""
        first_batch = {
            name: hashed
            for name, hashed in self.first_batch.items()
            if ("evaluation" if name.startswith("held-out") else "weights") not in replaced
        }
        return replace(
            self,
            examples=unaffected_examples(self.examples, replaced),
            first_batch=first_batch,
            steps={} if "weights" in replaced else self.steps,
            held_out={} if "evaluation" in replaced else self.held_out,
        )


class _Added(msgspec.Struct):
    pins: Pins


def read_baseline(store: Store) -> tuple[int, Baseline | None]:
    """The newest, with its number. That is -1 if there is none."""
    number, newest = -1, None
    while found := checked_json.read(store, _baseline_path(number + 1), Baseline):
        number, newest = number + 1, found
    return number, newest


def unlisted_baselines(store: Store) -> list[str]:
    """The path of the first one, if any, that the listing lacks although it has files which were written later."""
    listed = set(store.list(FOLDER))
    numbers = [int(name) for name in (path.split("/")[1] for path in listed) if name.isdecimal()]
    paths = map(_baseline_path, range(max(numbers, default=0 if _LOADER in listed else -1) + 1))
    return list(islice((path for path in paths if path not in listed), 1))


def create_baseline(store: Store, number: int, baseline: Baseline) -> bool:
    """False if another host was first."""
    return store.create(_baseline_path(number), checked_json.encode(baseline))


def read_loader(store: Store) -> tuple[str, dict[str, str]]:
    """The hash of the code and the settings with which the run loads its examples, and some parts of those by name.

    Either is empty if it is not known.
    """
    hashed, *parts = (store.get(_LOADER, LARGEST_RECORD) or b"").decode(errors="replace").split("\n")
    return hashed, dict(part.partition("=")[::2] for part in parts)


def write_loader(store: Store, hashed: str, parts: dict[str, str]) -> None:
    store.put(_LOADER, "\n".join([hashed, *map("=".join, parts.items())]).encode())


def read_pins(store: Store, number: int, baseline: Baseline | None) -> Pins:
    pins = dict(baseline.files) if baseline else {}
    for path in store.list(_folder(number)) if baseline else ():
        if re.search(r"/\d+-\d+\.jsonl$", path):
            for line in read_checked_lines(store, path, _Added):
                add_pins(pins, line.pins)
    return pins


class PinLog:
    """A coordinator's. It is flushed before the history, so no step is recorded or saved without its pins."""

    def __init__(self, store: Store, generation: int, found: Callable[[Pins], None]) -> None:
        """`found` is called with the pins that the store has."""
        self._store, self._generation, self._found = store, generation, found
        self._number, self._may_have_newer = -1, False
        self._log: Log | None = None
        self._pending: Pins = {}

    def take_pins(self, event: Event) -> Event:
        """Returns the event as the history has it."""
        self._may_have_newer |= isinstance(event, LaidOut)  # A host that only coordinates may have started first.
        if not (isinstance(event, Stepped) and event.packed_pins):
            return event
        add_pins(self._pending, unpack_pins(event.packed_pins))
        return replace(event, packed_pins=b"")

    def open(self) -> Log:
        """Reads all that `flush` needs, and writes nothing."""
        if self._log is None or (self._may_have_newer and self._store.get(_baseline_path(self._number + 1))):
            self._log = self._open()
        self._may_have_newer = False
        return self._log

    def flush(self) -> None:
        log = self.open()
        if self._pending:
            log.append(_Added(self._pending))
            self._pending = {}
        log.flush()

    def _open(self) -> Log:
        number, baseline = read_baseline(self._store)
        stored = read_pins(self._store, number, baseline)
        for key in changed_keys(stored, self._pending):  # Of steps that were decided before the store could be read.
            raise Refused(f"The latest steps are neither recorded nor saved, since {describe_change(key)}.")
        self._number = number
        self._found(stored)
        return Log(self._store, f"{_folder(number)}/{self._generation:020}")


def _folder(number: int) -> str:
    return f"{FOLDER}/{number}"


def _baseline_path(number: int) -> str:
    return f"{_folder(number)}/start.json"
