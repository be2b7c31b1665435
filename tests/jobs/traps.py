"""Injects a fault into a worker at a chosen phase of its work, so that Unbroken itself needs no hooks for tests.

A job file calls `install`, which wraps one function for each phase. A test arms a trap by writing a file named
after the phase. The first worker to get there renames the file, which disarms it and is the proof that it fired.
Workers also log their passes and transfers to the file `diary`, and do not start step N while a file `gate N` exists.
Before every step they wait for their test, as support/waiting.py explains.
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
    """A function to wrap. The fault comes before the call, or `after` it."""

    owner: str
    function: str
    when: Callable[..., object] = lambda *_, **__: True
    """Decides from the function's arguments whether this call counts."""
    after: bool = False


def _is_vote(_: object, report: Any) -> bool:
    return type(getattr(report, "answer", None)).__name__ == "Vote"


def _is_at_the_end(stage: Any, *_: Any) -> bool:
    return stage._replica.state_hashes.step == stage._replica.profile.steps


def _last(kind: str, chunk: int | None = None) -> Point:
    """Before a pass of the last micro-batch, when most of a step's work is done."""

    def when(attempt: Any, one: Any, *_: object) -> bool:
        last = one.micro_batch == attempt.step._order.micro_batches - 1
        return last and one.kind.name == kind and chunk in (None, one.chunk)

    return Point("unbroken.worker.attempt:Attempt", "run", when)


def _offload(kind: str, after: bool = False) -> Point:
    def when(_: object, one: Any, __: object, ___: object, router: Any, *____: object) -> bool:
        return one.kind.name == kind and one[:2] in router.offloads.senders

    return Point("unbroken.worker.pipeline:StageRuntime", "_run_pass", when, after)


def _offload_entry(_: object, __: object, one: Any, attempt: Any) -> tuple[object, ...]:
    return "hand", attempt.step.number, attempt._layout.chunks[one.chunk].start, one.micro_batch


