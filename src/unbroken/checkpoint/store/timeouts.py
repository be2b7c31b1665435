"""Tells a store that hangs from one that is only slow, and gets past a request that hangs while others are answered.

A store says nothing about a write until the write ends, and a hung mount has no timeout at all. So while a request is
outstanding, a watchdog probes the store with small reads. And a request that is late is sent again.
"""

import threading
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import Future
from contextlib import ExitStack, contextmanager, suppress
from functools import partial
from typing import Generic, NoReturn, TypeVar

from unbroken.checkpoint.store.base import Data, Denied, NoHardLinks, Store, StoreError
from unbroken.comm.optional_work import NoThread, Work, begin, in_background
from unbroken.comm.system import REAL_SYSTEM, System
from unbroken.comm.timings import silence_limit
from unbroken.errors import UnbrokenError
from unbroken.retrying import keep_trying

T = TypeVar("T")

START_DEADLINES = 12
"""How many deadlines a starting host waits for the store, or for etcd."""
MAX_READS = 32
_SPARSE_SECONDS = 30.0
"""The time between two further requests, once `MAX_READS` in a row have hung. It grows with their number."""
_POLL_SECONDS = 0.02
# As fractions of the watchdog's timeout.
_CHECK_INTERVAL = 0.1
_FIRST_PROBE = 0.3  # The silence before the first probe.
_PROBE_INTERVAL = 0.15  # A hung probe may stay hung after the network is back, so more probes follow it.
# The time limit of one request.
_BYTES_PER_SECOND = 1 << 20
_MARGIN = 3  # It is at least this many times what such requests have recently taken.
_OVERDUE = 4  # After this many limits, the request and its first two repeats have all had their time.
_RACE_PIECES = 3  # A repeat must be twice as fast as a read that gets on, while that read gets so many pieces.


def request_seconds(deadline: float) -> float:
    """How long a small request may take before it is sent again."""
    return max(2 * deadline, 5.0)


class ReadThreads:
    """Runs requests that may never return on daemon threads. Those cannot be killed, so few start while all hang.

    A ThreadPoolExecutor would not do, because Python waits for its threads before it exits.
    """

    def __init__(self, system: System = REAL_SYSTEM) -> None:
        self.system = system
        self.slowness: dict[tuple[str, bool], float] = {}
        """The factor by which time limits are raised, for each kind of request and for whether it is large."""
        self.latency = 0.0
        """The seconds that a watchdog has lately seen a small request take."""
        self.may_race = threading.Lock()
        """Held while a request that makes progress has a repeat. More would only take a thin link from each other."""
        self._unanswered: dict[str, tuple[int, float]] = {}
        """For each subject, and under "" for all: the requests since the last answer, and when the latest began."""

    def start(self, request: Callable[[], T], subject: str = "", or_here: bool = False) -> Work[T] | None:
        """Starts `request`. Returns None and starts nothing if too many have hung since the last one returned.

        Those of one `subject` also count by themselves, since one file can hang for good while others are answered.
        `or_here` is as for `begin`.
        """
        now, counts = self.system.monotonic(), {key: self._unanswered.get(key, (0, 0.0)) for key in ("", subject)}
        if any(n >= MAX_READS and now - last < _SPARSE_SECONDS * (n / MAX_READS) ** 2 for n, last in counts.values()):
            return None
        self._unanswered.update({key: (n + 1, now) for key, (n, _) in counts.items()})
        unstarted = [request]

        def forget() -> None:
            for key in counts:
                self._unanswered.pop(key, None)

        def run(_: object) -> T:
            try:
                return unstarted.pop()()  # So that its data is freed before the caller goes on.
            finally:
                forget()

        answer = begin("request", run, self.system, or_here=or_here)
        if answer.done() and isinstance(answer.exception(), NoThread):
            forget()
            return None
        return answer


