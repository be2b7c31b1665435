"""A page of shared memory in which a worker records its current call into the user's code.

The host's agent reads the page, so it can name the call even if that hangs, crashes the process, or holds the GIL.
"""

import ctypes
import mmap
import os
import struct
from typing import NamedTuple

from unbroken.memory_files import create_memory_file

_CALL = struct.Struct("QQd240p")
"""Written by the training thread."""
_TICK = struct.Struct("QQQ")
"""Written by the network thread: a counter, a call's serial, and how many of its timeouts that call has lasted."""
_STEP = struct.Struct("Q")
"""Written by the training thread."""
_LOADS = struct.Struct("Q")
"""Written by the training thread: a counter."""
_OBSTACLE = struct.Struct("600s")
"""Written by the network thread."""
_POLLS = struct.Struct("Q")
"""Written by the agent: a counter."""
_RECORD_AT = _TICK.size + struct.calcsize("QQ")
_STEP_AT = _TICK.size + _CALL.size
_LOADS_AT = _STEP_AT + _STEP.size
_OBSTACLE_AT = _LOADS_AT + _LOADS.size
_SIZE = _OBSTACLE_AT + _OBSTACLE.size + _POLLS.size
_OVERRUN = 0.97
"""The fraction of `Call.may_block` at which a call that holds the GIL is reported."""


class Call(NamedTuple):
    serial: int
    generation: int
    may_block: float
    """Seconds for which the call may hold the GIL."""
    name: str
    """Empty between calls, and while the worker starts. The agent times those stretches like calls."""


class CallWatchdog:
    """One thread's view of the page. The agent creates the page, and passes its `descriptor` to the worker."""

    def __init__(self, descriptor: int | None = None) -> None:
        self.descriptor = create_memory_file("unbroken-watchdog") if descriptor is None else descriptor
        os.ftruncate(self.descriptor, _SIZE)
        self._page = mmap.mmap(self.descriptor, _SIZE)
        self._written = 0
        self._seen = (0, 0)
        self._since = 0.0

    def write(self, generation: int, name: str, may_block: float = 0.0) -> None:
        """The training thread calls this as each call begins and ends."""
        serial = _CALL.unpack_from(self._page, _TICK.size)[0] + 1
        _CALL.pack_into(self._page, _TICK.size, serial, generation, may_block, name.encode())

    def record(self) -> bytes:
        """The current call's `may_block` and name, for quick_calls.py to write again."""
        return self._page[_RECORD_AT:_STEP_AT]

    def addresses(self) -> tuple[int, int]:
        """Of the call's serial, and of its `record`."""
        page = ctypes.addressof(ctypes.c_char.from_buffer(self._page))
        return page + _TICK.size, page + _RECORD_AT

    def tick(self, serial: int, overrun: int) -> None:
        """The network thread calls this regularly. If the ticks stop, the current call is holding the GIL."""
        self._written += 1
        _TICK.pack_into(self._page, 0, self._written, serial, overrun)

    def read(self) -> Call:
        serial, generation, may_block, name = _CALL.unpack_from(self._page, _TICK.size)
        return Call(serial, generation, may_block, name.decode(errors="replace"))

    @property
    def has_started(self) -> bool:
        """Whether the worker has loaded the job, and its network thread runs."""
        return bool(self.ticks)

    @property
    def ticks(self) -> int:
        """Stands still while the worker's network thread does."""
        return int(_TICK.unpack_from(self._page)[0])

    @property
    def polls(self) -> int:
        """Stands still while the agent does."""
        return int(_POLLS.unpack_from(self._page, _SIZE - _POLLS.size)[0])

    def overrun(self, now: float) -> int:
        """How many timeouts the current call has lasted, or has held the GIL for. The agent polls this."""
        _POLLS.pack_into(self._page, _SIZE - _POLLS.size, self.polls + 1)
        call, (ticks, serial, overrun) = self.read(), _TICK.unpack_from(self._page)
        if (call.serial, ticks) != self._seen:
            self._seen, self._since = (call.serial, ticks), now
        if not call.may_block:
            return 0
        return int((now - self._since) / (_OVERRUN * call.may_block)) + (int(overrun) if serial == call.serial else 0)

    @property
    def step(self) -> int:
        """The step of the worker's state when its current task began."""
        return int(_STEP.unpack_from(self._page, _STEP_AT)[0])

    @step.setter
    def step(self, step: int) -> None:
        _STEP.pack_into(self._page, _STEP_AT, step)

    @property
    def loads(self) -> int:
        """How many layouts the worker has begun to load."""
        return int(_LOADS.unpack_from(self._page, _LOADS_AT)[0])

    def count_load(self) -> None:
        _LOADS.pack_into(self._page, _LOADS_AT, self.loads + 1)

    @property
    def obstacle(self) -> str:
        """What last kept the worker from saving an emergency checkpoint, as a sentence."""
        return bytes(_OBSTACLE.unpack_from(self._page, _OBSTACLE_AT)[0]).rstrip(b"\0").decode(errors="replace")

    @obstacle.setter
    def obstacle(self, text: str) -> None:
        _OBSTACLE.pack_into(self._page, _OBSTACLE_AT, text.encode(errors="replace"))

    def restart_clock(self) -> None:
        self._seen = (0, 0)

    def close(self) -> None:
        self._page.close()
        os.close(self.descriptor)
