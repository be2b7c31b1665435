"""Keeps the background workers out of the way, so that a test of the wall clock finds a free core whenever it wakes.

Linux treats a core that runs only SCHED_IDLE work as free. But it shares a core among sessions before it looks at
their threads, so a background worker also needs a session of its own with the least weight.
"""

import os
import threading
from collections.abc import Generator
from contextlib import suppress
from pathlib import Path

import pytest

_LEAST, _USUAL = 19, 0
_YIELDING_SECONDS = 150.0
"""A test that has taken this long gets the usual weight, or a machine with no free core would make it time out."""


def is_background(worker_id: str, background: int) -> bool:
    """xdist names its workers gw0, gw1 and so on."""
    return int(worker_id.removeprefix("gw")) < background


class Yielding:
    """For a background worker."""

    def __init__(self) -> None:
        os.setsid()
        with suppress(OSError):  # A sandbox may refuse it.
            os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))

    @pytest.hookimpl(wrapper=True)
    def pytest_runtest_call(self) -> Generator[None]:
        _set_session_nice(_LEAST)
        timer = threading.Timer(_YIELDING_SECONDS, _set_session_nice, [_USUAL])
        timer.start()
        try:
            return (yield)
        finally:
            timer.cancel()


def _set_session_nice(nice: int) -> None:
    with suppress(OSError):  # The kernel may not group processes by session.
        Path("/proc/self/autogroup").write_text(str(nice))