class StoreWatchdog:
    """Calls `on_silence` repeatedly, with the seconds of silence, while the store is silent beyond `timeout`.

    A store that has lately answered slowly gets its `silence_limit`.
    """

    def __init__(
        self,
        store: Store,
        timeout: float,
        on_silence: Callable[[StoreError, float], None],
        readers: ReadThreads | None = None,
    ) -> None:
        self.timeout = timeout
        self._store, self._on_silence = store, on_silence
        self._waiting, self._heard = False, 0.0
        self._readers = readers = readers or ReadThreads()
        self._closed, self._clock = readers.system.Event(), readers.system.monotonic
        in_background("watchdog", self._run, readers.system)  # Without it, requests are still given up by their age.

    @contextmanager
    def watching(self) -> Iterator[None]:
        """Wraps one thread's requests to the store. If they fail, the silence carries over into the retry."""
        if not self._waiting:
            self._heard = self._clock()
            self._waiting = True
        began = self._clock()
        yield
        self._waiting = False
        self._readers.latency = min(self._readers.latency, self._clock() - began)

    def close(self) -> None:
        self._closed.set()

    def _run(self) -> None:
        probed, now = 0.0, self._clock()
        while not self._closed.wait(_CHECK_INTERVAL * self.timeout):
            before, now = now, self._clock()
            if now - before > _FIRST_PROBE * self.timeout:  # This process was frozen, not the store.
                self._heard = now
            silence = now - self._heard if self._waiting else 0.0
            due = silence > _FIRST_PROBE * self.timeout and now - probed > _PROBE_INTERVAL * self.timeout
            if due and self._readers.start(self._probe):
                probed = now
            if silence > max(self.timeout, silence_limit(self._readers.latency)):
                error = StoreError(f"The store has not answered for {silence:.0f} s; check it, and the network to it.")
                self._on_silence(error, silence)

    def _probe(self) -> None:
        with suppress(UnbrokenError):
            began = self._clock()
            self._store.get("absent")
            self._heard = self._clock()
            # A probe that has sat out an outage says little, so the limit at most doubles.
            latency = self._readers.latency
            self._readers.latency = min(self._heard - began, max(2 * latency, self.timeout / 2))


def give_up(error: StoreError, _: float) -> NoReturn:
    raise error


def _best_answer(copies: Iterable[Work[T]]) -> Work[T] | None:
    return min((copy for copy in copies if copy.done()), key=lambda copy: bool(copy.exception()), default=None)


class _Race(Generic[T]):
    """A read that gets on, and its repeat. If the repeat is not much faster, the two only share a thin link."""

    def __init__(self, first: Work[T], repeat: Work[T]) -> None:
        self._first, self._repeat, self._head_start = first, repeat, first.pieces
        self._is_lost = False

    def judge(self) -> None:
        gained = self._first.pieces - self._head_start
        if gained >= _RACE_PIECES and self._repeat.pieces < 2 * gained:
            self._is_lost = True
            self._repeat.give_up()

    def has_cancelled(self, copy: Future[T]) -> bool:
        return self._is_lost and copy is self._repeat


