"""A torch.distributed group that its members can walk away from at any moment.

Gloo's calls block and cannot be cancelled. So one thread makes them, and a second keeps the deadline and
wakes the first when the group ends. journal/abandoning-gloo.md has the experiments.
"""

import ctypes
import os
import secrets
import threading
import time
from collections import deque
from collections.abc import Callable
from concurrent.futures import Future
from contextlib import suppress
from dataclasses import dataclass
from datetime import timedelta
from typing import Any, NoReturn

import torch
from torch import Tensor
from torch._C._distributed_c10d import ProcessGroupGloo, ReduceOp, Store

from unbroken.worker.gloo_port import GlooPort, hang_up_dialling

_Gloo: Any = ProcessGroupGloo  # PyTorch's type stubs lack most of its methods.
_Start = Callable[[Any, timedelta], Any]
"""Begins a collective on a backend, with a timeout, and returns its work."""


class GroupFailed(Exception):
    """A member died, stalled or left, or the group was closed. Close it and form another."""


@dataclass(frozen=True)
class _Call:
    done: Future[None]
    deadline: float
    start: _Start | None = None


class _Rendezvous(Store):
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
    """`publish` and the futures' callbacks run on the group's threads. Any failure ends the group."""

    def __init__(
        self, rank: int, size: int, address: str, publish: Callable[[str, bytes], None], patience: float
    ) -> None:
        self._rank, self._size, self._address = rank, size, address
        self._publish, self._patience = publish, patience
        self._changed = threading.Condition()
        self._known: dict[str, bytes] = {}
        self._calls: deque[_Call] = deque()
        self._ended = ""
        self._port: GlooPort | None = None
        self._device: Any = None
        self._backend: Any = None
        self._formed = self._submit()
        _quieten()
        threading.Thread(target=self._supervise, name="group", daemon=True).start()

    def learn(self, key: str, value: bytes) -> None:
        """Take in what another member published."""
        with self._changed:
            self._known[key] = value
            self._changed.notify_all()

    def formed(self) -> Future[None]:
        return self._formed

    def all_reduce(self, sums: Tensor) -> Future[None]:
        """Replace `sums` with the members' sum, after any earlier call."""
        return self._submit(lambda backend, timeout: backend.allreduce([sums], ReduceOp.SUM, timeout))

    def all_to_all(self, taken: Tensor, takes: list[int], given: Tensor, gives: list[int]) -> Future[None]:
        """Send each member its slice of `given`, and fill `taken` with theirs. The lists are the slices' lengths."""
        return self._submit(lambda backend, timeout: backend.alltoall_base(taken, given, takes, gives, timeout))

    def close(self) -> None:
        """Fail what is unfinished and free everything, in the background."""
        self._end("it was closed")

    def _submit(self, start: _Start | None = None) -> Future[None]:
        done: Future[None] = Future()
        done.set_running_or_notify_cancel()
        with self._changed:
            if self._ended:
                done.set_exception(self._failure())
            else:
                self._calls.append(_Call(done, time.monotonic() + self._patience, start))
                self._changed.notify_all()
        return done

    def _end(self, why: str) -> None:
        with self._changed:
            self._ended = self._ended or why
            self._changed.notify_all()

    def _failure(self) -> GroupFailed:
        return GroupFailed(f"The group failed at member {self._rank} of {self._size}: {self._ended}")

    def _supervise(self) -> None:
        store = _Rendezvous(self._put, self._fetch)  # The backend does not keep its Python half alive.
        caller = threading.Thread(target=self._call_backend, args=(store,), name="group-calls", daemon=True)
        caller.start()
        self._await_end()
        while self._calls:
            self._calls.popleft().done.set_exception(self._failure())
        while caller.is_alive():
            self._wake_caller()
            caller.join(0.1)
        self._wake_caller()  # Gloo's own threads may still be waiting, and the destructor joins them.
        self._backend = self._device = None

    def _await_end(self) -> None:
        with self._changed:
            while not self._ended:
                left = self._calls[0].deadline - time.monotonic() if self._calls else None
                if left is not None and left <= 0:
                    self._end(f"the other members took more than {self._patience:g} s")
                else:
                    self._changed.wait(left)

    def _wake_caller(self) -> None:
        if self._backend is not None:
            # A receive that times out makes Gloo drop every connection, and fail whatever waits on them.
            for peer in set(range(self._size)) - {self._rank}:
                with suppress(RuntimeError):
                    self._backend.recv([torch.empty(1)], peer, 0).wait(timedelta(milliseconds=1))
        elif self._port:
            self._port.stand_in_for_peers()
            hang_up_dialling([GlooPort.parse(value) for value in list(self._known.values())])

    def _call_backend(self, store: Store) -> None:
        try:
            self._form(store)
            while start := self._advance():
                # Nothing but the timeout ends a wait for half a message.
                start(self._backend, timedelta(seconds=self._patience)).wait()
                del start
        except Exception as error:
            self._end(str(error))

    def _advance(self) -> _Start | None:
        """Report the oldest call as done and wait for the next. None at the end."""
        with self._changed:
            if self._ended:
                return None
            done = self._calls.popleft().done
        done.set_result(None)
        with self._changed:
            self._changed.wait_for(lambda: self._ended or self._calls)
            return None if self._ended else self._calls[0].start

    def _form(self, store: Store) -> None:
        self._device = _Gloo.create_device(hostname=self._address, lazy_init=False)
        options = _Gloo._Options()
        options._devices, options._threads = [self._device], 2
        # We keep the deadline. After a timeout of its own, Gloo hands a late connection to freed memory.
        options._timeout = timedelta(days=30)
        _skip_greetings(options)
        self._backend = _Gloo(store, self._rank, self._size, options)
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


def _skip_greetings(options: Any) -> None:
    """Gloo takes whoever sends 0, 1, 2... for a member. Use up the numbers that junk is likely to hold."""

    def give_up(*_: object) -> NoReturn:
        raise GroupFailed

    store = _Rendezvous(give_up, give_up)
    with suppress(GroupFailed):
        _Gloo(store, 0, 256 + secrets.randbelow(2048), options)


def _quieten() -> None:
    """Stop Gloo and PyTorch from printing failures to connect, which reach the caller as GroupFailed."""
    os.environ.setdefault("GLOO_DISABLE_CONNECTION_RETRIES", "1")
    if "TORCH_CPP_LOG_LEVEL" not in os.environ:  # PyTorch reads this only at import.
        with suppress(OSError, ValueError):
            ctypes.c_int.in_dll(ctypes.CDLL("libc10.so"), "FLAGS_caffe2_log_level").value = 3  # Fatal only.
