"""A stand-in for etcd: one key with leases for the election, and the notices. The real `Lease` runs on it."""

from typing import TypeVar

import msgspec

from tests.simulation.network import Network
from tests.simulation.world import Process, World
from unbroken import strict_json
from unbroken.comm.etcd import EtcdAway
from unbroken.coordinator.election import Claim, Election, Leadership, Notice

T = TypeVar("T")


def _as_read(value: T) -> T:
    """What the real encoding leaves of it."""
    return msgspec.json.decode(strict_json.encode(value), type=type(value))


class Etcd(Process):
    def __init__(self, world: World, network: Network) -> None:
        super().__init__(world, "etcd", "etcd")
        self.network = network
        self.leadership, self.lease = Leadership(None, 0), 0
        self.revision = 0
        self.leases: dict[int, tuple[int, float]] = {}
        """For each lease: its length in seconds, and the time at which it expires."""
        self.notices: dict[str, tuple[Notice, float]] = {}
        """By host, each with the time at which it expires."""

    def empty(self) -> None:
        self.leadership, self.revision, self.leases = Leadership(None, 0), 0, {}
        self.notices.clear()

    def holds(self, lease: int) -> bool:
        return lease in self.leases and self.leases[lease][1] > self.world.now


class ElectionClient:
    """A stand-in for one process's `Election` and etcd client."""

    doubt, logins = Election.doubt, ()

    def __init__(self, server: Etcd, process: Process) -> None:
        self.etcd = self
        self._server, self._process = server, process

    def look(self) -> Leadership:
        server = self._reach()
        return server.leadership if server.holds(server.lease) else Leadership(None, 0)

    def take(self, claim: Claim, revision: int, lease: int | None) -> bool:
        if won := self.look().revision == revision:
            server = self._server
            server.revision += 1
            server.leadership, server.lease = (
                Leadership(_as_read(claim), server.revision),
                server.lease if lease is None else lease,
            )
        return won

    def post(self, notice: Notice, seconds: int) -> list[Notice]:
        server = self._reach()
        server.world.paths["notice posted"] += 1
        server.notices[notice.host] = (notice := _as_read(notice)), server.world.now + seconds
        return [other for other, until in server.notices.values() if other is not notice and until > server.world.now]

    def grant(self, seconds: int) -> int:
        server = self._reach()
        lease = server.world.random.getrandbits(62)
        server.leases[lease] = (seconds, server.world.now + seconds)
        return lease

    def renew(self, lease: int) -> bool:
        server = self._reach()
        if held := server.holds(lease):
            seconds = server.leases[lease][0]
            server.leases[lease] = (seconds, server.world.now + seconds)
        return held

    def revoke(self, lease: int) -> None:
        self._reach().leases.pop(lease, None)

    def _reach(self) -> Etcd:
        if not self._server.network.connects(self._process, self._server):
            raise EtcdAway("etcd is away.")
        return self._server