PHASES = {
    "length": Point("torch.utils.data:TensorDataset", "__len__"),
    "waiting": Point("unbroken.comm.transport:Transport", "wait"),
    "forward": Point("torch.nn:Linear", "forward"),
    "example": Point("torch.utils.data:TensorDataset", "__getitem__"),
    "last-forward": _last("FORWARD", chunk=1),
    "backward": Point("unbroken.numerics.split_backward", "run_backward"),
    "last-backward": _last("BACKWARD"),
    "very-last-backward": _last("BACKWARD", chunk=0),
    "second-half": _last("WEIGHTS"),
    "repairing": Point("unbroken.worker.pipeline:StageRuntime", "begin_step", lambda stage, *_: stage._repair),
    "handed": Point("unbroken.worker.router:Router", "send_load_reports", lambda router: router.awaited, after=True),
    "offload-backward": _offload("BACKWARD"),
    "offload-done": _offload("BACKWARD", after=True),
    "collecting-stats": Point("unbroken.numerics.step:Step", "stats"),
    "moving": Point("unbroken.numerics.step:Step", "move_to_new_scales", after=True),
    "evaluating": Point("unbroken.numerics.evaluation:Evaluation", "forward", lambda _, __, batch, *___: batch > 8),
    "evaluating-the-end": Point("unbroken.worker.pipeline:StageRuntime", "evaluate", _is_at_the_end, after=True),
    "all-reduce": Point("unbroken.comm.all_reduce:AllReduce", "_send", lambda _, key, *__: "out" in key),
    "gloo-forming": Point("unbroken.comm.distributed.group:Group", "learn"),
    "gloo-binding": Point("unbroken.comm.distributed.group:Group", "_connect"),
    "gloo-all-to-all": Point("unbroken.comm.distributed.group:Group", "all_to_all", after=True),
    "gloo-linking": Point("unbroken.comm.distributed.gloo_link:Link", "_connect"),
    "gloo-send": Point("unbroken.comm.distributed.gloo_link:Link", "send", after=True),
    "gloo-receive": Point("unbroken.comm.distributed.gloo_link:Link", "receive", after=True),
    "reporting": Point("unbroken.worker.protocol:WorkerProtocol", "report"),
    "voted": Point("unbroken.comm.sockets:Connection", "send", _is_vote, after=True),
    "decided": Point(
        "unbroken.worker.protocol:WorkerProtocol", "obey", lambda _, command: getattr(command, "decision", None)
    ),
    "applying": Point("unbroken.numerics.update.sealed:SealedUpdate", "_step_optimizers", after=True),
    "copying": Point("unbroken.checkpoint.writer:Writer", "save"),
    "saving": Point("unbroken.checkpoint.writer", "write_shard", after=True),
    "quiescing": Point("unbroken.worker.trainer:Trainer", "_leave_stage"),
    "loading": Point("unbroken.worker.trainer:Trainer", "_load"),
    "giving": Point("unbroken.worker.snapshots", "cut"),
    "giving-in-a-quiesce": Point("unbroken.worker.hand_over:HandOver", "_send_pieces", lambda own: own.owed),
    "joining": Point("unbroken.numerics.layer_state:LayerState", "load", after=True),
    "building": Point("unbroken.numerics.model:Model", "build"),
    "in-a-builder": Point("torch.nn:Linear", "reset_parameters"),
    "sending-an-update": Point("unbroken.worker.catch_up:StateTransfer", "send_update"),
    "keeping-up": Point("unbroken.worker.catch_up:StateTransfer", "_receive_updates", after=True),
}
_EACH_STEP = Point("unbroken.worker.pipeline:StageRuntime", "begin_step")
_DIARY: dict[Point, Callable[..., tuple[object, ...]]] = {
    _EACH_STEP: lambda _, seq, step, rescale, *__: ("rescale" if rescale else "begin", step, seq.generation),
    Point("unbroken.numerics.step:Step", "forward"): lambda s, layers, m, *_: ("forward", s.number, layers[0], m),
    Point("unbroken.numerics.step:Step", "backward"): lambda s, layers, m, *_: ("backward", s.number, layers[0], m),
    Point("unbroken.numerics.step:Step", "backward_weights"): lambda s, layers, m: ("half", s.number, layers[0], m),
    Point("unbroken.numerics.step:Step", "forget"): lambda s, layers, m: ("forget", s.number, layers[0], m),
    Point("unbroken.worker.router:Router", "_offload"): _offload_entry,
    PHASES["moving"]: lambda step: ("moving", step.number),
    PHASES["giving"]: lambda *_: ("give", 0),
    PHASES["keeping-up"]: lambda _, __, result, *___: ("update", result.step),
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


def _await_quiesce(_: int) -> None:
    """Waits for a later generation than the current task's. On a busy machine, that may have begun already."""
    thread = next(found for found in gc.get_objects() if type(found).__name__ == "_TrainingThread")
    while thread._transport.generation == thread._generation:
        time.sleep(0.01)


def _await_steps(count: int) -> None:
    """Waits until the other workers have begun `count` more steps."""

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
    "await a quiesce": _await_quiesce,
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
_DELAYS = ("sleep", "hold the GIL", "compile")
"""These actions take as many seconds as their argument says, on a declared clock too."""


def install(steps: int) -> None:
    if "TRAPS" not in os.environ:
        return
    import declared_times  # A neighbour of the job file. Tests that import `ACTIONS` could not find it.

    times = os.environ.get("DECLARED_TIMES")
    advance_clock = declared_times.declare(*json.loads(times)) if times else lambda _: None
    if Path("/proc/self/comm").read_text().strip() != "ub-worker":
        return
    folder = Path(os.environ["TRAPS"])
    arrivals = os.open(folder / "arrivals", os.O_WRONLY | os.O_APPEND | os.O_CREAT)
    is_admitted = _arrive(folder, arrivals)
    while not is_admitted():
        time.sleep(0.01)
    for phase, point in PHASES.items():
        _wrap(point, functools.partial(_fire_if_armed, folder / phase, advance_clock))
    _wrap(_EACH_STEP, functools.partial(_pace, folder, arrivals, steps))
    _wrap(_EACH_STEP, functools.partial(_wait_at, folder / "gate"))
    diary = os.open(folder / "diary", os.O_WRONLY | os.O_APPEND | os.O_CREAT)
    for point, words in _DIARY.items():
        _wrap(point, functools.partial(_note, diary, words))


def _note(diary: int, words: Callable[..., tuple[object, ...]], *arguments: object) -> None:
    os.write(diary, " ".join(map(str, (os.getpid(), *words(*arguments)))).encode() + b"\n")


def _wait_at(gate: Path, stage: Any, seq: Any, step: int, *_: object) -> None:
    while gate.with_name(f"{gate.name} {step}").exists():
        stage._transport.check(seq.generation)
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


def _fire_if_armed(armed: Path, advance_clock: Callable[[float], object], *_: object) -> None:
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
        if trap["action"] in _DELAYS:
            advance_clock(trap["argument"])


def _arrive(folder: Path, arrivals: int) -> Callable[[], bool]:
    """Joins the queue at the test's gate. Returns a function that says whether this worker may pass."""
    os.write(arrivals, b".")
    place, admitted = os.lseek(arrivals, 0, os.SEEK_CUR), folder / "admitted"
    return lambda: not admitted.exists() or admitted.stat().st_size >= place or (folder / "hurry").exists()


def _pace(folder: Path, arrivals: int, steps: int, stage: Any, seq: Any, step: int, *_: object) -> None:
    """Steps get slower towards the end, so that no run ends before its test is done, however slow the machine."""
    end = time.monotonic() + 0.1 * (steps / (steps + 1 - step)) ** 2
    is_admitted, hurry = _arrive(folder, arrivals), folder / "hurry"
    while (time.monotonic() < end and not hurry.exists()) or not is_admitted():
        stage._transport.check(seq.generation)
        time.sleep(0.02)
