"""A torch.distributed group that its members can walk away from at any moment.

Gloo's calls block and cannot be cancelled. So one thread makes them, and a second keeps the deadline and
wakes the first when the group ends. journal/abandoning-gloo.md has the experiments.
"""

import threading
import time
from collections import deque
from collections.abc import Callable
from concurrent.futures import Future
from contextlib import suppress
from dataclasses import dataclass
from datetime import timedelta

import torch
import torch.distributed as dist
from torch import Tensor

from unbroken.worker.gloo_port import GlooPort


class GroupFailed(Exception):
    """A member died, stalled or left, or the group was closed. Close it and form another."""


@dataclass(frozen=True)
class _Call:
    done: Future[None]
    deadline: float
    tensors: tuple[Tensor, ...] = ()


class _Rendezvous(dist.Store):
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
        self._backend: dist.ProcessGroupGloo | None = None
        self._formed = self._submit()
        threading.Thread(target=self._supervise, name="group", daemon=True).start()

    def learn(self, key: str, value: bytes) -> None:
        """Take in what another member published."""
        with self._changed:
            self._known[key] = value
            self._changed.notify_all()

    def formed(self) -> Future[None]:
        return self._formed

    def all_reduce(self, sums: Tensor, peaks: Tensor) -> Future[None]:
        """Replace `sums` with the members' sum and `peaks` with their maximum, after any earlier call."""
        return self._submit(sums, peaks)

    def close(self) -> None:
        """Fail what is unfinished and free everything, in the background."""
        self._end("it was closed")

    def _submit(self, *tensors: Tensor) -> Future[None]:
        done: Future[None] = Future()
        done.set_running_or_notify_cancel()
        with self._changed:
            if self._ended:
                done.set_exception(self._failure())
            else:
                self._calls.append(_Call(done, time.monotonic() + self._patience, tensors))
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
        if self._port:
            self._port.hang_up()
        self._backend = None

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

    def _call_backend(self, store: dist.Store) -> None:
        try:
            backend = self._backend = self._form(store)
            while self._advance():
                _reduce(backend, *self._calls[0].tensors)
        except Exception as error:
            self._end(str(error))

    def _advance(self) -> bool:
        """Report the oldest call as done and wait for another. False once the group has ended."""
        with self._changed:
            if self._ended:
                return False
            done = self._calls.popleft().done
        done.set_result(None)
        with self._changed:
            self._changed.wait_for(lambda: self._ended or self._calls)
            return not self._ended

    def _form(self, store: dist.Store) -> dist.ProcessGroupGloo:
        options = dist.ProcessGroupGloo._Options()
        options._devices = [dist.ProcessGroupGloo.create_device(hostname=self._address, lazy_init=False)]
        options._timeout = timedelta(seconds=self._patience)
        options._threads = 2
        backend = dist.ProcessGroupGloo(store, self._rank, self._size, options)
        if self._port:
            self._port.seal()
        return backend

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


def _reduce(backend: dist.ProcessGroupGloo, sums: Tensor, peaks: Tensor) -> None:
    works = [backend.allreduce(sums, dist.ReduceOp.SUM), backend.allreduce(peaks, dist.ReduceOp.MAX)]
    for work in works:
        work.wait()
