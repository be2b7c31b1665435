"""Looks up the names of hosts, without ever waiting long.

A dial would do that on a thread that carries all of a process's messages, which a silent name server would stop.
"""

import math
import re
import socket
import time
from concurrent.futures import wait
from contextlib import suppress
from dataclasses import dataclass

from unbroken.comm.optional_work import begin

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
        self.note_answer()

    def note_answer(self, _: object = None) -> None:
        """Also after a look-up that had no thread, so that it is tried again."""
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
            looking = begin("look-up", lambda _: name.look_up(host))
            looking.add_done_callback(name.note_answer)
            wait([looking], _QUICK_SECONDS)
        is_coming = name.answered_at < name.asked_at and now - name.asked_at < _PATIENCE_SECONDS
        return f"{name.address}:{port}" if name.address and not is_coming else ""
