"""Notices when a test starts a process, opens a socket or sleeps. In a quick run, that ends the test."""

import functools
import multiprocessing.process
import sys
import threading
import time
from collections.abc import Callable, Generator
from typing import Any

import pytest
import zmq

_PROCESS, _SOCKET = "starts a process", "opens a socket"
_AUDITED = {
    "socket.__new__": _SOCKET,
    **dict.fromkeys(("subprocess.Popen", "os.fork", "os.forkpty", "os.posix_spawn", "os.system"), _PROCESS),
}


class Forbidden(pytest.fail.Exception):
    """Not an `Exception`, so that the code under test does not handle it."""


class Watch:
    """Gives each report the test's `deed` so far."""

    def __init__(self, forbids: bool) -> None:
        self.deed = ""
        """The first of the three that the current test has done, in words."""
        self._forbids, self._is_testing = forbids, False
        self._of_fixtures: dict[str, str] = {}
        """A shared fixture is set up for one test only, but its deed counts for all its tests."""
        sys.addaudithook(self._audit)
        # These three raise no audit event.
        self._before(multiprocessing.process.BaseProcess, "start", lambda *_: self._note(_PROCESS))
        self._before(zmq.Context, "socket", lambda *_: self._note(_SOCKET))
        self._before(time, "sleep", self._on_sleep)

    @pytest.hookimpl(wrapper=True)
    def pytest_runtest_setup(self, item: pytest.Item) -> Generator[None]:
        names = getattr(item, "fixturenames", ())
        self.deed = next((self._of_fixtures[name] for name in names if name in self._of_fixtures), "")
        return (yield from self._testing())

    @pytest.hookimpl(wrapper=True)
    def pytest_runtest_call(self) -> Generator[None]:
        return (yield from self._testing())

    @pytest.hookimpl(wrapper=True)
    def pytest_fixture_setup(self, fixturedef: pytest.FixtureDef[object]) -> Generator[None, object, object]:
        before = self.deed
        try:
            return (yield)
        finally:
            if fixturedef.scope != "function" and self.deed and not before:
                self._of_fixtures[fixturedef.argname] = self.deed

    @pytest.hookimpl(wrapper=True)
    def pytest_runtest_makereport(self) -> Generator[None, pytest.TestReport, pytest.TestReport]:
        report = yield
        report.deed = self.deed
        return report

    def _testing(self) -> Generator[None]:
        self._is_testing = True
        try:
            return (yield)
        finally:
            self._is_testing = False

    def _note(self, deed: str) -> None:
        if not self._is_testing:
            return
        self.deed = self.deed or deed
        # Another thread goes on, since the test might wait for it for ever.
        if self._forbids and threading.current_thread() is threading.main_thread():
            raise Forbidden(deed)

    def _audit(self, event: str, _: object) -> None:
        if event in _AUDITED:
            self._note(_AUDITED[event])

    def _on_sleep(self, seconds: float) -> None:
        if seconds:
            self._note("sleeps")

    @staticmethod
    def _before(owner: object, name: str, act: Callable[..., None]) -> None:
        original = getattr(owner, name)

        @functools.wraps(original)
        def wrapper(*arguments: Any, **named: Any) -> Any:
            act(*arguments)
            return original(*arguments, **named)

        setattr(owner, name, wrapper)
