"""Runs the real `unbroken` command in a subprocess, and waits for its events."""

import json
import os
import secrets
import signal
import subprocess
import sys
import tempfile
import threading
from collections.abc import Callable, Mapping, Sequence
from contextlib import suppress
from pathlib import Path
from typing import Any, Self

import psutil

from tests.support.waiting import wait_until

Event = dict[str, Any]
Bits = dict[int, tuple[float, float, float, str]]
"""By step: loss, gradient norm, count and hash."""

ROOT = Path(__file__).parents[2]
GPT = ROOT / "examples" / "gpt.py"
JOBS = ROOT / "tests" / "jobs"
PATIENCE = 240.0
"""Seconds after which a wait counts as a hang. Generous, since two cores may be running a dozen workers."""


def sets(**arguments: object) -> list[str]:
    """The `--set NAME=VALUE` flags for these arguments of `job()`."""
    return [word for name, value in arguments.items() for word in ("--set", f"{name}={value!r}")]


class Command:
    """One `unbroken` process and its descendants. Leaving the `with` block kills whatever is left."""

    def __init__(self, *words: object, env: Mapping[str, str] | None = None, prefix: Sequence[str] = ()) -> None:
        self.events: list[Event] = []
        self.output = ""
        self._mark = secrets.token_hex(8)
        self._changed = threading.Condition()
        self._errors = tempfile.TemporaryFile()  # noqa: SIM115
        self._closed = False
        self.process = subprocess.Popen(
            [*prefix, sys.executable, "-m", "unbroken", *map(str, words)],
            stdout=subprocess.PIPE,
            stderr=self._errors,
            text=True,
            env={**os.environ, "UNBROKEN_TEST_MARK": self._mark, **(env or {})},
            start_new_session=True,
        )
        self._reader = threading.Thread(target=self._read, daemon=True)
        self._reader.start()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, kind: object, *_: object) -> None:
        self.kill()
        if kind is not None:
            print(self.story())

    @property
    def errors(self) -> str:
        return os.pread(self._errors.fileno(), 1 << 20, 0).decode(errors="replace")

    def all(self, kind: str) -> list[Event]:
        return [event for event in self.events if event["event"] == kind]

    def wait_for(self, kind: str, where: Callable[[Event], bool] = lambda _: True, since: int = 0) -> Event:
        """Waits for the first event of this kind, from `events[since]` on, for which `where` is true."""

        def found() -> Event | None:
            return next((e for e in self.events[since:] if e["event"] == kind and where(e)), None)

        with self._changed:
            wait_until(lambda: found() or self._closed, PATIENCE, pause=self._changed.wait)
        event = found()
        assert event is not None, f"no such {kind} event came\n{self.story()}"
        return event

    def wait(self, status: int | None = 0) -> Self:
        """Waits for the exit, which must have this status and leave no process behind."""
        if not wait_until(lambda: self.process.poll() is not None, PATIENCE):
            raise subprocess.TimeoutExpired(self.process.args, PATIENCE)
        self._reader.join(PATIENCE)
        assert status in (None, self.process.returncode), f"exit status {self.process.returncode}\n{self.story()}"
        if self.process.returncode >= 0:
            assert self.survivors() == []
        return self

    def bits(self) -> Bits:
        return bits_of(self.events)

    def survivors(self) -> list[psutil.Process]:
        """The running processes that this command started, found by a marker in their environment."""
        found, mark = [], f"UNBROKEN_TEST_MARK={self._mark}".encode()
        for pid in psutil.pids():
            with suppress(OSError, psutil.Error), open(f"/proc/{pid}/environ", "rb") as variables:
                if mark in variables.read():
                    found.append(psutil.Process(pid))
        return found

    def signal_all(self, number: int) -> None:
        """Sends a signal to the agent, its workers and its coordinator at once."""
        with suppress(ProcessLookupError):
            os.killpg(self.process.pid, number)

    def kill(self) -> None:
        if self.process.poll() is None:
            self.signal_all(signal.SIGKILL)
        self.process.wait()
        self._reader.join(PATIENCE)

    def story(self) -> str:
        """For failure messages: the latest events, with consecutive steps collapsed, and standard error."""
        kinds = [event["event"] for event in self.events]
        told = [e for e, after in zip(self.events, [*kinds[1:], ""], strict=False) if not e["event"] == after == "step"]
        return "\n".join([*(json.dumps(event)[:600] for event in told[-40:]), self.errors])

    def _read(self) -> None:
        assert self.process.stdout is not None
        with self.process.stdout as lines:
            for line in lines:
                with self._changed:
                    self.output += line
                    if line.startswith('{"event"') and line.endswith("\n"):
                        self.events.append(json.loads(line))
                    self._changed.notify_all()
        with self._changed:
            self._closed = True
            self._changed.notify_all()


def unbroken(*words: object, status: int | None = 0, env: Mapping[str, str] | None = None) -> Command:
    """Runs a command to its end."""
    with Command(*words, env=env) as command:
        return command.wait(status)


def bits_of(events: Sequence[Event]) -> Bits:
    """The results of each step. Asserts that a step which was reported twice was the same both times."""
    bits: Bits = {}
    for event in (event for event in events if event["event"] == "step"):
        these = (event["loss"], event["grad_norm"], event["count"], event["hash"])
        assert bits.setdefault(event["step"], these) == these, f"step {event['step']} was reported in two ways"
    return bits
