"""The spot-check messages between a worker, its agent and a checker. A request carries an open file of samples."""

import array
import socket
from contextlib import suppress

import msgspec

_LARGEST_MESSAGE = 1 << 16


class SpotCheck(msgspec.Struct, frozen=True, tag=True):
    """From a worker to its agent, and on to a checker, with a file of samples that are to be computed again."""

    id: int
    step: int
    trace_side_effects: bool = False
    """Instead of comparing results, find out whether later layers read what these layers write to shared state."""


class SpotCheckResult(msgspec.Struct, frozen=True, tag=True):
    id: int
    difference: str = ""
    """Describes the first result that differed from the worker's."""
    checked: bool = True
    error: str = ""
    """What the job raised, if that is why a sample was not checked."""
    setup_seconds: float = 0.0
    """The time that the checker has spent on loading the job and building layers."""
    side_effects: tuple[int, ...] = ()
    """Hashes of the kinds of write to shared state that are new to the checker."""
    certain: bool = False
    """Whether the job is certainly at fault. `difference` is then a complete message for the user."""


class PrioritizeChecks(msgspec.Struct, frozen=True, tag=True):
    """From a worker to its agent: training is about to wait for the spot checks."""


class Unchecked(msgspec.Struct, frozen=True, tag=True):
    """To the agent, which warns the user that spot checks are being skipped."""

    reason: str


def send_with_file(link: socket.socket, message: msgspec.Struct, file: int) -> bool:
    """Never blocks. False if the other process has gone, or is too far behind."""
    with suppress(OSError):
        rights = [(socket.SOL_SOCKET, socket.SCM_RIGHTS, array.array("i", [file]))]
        return bool(link.sendmsg([msgspec.msgpack.encode(message)], rights, socket.MSG_DONTWAIT))
    return False


def receive_with_file(link: socket.socket) -> tuple[bytes, int | None]:
    """Returns an empty message if the other process has gone, or if a non-blocking socket has nothing."""
    with suppress(OSError):
        data, files, _, _ = socket.recv_fds(link, _LARGEST_MESSAGE, 1)
        return data, next(iter(files), None)
    return b"", None
