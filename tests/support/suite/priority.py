"""Lets the tests that depend on the wall clock have a core whenever they want one. The others use what is left.

Linux shares the cores among sessions first. Without this, all of xdist's workers and their servers would be one
session, with as much right to the processor as any one host that a test has started.
"""

import os

import pytest

from tests.support.sessions import set_session_nice
from tests.support.suite.record import Need, Record

_YIELDING = 10
"""The nice value that gives a session a tenth of the usual weight."""
_LONGEST_YIELDING_SECONDS = 40.0
"""A longer test keeps the usual weight, or a busy machine could make it time out."""


class Priority:
    """For a worker of xdist. A `Command` gets the priority of the worker that starts it."""

    def __init__(self, record: Record) -> None:
        self._record = record
        os.setsid()

    @pytest.hookimpl(tryfirst=True)
    def pytest_runtest_setup(self, item: pytest.Item) -> None:
        entry = self._record.get(item.nodeid)
        yields = entry and entry.need < Need.CLOCK and entry.longest_seconds <= _LONGEST_YIELDING_SECONDS
        set_session_nice(os.getpid(), _YIELDING if yields else 0)
