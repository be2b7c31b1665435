"""Lets a host take over the verdict of an earlier host of the run, and so skip the checks of the layers.

A verdict counts only if all is the same that the checks can depend on: the code and its libraries, the arguments, the
kind of processor, the variables that the job names, and the files that it has looked at. This host's survey must
then find the same layers and outputs too. Of hosts that start together, the slower ones thus leave off their checks.
"""

import fcntl
import importlib.util
import inspect
import os
import posix
import stat
import sys
import time
import traceback
import zlib
from collections.abc import Iterable
from contextlib import AbstractContextManager, suppress
from pathlib import Path
from typing import Any

import msgspec

import unbroken
from unbroken.agent.checking.preflight_runner.layer_probes import Probed
from unbroken.agent.checking.verdict_file import VerdictFile
from unbroken.agent.processes.linux import read_whole
from unbroken.cutting.outline import Outline
from unbroken.data.audit import LISTINGS, STAT, listening, path_in
from unbroken.data.hashing import hash_block, hash_listing
from unbroken.data.modules import imported_code, module_files
from unbroken.device.interface import default_device
from unbroken.job import Job
from unbroken.memory_files import create_memory_file
from unbroken.numerics.digests import digest
from unbroken.numerics.input_use import InputUses
from unbroken.numerics.job_file import JobFile
from unbroken.numerics.optimizer_plan import OptimizerPlan
from unbroken.numerics.revision import job_revision
from unbroken.preflight.profile import CallTimes
from unbroken.preflight.texts.collect import Collected, LateTexts

_NOT_FILES = ("/proc/", "/sys/", "/dev/null")
_BOOKKEEPERS = ("unbroken.preflight.texts.", "unbroken.data.modules", "unbroken.own_modules")
"""They search for the job's texts. No check of a layer depends on that search, and every host repeats it."""
_LARGEST = 256 << 20


class CheckedLayers(msgspec.Struct, frozen=True):
    """What the checks of the layers have found, once all have passed."""

    found: list[Probed]
    survey: str
    """`survey_digest`."""
    optimizers: OptimizerPlan
    allowed_uses: dict[int, InputUses]
    call_times: dict[str, CallTimes]
    typical_seconds: float
    late: LateTexts
    skipped: tuple[str, ...]
    """A warning for each check that raised an error instead of giving a verdict."""
    outline: Outline | None = None
    """Where the job's `model` is cut. To find that takes longer than the survey."""
    is_own: bool = True
    """False if another host has made the checks."""


class _Note(msgspec.Struct, frozen=True):
    files: dict[bytes, str]
    """The `_contents` of each path that the loading or the checks looked at, but for the modules."""
    layers: CheckedLayers


