"""How a test waits, and how its runs wait for it.

A `Trial`'s workers stop at a gate before they load the job and before each step. The gate lets a worker through only
after the test has looked for something since that worker arrived, and has not found it. So a run stands still while
its test sets a trap, and gets at most one step beyond what the test waited for, however late the test wakes up.
"""

import os
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import TypeVar

Result = TypeVar("Result")

POLL_SECONDS = 0.02
_gates: list[Path] = []


@contextmanager
def gate_in(folder: Path) -> Iterator[None]:
    """A worker arrives by adding a byte to `arrivals`, and passes once `admitted` is as long. See jobs/traps.py."""
    for name in ("arrivals", "admitted"):
        (folder / name).touch()
    _gates.append(folder)
    try:
        yield
    finally:
        _gates.remove(folder)


def wait_until(
    probe: Callable[[], Result | None], seconds: float, pause: Callable[[float], object] = time.sleep
) -> Result | None:
    """The first true result of `probe`, or None after `seconds`. Runs go on meanwhile."""
    end = time.monotonic() + seconds
    while True:
        arrivals = {folder: (folder / "arrivals").stat().st_size for folder in _gates}
        if result := probe():
            return result
        for folder, count in arrivals.items():
            _admit(folder / "admitted", count)
        if (left := end - time.monotonic()) <= 0:
            return None
        pause(min(left, POLL_SECONDS))


def let_run(seconds: float) -> None:
    """Use it in place of `time.sleep` for the length of a fault, or the runs would stand still."""
    wait_until(lambda: False, seconds)


def _admit(admitted: Path, count: int) -> None:
    if admitted.stat().st_size < count:  # A wait within the probe may have admitted more.
        os.truncate(admitted, count)
