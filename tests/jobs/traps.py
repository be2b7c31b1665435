"""Faults that strike a worker at a chosen phase, so that the product needs no hooks for tests.

A job file calls `install`, which wraps one function for each phase. A test arms a trap by writing a file named
after the phase. The first worker to get there renames the file, which disarms it and is the proof that it fired.
Workers also keep a diary of their passes and transfers, and wait at the start of a step that has a gate.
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
    return type(getattr(report, "answer", None)).__name__ == "Vote"


def _last(kind: str, span: int | None = None) -> Point:
    """Before a pass of the last micro-batch, when most of a step's work is done."""

    def when(attempt: Any, one: Any, *_: object) -> bool:
        last = one.micro_batch == attempt.step._order.micro_batches - 1
        return last and one.kind.name == kind and span in (None, one.span)

    return Point("unbroken.worker.attempt:Attempt", "run", when)


def _errand(kind: str, after: bool = False) -> Point:
    def when(_: object, one: Any, __: object, ___: object, post: Any, *____: object) -> bool:
        return one.kind.name == kind and one[:2] in post.errands.givers

    return Point("unbroken.worker.seat:Seat", "_run", when, after)


def _handed(_: object, __: object, one: Any, attempt: Any) -> tuple[object, ...]:
    return "hand", attempt.step.number, attempt._layout.spans[one.span].start, one.micro_batch


PHASES = {
    "forward": Point("torch.nn:Linear", "forward"),
    "example": Point("torch.utils.data:TensorDataset", "__getitem__"),
    "backward": Point("unbroken.exact.split", "_engine_run_backward"),
    "last-forward": _last("FORWARD", span=1),
    "last-backward": _last("BACKWARD"),
    "very-last-backward": _last("BACKWARD", span=0),
    "second-half": _last("WEIGHTS"),
    "repairing": Point("unbroken.worker.seat:Seat", "compute", lambda seat, *_: seat._repair),
    "handed": Point("unbroken.worker.post:Post", "tell", lambda post: post.awaited, after=True),
    "errand-backward": _errand("BACKWARD"),
    "errand-done": _errand("BACKWARD", after=True),
    "tallying": Point("unbroken.exact.step:Step", "tally"),
    "evaluating": Point("unbroken.exact.evaluation:Evaluation", "forward", lambda _, __, batch, *___: batch > 8),
    "evaluating-the-end": Point(
        "unbroken.worker.trainer:Trainer", "_evaluate", lambda _, __, task: not task.train, True
    ),
    "all-reduce": Point("unbroken.worker.exchange:Exchange", "_give", lambda _, key, *__: "out" in key),
    "gloo-forming": Point("unbroken.worker.group:Group", "learn"),
    "gloo-binding": Point("unbroken.worker.group:Group", "_connect"),
    "gloo-all-reduce": Point("unbroken.worker.group:Group", "all_reduce", after=True),
    "gloo-all-to-all": Point("unbroken.worker.group:Group", "all_to_all", after=True),
    "gloo-linking": Point("unbroken.worker.gloo_link:Link", "_connect"),
    "gloo-send": Point("unbroken.worker.gloo_link:Link", "send", after=True),
    "gloo-receive": Point("unbroken.worker.gloo_link:Link", "receive", after=True),
    "reporting": Point("unbroken.worker.member:Member", "report"),
    "voted": Point("unbroken.wire.sockets:Line", "send", _is_vote, after=True),
    "decided": Point("unbroken.worker.member:Member", "obey", lambda _, order: getattr(order, "decision", None)),
    "applying": Point("torch.optim:AdamW", "step", after=True),
    "copying": Point("unbroken.worker.writer:Writer", "save"),
    "saving": Point("unbroken.worker.writer", "write_shard", after=True),
    "halting": Point("unbroken.worker.trainer:Trainer", "_stand_up"),
    "loading": Point("unbroken.worker.trainer:Trainer", "_load"),
    "giving": Point("unbroken.worker.transfer:Courier", "give_state"),
    "giving-in-a-halt": Point("unbroken.worker.loading:Loading", "_give", lambda _, moves: moves),
    "joining": Point("unbroken.exact.parts:Part", "load", after=True),
    "building": Point("unbroken.exact.model:Model", "build"),
    "teaching": Point("unbroken.worker.transfer:Courier", "give_update"),
    "keeping-up": Point("unbroken.worker.transfer:Courier", "take_update", after=True),
}
_EACH_STEP = Point("unbroken.worker.seat:Seat", "compute")
_DIARY: dict[Point, Callable[..., tuple[object, ...]]] = {
    _EACH_STEP: lambda _, turn, step, regrid, *__: ("regrid" if regrid else "begin", step, turn.generation),
    Point("unbroken.exact.step:Step", "forward"): lambda s, layers, m, *_: ("forward", s.number, layers[0], m),
    Point("unbroken.exact.step:Step", "backward"): lambda s, layers, m, *_: ("backward", s.number, layers[0], m),
    Point("unbroken.exact.step:Step", "second_half"): lambda s, layers, m: ("half", s.number, layers[0], m),
    Point("unbroken.exact.step:Step", "forget"): lambda s, layers, m: ("forget", s.number, layers[0], m),
    Point("unbroken.worker.post:Post", "_hand_over"): _handed,
    PHASES["giving"]: lambda *_: ("give", 0),
    PHASES["keeping-up"]: lambda _, __, verdict, *___: ("update", verdict.step),
}


