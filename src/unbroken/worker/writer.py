"""A worker's thread for the store. Training never waits for it.

Each upload needs the coordinator's permit. So none begins before the store has room, or for a save that was given up.
"""

import threading
import time
from collections import deque
from collections.abc import Callable, Mapping
from contextlib import suppress
from dataclasses import dataclass, field

from unbroken.errors import UnbrokenError, vital
from unbroken.exact.state import State
from unbroken.saves.logs import Evidence, evidence_log
from unbroken.saves.manifest import shard_prefix
from unbroken.saves.shards import Contents, serialise, write_shard
from unbroken.saves.store import Store, StoreError
from unbroken.saves.traces import StepTrace, write_trace
from unbroken.saves.watchdog import Watchdog
from unbroken.wire.messages import Permit, Shard, Turn, Writing
from unbroken.worker.heap import trim_after
from unbroken.worker.scratch import Scratch, Stored, free, read

_EVIDENCE_SECONDS = 5.0
_RETRY_SECONDS = 0.5


@dataclass
class _Copy:
    """Our share of one save."""

    turn: Turn
    step: int
    unwritten: list[tuple[Stored, Contents]] = field(default_factory=list)
    written: list[Shard] = field(default_factory=list)
    asked: int = 0
    granted: int = 0
    """The numbers of the last permit that we asked for, and of the last that came."""
    given_up: bool = False
    trouble: str = ""
    """It stands until a shard is written, since small writes may get through where large ones do not."""


class Writer:
    def __init__(self, store: Store, worker: str, tell: Callable[[Writing], None], deadline: float) -> None:
        self._store, self._worker, self._tell = store, worker, tell
        self.slack = 1.0
        """Above 1 in a run of hundreds of workers, which share one store and so must write less often."""
        self._log = evidence_log(store, worker)
        self._changed = threading.Condition()
        self._evidence: list[Evidence] = []
        self._traces: deque[StepTrace] = deque()
        self._next: _Copy | None = None
        """The latest copy, until the thread takes it up."""
        self._latest: _Copy | None = None
        self._closing = False
        self._scratch = Scratch(deadline / 2)
        self._deadline, self._watchdog = deadline, Watchdog(store, deadline, self._hangs)
        self._thread = threading.Thread(target=vital, args=(self._run,), name="writer", daemon=True)
        self._thread.start()

    def testify(self, evidence: Evidence) -> None:
        """Queues our own record of a step, for `unbroken verify`."""
        with self._changed:
            self._evidence.append(evidence)

    def keep_trace(self, trace: StepTrace) -> None:
        self._traces.append(trace)

    def save(self, turn: Turn, step: int, states: Mapping[str, State], room: int) -> None:
        """Copies the tensors before it returns. What does not fit in `room` bytes waits on the local disk."""
        if self._latest:  # First, so that its memory is free for the new copy.
            self.permit(Permit(self._latest.turn, 0, granted=False))
        copy = _Copy(turn, step)
        for data, contents in serialise(states):
            room -= 2 * len(data)  # Twice, to allow for the holes that lingering shards leave in the heap.
            copy.unwritten.append((data if room >= 0 else self._scratch.put(data), contents))
            del data  # Before the next is made.
        with self._changed:
            self._next = self._latest = copy
            self._changed.notify()

    def permit(self, permit: Permit) -> None:
        with self._changed:
            if (copy := self._latest) and copy.turn == permit.turn:
                copy.granted = max(copy.granted, permit.number)
                copy.given_up |= not permit.granted
                self._changed.notify()

    def make_room(self) -> None:
        """Moves what is still unwritten to the local disk, since its memory is needed for something else."""
        if copy := self._latest:
            with self._changed:
                freed = sum(len(data) for data, _ in copy.unwritten if isinstance(data, bytes))
                copy.unwritten[:] = [(self._scratch.put(data), contents) for data, contents in copy.unwritten]
            trim_after(freed)

    def close(self, patience: float) -> None:
        """Writes the last evidence, unless that takes too long."""
        with self._changed:
            self._closing = True
            self._changed.notify()
        self._thread.join(patience)

    def _run(self) -> None:
        closing = False
        while not closing:
            with self._changed:
                self._changed.wait_for(lambda: self._next or self._closing, _EVIDENCE_SECONDS * self.slack)
                copy, self._next, closing = self._next, None, self._closing
            self._watchdog.patience = self._deadline * self.slack
            if copy is not None:
                self._write(copy)
                while copy.unwritten:
                    self._drop_first(copy)
            with suppress(UnbrokenError):
                self._flush_evidence()

    def _write(self, copy: _Copy) -> None:
        """Tries until it succeeds, or the save is given up. Told of our trouble, others write our share."""
        while not (copy.given_up or self._closing):
            try:
                self._flush_evidence(always=True)  # Asking for a permit says that we have just written.
                while copy.unwritten and self._may_upload(copy):
                    self._upload_first(copy)
                if not copy.unwritten:
                    self._tell(Writing(copy.turn, tuple(copy.written)))
                    return
            except (UnbrokenError, OSError) as error:
                copy.trouble = str(error)
                self._tell(Writing(copy.turn, trouble=copy.trouble))
                time.sleep(_RETRY_SECONDS)
        if copy.given_up:  # So that our trouble with it, if any, keeps us out of no more saves.
            self._tell(Writing(copy.turn, ()))

    def _may_upload(self, copy: _Copy) -> bool:
        """False, too, if the wait is so long that more evidence is due."""
        copy.asked += 1
        self._tell(Writing(copy.turn, trouble=copy.trouble, asks=copy.asked))
        with self._changed:
            self._changed.wait_for(
                lambda: copy.granted == copy.asked or copy.given_up or self._closing, _EVIDENCE_SECONDS * self.slack
            )
            return copy.granted == copy.asked and not copy.given_up

    def _upload_first(self, copy: _Copy) -> None:
        self._tell(Writing(copy.turn, trouble=copy.trouble))
        data, contents = copy.unwritten[0]
        path = f"{shard_prefix(copy.step, copy.turn)}{self._worker}-{len(copy.written)}.safetensors"
        with self._watchdog.watching():
            copy.written.append(write_shard(self._store, path, read(data), contents))
        del data
        self._drop_first(copy)
        copy.trouble = ""

    def _drop_first(self, copy: _Copy) -> None:
        with self._changed:
            data, _ = copy.unwritten.pop(0)
        free(data)

    def _hangs(self, error: StoreError, _: float) -> None:
        """Whichever request it is, it holds up the latest save."""
        if copy := self._latest:
            self._tell(Writing(copy.turn, trouble=str(error), silent=True))

    def _flush_evidence(self, always: bool = False) -> None:
        with self._changed:
            entries, self._evidence = self._evidence, []
        for entry in entries:
            self._log.append(entry)
        with self._watchdog.watching():
            self._log.flush(always)
            while self._traces:
                write_trace(self._store, self._traces.popleft())
