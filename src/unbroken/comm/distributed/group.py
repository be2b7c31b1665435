"""A torch.distributed process group that its members can abandon at any moment.

Gloo's calls cannot be cancelled, and forming a group blocks. So one extra thread forms the group, and another unblocks
Gloo when the group ends. In between, only Gloo's two threads run. journal/abandoning-gloo.md has the experiments.
"""

import os
import secrets
import threading
import time
from collections.abc import Callable
from concurrent.futures import Future, InvalidStateError
from contextlib import suppress
from datetime import timedelta
from functools import partial
from typing import Any, NoReturn

import torch
from torch import Tensor
from torch.distributed import ProcessGroupGloo, Store  # type: ignore[attr-defined]

from unbroken import torch_private
from unbroken.comm.distributed.gloo_port import GlooPort, hang_up_dialling, is_stalled
from unbroken.comm.optional_work import NoThread, in_background

Gloo: Any = ProcessGroupGloo  # PyTorch's type stubs lack most of its methods.
_STALL, _MIN_STALL_SECONDS = 1 / 24, 3.0
"""The share of a group's timeout for which a packet may go unanswered. That is half a deadline."""


class GroupFailed(Exception):
    """A member died, stalled or left, or the group was closed. Close it and form another."""


class RendezvousStore(Store):
    def __init__(self, put: Callable[[str, bytes], None], fetch: Callable[[str], bytes]) -> None:
        super().__init__()
        self._put, self._fetch = put, fetch

    def set(self, key: str, value: bytes) -> None:  # type: ignore[override]
        self._put(key, value)

    def get(self, key: str) -> bytes:
        return self._fetch(key)

    def wait(self, keys: list[str], timeout: timedelta | None = None) -> None:
        for key in keys:
            self._fetch(key)


