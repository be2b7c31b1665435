"""A page of shared memory on which a worker writes which of the user's calls it is in.

Its own network thread reads it to notice a hung call. Its host reads it too, and so can name a call that crashed
the process or holds the interpreter's lock.
"""

import mmap
import os
import struct
from typing import NamedTuple

from unbroken.exact.facts import BUILDING

_FORMAT = struct.Struct("QQ240p")
_OVERRUN = 0.97
"""The share of the deadline at which a call is given up, which leaves time to tell the coordinator."""
_PATIENCE = 24
"""Building a layer may take this many deadlines."""


class Call(NamedTuple):
    serial: int
    generation: int
    name: str
    """Empty between calls."""


class Board:
    def __init__(self, descriptor: int | None = None) -> None:
        self.descriptor = os.memfd_create("unbroken-board") if descriptor is None else descriptor
        os.ftruncate(self.descriptor, _FORMAT.size)
        self._page = mmap.mmap(self.descriptor, _FORMAT.size)
        self._written = 0
        self._seen = 0
        self._since = 0.0

    def write(self, generation: int, name: str) -> None:
        self._written += 1
        _FORMAT.pack_into(self._page, 0, self._written, generation, name.encode())

    def read(self) -> Call:
        serial, generation, name = _FORMAT.unpack_from(self._page)
        return Call(serial, generation, name.decode(errors="replace"))

    def overrun(self, now: float, deadline: float) -> int:
        """How many deadlines the present call has lasted. One reader calls this, often."""
        call = self.read()
        if call.serial != self._seen or not call.name:
            self._seen, self._since = call.serial, now
        allowed = deadline * (_PATIENCE if call.name.startswith(BUILDING) else _OVERRUN)
        return int((now - self._since) / allowed)

    def restart_clock(self) -> None:
        self._seen = 0

    def close(self) -> None:
        self._page.close()
        os.close(self.descriptor)
