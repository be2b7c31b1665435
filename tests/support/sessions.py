"""The nice value of a whole session. It is 0 and stays so if the kernel does not group processes by session."""

from contextlib import suppress
from pathlib import Path


def own_session_nice() -> int:
    with suppress(OSError, IndexError):
        return int(Path("/proc/self/autogroup").read_text().split()[-1])
    return 0


def set_session_nice(pid: int, nice: int) -> None:
    """Without root, the kernel allows only ten changes a second, and so this one may not happen."""
    with suppress(OSError):
        Path(f"/proc/{pid}/autogroup").write_text(str(nice))
