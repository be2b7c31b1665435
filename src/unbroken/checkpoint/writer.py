"""A worker's background thread for the store, so that training never waits for an upload.

Each upload needs a permit from the coordinator, so none starts before the store has room, or after an abort.
"""

from collections import deque
from collections.abc import Callable, Mapping
from contextlib import suppress
from dataclasses import dataclass, field
from functools import partial

from unbroken.checkpoint.manifest import shard_prefix
from unbroken.checkpoint.records.logs import Evidence, evidence_log
from unbroken.checkpoint.records.traces import StepTrace, write_trace
from unbroken.checkpoint.shards import Contents, encode, join, write_shard
from unbroken.checkpoint.spill import Payload, Spiller, free, read
from unbroken.checkpoint.store import Store, StoreError
from unbroken.checkpoint.store.base import Data, Unreadable
from unbroken.checkpoint.store.timeouts import ReadThreads, RepeatingStore, StoreWatchdog, request_seconds
from unbroken.comm.messages import Permit, SequenceNumber, Shard, Writing
from unbroken.comm.system import REAL_SYSTEM, System
from unbroken.device.interface import get_device
from unbroken.errors import UnbrokenError
from unbroken.numerics.state import State

_EVIDENCE_SECONDS = 5.0
_RETRY_SECONDS = 0.5
_ASK_AGAIN = 0.25
"""Deadlines between two requests for an attempt's first permit. Each shows that this host can still write."""


@dataclass
class _Share:
    """A copy of this worker's share of one checkpoint attempt, and the progress of its upload."""

    seq: SequenceNumber
    step: int
    unwritten: list[tuple[Payload, Contents]] = field(default_factory=list)
    written: list[Shard] = field(default_factory=list)
    asked: int = 0  # The number of the last permit that was requested.
    granted: int = 0  # The number of the last permit that arrived.
    aborted: bool = False
    unreadable: bool = False  # Whether a spilled shard was lost to a read error.
    trouble: str = ""
    """The last store error. Only writing a shard clears it, since small writes may succeed where large ones fail."""


