"""Lets a host remember that a job's layers have passed, so that a restart does not check them again.

The note counts only if nothing has changed that the checks can depend on: the flags, the machine, the environment,
and every module and file that the job has looked at. The survey must then find the same layers and outputs too.
"""

import fcntl
import importlib.util
import inspect
import os
import posix
import socket
import stat
import sys
import time
import traceback
import zlib
from collections.abc import Iterable
from contextlib import AbstractContextManager, suppress
from typing import Any

import msgspec

from unbroken.agent.linux import read_whole
from unbroken.agent.preflight_runner.layer_probes import Probed
from unbroken.checkpoint.notes import HostNotes
from unbroken.data.audit import LISTINGS, STAT, listening, path_in
from unbroken.device.interface import default_device
from unbroken.numerics.digests import digest
from unbroken.numerics.input_use import InputUses
from unbroken.numerics.job_file import JobFile
from unbroken.numerics.optimizer_plan import OptimizerPlan
from unbroken.preflight.profile import CallTimes

_NOTES = HostNotes("passed-checks", largest=64 << 20)
_NEW_AT_EACH_START = {"UNBROKEN_STARTED_BY", "INVOCATION_ID", "JOURNAL_STREAM", "SYSTEMD_EXEC_PID", "OLDPWD", "_"}
"""Environment variables that the agent, systemd or a shell sets."""
_NOT_FILES = ("/proc/", "/sys/", "/dev/null")


class CheckedLayers(msgspec.Struct, frozen=True):
    """What the checks of the layers have found, once all have passed."""

    found: list[Probed]
    survey: str
    """`survey_digest`."""
    optimizers: OptimizerPlan
    allowed_uses: dict[int, InputUses]
    call_times: dict[str, CallTimes]
    warning: str


class _Note(msgspec.Struct, frozen=True):
    key: str
    paths: list[bytes]
    """Those that the checks looked at, and the loading of the job did not."""
    layers: CheckedLayers


class PassedChecks:
    """A host has one note for each job file."""

    def __init__(self, file: JobFile, *flags: object) -> None:
        self._name, self._flags = digest(os.fsencode(socket.gethostname() + file.path)), (file, *flags)
        self._log = os.memfd_create("unbroken-paths")
        fcntl.fcntl(self._log, fcntl.F_SETFL, os.O_APPEND)
        self._began = time.time_ns()
        self._loaded, self._surroundings = set[bytes](), ""

    def watching(self) -> AbstractContextManager[None]:
        """Goes around the loading and the checks, to learn which paths this process and its forks look at."""
        return listening(self._on_audit_event)

    def recall(self) -> CheckedLayers | None:
        """Call it once the job has been loaded."""
        modules = (getattr(module, "__dict__", {}).get("__file__") for module in list(sys.modules.values()))
        self._loaded = self._paths() | {os.fsencode(path) for path in modules if isinstance(path, str)}
        environment = sorted(item for item in os.environ.items() if item[0] not in _NEW_AT_EACH_START)
        self._surroundings = repr((self._flags, default_device().describe(), os.getcwd(), environment))
        stored = _NOTES.get(self._name)
        os.ftruncate(self._log, 0)  # The note itself is nothing that the job has looked at.
        with suppress(zlib.error, msgspec.DecodeError):
            note = msgspec.msgpack.decode(zlib.decompress(stored), type=_Note)
            if note.key == self._key(_versions(self._loaded.union(note.paths))):
                return note.layers
        return None

    def remember(self, layers: CheckedLayers) -> None:
        versions = _versions(paths := self._loaded | self._paths())
        if all(changed < self._began for changed, *_ in versions.values()):  # Or the checks may have seen another.
            note = _Note(self._key(versions), sorted(paths - self._loaded), layers)
            _NOTES.write(self._name, zlib.compress(msgspec.msgpack.encode(note), 1))

    def _on_audit_event(self, event: str, arguments: tuple[Any, ...]) -> None:
        if (found := path_in(event, arguments)) and not found[1]:
            self._note_path(found[0])
        elif event in (STAT, *LISTINGS) and not isinstance(arguments[0], int):
            path = os.path.abspath(os.fsdecode(arguments[0] or "."))
            self._note_path(path if event == STAT or _is_importing() else f"{path}/")

    def _note_path(self, path: str) -> None:
        with suppress(ValueError):  # An import may open only the compiled file.
            path = importlib.util.source_from_cache(path) if path.endswith(".pyc") else path
        if not path.startswith(_NOT_FILES):
            with suppress(OSError):
                os.write(self._log, os.fsencode(path) + b"\0")

    def _paths(self) -> set[bytes]:
        return set(read_whole(self._log).split(b"\0"))

    def _key(self, versions: dict[bytes, tuple[int, ...]]) -> str:
        return digest(ascii((self._surroundings, versions)).encode())


def _is_importing() -> bool:
    """Imports list the job's folder, in which logs and runs come and go."""
    modules = (str(frame.f_globals.get("__name__")) for frame, _ in traceback.walk_stack(inspect.currentframe()))
    return "importlib" in next((module for module in modules if not module.startswith("unbroken.")), "")


def _versions(paths: Iterable[bytes]) -> dict[bytes, tuple[int, ...]]:
    """For each path that exists: the time of its last change, its size and its inode.

    A folder's changes count only if it has been listed, in which case its path ends in a slash.
    """
    found: dict[bytes, tuple[int, ...]] = {}
    for path in sorted(paths):
        with suppress(OSError):
            status = posix.stat(path)  # `os.stat` is being watched.
            is_folder = stat.S_ISDIR(status.st_mode) and not path.endswith(b"/")
            found[path] = (0, 0, status.st_ino) if is_folder else (status.st_ctime_ns, status.st_size, status.st_ino)
    return found