class Group:
    """One member's end of a process group. Any failure ends the group, as does a wait of `timeout` seconds.

    `publish` must pass its entry to the other members' `learn`. It and the futures' callbacks run on other threads.
    """

    def __init__(
        self, rank: int, size: int, address: str, publish: Callable[[str, bytes], None], timeout: float
    ) -> None:
        self._rank, self._size, self._address = rank, size, address
        self._publish, self._timeout = publish, timeout
        self._changed = threading.Condition()
        self._known: dict[str, bytes] = {}
        self._unfinished: set[Future[None]] = set()
        """The calls that Gloo has yet to return from, even if their futures have already failed."""
        self._ended = ""
        self._lingers = False
        """Whether the group has ended with calls unfinished. Whoever finishes the last one then frees it."""
        self._port: GlooPort | None = None
        self._options: Any = None
        self._backend: Any = None
        self._store = RendezvousStore(self._put, self._fetch)  # The backend does not keep its Python half alive.
        self._checked_at = 0.0
        """Or when the latest transfer began, if that is later."""
        self._formed = self._begin()
        self._began = time.monotonic()
        if not in_background("group-forming", self._form):
            self._finish(self._formed, NoThread())

    def learn(self, key: str, value: bytes) -> None:
        """Adds an entry that another member published to the rendezvous store."""
        with self._changed:
            self._known[key] = value
            self._changed.notify_all()

    def formed(self) -> Future[None]:
        return self._formed

    def check_timeout(self) -> None:
        """Call it regularly while waiting for `formed`. A timer would cost one more thread."""
        if not self._formed.done() and time.monotonic() - self._began > self._timeout:
            self._end(f"the other members took more than {self._timeout:g} s")

    def check_connections(self) -> None:
        """Call it regularly. Ends the group, and raises, if a transfer waits for a connection that moves nothing."""
        now, seconds = time.monotonic(), max(_STALL * self._timeout, _MIN_STALL_SECONDS)
        if self._ended or not self._is_sending or now - self._checked_at < seconds / 2:
            return
        self._checked_at = now
        if is_stalled([GlooPort.parse(value) for value in list(self._known.values())], seconds):
            self._end("its packets get no answer. Does the network drop large ones?")
            raise self._failure()
        self._probe()

    @property
    def _is_sending(self) -> bool:
        return self._formed.done() and bool(self._unfinished)

    def _probe(self) -> None:
        """Raises if a connection has ended. A collective notices that by itself."""

    def all_to_all(self, taken: Tensor, takes: list[int], given: Tensor, gives: list[int]) -> Future[None]:
        """Send each member its slice of `given`, and fill `taken` with theirs. The lists are the slices' lengths."""
        if (done := self._begin()) in self._unfinished:
            waiting = [(taken, given, takes, gives)]  # A future keeps its callbacks, and must not keep the tensors.
            self._formed.add_done_callback(lambda _: self._launch(waiting.pop(), done))
        return done

    def close(self) -> None:
        """Fail what is unfinished and free everything, in the background."""
        self._end("it was closed")

    def _begin(self) -> Future[None]:
        done: Future[None] = Future()
        done.set_running_or_notify_cancel()
        self._checked_at = time.monotonic()
        with self._changed:
            if self._ended:
                done.set_exception(self._failure())
            else:
                self._unfinished.add(done)
        return done

    def _launch(self, arguments: tuple[object, ...], done: Future[None]) -> None:
        if self._ended:
            return self._finish(done, self._failure())
        try:
            # Nothing but the timeout ends a wait for half a message.
            work = self._backend.alltoall_base(*arguments, timedelta(seconds=self._timeout)).get_future()
        except RuntimeError as error:
            return self._finish(done, error)
        work.add_done_callback(lambda outcome: self._finish(done, _error_in(outcome)))
        return None

    def _finish(self, done: Future[None], error: Exception | None) -> None:
        if error:
            self._end(str(error))
        else:
            with suppress(InvalidStateError):
                done.set_result(None)
        with self._changed:
            self._unfinished.remove(done)
            self._changed.notify_all()
            if self._lingers and not self._unfinished:
                in_background("group-ending", self._free)

    def _end(self, why: str) -> None:
        with self._changed:
            if self._ended:
                return
            self._ended, unfinished = why or "Gloo gave no reason", list(self._unfinished)
            self._changed.notify_all()
        if not in_background("group-ending", partial(self._clean_up, unfinished)):
            self._fail(unfinished)

    def _failure(self) -> GroupFailed:
        return GroupFailed(f"The group failed at member {self._rank} of {self._size}: {self._ended}")

    def _fail(self, unfinished: list[Future[None]]) -> None:
        for done in unfinished:
            with suppress(InvalidStateError):
                done.set_exception(self._failure())

    def _clean_up(self, unfinished: list[Future[None]]) -> None:
        self._fail(unfinished)
        while self._formed in self._unfinished:
            self._wake_gloo()
            with self._changed:
                self._changed.wait_for(lambda: self._formed not in self._unfinished, 0.1)
        if self._unfinished:
            self._wake_gloo()
        with self._changed:
            # A call that has sent half a message waits out `timeout`. No extra thread waits with it.
            self._lingers = not self._changed.wait_for(lambda: not self._unfinished, 0.1)
        if not self._lingers:
            self._free()

    def _free(self) -> None:
        """Must not run on one of Gloo's threads, since the backend's destructor joins those."""
        self._backend = self._options = None
        del self._store

    def _wake_gloo(self) -> None:
        if self._backend is not None:
            # A receive that times out makes Gloo drop every connection, and fail whatever waits on them.
            for peer in set(range(self._size)) - {self._rank}:
                with suppress(RuntimeError):
                    self._backend.recv([torch.empty(1)], peer, 0).wait(timedelta(milliseconds=1))
        elif self._port:
            self._port.stand_in_for_peers()
            hang_up_dialling([GlooPort.parse(value) for value in list(self._known.values())])

    def _form(self) -> None:
        failure = None
        try:
            self._connect()
        except Exception as error:
            failure = GroupFailed(str(error))  # Its traceback would keep the device alive.
        self._finish(self._formed, failure)

    def _connect(self) -> None:
        self._options = gloo_options(self._address, threads=1)
        self._backend = Gloo(self._store, self._rank, self._size, self._options)
        if self._port:
            self._port.seal()

    def _put(self, key: str, value: bytes) -> None:
        self._port = GlooPort.parse(value)
        self.learn(key, value)
        self._publish(key, value)

    def _fetch(self, key: str) -> bytes:
        with self._changed:
            self._changed.wait_for(lambda: self._ended or key in self._known)
            if self._ended:
                raise self._failure()
            return self._known[key]


def gloo_options(address: str, threads: int) -> Any:
    """Options with a new Gloo device, which listens on `address`, and with `threads` threads for collectives."""
    _quieten()
    device = Gloo.create_device(hostname=address, lazy_init=False)
    # `Group` has its own timeout. After one of Gloo's, a late connection would be handed to freed memory.
    options = torch_private.gloo_options(device, threads, timedelta(days=30))
    _skip_greetings(options)
    return options


def _error_in(outcome: Any) -> Exception | None:
    try:
        outcome.value()
    except RuntimeError as error:
        return GroupFailed(str(error))
    return None


def _skip_greetings(options: Any) -> None:
    """Gloo accepts as a member anyone who sends the next of 0, 1, 2... This skips the numbers that junk may contain."""

    def give_up(*_: object) -> NoReturn:
        raise GroupFailed

    store = RendezvousStore(give_up, give_up)
    with suppress(GroupFailed):
        Gloo(store, 0, 256 + secrets.randbelow(2048), options)


def _quieten() -> None:
    """Stop Gloo and PyTorch from printing failures to connect, which reach the caller as GroupFailed."""
    os.environ.setdefault("GLOO_DISABLE_CONNECTION_RETRIES", "1")
    if "TORCH_CPP_LOG_LEVEL" not in os.environ:  # PyTorch reads this only at import.
        torch_private.log_fatal_errors_only()
