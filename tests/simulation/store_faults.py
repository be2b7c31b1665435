"""Faults of a store that cannot be taken at its word: stale listings, late writes, and a late mount."""

from collections.abc import Callable
from functools import cache
from typing import TYPE_CHECKING, Any

from greenlet import getcurrent

from tests.simulation.world import DEADLINE, Process, Violation, World
from unbroken.agent.joining.last_entry import LastEntry, Memory
from unbroken.checkpoint.store import StoreError
from unbroken.comm.etcd import Entry

if TYPE_CHECKING:
    from tests.simulation.store import Files

_WRITES = ("put", "create", "delete")
LATE_PATHS = ("manifest", "ledger/0", "history/", "ledger/", "ledger/snapshot", "")
"""A late write is the coordinator's next one to a path that contains one of these."""
HUNG_KINDS = (
    *(("put", path) for path in (".safetensors", ".safetensors", "evidence/", "history/", "ledger/", "ledger/")),
    *(("create", "manifest"), ("create", "ledger/"), ("delete", "saves/"), ("delete", ""), ("list", "")),
    *(("get", "manifest"), ("get", "history/")),
)
"""A hung request is the next one with such a method, and a path that contains such a part."""


class StoreFaults:
    """Stands between the requests and the `Files`. It draws no random number until a fault is armed."""

    def __init__(self, world: World, files: "Files") -> None:
        self.stale_since: float | None = None
        """Listings lack the files that other hosts have created since this time."""
        self.was_stale = False
        """Whether a listing has been short since the latest checkpoint attempt asked for a clean-up."""
        self.late: list[tuple[str, Callable[[Callable[[], None]], None]]] = []
        """For each write that is to be late: part of its path, and what schedules its arrival."""
        self.before_write: list[tuple[int, Callable[[Process], None]]] = []
        """For each fault that waits for a coordinator's write: how many writes it lets pass, and the fault."""
        self.hanging: list[tuple[str, str]] = []
        """For each request that is to hang: its method, and part of its path."""
        self._world, self._files = world, files
        self._created: dict[str, tuple[float, str]] = {}

    def serve(self, client: Process, method: str, *arguments: Any) -> Any:
        path = arguments[0]
        hang = next((hang for hang in self.hanging if hang[0] == method and hang[1] in path), None)
        if hang and getcurrent() is not self._world.loop:  # Only a thread can wait.
            self.hanging.remove(hang)
            self._hang(client, method, *arguments)
        if method in _WRITES and client.name.startswith("c"):
            self._interrupt(client)
            if late := next((late for late in self.late if late[0] in path), None):
                self.late.remove(late)
                return self._write_late(client, late[1], method, *arguments)
        if method in _WRITES and path not in self._files.data:
            self._created[path] = self._world.now, client.host
        answer = getattr(self._files, method)(*arguments)
        return self._stale(answer, client.host) if method == "list" and self.stale_since is not None else answer

    def _hang(self, client: Process, method: str, *arguments: Any) -> None:
        """The request never returns, and may have had its effect. Or it goes on when it has long been repeated."""
        world = self._world
        world.note(client.name, "a request hung", f"{method} {arguments[0]}")
        if world.chance(0.5):
            world.sleep(world.random.uniform(1, 6) * DEADLINE)
            return world.note(client.name, "a hung request went on", f"{method} {arguments[0]}")
        if world.chance(0.3):
            self.serve(client, method, *arguments)
        while True:
            world.thread.wait()

    def _interrupt(self, client: Process) -> None:
        due = [inject for left, inject in self.before_write if not left]
        self.before_write = [(left - 1, inject) for left, inject in self.before_write if left]
        for inject in due:
            inject(client)
            self._world.sleep(0)

    def _write_late(self, client: Process, schedule: Callable[..., None], method: str, *arguments: Any) -> Any:
        """A gateway times out, and keeps the request. The store's client either gives up or repeats it."""

        def arrive() -> None:
            self._world.note("store", "a write arrived late", f"{method} {arguments[0]}")
            getattr(self._files, method)(*arguments)

        schedule(arrive)
        if self._world.chance(0.5):
            raise StoreError("The gateway timed out.")
        answer = self.serve(client, method, *arguments)
        return True if method == "put" else answer

    def _stale(self, paths: list[str], host: str) -> list[str]:
        created = ((path, *self._created.get(path, (0, host))) for path in paths)
        shown = [path for path, time, creator in created if time <= self.stale_since or creator == host]
        self._world.paths["a listing was short"] += len(shown) < len(paths)
        self.was_stale |= len(shown) < len(paths)
        return shown


class _LastingEntries:
    """The part of etcd that a `Memory` uses."""

    endpoints = "simulated"

    def __init__(self) -> None:
        self._entries: dict[str, Entry] = {}

    def get(self, key: str) -> Entry | None:
        return self._entries.get(key)

    def under(self, prefix: str) -> list[Entry]:
        return [entry for key, entry in self._entries.items() if key.startswith(prefix)]

    def swap(self, key: str, revision: int, value: bytes) -> bool:
        self._entries[key] = Entry(key, value, revision + 1)
        return True


@cache
def _memory() -> Memory:
    """As the run's first host left it. Deriving its keys is slow."""
    memory = Memory(_LastingEntries(), "token", "/run")
    memory.record_launch(LastEntry("the run"))
    return memory


def start_without_mount(mount_point: "Files") -> None:
    """Makes the real agent's check on a host that has only an empty directory. The host must not get past it."""
    try:
        _memory().check(mount_point, may_join=True)
    except StoreError:
        return
    raise Violation("second run", "a host whose mount is late would begin a run on its own disk")
