"""The order of work on a GPU: marks in its stream, copies to and from pinned memory, and the waits for them.

All arithmetic is on the default stream. Sends and checkpoints each have another, so that they run beside it.
"""

from collections import deque
from collections.abc import Callable, Sequence
from concurrent import futures
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import cache, cached_property
from typing import Any

import torch
from torch import Tensor

from unbroken.device.cuda.pinned import PinnedMemory
from unbroken.device.host import bytes_of
from unbroken.device.interface import Mark, Snapshot
from unbroken.device.later import Later
from unbroken.errors import vital
from unbroken.torch_private import tree_map_only

_MOST_MARKS = 8192
"""More than can be ahead of the GPU, whose queue is limited."""
_WAKE_SECONDS = 0.05


class Streams:
    def __init__(self, runtime: Any, raise_if_at_fault: Callable[[BaseException], None]) -> None:
        """`runtime` is `torch.cuda`. The other argument is the `Device`'s method."""
        self._runtime, self._raise_if_at_fault = runtime, raise_if_at_fault
        self._unreached: deque[Mark] = deque(maxlen=_MOST_MARKS)
        self._awaited: tuple[Mark, float] = None, 0.0
        """The first mark that the GPU has not reached, and since when it has been the first."""

    def mark(self) -> Mark:
        event = self._runtime.Event(enable_timing=True)
        event.record()
        self._unreached.append(event)
        return event

    def stalled_seconds(self, now: float) -> float:
        """See `Device.stalled_seconds`."""
        with suppress(IndexError, RuntimeError):  # No work is queued, or the training thread will meet the error too.
            while (first := self._unreached[0]).query():
                self._unreached.popleft()
            if first is not self._awaited[0]:
                self._awaited = first, now
            return now - self._awaited[1]
        return 0.0

    def read_later(self, values: Sequence[Any]) -> Later[list[Any]]:
        """See `Device.read_later`."""
        copies, copied = tree_map_only(Tensor, _begin_copy_to_host, list(values)), self.mark()

        @cache
        def read() -> list[Any]:
            copied.synchronize()
            return list(copies)

        return read

    def when_done(self, work: Callable[[], None]) -> None:
        """See `Device.when_done`."""
        done = self.mark()

        def wait_and_work() -> None:
            try:
                done.synchronize()
                with self._runtime.stream(self._sending_stream):
                    work()
            except RuntimeError as error:
                self._raise_if_at_fault(error)
                raise

        self._sender.submit(vital, wait_and_work)

    def prepare_snapshots(self, size: int) -> None:
        """See `Device.prepare_snapshots`."""
        self._saver.submit(self._pinned.pin, size)

    def snapshot(self, files: Sequence[Sequence[bytes | Tensor]]) -> Snapshot | None:
        """See `Device.snapshot`."""
        parts = [list(map(_as_bytes, file)) for file in files]
        if not (targets := self._pinned.take([sum(map(len, own)) for own in parts])):
            return None
        copied = self._saver.submit(self._copy_to_pinned, [place for place, _ in targets], parts, self.mark())

        def wait() -> None:
            while not futures.wait([copied], _WAKE_SECONDS).done:  # A thread that never wakes up counts as stalled.
                pass
            copied.result()

        return Snapshot([array.data for _, array in targets], wait)

    def _copy_to_pinned(self, places: list[range], files: list[list[Tensor]], ready: Mark) -> None:
        """It holds the parts until the end, so that the allocator cannot give a temporary to the other stream."""
        self._pinned.pin(places[-1].stop)
        self._saving_stream.wait_event(ready)
        with self._runtime.stream(self._saving_stream):
            for place, parts in zip(places, files, strict=True):
                start = place.start
                for part in parts:
                    for target, source in self._pinned.pieces(start, part):
                        target.copy_(source, non_blocking=True)
                    start += len(part)
            self.mark().synchronize()

    @cached_property
    def _pinned(self) -> PinnedMemory:
        return PinnedMemory(self._runtime)

    @cached_property
    def _saver(self) -> ThreadPoolExecutor:
        return ThreadPoolExecutor(1, "snapshots")

    @cached_property
    def _sender(self) -> ThreadPoolExecutor:
        return ThreadPoolExecutor(1, "sends")

    @cached_property
    def _sending_stream(self) -> Any:
        return self._runtime.Stream()

    @cached_property
    def _saving_stream(self) -> Any:
        return self._runtime.Stream()


def copy_to_gpu(tensor: Tensor, device: torch.device) -> Tensor:
    """From ordinary memory, the copy would wait for all earlier work."""
    if not tensor.is_cpu or tensor.layout != torch.strided or type(tensor) is not Tensor:
        return tensor.to(device, copy=True)
    return _pinned_like(tensor).copy_(tensor).to(device, non_blocking=True)


def _begin_copy_to_host(tensor: Tensor) -> Tensor:
    return _pinned_like(tensor).copy_(tensor.detach(), non_blocking=True)


def _pinned_like(tensor: Tensor) -> Tensor:
    return torch.empty_like(tensor, device="cpu", pin_memory=True)


def _as_bytes(part: bytes | Tensor) -> Tensor:
    return bytes_of(part) if isinstance(part, Tensor) else torch.frombuffer(bytearray(part), dtype=torch.uint8)
