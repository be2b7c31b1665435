"""Notices when a test starts a process, opens a socket or sleeps. In a quick run, that ends the test."""

import functools
import multiprocessing.process
import sys
import threading
import time
from collections.abc import Callable, Generator
from itertools import pairwise
from typing import Any

import pytest
import zmq

from tests.support.suite.record import Need

_HOSTS = ("run", "join", "chaos")
_AUDITED = {
    "socket.__new__": "opens a socket",
    **dict.fromkeys(("os.fork", "os.forkpty", "os.posix_spawn", "os.system"), "starts a process"),
}


class Forbidden(pytest.fail.Exception):
    """Not an `Exception`, so that the code under test does not handle it."""


class Watch:
    """Gives each report the test's `need` so far."""

    def __init__(self, forbids: bool) -> None:
        self.need, self.deed = Need.CORE, ""
        """What the current test needs, and the deed that showed it."""
        self._forbids, self._is_testing = forbids, False
        self._of_fixtures: dict[str, tuple[Need, str]] = {}
        """A shared fixture is set up for one test only, but all its tests need what it needs."""
        sys.addaudithook(self._audit)
        # These three raise no audit event.
        self._before(multiprocessing.process.BaseProcess, "start", self._on_helper_process)
        self._before(zmq.Context, "socket", lambda *_: self._note(Need.CLOCK, "opens a socket"))
        self._before(time, "sleep", self._on_sleep)

    @pytest.hookimpl(wrapper=True)
    def pytest_runtest_setup(self, item: pytest.Item) -> Generator[None]:
        self.need, self.deed = Need.CORE, ""
        for name in self._of_fixtures.keys() & getattr(item, "fixturenames", ()):
            self.need, self.deed = max((self.need, self.deed), self._of_fixtures[name])
        return (yield from self._testing())

    @pytest.hookimpl(wrapper=True)
    def pytest_runtest_call(self) -> Generator[None]:
        return (yield from self._testing())

    @pytest.hookimpl(wrapper=True)
    def pytest_fixture_setup(self, fixturedef: pytest.FixtureDef[object]) -> Generator[None, object, object]:
        before = self.need
        try:
            return (yield)
        finally:
            if fixturedef.scope != "function" and self.need > before:
                self._of_fixtures[fixturedef.argname] = self.need, self.deed

    @pytest.hookimpl(wrapper=True)
    def pytest_runtest_makereport(self) -> Generator[None, pytest.TestReport, pytest.TestReport]:
        report = yield
        report.need = int(self.need)
        return report

    def _testing(self) -> Generator[None]:
        self._is_testing = True
        try:
            return (yield)
        finally:
            self._is_testing = False

    def _note(self, need: Need, deed: str) -> None:
        if not self._is_testing:
            return
        if need > self.need:
            self.need, self.deed = need, deed
        # Another thread goes on, since the test might wait for it for ever.
        if self._forbids and threading.current_thread() is threading.main_thread():
            raise Forbidden(deed)

    def _audit(self, event: str, arguments: tuple[Any, ...]) -> None:
        if event in _AUDITED:
            self._note(Need.CLOCK, _AUDITED[event])
        elif event == "subprocess.Popen":
            self._note(_need_of_command([str(word) for word in arguments[1]]), "starts a process")

    def _on_helper_process(self, *_: object) -> None:
        self._note(Need.PROCESS, "starts a process")

    def _on_sleep(self, seconds: float) -> None:
        polls_for_an_exit = sys._getframe(2).f_globals.get("__name__") == "subprocess"
        if seconds and not polls_for_an_exit:
            self._note(Need.CLOCK, "sleeps")

    @staticmethod
    def _before(owner: object, name: str, act: Callable[..., None]) -> None:
        original = getattr(owner, name)

        @functools.wraps(original)
        def wrapper(*arguments: Any, **named: Any) -> Any:
            act(*arguments)
            return original(*arguments, **named)

        setattr(owner, name, wrapper)


def _need_of_command(words: list[str]) -> Need:
    """Any program but `unbroken` might have a deadline."""
    commands = [after for word, after in pairwise(words) if word == "unbroken"]
    has_no_deadline = "tests.support.warm" in words or (commands and commands[0] not in _HOSTS)
    return Need.PROCESS if has_no_deadline else Need.CLOCK
