"""Who coordinates, as etcd has it. That is all that etcd holds, and no step waits for it."""

import hmac
import os
from dataclasses import dataclass

import msgspec

from unbroken.events import Started
from unbroken.exact.digests import digest
from unbroken.exact.facts import Facts
from unbroken.wire.etcd import Etcd
from unbroken.wire.settings import Membership, Settings
from unbroken.wire.sockets import Keys

_ROOT = "/unbroken/"
_SIGNATURE = 64


class Candidacy(msgspec.Struct, frozen=True):
    """What a host gives the process that it puts up for election."""

    settings: Settings
    membership: Membership
    facts: Facts
    job: str
    """As in `Watch`."""
    revision: int
    """Of the entry that it is to replace."""
    term: int
    """The highest that the host has seen."""
    started: Started | None
    """Set while the host has yet to see the run under way."""
    settle: float
    owns_etcd: bool = False
    """Then no coordinator can be elected once this host has gone."""
    vacancy: float = 0.0
    """Seconds for which the host has heard no coordinator."""
    hosts: int = 0
    """How many the run has, as far as this one knows."""
    relays: tuple[str, ...] = ()
    """The last coordinator's."""
    made: float = 0.0
    """By the machine's monotonic clock."""


class Claim(msgspec.Struct, frozen=True):
    generation: int
    address: str
    weak: bool = False
    """It is paused, or has lost touch with most workers. A host that cannot reach it may replace it."""
    doubted: bool = False
    """Set by a host that hears nothing from it. A coordinator that lives, and reaches etcd, clears it."""
    hosts: int = 0
    """Rounded down, so that it seldom changes. It tells a newcomer whether it is in a crowd."""
    directory: str = ""
    """The `directory_tag` of its --dir. It tells a newcomer that finds no run there that there should be one."""


@dataclass(frozen=True)
class Office:
    claim: Claim | None
    """None if the entry is missing, or was not written with the run's token."""
    revision: int


class Election:
    def __init__(self, etcd: Etcd, run: str, keys: Keys) -> None:
        self.etcd = etcd
        self._keys = keys
        self._prefix = f"{_ROOT}{run}/"
        self._key = self._prefix + keys.sign(b"election").hex()[:16]

    def look(self) -> Office:
        entry = self.etcd.get(self._key)
        if entry is None:
            return Office(None, 0)
        signature, body = entry.value[:_SIGNATURE], entry.value[_SIGNATURE:]
        genuine = hmac.compare_digest(signature, self._signature(body))
        return Office(msgspec.json.decode(body, type=Claim) if genuine else None, entry.revision)

    def take(self, claim: Claim, revision: int, lease: int | None) -> bool:
        """Whether the entry was still at `revision`. The claim lasts as long as the lease."""
        body = msgspec.json.encode(claim)
        return self.etcd.swap(self._key, revision, self._signature(body) + body, lease)

    def reserve(self, seconds: int) -> bool:
        """False if hosts with another token hold the office, or have reserved it in the last `seconds`.

        Without a reservation, hosts that start together would elect one coordinator for each token.
        """
        ours = self._key.encode()
        while not (entries := self.etcd.under(self._prefix)):
            self.etcd.swap(self._prefix + "reserved", 0, ours, self.etcd.grant(seconds))
        return any(entry.key == self._key or entry.value == ours for entry in entries)

    def doubt(self, claim: Claim, revision: int) -> None:
        """Finds a frozen or cut-off coordinator sooner than a lease can, and writes nothing while all is well.

        The claim keeps its lease. With a long deadline that ends first, and a new one would put the election off.
        """
        self.take(msgspec.structs.replace(claim, doubted=True), revision, None)

    def _signature(self, body: bytes) -> bytes:
        return self._keys.sign(b"claim " + body).hex().encode()


def directory_tag(directory: str) -> str:
    """A hash, so that a reader of etcd does not learn where the store is."""
    return digest(os.fsencode(directory.rstrip("/")))


def is_coordinated(etcd: Etcd, token: str, directory: str) -> bool:
    """Whether any run with this token and this --dir has a coordinator. For a host that does not know the run's id."""
    runs = {entry.key.removeprefix(_ROOT).partition("/")[0] for entry in etcd.under(_ROOT)}
    claims = (Election(etcd, run, Keys(token, run)).look().claim for run in runs)
    return any(claim and claim.directory == directory_tag(directory) for claim in claims)


def lease_seconds(deadline: float) -> int:
    """How long the claim of a frozen or cut-off coordinator lasts. etcd allows no less than about two."""
    return max(2, int(0.6 * deadline))
