"""worker/writer.py and saves/shards.py on symbolic state. Manifests and checksums are the real ones."""

from collections.abc import Callable, Mapping
from functools import partial

import msgspec

from tests.simulation.seating import Seating
from tests.simulation.store import Storage
from tests.simulation.symbols import State, tensor_name
from tests.simulation.world import DEADLINE, Activity, Process, Thread
from unbroken.errors import Damaged
from unbroken.exact.digests import digest
from unbroken.saves.catalogue import read_manifest, read_shard, saved_steps
from unbroken.saves.contract import Store, StoreError
from unbroken.saves.manifest import shard_prefix
from unbroken.wire import messages as m

_RETRY_SECONDS = 0.5


class Writer:
    def __init__(self, process: Process, storage: Storage, tell: Callable[[m.Writing], None]) -> None:
        self.tell = tell
        self._process, self._storage = process, storage
        self._next: tuple[m.Turn, m.Shard, bytes] | None = None
        self._permit: m.Permit | None = None
        self._thread = Thread(process, self._run())

    def save(
        self, turn: m.Turn, step: int, states: Mapping[str, State], seating: Seating, spared: tuple[str, ...]
    ) -> None:
        tensors: dict[str, dict[str, str]] = {}
        for place, (part, holders) in enumerate(seating.holders.items()):
            writers = [holder for holder in holders if holder not in spared]
            for index in (0, 1):
                if writers[(2 * place + index) % len(writers)] == self._process.name:
                    tensors.setdefault(part, {})[tensor_name(part, index)] = str(states[part][index])
        data = msgspec.json.encode(tensors)
        path = f"{shard_prefix(step, turn)}{self._process.name}-0.safetensors"
        self._next = (turn, m.Shard(path, len(data), digest(data), tensors), data)
        self._thread.wake()

    def permit(self, permit: m.Permit) -> None:
        self._permit = permit
        self._thread.wake()

    def write(self, turn: m.Turn, shard: m.Shard, data: bytes) -> Activity[None]:
        asked, trouble, process = 0, "", self._process
        while not (self._next or self._is_refused(turn)):
            try:
                yield from self._put(turn, f"evidence/{process.name}", b"")
                if shard.tensors:
                    if not (yield from self._may_upload(turn, asked := asked + 1, trouble)):
                        continue
                    self.tell(m.Writing(turn, trouble=trouble))
                    self._storage.uploads[shard.path] = process
                    yield from self._put(turn, shard.path, data)
                return self.tell(m.Writing(turn, (shard,) if shard.tensors else ()))
            except StoreError as error:
                self.tell(m.Writing(turn, trouble=(trouble := str(error))))
                yield _RETRY_SECONDS
            finally:
                self._storage.uploads.pop(shard.path, None)
        return self.tell(m.Writing(turn, ()))

    def _put(self, turn: m.Turn, path: str, data: bytes) -> Activity[None]:
        yield self._storage.delay()
        yield from self._storage.hang(self._process, partial(self._hangs, turn))
        self._storage.request(self._process, "put", path, data)

    def _may_upload(self, turn: m.Turn, number: int, trouble: str) -> Activity[bool]:
        world, granted = self._process.world, m.Permit(turn, number, granted=True)
        self.tell(m.Writing(turn, trouble=trouble, asks=number))
        until = world.now + DEADLINE
        world.after(DEADLINE, self._process, self._thread.wake)
        while not (self._permit == granted or self._next or self._is_refused(turn) or world.now >= until):
            yield None
        return self._permit == granted and not self._next

    def _is_refused(self, turn: m.Turn) -> bool:
        return self._permit is not None and self._permit.turn == turn and not self._permit.granted

    def _hangs(self, turn: m.Turn, error: StoreError, _: float) -> None:
        self.tell(m.Writing(self._next[0] if self._next else turn, trouble=str(error), silent=True))

    def _run(self) -> Activity[None]:
        while True:
            copy, self._next = self._next, None
            if copy:
                yield from self.write(*copy)
            else:
                yield None


def read_parts(step: int, parts: list[str], store: Store) -> dict[str, State]:
    tensors: dict[str, str] = {}
    try:
        for shard in read_manifest(store, step).shards:
            if not shard.tensors.keys().isdisjoint(parts):
                for named in msgspec.json.decode(read_shard(store, shard)).values():
                    tensors |= named
    except Damaged:
        if max(saved_steps(store), default=0) > step:
            raise StoreError(f"The save of step {step} was replaced while it was read.") from None
        raise
    return {part: (int(tensors[tensor_name(part, 0)]), int(tensors[tensor_name(part, 1)])) for part in parts}
