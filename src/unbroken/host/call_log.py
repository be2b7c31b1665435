"""The times of the preflight's calls into the user's code, in a file that all its forked processes append to."""

import fcntl
import os
import time
from collections import defaultdict
from multiprocessing.connection import Connection

import msgspec

from unbroken.exact.facts import CallTimes


class CallLog:
    def __init__(self) -> None:
        self._file = os.memfd_create("unbroken-calls")
        fcntl.fcntl(self._file, fcntl.F_SETFL, os.O_APPEND)
        self._name, self._began = "", 0.0

    def announce(self, name: str) -> None:
        """As `Calls` takes it."""
        now = time.monotonic()
        if self._name:
            os.write(self._file, msgspec.json.encode((self._name, now - self._began)) + b"\n")
        self._name, self._began = name, now

    def wait(self, pipe: Connection, patience: float) -> bool:
        """Waits for a message for as long as calls keep ending. False if none has ended for `patience` seconds."""
        size, since = os.fstat(self._file).st_size, time.monotonic()
        while not pipe.poll(patience / 20):
            if size != (size := os.fstat(self._file).st_size):
                since = time.monotonic()
            elif time.monotonic() - since > patience:
                return False
        return True

    def close(self) -> dict[str, CallTimes]:
        """Returns the times by the calls' names."""
        times = defaultdict(list)
        lines = os.pread(self._file, os.fstat(self._file).st_size, 0)
        os.close(self._file)
        for name, seconds in msgspec.json.Decoder(tuple[str, float]).decode_lines(lines):
            times[name].append(seconds)
        return {name: CallTimes(min(own) if len(own) > 1 else 0.0, max(own)) for name, own in times.items()}
