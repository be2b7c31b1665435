"""A stand-in for the run's store. It is slow, becomes unreachable, and reports errors for writes that succeeded."""

from collections.abc import Callable
from functools import partial
from typing import Any, TypeVar

from tests.simulation.network import Network
from tests.simulation.store_faults import StoreFaults
from tests.simulation.world import DEADLINE, Process, World
from unbroken.checkpoint.store import Store, StoreError

T = TypeVar("T")
_PAUSES = 3
_SHARED = ("saves/", "ledger/")


class Files:
    """The store's contents. The checks read them directly, without faults."""

    def __init__(self) -> None:
        self.data: dict[str, bytes] = {}
        self.changed: Callable[[str], None] = lambda path: None

    def get(self, path: str, limit: int | None = None) -> bytes | None:
        return self.data.get(path)

    def put(self, path: str, data: bytes) -> None:
        self.data[path] = bytes(data)  # A shard may come as a view of its writer's memory.
        self.changed(path)

    def create(self, path: str, data: bytes) -> bool:
        if absent := path not in self.data:
            self.put(path, data)
        return absent

    def delete(self, *paths: str) -> None:
        for path in paths:
            if self.data.pop(path, None) is not None:
                self.changed(path)

    def list(self, prefix: str) -> list[str]:
        folder = prefix + "/"
        return sorted([path for path in self.data if path.startswith(folder)])


class Storage(Process):
    """The service around the `Files`, with its faults."""

    def __init__(self, world: World, network: Network) -> None:
        super().__init__(world, "store", "store")
        self.files = Files()
        self.faults = StoreFaults(world, self.files)
        self.latency = 0.01
        self.failures = 0.0
        """The fraction of requests that fail."""
        self.silent_to: set[str] = set()
        """The hosts whose writes hang forever."""
        self.delays: dict[str, float] = {}
        """For scripts: the extra seconds that the requests of these workers take."""
        self.client: Process | None = None
        """The process whose request is being served."""
        self.latest_status = 0
        """The latest generation of a coordinator that has written its status."""
        self.deletes = True
        self.holds_a_commit = False
        """Whether the next checkpoint commit is to outlive its coordinator, and go into `delayed`."""
        self.delayed: list[Callable[[], object]] = []
        """Requests of dead processes. They land at the worst moment, which is just after a delete."""
        self.before_write: tuple[int, Callable[[Any], None]] | None = None
        """A fault that hits a coordinator just before the Nth write from now of a commit or a clean-up."""
        self._network = network

    def request(self, client: Process, method: str, *arguments: Any) -> Any:
        if not self._network.reaches(client, self):
            raise StoreError("The store is away.")
        if method == "delete" and not self.deletes:
            raise StoreError("The store refuses to delete.")
        fails = self.failures and self.world.chance(self.failures)
        if fails and self.world.chance(0.5):
            raise StoreError("The store refused.")
        self.client = client
        answer = self.faults.serve(client, method, *arguments)
        while method == "delete" and self.delayed:
            self.world.after(0, None, self.delayed.pop())
        writes = method not in ("get", "list")
        if writes:
            self.world.say(client.name, f"store: {method} {arguments[0]}")
        if fails or not self._network.reaches(self, client):
            self.world.paths["write failed after happening"] += writes
            raise StoreError("The store's answer was lost.")
        return answer

    def hang(self, client: Process, on_silence: Callable[[StoreError, float], None]) -> None:
        """Blocks while the client's writes hang, and reports the silence as `StoreWatchdog` does."""
        silence = 0.0
        while client.host in self.silent_to:
            self.world.sleep(DEADLINE / 10)
            if (silence := silence + DEADLINE / 10) > DEADLINE:
                on_silence(StoreError("The store has not answered."), silence)

    def count_write(self, client: Process) -> None:
        if self.before_write:
            left, inject = self.before_write
            self.before_write = (left - 1, inject) if left > 1 else None
            if left == 1:
                inject(client)
                self.world.sleep(0)

    def wait(self, extra: float = 0.0) -> None:
        """Blocks for the latency of one request."""
        self.world.sleep(self.world.about(self.latency) + extra)

    def run(self, client: Process, work: Callable[[Store], T]) -> T:
        """Runs blocking code, and lets the rest of the world move before its first request and a few of the others."""
        self.wait()
        return work(Client(self, client, _PAUSES))


class Client:
    """The store as one process sees it. Requests take no time, except for up to `pauses` of them, chosen at random."""

    def __init__(self, storage: Storage, process: Process, pauses: int = 0) -> None:
        self._storage, self._process, self._pauses, self._has_asked = storage, process, pauses, False

    def __getattr__(self, method: str) -> Callable[..., Any]:
        return partial(self._request, method)

    def delete(self, *paths: str) -> None:
        """Each object takes a request, so a fault may come between any two."""
        for path in paths:
            self._request("delete", path)

    def _request(self, method: str, *arguments: Any) -> Any:
        if self._pauses and self._has_asked and self._storage.world.chance(0.3):
            self._pauses -= 1
            self._storage.wait()
        self._has_asked = True
        if method not in ("get", "list") and arguments[0].startswith(_SHARED) and self._process.name.startswith("c"):
            self._storage.count_write(self._process)
        return self._storage.request(self._process, method, *arguments)


class WorkerClient(Client):
    """Every request takes the store's latency, and a write from a host in `silent_to` never returns."""

    def _request(self, method: str, *arguments: Any) -> Any:
        self._storage.wait(self._storage.delays.get(self._process.name, 0.0))
        while method == "put" and self._process.host in self._storage.silent_to:
            self._storage.world.thread.wait()
        return self._storage.request(self._process, method, *arguments)
