"""Lets a starting host say where the job's code is, while it waits for a load that may rightly take hours.

The process that loads writes that to a file, and the agent prints it: a load that holds the GIL could not.
"""

import _thread
import os
import sys
import threading
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from unbroken.agent.processes.linux import read_whole
from unbroken.comm.stacks import stack_of

_NOTE_SECONDS = 1.0
_STACK_BYTES = 256 << 10  # The usual 8 MiB would stay mapped, and count towards a worker's footprint.
_INTERNAL = (f"{Path(__file__).parents[2]}/", "<frozen ")
_FRAMES = 8


@contextmanager
def noting_whereabouts(descriptor: int, activity: str) -> Iterator[None]:
    """Keeps `activity` and this thread's place in the file. The job may join all threads that `threading` knows."""

    def note(places: list[str]) -> None:
        text = "\n  ".join([activity, *places]).encode(errors="backslashreplace")
        with suppress(OSError):  # The job may have closed the file.
            os.ftruncate(descriptor, os.pwrite(descriptor, text, 0))

    def follow() -> None:
        try:
            while not ended.wait(_NOTE_SECONDS):
                note(_places(thread))
        finally:
            stopped.set()

    thread, ended, stopped = threading.get_ident(), threading.Event(), threading.Event()
    note([])
    usual = threading.stack_size(_STACK_BYTES)
    try:
        _thread.start_new_thread(follow, ())
    except RuntimeError:
        stopped.set()
    threading.stack_size(usual)
    try:
        yield
    finally:
        ended.set()
        stopped.wait(_NOTE_SECONDS)
        with suppress(OSError):
            os.ftruncate(descriptor, 0)


def explain_wait(descriptor: int, pid: int, seconds: float) -> None:
    """Prints nothing unless the process is within `noting_whereabouts`. No event may come before `started`."""
    activity, _, places = read_whole(descriptor).decode(errors="replace").partition("\n")
    if activity:
        text = f"This host has not started: after {seconds:.0f} s, process {pid} is still {activity}. "
        text += "If it hangs, stop the host with Ctrl-C or SIGTERM."
        with suppress(OSError):
            print(f"{text} It was last seen in:\n{places}" if places else text, file=sys.stderr, flush=True)


def describe_hang(descriptor: int, seconds: float) -> str:
    """Empty unless the process is within `noting_whereabouts`."""
    activity, _, places = read_whole(descriptor).decode(errors="replace").partition("\n")
    if not activity:
        return ""
    text = f"This host has not started: it has been idle for {seconds:g} s while {activity}. "
    text += "If the job rightly waits so long, give a longer --load-timeout."
    return f"{text} It was last seen in:\n{places}" if places else text


def _places(thread: int) -> list[str]:
    """The outermost and the innermost calls that are not ours."""
    frames = [(frame, frame.f_lineno) for frame in reversed(stack_of(thread))]
    calls = [(frame.f_code, line) for frame, line in frames if not frame.f_code.co_filename.startswith(_INTERNAL)]
    places = [f"{code.co_filename}:{line} ({code.co_name})" for code, line in calls if code.co_filename != "<string>"]
    return places if len(places) <= 2 * _FRAMES else [*places[:_FRAMES], "...", *places[-_FRAMES:]]
