"""Carries tensors between the processes of a host from GPU to GPU, by CUDA IPC. No process ever waits for another.

The lender copies a tensor into its outbox, and sends a ticket. The borrower maps that part of the outbox, once, and
copies the tensor out. PyTorch's own memory is not shared: its allocator frees blocks that a peer may still have mapped,
and with `expandable_segments` it has no handles.
"""

import ctypes
import os
import secrets
import struct
import weakref
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass, field
from functools import cached_property
from typing import Any

from torch import Tensor

from unbroken.device.cuda import driver
from unbroken.device.interface import Mark, OutboxCopy

_TICKET = struct.Struct("<qq72s")
"""The lender's pid, the tensor's offset in its slab, and the slab's name: its handle, and 8 random bytes."""
_PAGE_BYTES = 2 << 20
"""A slab has whole pages, since the driver shares nothing smaller."""
_ALIGNMENT = 512
_ENABLE_PEER_ACCESS = 1


class _Handle(ctypes.Structure):
    _fields_ = (("bytes", ctypes.c_ubyte * 64),)


@dataclass
class _Slab:
    address: int
    size: int
    name: bytes
    taken: list[tuple[range, weakref.ref[OutboxCopy]]] = field(default_factory=list)

    def take(self, size: int, owner: OutboxCopy) -> int | None:
        """The offset of the first gap of this size. It is free again once the `owner` has been dropped."""
        self.taken = sorted((one for one in self.taken if one[1]()), key=lambda one: one[0].start)
        start = 0
        for place, _ in self.taken:
            if start + size <= place.start:
                break
            start = place.stop
        if start + size > self.size:
            return None
        self.taken.append((range(start, start + size), weakref.ref(owner)))
        return start


class Loans:
    """For the thread that computes. Its copies are on the default stream."""

    def __init__(self, mark: Callable[[], Mark]) -> None:
        self._mark = mark
        self._slabs: list[_Slab] = []
        """The outbox. It never shrinks, since peers have it mapped."""
        self._mapped: dict[tuple[int, bytes], int] = {}
        """The addresses of other processes' slabs, by pid and name."""

    def lend(self, blocks: Sequence[Tensor], limit: int) -> OutboxCopy | None:
        """See `Device.lend`."""
        copy, addresses = OutboxCopy(), []
        for block in blocks:
            size = block.nbytes + -block.nbytes % _ALIGNMENT
            for slab in self._slabs_for(size, limit):
                if (offset := slab.take(size, copy)) is not None:
                    break
            else:
                return None
            copy.tickets.append(_TICKET.pack(os.getpid(), offset, slab.name))
            addresses.append(slab.address + offset)
        for address, block in zip(addresses, blocks, strict=True):
            self._copy(address, block.data_ptr(), block.nbytes)
        copy.wait = self._mark().synchronize
        return copy

    def borrow(self, ticket: bytes, into: Tensor) -> bool:
        """See `Device.borrow`."""
        lender, offset, name = _TICKET.unpack(ticket)
        if (lender, name) not in self._mapped:
            self.unmap_the_dead()
            address, handle = ctypes.c_uint64(), _Handle.from_buffer_copy(name)
            if self._driver.cuIpcOpenMemHandle_v2(ctypes.byref(address), handle, _ENABLE_PEER_ACCESS):
                return False
            self._mapped[lender, name] = address.value
        self._copy(into.data_ptr(), self._mapped[lender, name] + offset, into.nbytes)
        return True

    def unmap_the_dead(self) -> None:
        """The GPU keeps a dead process's slabs for as long as another has them mapped."""
        if dead := [(pid, name) for pid, name in self._mapped if not os.path.exists(f"/proc/{pid}")]:
            self._mark().synchronize()
            for key in dead:
                self._driver.cuIpcCloseMemHandle(ctypes.c_uint64(self._mapped.pop(key)))

    def _slabs_for(self, size: int, limit: int) -> Iterator[_Slab]:
        """The present slabs, and then a new one if the outbox may grow. It doubles, so that peers map few."""
        yield from self._slabs
        total = sum(slab.size for slab in self._slabs)
        size, room = size + -size % _PAGE_BYTES, (limit - total) // _PAGE_BYTES * _PAGE_BYTES
        if size > room:
            return
        size = min(max(size, total), room)
        address, handle = ctypes.c_uint64(), _Handle()
        if self._driver.cuMemAlloc_v2(ctypes.byref(address), ctypes.c_size_t(size)):
            return
        if self._driver.cuIpcGetMemHandle(ctypes.byref(handle), address):  # The system has no IPC.
            self._driver.cuMemFree_v2(address)
            return
        self._slabs.append(_Slab(address.value, size, bytes(handle) + secrets.token_bytes(8)))
        yield self._slabs[-1]

    def _copy(self, target: int, source: int, size: int) -> None:
        addresses = ctypes.c_uint64(target), ctypes.c_uint64(source)
        if status := self._driver.cuMemcpyDtoDAsync_v2(*addresses, ctypes.c_size_t(size), None):
            raise RuntimeError(f"CUDA's driver cannot copy a tensor between two processes (its status is {status}).")

    @cached_property
    def _driver(self) -> Any:
        return ctypes.CDLL(driver.LIBRARY)
