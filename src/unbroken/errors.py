"""The errors that end a command. Each has a message for the user and an exit status."""

import os
import signal
import traceback
from collections.abc import Callable
from pathlib import Path

OUT_OF_MEMORY = os.EX_OSERR
"""The exit status of a process in which an essential thread raised MemoryError."""
DEVICE_FAILED = os.EX_IOERR
"""Likewise for `DeviceFailed`."""
MEMORY_DAMAGED = os.EX_UNAVAILABLE
"""Likewise for `MemoryDamaged`."""
DATA_STORE = "a read from the store of the data"
"""Stands for any call that has raised `DataAway`."""
OPENING_A_FILE = "an attempt to open a file"
"""Stands for a call of our own that has found no free descriptor."""
_MAX_TEXT = 20_000  # Characters of the user's traceback. It travels in every report of its worker.


class UnbrokenError(Exception):
    """An error whose message is shown to the user without a traceback. `status` is the exit status."""

    status = 1


class Refused(UnbrokenError):
    """Invalid input, or a worker or resumed job that does not match the run."""

    status = 2


class JobFailed(UnbrokenError):
    """The user's code raised, or the loss or a gradient is not finite."""


class DataAway(OSError):
    """The store of a data set of ours is slow or away. That is no fault of the job, so it never fails the run."""


class CallRaised(JobFailed):
    """A call into the user's code raised. The cause may be transient, so the work can be retried."""

    def __init__(self, name: str, where: str, error: BaseException) -> None:
        super().__init__(f"The job failed {where}, in {name}.\n{user_traceback(error)}")
        self.call = DATA_STORE if isinstance(error, DataAway) else f"{name}, {where}"
        summary = "".join(traceback.format_exception_only(error)[-1:]).strip().partition("\n")[0][:200]
        self.summary = _sendable(summary)


class MemoryDamaged(Exception):
    """A bit has flipped in memory that only a new process is sure to make anew."""


class DeviceFailed(Exception):
    """This process can no longer use its GPU, and must end. A new process may well succeed."""

    def __init__(self, error: BaseException) -> None:
        first_line = str(error).strip().partition("\n")[0]
        super().__init__(
            f"The GPU has failed: {first_line}. If that recurs, the cause may be an index that is out of range in the "
            "job. With CUDA_LAUNCH_BLOCKING=1, the traceback shows the operation."
        )


class Damaged(UnbrokenError):
    """A checkpoint or another file of the run is missing or corrupt."""


class LedgerLost(Damaged):
    """The ledger lacks entries that the run depends on, so its directory is only read: see checkpoint/forgotten.py."""

    def __init__(self, loss: str, advice: str = "If they are lost, go on in a fork, with --init-from.") -> None:
        super().__init__(f"{loss} Put the files of ledger/ back, and delete nothing. {advice}")
        self.loss = loss


class MustStartAgain(UnbrokenError):
    """A host replaces its process with a new one, which has the same command line."""


class WentBack(MustStartAgain):
    """The run has begun a later timeline than this process's, so nothing that this process holds may be used."""

    def __init__(
        self, cause: str = "Another host has taken the run back (for --from-save, a backup or a finding)"
    ) -> None:
        super().__init__(f"{cause}, so this host starts again.")


class Superseded(WentBack):
    """The ledger has a later launch than this process's, or lacks an entry that this process has seen."""


def error_for(status: int, message: str) -> UnbrokenError:
    """Rebuilds an error from the status and message that another process reported."""
    return Refused(message) if status == Refused.status else JobFailed(message)


def vital(work: Callable[[], object]) -> None:
    """Runs the body of an essential thread. If it raises, the process exits with a status that means "internal bug"."""
    try:
        work()
    except BaseException as error:
        try:  # Printing can block or fail, so an alarm ends the process if it takes too long.
            signal.alarm(3)
            traceback.print_exc()
        finally:
            statuses = ((MemoryError, OUT_OF_MEMORY), (DeviceFailed, DEVICE_FAILED), (MemoryDamaged, MEMORY_DAMAGED))
            os._exit(next((status for kind, status in statuses if isinstance(error, kind)), os.EX_SOFTWARE))


def user_traceback(error: BaseException) -> str:
    """Formats the traceback of an error in the user's code, without this package's frames."""
    internal = (str(Path(__file__).parent) + "/", "<frozen ")
    report = traceback.TracebackException.from_exception(error)
    report.stack[:] = [frame for frame in report.stack if not frame.filename.startswith(internal)]
    return _sendable("".join(report.format()).rstrip())


def _sendable(text: str) -> str:
    """Shortens the user's text and makes it valid UTF-8, so that a message can carry it."""
    if len(text) > _MAX_TEXT:
        text = f"{text[: _MAX_TEXT // 2]}\n[... {len(text) - _MAX_TEXT:,} characters ...]\n{text[-_MAX_TEXT // 2 :]}"
    return text.encode(errors="backslashreplace").decode()
