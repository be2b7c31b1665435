"""The order of work on a GPU: marks in its stream, copies to and from pinned memory, and the waits for them.

All arithmetic is on the default stream. Sends and checkpoints each have another, so that they run beside it.
"""

from collections import deque
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import cache, cached_property
from typing import Any

import torch
from torch import Tensor

from unbroken.device.host import bytes_of
from unbroken.device.interface import Mark, Snapshot
from unbroken.device.later import Later
from unbroken.errors import vital
from unbroken.torch_private import tree_map_only

_MOST_MARKS = 8192
"""More than can be ahead of the GPU, whose queue is limited."""
_SLAB_BYTES = 1 << 30
"""PyTorch rounds each pinned allocation up to a power of two, and keeps it for the next. So files share large ones."""
_ALIGNMENT = 64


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

    def snapshot(self, files: Sequence[Sequence[bytes | Tensor]]) -> Snapshot | None:
        """See `Device.snapshot`."""
        parts = [list(map(_as_bytes, file)) for file in files]
        try:
            targets = _pinned_buffers([sum(map(len, own)) for own in parts])
        except RuntimeError:  # The host cannot pin so much.
            return None
        self._saving_stream.wait_event(self.mark())
        with self._runtime.stream(self._saving_stream):
            for target, own in zip(targets, parts, strict=True):
                for place, part in zip(target.split(list(map(len, own))), own, strict=True):
                    place.copy_(part, non_blocking=True)
            copied = self.mark()

        def wait() -> None:
            copied.synchronize()
            parts.clear()  # Until now, the allocator must not give a temporary's memory to the other stream.

        return Snapshot([memoryview(target.numpy()) for target in targets], wait)  # type: ignore[arg-type]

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


def _pinned_buffers(sizes: Sequence[int]) -> list[Tensor]:
    padded = [size + -size % _ALIGNMENT for size in sizes]
    buffers, rest, needed = [], torch.empty(0, dtype=torch.uint8, device="cpu"), sum(padded)
    for size, room in zip(sizes, padded, strict=True):
        if room > len(rest):
            rest = torch.empty(max(room, min(needed, _SLAB_BYTES)), dtype=torch.uint8, device="cpu", pin_memory=True)
        buffers.append(rest[:size])
        rest, needed = rest[room:], needed - room
    return buffers
