"""Leader election: one signed etcd entry, the *claim*, names the coordinator. No step waits for etcd.

A candidate wins by a compare-and-swap on that entry. coordinator_client.py decides when to start a candidate,
`stand` in server.py is the candidate, and lease.py keeps the winner's claim alive.
"""

from dataclasses import dataclass

import msgspec

from unbroken import strict_json
from unbroken.comm.etcd import Etcd
from unbroken.comm.messages import Rank, RouteTable, term_of
from unbroken.comm.settings import Credentials, Settings
from unbroken.comm.sockets import Keys
from unbroken.events import Started
from unbroken.preflight.profile import JobProfile

_ROOT = "/unbroken/"
_LOWEST = Rank()


class Candidacy(msgspec.Struct, frozen=True):
    """What a host's agent passes to the process that it starts as a candidate for coordinator."""

    settings: Settings
    credentials: Credentials
    profile: JobProfile
    revision: int
    """The revision of the etcd entry that the candidate is to replace."""
    term: int
    """The highest term that the host has seen."""
    started: Started | None
    """The `started` event to record. Set only while the host has not yet seen the run under way."""
    settle: float
    owns_etcd: bool = False
    """Whether etcd ends with this host, so that no coordinator can follow this one."""
    vacancy: float = 0.0
    """Seconds for which the host has heard no coordinator."""
    hosts: int = 0
    """The number of hosts in the run, as far as this host knows."""
    routes: RouteTable = RouteTable()
    """The previous coordinator's."""
    made: float = 0.0
    """When the agent created this candidacy, by the machine's monotonic clock."""
    timeline: int = 0
    """The timeline on which the host started. It never takes part in another."""
    agent: str = ""
    """The host's name in the run, as `host_of` gives it."""
    predecessor: int = 0
    inherited: Rank = Rank(trains=True, saves=True)
    """The first generation of the coordinator that last answered the host, and the rank that it gave."""
    etcd_logins: tuple[str, ...] = ()
    has_open_paths: bool = False
    """Whether the host is a watcher, or ran the last coordinator."""

    def claim(self, generation: int, address: str) -> "Claim":
        rank = self.inherited._replace(trains=True, seniority=max(self.inherited.seniority, -term_of(generation)))
        routes = self.routes.changed(coordinator=address)
        return Claim(generation, address, rank, False, _LOWEST, self.hosts, self.predecessor, rank.workers, routes)


class Claim(msgspec.Struct, frozen=True):
    """The content of the etcd entry: which coordinator leads, and where to reach it."""

    generation: int
    address: str
    rank: Rank = _LOWEST
    doubted: bool = False
    """Set by a host that hears nothing from the coordinator. A live coordinator that reaches etcd clears it."""
    doubters: Rank = _LOWEST
    """The rank of that host's side. If it is the higher one, the coordinator lets the doubt stand."""
    hosts: int = 0
    """The number of hosts, rounded down so that it seldom changes. It tells a new host whether the run is large."""
    predecessor: int = 0
    """The last generation of an earlier coordinator that its host, or any of its workers, has taken part in."""
    inherited: int = 0
    """How many workers its host remembered at the election."""
    routes: RouteTable = RouteTable()
    """With these, a host can join a large run, or return to it, and never connect to the coordinator."""


class Elected(msgspec.Struct, frozen=True, tag=True):
    """A candidate tells its own host's agent that it has won."""

    generation: int
    address: str


class Resigned(msgspec.Struct, frozen=True, tag=True):
    """A candidate or a coordinator tells its own host's agent that it has given up."""

    generation: int
    """A generation of the highest term that it knows of."""
    lacks_store: bool = False
    lacks_port: bool = False
    refusal: str = ""
    """Why the host must leave the run, if it must."""


@dataclass(frozen=True)
class Leadership:
    """The etcd entry as it was read."""

    claim: Claim | None
    """None if the entry is missing, cannot be decoded, or was not written with the run's token."""
    revision: int


class Notice(msgspec.Struct, frozen=True):
    """What a host without a sound coordinator posts in etcd: see agent/following/notices.py."""

    host: str
    time: float
    """By the host's own clock."""
    silences: dict[str, float]
    """Seconds for which the host has missed each of these workers. It vouches for all others."""


class Election:
    """Reads and writes the etcd entries of the launch whose `keys` it is given."""

    def __init__(self, etcd: Etcd, run: str, keys: Keys) -> None:
        self.etcd, self._keys = etcd, keys
        self._kind = b"claim of " + keys.launch.encode()
        self._key = f"{_ROOT}{run}/{keys.sign(self._kind).hex()[:16]}"
        self._notice_kind = b"notice of " + keys.launch.encode()
        self._notices = f"{_ROOT}notices/{keys.sign(self._notice_kind).hex()[:16]}/"

    def look(self) -> Leadership:
        entry = self.etcd.get(self._key)
        if entry is None:
            return Leadership(None, 0)
        body = self._keys.unseal(self._kind, entry.value)
        return Leadership(strict_json.decode_or_none(body, Claim), entry.revision)

    def take(self, claim: Claim, revision: int, lease: int | None) -> bool:
        """Writes `claim` if the entry is still at `revision`, and returns whether it was. It expires with `lease`."""
        return self.etcd.swap(self._key, revision, self._keys.seal(self._kind, strict_json.encode(claim)), lease)

    def check_writable(self) -> None:
        """Raises `EtcdAway` if no election could be won now, although `look` may still work."""
        self.etcd.check_writable(self._key)

    def doubt(self, claim: Claim, revision: int, doubters: Rank = _LOWEST) -> bool:
        """Marks the claim as doubted. This finds a frozen or cut-off coordinator sooner than its lease would.

        The claim keeps its lease. With a long deadline that expires first, and a new lease would delay the election.
        Returns False if the entry is no longer at `revision`.
        """
        return self.take(msgspec.structs.replace(claim, doubted=True, doubters=doubters), revision, None)

    def post(self, notice: Notice, seconds: int) -> list[Notice]:
        """Replaces the host's notice with one that expires after `seconds`. Returns the other hosts' notices."""
        key, entries = self._notices + notice.host, self.etcd.under(self._notices)
        revision = next((entry.revision for entry in entries if entry.key == key), 0)
        sealed = self._keys.seal(self._notice_kind, strict_json.encode(notice))
        self.etcd.swap(key, revision, sealed, self.etcd.grant(seconds))
        bodies = (self._keys.unseal(self._notice_kind, entry.value) for entry in entries if entry.key != key)
        return [other for body in bodies if (other := strict_json.decode_or_none(body, Notice))]


def has_claim(etcd: Etcd, run: str) -> bool:
    """Whether some process leads any launch of the run. This needs no token."""
    return bool(etcd.under(f"{_ROOT}{run}/"))


def is_claimed(etcd: Etcd, address: str) -> bool:
    """Whether the coordinator of any run has this address. For a reader without the token."""
    field = b'address":' + msgspec.json.encode(address)
    return any(field in entry.value for entry in etcd.under(_ROOT))


def lease_seconds(deadline: float) -> int:
    """How long the claim of a frozen or cut-off coordinator lasts. etcd allows no less than about two."""
    return max(2, int(0.6 * deadline))
