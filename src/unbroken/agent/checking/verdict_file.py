"""Carries other hosts' verdicts from the agent to its preflight, which may be running already."""

import os
from collections.abc import Iterable

import msgspec

from unbroken.agent.processes.linux import read_whole


class VerdictFile:
    """A file in memory, with a line for each verdict. One process adds to it, and another takes from it."""

    def __init__(self, descriptor: int) -> None:
        self.descriptor = descriptor
        self.added: set[bytes] = set()
        self._added_bytes = self._taken_bytes = 0

    @property
    def wants_more(self) -> bool:
        """For the process that adds. False once the other has said `enough`."""
        return os.fstat(self.descriptor).st_size == self._added_bytes

    def enough(self) -> None:
        """For the process that takes. An empty line says so."""
        os.write(self.descriptor, b"\n")

    def add(self, verdicts: Iterable[bytes]) -> None:
        for verdict in verdicts:
            if verdict not in self.added:
                self.added.add(verdict)
                self._added_bytes += os.write(self.descriptor, msgspec.json.encode(verdict) + b"\n")

    def take_new(self) -> list[bytes]:
        if os.fstat(self.descriptor).st_size == self._taken_bytes:
            return []
        whole_lines = b"".join(read_whole(self.descriptor)[self._taken_bytes :].rpartition(b"\n")[:2])
        self._taken_bytes += len(whole_lines)
        return msgspec.json.Decoder(bytes).decode_lines(whole_lines)