class PassedChecks:
    def __init__(self, offered: VerdictFile | None) -> None:
        self.verdict = b""
        """The one that this host has taken over or made. It begins with its key."""
        self._offered, self._key, self._loaded = offered, "", set[bytes]()
        self._log = create_memory_file("unbroken-paths")
        fcntl.fcntl(self._log, fcntl.F_SETFL, os.O_APPEND)
        self._began, self._is_watching = time.time_ns(), True

    def watching(self) -> AbstractContextManager[None]:
        """Goes around the loading and the checks, to learn which paths this process and its forks look at."""
        return listening(self._on_audit_event)

    def stop_watching(self) -> None:
        """For a fork whose work has no part in the verdict."""
        self._is_watching = False

    def recall(self, job: Job, file: JobFile, texts: Collected) -> CheckedLayers | None:
        """Call it once the job has been loaded."""
        self._loaded = self._paths() - set(map(os.fsencode, module_files().values()))
        self._key = _key(job, file, texts)
        os.ftruncate(self._log, 0)  # The job has not looked at what this method has read.
        if (layers := self.newly_offered()) and self._offered:
            self._offered.enough()  # In a crowd, the store has no requests to spare.
        return layers

    def newly_offered(self) -> CheckedLayers | None:
        """A verdict for this host that has come since the last call. It becomes `verdict`, until `remember`."""
        self._is_watching = False
        layers = self._matching(self._offered.take_new() if self._offered else [])
        self._is_watching = True
        return layers

    def _matching(self, verdicts: list[bytes]) -> CheckedLayers | None:
        for verdict in (verdict for verdict in verdicts if verdict.startswith(self._key.encode())):
            with suppress(zlib.error, msgspec.DecodeError):
                inflater = zlib.decompressobj()
                note = msgspec.msgpack.decode(inflater.decompress(verdict[len(self._key) :], _LARGEST), type=_Note)
                if inflater.eof and all(_contents(path) == contents for path, contents in note.files.items()):
                    self.verdict = verdict
                    return note.layers
        return None

    def remember(self, layers: CheckedLayers) -> None:
        paths = self._loaded | self._paths()
        note = _Note({path: _contents(path) for path in paths}, layers)
        if not _has_changed(paths, since=self._began):  # Or the checks may have seen other contents.
            self.verdict = self._key.encode() + zlib.compress(msgspec.msgpack.encode(note), 1)

    def _paths(self) -> set[bytes]:
        return set(read_whole(self._log).split(b"\0")) - {b""}

    def _on_audit_event(self, event: str, arguments: tuple[Any, ...]) -> None:
        if (found := path_in(event, arguments)) and not found[1]:
            self._note_path(found[0])
        elif event in (STAT, *LISTINGS) and not isinstance(arguments[0], int):
            path, looker = os.path.abspath(os.fsdecode(arguments[0] or ".")), _who_looks()
            if not looker.startswith(_BOOKKEEPERS):
                self._note_path(path if event == STAT or "importlib" in looker else f"{path}/")

    def _note_path(self, path: str) -> None:
        with suppress(ValueError):  # An import may open only the compiled file.
            path = importlib.util.source_from_cache(path) if path.endswith(".pyc") else path
        if self._is_watching and not path.startswith(_NOT_FILES):
            with suppress(OSError):
                os.write(self._log, os.fsencode(path) + b"\0")


def _key(job: Job, file: JobFile, texts: Collected) -> str:
    """The survey sees all that `steps` can change in the checks, but for a scheduler's rates and the first batch."""
    arguments = [one for one in file.arguments if job.lr_scheduler or not one.startswith("steps=")]
    code = imported_code(), sorted(texts.sources.values()), _own_version()
    variables = sorted(item for item in os.environ.items() if item[0] in texts.words)
    host = file.arithmetic, default_device().describe(), variables
    return digest(ascii((code, arguments, job.batch_sizes[0][0], job_revision(job), host)).encode())


def _own_version() -> str:
    """Hosts of two releases, or of two commits, may make other checks."""
    return digest(b"".join(path.read_bytes() for path in sorted(Path(unbroken.__file__).parent.rglob("*.py"))))


def _who_looks() -> str:
    """The module that has caused the current audit event, perhaps through Python's own modules.

    Imports and the `_BOOKKEEPERS` list the job's folder and the current one, in which logs and runs come and go.
    """
    for frame, _ in traceback.walk_stack(inspect.currentframe()):
        module = str(frame.f_globals.get("__name__"))
        is_go_between = (
            module in (__name__, listening.__module__) or module.partition(".")[0] in sys.stdlib_module_names
        )
        if "importlib" in module or not is_go_between:
            return module
    return ""


def _contents(path: bytes) -> str:
    """A large file counts by its size and its first block. What the layers make of the rest is in the survey.

    A folder's names count only if it has been listed, in which case its path ends in a slash.
    """
    try:
        status = posix.stat(path)
        if stat.S_ISREG(status.st_mode):
            return f"{status.st_size} {hash_block(os.fsdecode(path), 0)}"
        return str(hash_listing(os.fsdecode(path))) if path.endswith(b"/") else "no file"
    except OSError:
        return "absent"


def _has_changed(paths: Iterable[bytes], since: int) -> bool:
    for path in paths:
        with suppress(OSError):
            status = posix.stat(path)
            if status.st_ctime_ns >= since and (stat.S_ISREG(status.st_mode) or path.endswith(b"/")):
                return True
    return False
