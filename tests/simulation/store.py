"""A store in memory that is slow, goes away, and fails writes that did happen."""

from collections.abc import Callable
from typing import Any, TypeVar

from tests.simulation.network import Network
from tests.simulation.world import DEADLINE, Activity, Process, World
from unbroken.saves.contract import Store, StoreError

T = TypeVar("T")
_INTERRUPTIONS = 4


class Files:
    """The store itself, which never fails."""

    def __init__(self) -> None:
        self.data: dict[str, bytes] = {}
        self.changed: Callable[[str], None] = lambda path: None

    def get(self, path: str, limit: int | None = None) -> bytes | None:
        return self.data.get(path)

    def put(self, path: str, data: bytes) -> None:
        self.data[path] = data
        self.changed(path)

    def create(self, path: str, data: bytes) -> bool:
        if absent := path not in self.data:
            self.put(path, data)
        return absent

    def delete(self, path: str) -> None:
        if self.data.pop(path, None) is not None:
            self.changed(path)

    def list(self, prefix: str) -> list[str]:
        folder = prefix + "/"
        return sorted([path for path in self.data if path.startswith(folder)])


class Storage(Process):
    def __init__(self, world: World, network: Network) -> None:
        super().__init__(world, "store", "store")
        self.files = Files()
        self.latency = 0.01
        self.failures = 0.0
        """The share of requests that fail."""
        self.silent_to: set[str] = set()
        """The hosts whose writes hang for good."""
        self.uploads: dict[str, Process] = {}
        """The shards that are on their way, and from whom."""
        self.deletes = True
        self.holds_a_seal = False
        self.delayed: list[Callable[[], object]] = []
        """Work that goes on at the worst moment, which is just after a delete."""
        self._network = network

    def request(self, client: Process, method: str, *arguments: Any) -> Any:
        if not self._network.reaches(client, self):
            raise StoreError("The store is away.")
        if method == "delete" and not self.deletes:
            raise StoreError("The store refuses to delete.")
        fails = self.failures and self.world.chance(self.failures)
        if fails and self.world.chance(0.5):
            raise StoreError("The store refused.")
        answer = getattr(self.files, method)(*arguments)
        while method == "delete" and self.delayed:
            self.world.after(0, None, self.delayed.pop())
        writes = method not in ("get", "list")
        if writes:
            self.world.say(client.name, f"store: {method} {arguments[0]}")
        if fails or not self._network.reaches(self, client):
            self.world.paths["write failed after happening"] += writes
            raise StoreError("The store's answer was lost.")
        return answer

    def hang(self, client: Process, bark: Callable[[StoreError, float], None]) -> Activity[None]:
        """A write's wait under saves/watchdog.py, which says nothing while the store is only slow."""
        silence = 0.0
        while client.host in self.silent_to:
            yield DEADLINE / 10
            if (silence := silence + DEADLINE / 10) > DEADLINE:
                bark(StoreError("The store has not answered."), silence)

    def delay(self) -> float:
        return self.world.about(self.latency)

    def run(self, client: Process, work: Callable[[Store], T]) -> Activity[T]:
        """Runs ordinary blocking code, and lets the rest of the world move between its requests.

        There is no thread to suspend, so the code is stopped by an exception and later run again from its start,
        with the answers that it has had so far.
        """
        answers: list[Any] = []
        for _ in range(_INTERRUPTIONS):
            yield self.delay()
            try:
                return work(Client(self, client, answers, interruptible=True))
            except _Interrupted:
                pass
        return work(Client(self, client, answers))


class _Interrupted(BaseException):
    pass


class Client:
    """The store as one process sees it."""

    def __init__(
        self, storage: Storage, process: Process, answers: list[Any] | None = None, interruptible: bool = False
    ) -> None:
        self._storage, self._process, self._interruptible = storage, process, interruptible
        self._answers = [] if answers is None else answers
        self._known, self._asked = len(self._answers), 0

    def __getattr__(self, method: str) -> Callable[..., Any]:
        return lambda *arguments: self._ask(method, arguments)

    def _ask(self, method: str, arguments: tuple[Any, ...]) -> Any:
        if self._asked == len(self._answers):
            if self._interruptible and self._asked > self._known and self._storage.world.chance(0.3):
                raise _Interrupted
            self._answers.append(self._storage.request(self._process, method, *arguments))
        self._asked += 1
        return self._answers[self._asked - 1]
