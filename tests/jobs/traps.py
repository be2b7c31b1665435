"""Faults that strike a worker at a chosen phase, so that the product needs no hooks for tests.

A job file calls `install`, which wraps one function for each phase. A test arms a trap by writing a file named
after the phase. The first worker to get there renames the file, which disarms it and is the proof that it fired.
"""

import ctypes
import functools
import gc
import json
import os
import pkgutil
import signal
import time
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import psutil
import torch


@dataclass(frozen=True)
class Point:
    owner: str
    function: str
    when: Callable[..., object] = lambda *_, **__: True
    """Is given the function's arguments."""
    after: bool = False


def _is_vote(_: object, report: Any) -> bool:
    return type(report.answer).__name__ == "Vote"


PHASES = {
    "forward": Point("torch.nn:Linear", "forward"),
    "backward": Point("torch.autograd", "backward"),
    "all-reduce": Point("unbroken.worker.exchange:Exchange", "_give", lambda _, key, *__: "out" in key),
    "gloo-forming": Point("unbroken.worker.group:Group", "learn"),
    "gloo-all-reduce": Point("unbroken.worker.group:Group", "all_reduce", after=True),
    "gloo-all-to-all": Point("unbroken.worker.group:Group", "all_to_all", after=True),
    "voted": Point("unbroken.wire.sockets:Line", "send", _is_vote, after=True),
    "decided": Point("unbroken.worker.member:Member", "obey", lambda _, order: getattr(order, "decision", None)),
    "applying": Point("torch.optim:AdamW", "step", after=True),
    "copying": Point("unbroken.worker.writer:Writer", "save"),
    "saving": Point("unbroken.worker.writer", "write_shard", after=True),
    "halting": Point("unbroken.worker.trainer:Trainer", "_stand_up"),
    "loading": Point("unbroken.worker.trainer:Trainer", "_load"),
    "giving": Point("unbroken.worker.transfer:Courier", "give_state"),
    "joining": Point("unbroken.exact.parts:Part", "load", after=True),
}
_EACH_STEP = Point("unbroken.worker.seat:Seat", "compute")


def _corrupt(tensor_of: Callable[[Any, torch.Tensor], torch.Tensor]) -> None:
    """Flips one bit in each layer, behind autograd's back."""
    for optimizer in (found for found in gc.get_objects() if type(found) is torch.optim.AdamW):
        tensor_of(optimizer, optimizer.param_groups[0]["params"][0]).data.view(torch.int32).view(-1)[0] ^= 1 << 20


def _reset_connections(_: int) -> None:
    """Connecting a socket to no address makes Linux reset it, and drop what it has yet to deliver."""
    for connection in psutil.Process().net_connections("tcp"):
        if connection.status == psutil.CONN_ESTABLISHED:
            ctypes.CDLL(None).connect(connection.fd, bytes(16), 16)


ACTIONS: dict[str, Callable[[int], object]] = {
    "kill": lambda pid: os.kill(pid or os.getpid(), signal.SIGKILL),
    "freeze": lambda pid: os.kill(pid or os.getpid(), signal.SIGSTOP),
    "sleep": time.sleep,
    "hold the GIL": lambda seconds: ctypes.PyDLL(None).sleep(seconds),
    "segfault": lambda _: ctypes.string_at(0),
    "reset connections": _reset_connections,
    "corrupt weights": lambda _: _corrupt(lambda _, parameter: parameter),
    "corrupt optimizer": lambda _: _corrupt(lambda optimizer, parameter: optimizer.state[parameter]["exp_avg"]),
}


def install(steps: int) -> None:
    if "TRAPS" not in os.environ or Path("/proc/self/comm").read_text().strip() != "ub-worker":
        return
    folder = Path(os.environ["TRAPS"])
    for phase, point in PHASES.items():
        _wrap(point, functools.partial(_spring, folder / phase))
    _wrap(_EACH_STEP, functools.partial(_dawdle, folder / "hurry", steps))


def _wrap(point: Point, act: Callable[..., None]) -> None:
    owner = pkgutil.resolve_name(point.owner)
    original = getattr(owner, point.function)

    @functools.wraps(original)
    def wrapper(*arguments: Any, **named: Any) -> Any:
        result = original(*arguments, **named) if point.after else None
        if point.when(*arguments, **named):
            act(*arguments)
        return result if point.after else original(*arguments, **named)

    setattr(owner, point.function, wrapper)


def _spring(armed: Path, *_: object) -> None:
    with suppress(FileNotFoundError):
        trap, now = json.loads(armed.read_text()), time.time()
        if trap["only"] not in (None, os.getpid()):
            return
        fired = armed.with_name(f"{trap['name']} {os.getpid()} {now}")
        if trap["again"]:
            fired.touch()
        else:
            armed.rename(fired)
        ACTIONS[trap["action"]](trap["argument"])


def _dawdle(hurry: Path, steps: int, seat: Any, turn: Any, step: int, *_: object) -> None:
    """Steps get slower towards the end, so that no run ends before its test is done, however slow the machine."""
    end = time.monotonic() + 0.1 * (steps / (steps + 1 - step)) ** 2
    while time.monotonic() < end and not hurry.exists():
        seat._mail.check(turn.generation)
        time.sleep(0.02)
