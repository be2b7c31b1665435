"""Puts the threads that carry heartbeats and elections ahead of training, if this process has the right to.

They take little time, but on a host with more workers than cores they would wait long for it. A priority that the user
has chosen is left alone.
"""

import os
from contextlib import suppress
from pathlib import Path

_URGENT = -13


def set_urgent(urgent: bool, thread: int = 0) -> None:
    """By default this thread. Whatever it starts inherits that."""
    old, new = (0, _URGENT) if urgent else (_URGENT, 0)
    with suppress(OSError):
        if os.getpriority(os.PRIO_PROCESS, thread) == old:
            os.setpriority(os.PRIO_PROCESS, thread, new)


def hurry_sockets() -> None:
    """This thread, and ZeroMQ's, which makes the handshakes."""
    set_urgent(True)
    for task in Path("/proc/self/task").iterdir():
        with suppress(OSError):
            if (task / "comm").read_text().startswith("ZMQbg/IO"):
                set_urgent(True, int(task.name))
