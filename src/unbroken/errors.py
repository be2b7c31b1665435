"""The ways in which a command ends badly. Each has a message for the user and an exit status."""

import os
import signal
import traceback
from collections.abc import Callable
from pathlib import Path

_LAST_WORDS_SECONDS = 3


class UnbrokenError(Exception):
    """Shown as it is, without our traceback."""

    status = 1


class Refused(UnbrokenError):
    """Bad input, or a worker or resume that does not match the run."""

    status = 2


class JobFailed(UnbrokenError):
    """The user's code raised, or its numbers stopped being finite."""


class CallRaised(JobFailed):
    """A call into the user's code raised. The cause may be transient, so the work is worth a retry."""

    def __init__(self, name: str, where: str, error: BaseException) -> None:
        super().__init__(f"The job failed {where}, in {name}.\n{user_traceback(error)}")
        self.call = f"{name}, {where}"
        self.summary = "".join(traceback.format_exception_only(error)[-1:]).strip().partition("\n")[0][:200]


class Damaged(UnbrokenError):
    """A file of a save is missing or is not what was written."""


def error_for(status: int, message: str) -> UnbrokenError:
    """The error that another process reported."""
    return Refused(message) if status == Refused.status else JobFailed(message)


def vital(work: Callable[[], object]) -> None:
    """Runs a thread that its process cannot do without. The exit status tells the host that the fault was ours."""
    try:
        work()
    except BaseException:
        try:  # Standard error may be full or blocked, and the other threads must not go on as if all were well.
            signal.alarm(_LAST_WORDS_SECONDS)
            traceback.print_exc()
        finally:
            os._exit(os.EX_SOFTWARE)


def user_traceback(error: BaseException) -> str:
    """The traceback of an error in the user's code, with our own frames left out."""
    ours = (str(Path(__file__).parent) + "/", "<frozen ")
    report = traceback.TracebackException.from_exception(error)
    report.stack[:] = [frame for frame in report.stack if not frame.filename.startswith(ours)]
    return "".join(report.format()).rstrip()
