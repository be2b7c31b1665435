"""The spot-check messages between a worker, its agent and a checker. A request carries an open file of samples."""

import array
import socket
from contextlib import suppress

import msgspec

from unbroken.comm.messages import Finding, machine_of, machines_of
from unbroken.comm.settings import CHECK_LAG, CHECK_PERIOD

_LARGEST_MESSAGE = 1 << 16


class SpotCheck(msgspec.Struct, frozen=True, tag=True):
    """From a worker to its agent, and on to a checker, with a file of samples that are to be computed again."""

    id: int
    step: int
    trace_side_effects: bool = False
    """Instead of comparing results, find out whether later layers read what these layers write to shared state."""
    worker: str = ""
    """The worker that computed the samples."""
    checked_by: str = ""
    """For a check on another host, the worker there that has passed it on."""
    is_awaited: bool = False
    """Whether the step waits for the answer, as with `--checks all`."""
    seal_at: int = 0
    """For an early sample, where in the file its seal will be. See sample_files.py."""
    layer: int | None = None
    seconds: float = 0.0
    """For an early sample, its layer and the profile's time for that. They choose the checker."""
    answer_to: str = ""
    """For a check on another host, the address of `worker`."""
    breaks_a_tie: bool = False
    """Whether another host has already got other results than `worker`."""

    @property
    def due(self) -> int:
        return self.step + (CHECK_PERIOD if self.checked_by else CHECK_LAG)

    def finding(self, result: "SpotCheckResult") -> Finding:
        """What the difference in `result` means, as far as one checker can tell."""
        described = describe_mismatch(self.worker, [(self.checked_by or self.worker, result.difference)], "")
        workers = [self.worker] if result.certain else [self.worker, self.checked_by or self.worker]
        message = result.difference if result.certain else described
        return Finding(message, self.step, self.due, machines=machines_of(workers))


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
    raised: dict[str, bool] = {}
    """For each layer and update that was sampled, whether the job raised."""


class PrioritizeChecks(msgspec.Struct, frozen=True, tag=True):
    """From a worker to its agent: training is about to wait for the spot checks."""


class AwaitsData(msgspec.Struct, frozen=True, tag=True):
    """From a checker to its agent: it can give no answer until the store of the data is back."""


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


def describe_mismatch(worker: str, disagreements: list[tuple[str, str]], agreeing: str, culprit: str = "") -> str:
    """`disagreements` and `agreeing` name the workers on whose hosts the sample was computed again."""
    what, hosts = disagreements[0][1], " and ".join(f"{machine_of(peer)} (worker {peer})" for peer, _ in disagreements)
    if agreeing:
        return (
            f"host {hosts} computes wrongly. Two other hosts agree with each other, but not with it, on {what}. "
            "Take that host out of the run."
        )
    if culprit:
        return (
            f"host {culprit} (worker {worker}) computes wrongly. A fresh process there repeats its bits for {what}, "
            f"but hosts {hosts} get others. Take that host out of the run."
        )
    local = disagreements[0][0] == worker
    suspects = machine_of(worker) if local or len(disagreements) > 1 else "one of the two"
    return (
        f"worker {worker} on host {machine_of(worker)} got different bits for {what} than a fresh process on "
        f"{'the same host' if local else f'host {hosts}'}. Either that code depends on what its process did before (a "
        "cache, a counter, a global or a random generator of its own): make it a function of its inputs and weights. "
        f"Or a file that the job reads has changed: put it back. Or {suspects} computes wrongly: take that host out of "
        "the run."
    )