class Writer:
    """Uploads a worker's shards, evidence and traces. It calls `report` with the progress of each checkpoint."""

    def __init__(
        self,
        store: Store,
        worker: str,
        report: Callable[[Writing], None],
        deadline: float,
        system: System = REAL_SYSTEM,
    ) -> None:
        self._store = RepeatingStore(store, request_seconds(deadline), self._report_silence, ReadThreads(system))
        self._worker, self._report, self._system = worker, report, system
        self.timeout_scale = 1.0  # Above 1 when hundreds of workers share the store, and so must write less often.
        self._log = evidence_log(self._store, worker)
        self._changed = system.Condition()
        self._evidence: list[Evidence] = []
        self._traces: deque[StepTrace] = deque()
        self._next: _Share | None = None  # The latest share, until the thread picks it up.
        self._latest: _Share | None = None
        self._to_try: SequenceNumber | None = None
        self._closing, self._tries = False, 0
        self._spiller, self._spill_readers = Spiller(deadline / 2), ReadThreads()
        self._deadline = deadline
        self._watchdog = StoreWatchdog(store, deadline, self._report_silence, ReadThreads(system))
        self._thread = system.start("writer", self._run, is_vital=True)

    def record_evidence(self, evidence: Evidence) -> None:
        """Queues this worker's record of a step, for `unbroken verify`."""
        with self._changed:
            self._evidence.append(evidence)

    def record_trace(self, trace: StepTrace) -> None:
        self._traces.append(trace)

    def save(self, seq: SequenceNumber, step: int, states: Mapping[str, State], room: int) -> None:
        """Copies the tensors, then uploads them in the background. What exceeds `room` bytes is spilled to disk."""
        if self._latest:  # Abort the previous attempt first, to free its memory for the new copy.
            self.permit(Permit(self._latest.seq, 0, granted=False))
        avoids_disk = self._latest and self._latest.unreadable  # Or a bad disk would spoil every attempt.
        share = _Share(seq, step)
        for parts, contents in encode(states):
            room -= 2 * sum(map(len, parts))  # Doubled, to allow for the heap fragmentation that waiting shards cause.
            share.unwritten.append((join(parts) if room >= 0 or avoids_disk else self._spiller.spill(parts), contents))
            del parts  # Free them before the next shard is built.
        with self._changed:
            self._next = self._latest = share
            self._changed.notify()

    def permit(self, permit: Permit) -> None:
        """Takes the coordinator's answer to a request for a permit. A refusal aborts the attempt."""
        with self._changed:
            if (share := self._latest) and share.seq == permit.seq:
                share.granted = max(share.granted, permit.number)
                share.aborted |= not permit.granted
                self._changed.notify()

    def try_store(self, seq: SequenceNumber) -> None:
        """Makes a small write, and reports if that succeeds."""
        with self._changed:
            self._to_try = seq
            self._changed.notify()

    def make_room(self) -> None:
        """Spills the unwritten shards to disk, because their memory is needed for something else."""
        if share := self._latest:
            get_device("cpu").release_memory(sum(self._spill(share, left) for left in range(len(share.unwritten))))

    def close(self, timeout: float) -> None:
        """Writes the remaining evidence, waiting at most `timeout` seconds."""
        with self._changed:
            self._closing = True
            self._changed.notify()
        self._thread.join(timeout)

    def _spill(self, share: _Share, left: int) -> int:
        """Spills the shard that has `left` more after it, unless it is uploaded by now. Returns its size.

        The disk may take long, so the lock is not held meanwhile: the network thread needs it for permits.
        """
        with self._changed:
            data, contents = share.unwritten[-1 - left] if left < len(share.unwritten) else (None, {})
        if not isinstance(data, Data):
            return 0
        spilled = self._spiller.spill([data])
        with self._changed:
            if left < len(share.unwritten):
                share.unwritten[-1 - left] = spilled, contents
                return len(data)
        free(spilled)
        return 0

    def _run(self) -> None:
        closing = False
        while not closing:
            with self._changed:
                seconds = _EVIDENCE_SECONDS * self.timeout_scale
                self._changed.wait_for(lambda: self._next or self._to_try or self._closing, seconds)
                share, self._next, closing = self._next, None, self._closing
                to_try, self._to_try = self._to_try, None
            self._watchdog.timeout = self._deadline * self.timeout_scale
            if share is not None:
                self._write(share)
                while share.unwritten:
                    self._drop_first(share)
            with suppress(UnbrokenError):
                self._flush_evidence(always=to_try is not None)
                if to_try is not None:
                    self._tries += 1
                    self._report(Writing(to_try, (), tries=self._tries))

    def _write(self, share: _Share) -> None:
        """Retries until the share is written or aborted. Errors are reported, so that peer replicas can take over."""
        while not (share.aborted or self._closing):
            try:
                self._flush_evidence(always=True)  # A request for a permit implies a successful write.
                while share.unwritten and self._may_upload(share):
                    self._upload_first(share)
                if not share.unwritten:
                    self._report(Writing(share.seq, tuple(share.written)))
                    return
            except Unreadable:
                share.unreadable = True
                self._report(Writing(share.seq, trouble="A shard that waited in its host's TMPDIR could not be read."))
                self._system.sleep(_RETRY_SECONDS)
                self._report(Writing(share.seq, ()))  # The attempt lacks shards, so the coordinator begins another.
                return
            except (UnbrokenError, OSError) as error:
                share.trouble = str(error)
                self._report(Writing(share.seq, trouble=share.trouble))
                self._system.sleep(_RETRY_SECONDS)
        if share.aborted:  # Clears any reported error, which would keep this worker out of later checkpoints.
            self._report(Writing(share.seq, ()))

    def _may_upload(self, share: _Share) -> bool:
        """Asks for a permit and waits. False if it is refused, or if evidence falls due before it arrives."""
        share.asked += 1
        self._report(Writing(share.seq, trouble=share.trouble, asks=share.asked))
        seconds = _EVIDENCE_SECONDS if share.granted else min(_EVIDENCE_SECONDS, _ASK_AGAIN * self._deadline)
        with self._changed:
            self._changed.wait_for(
                lambda: share.granted == share.asked or share.aborted or self._closing, seconds * self.timeout_scale
            )
            return share.granted == share.asked and not share.aborted

    def _upload_first(self, share: _Share) -> None:
        self._report(Writing(share.seq, trouble=share.trouble))
        data, contents = share.unwritten[0]
        path = f"{shard_prefix(share.step, share.seq)}{self._worker}-{len(share.written)}.safetensors"
        with self._watchdog.watching():
            share.written.append(write_shard(self._store, path, self._read(data), contents))
        del data
        self._drop_first(share)
        share.trouble = ""

    def _read(self, data: Payload) -> Data:
        if isinstance(data, Data):
            return data
        complaint = "A shard that waits in this host's TMPDIR cannot be read: that disk does not answer."
        return self._spill_readers.within(request_seconds(self._deadline), partial(read, data), complaint)

    def _drop_first(self, share: _Share) -> None:
        with self._changed:
            data, _ = share.unwritten.pop(0)
        free(data)

    def _report_silence(self, error: StoreError, _: float) -> None:
        """Any request that hangs holds up the latest checkpoint, so the silence is reported against that one."""
        if share := self._latest:
            self._report(Writing(share.seq, trouble=str(error), silent=True))

    def _flush_evidence(self, always: bool = False) -> None:
        with self._changed:
            entries, self._evidence = self._evidence, []
        for entry in entries:
            self._log.append(entry)
        with self._watchdog.watching():
            self._log.flush(always)
            while self._traces:
                write_trace(self._store, self._traces.popleft())
