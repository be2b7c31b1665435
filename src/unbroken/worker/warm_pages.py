"""Has a worker touch the memory for its first step while it waits for the other hosts.

In a virtual machine, the first touch of a page can take 30 times as long as clearing it, since the hypervisor has to
supply it. So a waiting worker touches pages, and gives them back to the kernel just ahead of its first step's growth.
The kernel hands out first what it got last, so these serve the heap and large tensors alike. Giving them back at once
would not do: the hypervisor may take free pages away within seconds. journal/the-start-on-real-hosts.md has figures.
"""

import ctypes
import mmap
from collections.abc import Callable
from contextlib import suppress

import psutil

from unbroken.preflight.profile import JobProfile

_BLOCK = 16 << 20
"""Bytes. A task may have to wait until so many have been touched."""
_AHEAD = 128 << 20
"""Bytes by which a worker may grow between two calls of `keep_ahead`. Fewer are not worth holding."""
_MODELS = 4
"""The micro-batches in flight on one worker take up to about so many times what one takes in the whole model."""
_COPIES_OF_THE_STATE = 4
"""A bound on the state, the sums and the copies that a worker may have before its first pass."""


def worth_warming(profile: JobProfile, memory: int) -> int:
    """Bytes that fit into a worker's `memory` beside whatever layers it is given, with room to spare."""
    wanted = _MODELS * sum(layer.activations for layer in profile.layers)
    room = memory - profile.footprint - _COPIES_OF_THE_STATE * profile.state_bytes(profile.layer_states())
    size = min(wanted, room // 2)
    return size if size > _AHEAD else 0


class WarmPages:
    """The training thread calls `grow`, `begin_step` and `release`. Any thread may call `keep_ahead`."""

    def __init__(self, size: int) -> None:
        self._missing = size // _BLOCK
        self._blocks: list[mmap.mmap] = []
        self._ceiling: int | None = None
        """From the first step on, the resident bytes above which blocks are given back."""

    def grow(self, is_idle: Callable[[], bool]) -> None:
        while self._missing > 0 and is_idle():
            try:
                self._blocks.append(_touched_block())
                self._missing -= 1
            except OSError:
                self.release()

    def begin_step(self, spare_memory: int) -> None:
        """One pass may outgrow `keep_ahead`, so only those blocks stay that fit beside all that the plan needs."""
        self._missing = 0
        if self._blocks and self._ceiling is None:
            self._ceiling = _resident_bytes() - _AHEAD
            self.keep_ahead()
        del self._blocks[max(spare_memory, 0) // 2 // _BLOCK :]  # The step's spare sums may take the other half.

    def keep_ahead(self) -> None:
        if self._blocks and self._ceiling is not None:
            surplus = max(_resident_bytes() - self._ceiling, 0) // _BLOCK
            del self._blocks[:surplus]

    def release(self) -> None:
        self._missing = 0
        self._blocks.clear()


def _touched_block() -> mmap.mmap:
    block = mmap.mmap(-1, _BLOCK, flags=mmap.MAP_PRIVATE)
    with suppress(OSError):  # The kernel may have no huge pages.
        block.madvise(mmap.MADV_HUGEPAGE)
    ctypes.memset((ctypes.c_char * _BLOCK).from_buffer(block), 1, _BLOCK)  # This lets the network thread run.
    block.madvise(mmap.MADV_FREE)  # So that a host that runs short takes these pages before it kills a process.
    return block


def _resident_bytes() -> int:
    """0 if this process can open no file. The blocks then stay until the step has ended."""
    with suppress(OSError):
        return int(psutil.Process().memory_info().rss)
    return 0
