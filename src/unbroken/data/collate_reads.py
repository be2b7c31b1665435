"""Tells whether `collate` reads files in C that nothing names. No pin of an example covers what it fetches itself."""

import os
import threading
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from typing import Any

from unbroken.data.audit import listening, path_in
from unbroken.data.example_hashes import ExampleHash

_COUNTS = "/proc/thread-self/io"
_FEW_BYTES = 32
"""The C library reads about five from /sys, to size a thread pool."""


class CollateReads:
    """Watches the trial loads of a starting host."""

    def __init__(self) -> None:
        self.unexplained_loads = 0
        self._thread = threading.get_ident()
        self._before: tuple[int, int, int] | None = None
        """The `_counts` after the latest example. None once Python has opened a file."""
        self._names_a_file = False

    def note_example(self, example: object) -> None:
        self._names_a_file |= any(map(os.path.isfile, ExampleHash(example).paths))
        self._before = _counts()

    @contextmanager
    def loading(self) -> Iterator[None]:
        self._before, self._names_a_file = None, False
        with listening(self._on_audit_event):
            yield
        if self._before and not self._names_a_file and (after := _counts()):
            read, written = after[0] - self._before[0] - self._before[2], after[1] - self._before[1]
            # If it writes too, it talks to a process of the job's, or fills a cache.
            self.unexplained_loads += read > _FEW_BYTES and not written

    def _on_audit_event(self, event: str, arguments: tuple[Any, ...]) -> None:
        if path_in(event, arguments) and threading.get_ident() == self._thread:
            self._before = None


def _counts() -> tuple[int, int, int] | None:
    """The bytes that this thread has read and written, and those of this reading. A kernel may lack the counts."""
    with suppress(OSError), open(_COUNTS, "rb", buffering=0) as file:
        text = file.read(4096)
        return int(text.split()[1]), int(text.split()[3]), len(text)
    return None