class RepeatingStore:
    """Wraps a store so that a request which is late is sent again, each time after twice as long.

    The first success counts, so a slow store loses no work. The other copies may still arrive at any time, as when a
    gateway repeats a request, which the `Store` interface allows for. If the repeats are late too, `on_overdue` is
    called again and again, with the seconds waited. It may raise, to end the wait.

    A request that reports progress is never overdue. When the wait ends, such reads are cancelled.
    """

    def __init__(
        self,
        store: Store,
        seconds: float,
        on_overdue: Callable[[StoreError, float], None] = give_up,
        threads: ReadThreads | None = None,
    ) -> None:
        """`seconds` is the time limit of a small request."""
        self._store, self._seconds, self._on_overdue = store, seconds, on_overdue
        self._threads, self._poll_seconds = threads or ReadThreads(), seconds / 20

    def get(self, path: str, limit: int | None = None) -> bytes | None:
        size = limit if limit and path.endswith(".safetensors") else 0  # Other files are far below their limits.
        return self.ask("read", path, partial(self._store.get, path, limit), size)[0]

    def get_part(self, path: str, size: int, start: int, stop: int) -> bytes | None:
        return self.ask("read", path, partial(self._store.get_part, path, size, start, stop), stop - start)[0]

    def put(self, path: str, data: Data) -> bool | None:
        answer, repeated = self.ask("write", path, partial(self._store.put, path, data), len(data))
        return repeated or answer

    def create(self, path: str, data: bytes) -> bool:
        return self.ask("write", path, partial(self._store.create, path, data), len(data))[0]

    def delete(self, path: str, *more: str) -> None:
        self.ask("delete", path, partial(self._store.delete, path, *more))

    def ask(self, verb: str, path: str, request: Callable[[], T], size: int = 0) -> tuple[T, bool]:
        """Returns the first answer to a `request` that moves `size` bytes, and whether it was repeated."""
        with ExitStack() as at_the_end:
            return self._ask(verb, path, request, size, at_the_end)

    def _ask(self, verb: str, path: str, request: Callable[[], T], size: int, at_the_end: ExitStack) -> tuple[T, bool]:
        threads, kind = self._threads, (verb, size > _BYTES_PER_SECOND)
        usual, slowness = self._seconds + size / _BYTES_PER_SECOND, threads.slowness.get(kind, 1.0)
        limit, done = usual * slowness, threads.system.Event()
        sent: dict[Work[T], float] = {}
        waited = due = 0.0  # Counted in polls, so that a freeze of this process is not held against the store.
        pieces, progressed = 0, 0.0
        race: _Race[T] | None = None

        def take(copy: Future[T]) -> None:
            # An error waits for the other copies, which may be its cause, as when they take the last room.
            if (is_wanted(copy) and not copy.exception()) or all(other.done() for other in list(sent)):
                done.set()

        def is_wanted(copy: Future[T]) -> bool:
            return not (race and race.has_cancelled(copy))

        def may_race() -> bool:
            """One connection may trickle by itself, so even a read that gets on may have one repeat.

            An upload has none, since it could not be cancelled if the link is what is slow.
            """
            if verb != "read" or len(sent) > 1 or not threads.may_race.acquire(blocking=False):
                return False
            at_the_end.callback(threads.may_race.release)
            return True

        while True:
            gets_on = pieces and waited - progressed <= limit
            is_due = waited >= due and (not gets_on or may_race())
            if is_due and (copy := threads.start(request, f"{verb} {path}", or_here=not sent)):
                race = _Race(next(iter(sent)), copy) if gets_on else race
                sent[copy], due = waited, max(limit, 2 * waited)
                at_the_end.callback(copy.give_up)
                copy.add_done_callback(take)
            if done.wait(self._poll_seconds):
                break
            waited += self._poll_seconds
            self._while_waiting()
            if (so_far := sum(copy.pieces for copy in sent)) > pieces:
                pieces, progressed = so_far, waited
            if race:
                race.judge()
            if waited - progressed > _OVERDUE * limit:
                threads.slowness[kind] = 2 * slowness  # So a caller that gives up gets through a slow store at last.
                if answer := _best_answer(filter(is_wanted, sent)):
                    sent.clear()
                    return answer.result(), True
                message = f"The store has not answered a request to {verb} {path} for {waited:.0f} s, nor its repeats."
                self._on_overdue(StoreError(message), waited)
        answer = _best_answer(filter(is_wanted, sent)) or _best_answer(sent)
        assert answer
        threads.slowness[kind] = max(1.0, _MARGIN * (waited - sent[answer]) / usual, slowness / 2)
        repeated = len(sent) > 1
        sent.clear()  # Each copy refers to it through `take`, and that cycle would keep the answers in memory.
        return answer.result(), repeated

    def _while_waiting(self) -> None:
        pass

    def list(self, prefix: str) -> list[str]:
        return self.ask("list", prefix or ".", partial(self._store.list, prefix))[0]


class CancellableStore(RepeatingStore):
    """Also gives up after `timeout` seconds in which the store answers nothing, or when `check_cancelled` raises.

    Make one for each task. A process's tasks must share their `readers`, or each would leave more threads hanging.
    """

    def __init__(
        self, store: Store, readers: ReadThreads, timeout: float, check_cancelled: Callable[[], None] = lambda: None
    ) -> None:
        super().__init__(store, timeout, give_up, readers)
        self._poll_seconds, self._check_cancelled = _POLL_SECONDS, check_cancelled
        self._silence: StoreError | None = None
        self._watchdog = StoreWatchdog(store, timeout, self._note_silence, readers)

    def ask(self, verb: str, path: str, request: Callable[[], T], size: int = 0) -> tuple[T, bool]:
        with self._watchdog.watching():
            return super().ask(verb, path, request, size)

    def close(self) -> None:
        self._watchdog.close()

    def _note_silence(self, error: StoreError, _: float) -> None:
        self.close()
        self._silence = error

    def _while_waiting(self) -> None:
        self._check_cancelled()
        if self._silence:
            raise self._silence


class PatientStore(RepeatingStore):
    """Also repeats a request that fails, for up to `seconds`. It is for a command that has nothing else to do."""

    def __init__(self, store: Store, seconds: float, warn: Callable[[str], None]) -> None:
        super().__init__(store, 2 * request_seconds(0))
        self._retry_seconds, self._warn = seconds, warn

    def ask(self, verb: str, path: str, request: Callable[[], T], size: int = 0) -> tuple[T, bool]:
        errors: list[Exception] = []

        def may_pass(error: Exception) -> bool:
            errors[:] = [error]
            return isinstance(error, StoreError) and not isinstance(error, Denied | NoHardLinks)

        once = partial(super().ask, verb, path, request, size)
        answer, repeated = keep_trying(once, may_pass, self._retry_seconds, self._warn)
        return answer, repeated or bool(errors)


def for_host(store: Store, deadline: float = 0.0) -> RepeatingStore:
    """The store as a host's own processes use it. They are patient, since a host that gives up may have to exit."""
    return RepeatingStore(store, 2 * request_seconds(deadline))