def _corrupt(tensor_of: Callable[[Any, torch.Tensor], torch.Tensor]) -> None:
    """Flips one bit in each layer, behind autograd's back."""
    for optimizer in (found for found in gc.get_objects() if type(found) is torch.optim.AdamW):
        tensor_of(optimizer, optimizer.param_groups[0]["params"][0]).data.view(torch.int32).view(-1)[0] ^= 1 << 20


def _reset_connections(_: int) -> None:
    """Connecting a socket to no address makes Linux reset it, and drop what it has yet to deliver."""
    for connection in psutil.Process().net_connections("tcp"):
        if connection.status == psutil.CONN_ESTABLISHED:
            ctypes.CDLL(None).connect(connection.fd, bytes(16), 16)


def _await_halt(_: int) -> None:
    mail = next(found for found in gc.get_objects() if type(found).__name__ == "Mail")
    generation = mail.generation
    while mail.generation == generation:
        time.sleep(0.01)


def _await_steps(count: int) -> None:
    """Lasts until the other workers have begun so many more steps."""

    def latest() -> int:
        lines = Path(os.environ["TRAPS"], "diary").read_text().split("\n")[:-1]
        return max(int(line.split()[2]) for line in lines)

    end = latest() + count
    while latest() < end:
        time.sleep(0.05)


def _await_file(path: str) -> None:
    while not os.path.exists(path):
        time.sleep(0.01)


def _compile_slowly(seconds: float) -> None:
    """The real compiler, around a backend that takes this long."""

    def backend(graph: Any, _: object) -> Any:
        time.sleep(seconds)
        return graph

    torch.compile(lambda x: x + 1, backend=backend)(torch.ones(1))


ACTIONS: dict[str, Callable[[Any], object]] = {
    "await a halt": _await_halt,
    "await a file": _await_file,
    "await steps": _await_steps,
    "raise": lambda _: 1 // 0,
    "compile": _compile_slowly,
    "kill": lambda pid: os.kill(pid or os.getpid(), signal.SIGKILL),
    "freeze": lambda pid: os.kill(pid or os.getpid(), signal.SIGSTOP),
    "sleep": time.sleep,
    "unlink": os.unlink,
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
    _wrap(_EACH_STEP, functools.partial(_wait_at, folder / "gate"))
    diary = os.open(folder / "diary", os.O_WRONLY | os.O_APPEND | os.O_CREAT)
    for point, words in _DIARY.items():
        _wrap(point, functools.partial(_note, diary, words))


def _note(diary: int, words: Callable[..., tuple[object, ...]], *arguments: object) -> None:
    os.write(diary, " ".join(map(str, (os.getpid(), *words(*arguments)))).encode() + b"\n")


def _wait_at(gate: Path, seat: Any, turn: Any, step: int, *_: object) -> None:
    while gate.with_name(f"{gate.name} {step}").exists():
        seat._mail.check(turn.generation)
        time.sleep(0.01)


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
        if trap["only"] not in (None, os.getpid()) or os.getpid() in trap["spare"]:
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
