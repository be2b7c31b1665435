"""Looks up the names of hosts, without ever waiting long.

A dial would do that on a thread that carries all of a process's messages, which a silent name server would stop.
"""

import math
import re
import socket
import time
from contextlib import suppress
from dataclasses import dataclass
from functools import partial

from unbroken.comm.system import REAL_SYSTEM

_NUMERIC = re.compile(r"[0-9.]*")
_QUICK_SECONDS = 0.003
"""The caller waits this long, which is enough for /etc/hosts or a cache."""
_FRESH_SECONDS = 1.0
_PATIENCE_SECONDS = 0.3
"""After this long without an answer, the name's last known address is used."""


@dataclass
class _Name:
    address: str = ""
    asked_at: float = -math.inf
    answered_at: float = -math.inf

    def look_up(self, name: str) -> None:
        with suppress(OSError, ValueError):
            self.address = socket.gethostbyname(name)
        self.answered_at = time.monotonic()


class Names:
    def __init__(self) -> None:
        self._names: dict[str, _Name] = {}

    def numeric(self, address: str) -> str:
        """HOST:PORT with an IP address in place of a name. Empty if that is not known yet: call again later."""
        host, _, port = address.rpartition(":")
        if _NUMERIC.fullmatch(host):
            return address
        name, now = self._names.setdefault(host, _Name()), time.monotonic()
        if name.asked_at <= name.answered_at < now - _FRESH_SECONDS:
            name.asked_at = now
            thread = REAL_SYSTEM.start("look-up", partial(name.look_up, host))
            thread.join(_QUICK_SECONDS)
        is_coming = name.answered_at < name.asked_at and now - name.asked_at < _PATIENCE_SECONDS
        return f"{name.address}:{port}" if name.address and not is_coming else ""
