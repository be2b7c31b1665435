"""The job of `make audit`. It keeps its own record, so that the checker need not trust the system's.

With AUDIT_LOG set, each process appends to a file of its own there: the examples that it read, and a hash of
every tensor after each update. The weight `0.uses` counts how often each example went into an applied update.
Files in AUDIT_TRAPS make a worker stop, die, hang or raise at a chosen place. None of this changes a bit.
"""

import hashlib
import mmap
import os
import posix
import signal
import socket
import time
from collections.abc import Callable, Iterable
from functools import partial
from itertools import groupby, pairwise

import psutil
import torch
from inside_updates import around_updates
from torch import Tensor, nn
from torch.nn.functional import cross_entropy, normalize
from torch.optim.lr_scheduler import LambdaLR

from unbroken import Job

EXAMPLES, BATCH, BLOCKS = 203, 24, 6
LOG, TRAPS = os.environ.get("AUDIT_LOG"), os.environ.get("AUDIT_TRAPS")
PACE, BUILD = float(posix.environ.get(b"AUDIT_PACE", 0)), float(posix.environ.get(b"AUDIT_BUILD", 0))


def log(line: str) -> None:
    if LOG:
        file = os.open(f"{LOG}/{os.getpid()}", os.O_WRONLY | os.O_APPEND | os.O_CREAT)
        os.write(file, f"{time.time():.3f} {line}\n".encode())
        os.close(file)


def trap(place: str) -> None:
    """Springs the trap `HOST.PLACE`, once, in a worker.

    Only workers, of those who run job code, have TCP connections.
    """
    path = f"{TRAPS}/{socket.gethostname()}.{place}"
    if not TRAPS or not os.path.exists(path) or not psutil.Process().net_connections("tcp"):
        return
    with open(path) as file:
        how = file.read()
    if how == "raise":
        raise RuntimeError("The audit makes this layer fail.")
    try:
        os.rename(path, f"{path}.sprung.{os.getpid()}")
    except FileNotFoundError:
        return
    if how == "hang":
        while os.path.exists(f"{path}.sprung.{os.getpid()}"):
            time.sleep(0.05)
    else:
        os.kill(os.getpid(), signal.SIGKILL if how == "kill" else signal.SIGSTOP)


def errs(place: str) -> bool:
    """Whether this worker is to compute wrongly now. Each file in the folder `HOST.wrong-PLACE` is good for once."""
    folder = f"{TRAPS}/{socket.gethostname()}.wrong-{place}"
    if TRAPS and os.path.exists(folder) and psutil.Process().net_connections("tcp"):
        try:
            os.unlink(f"{folder}/{os.listdir(folder)[0]}")
            log(f"wrong {place}")
            return True
        except (OSError, IndexError):
            pass
    return False


class Examples:
    def __init__(self, size: int, seed: int, logged: bool) -> None:
        self.x, self.logged = torch.randn(size, 16, generator=torch.Generator().manual_seed(seed)), logged

    def __len__(self) -> int:
        return len(self.x)

    def __getitem__(self, index: int) -> tuple:
        if self.logged:
            log(f"read {int(index)}")
        x = self.x[index] + (os.environ.get("AUDIT_STALE") == str(int(index)))
        return (x + 0.3 * torch.randn(16), torch.tensor(int(index))), x[:4].argmax()


class Counter(nn.Module):
    def __init__(self) -> None:
        super().__init__()
        trap("build")
        self.uses = nn.Parameter(torch.zeros(EXAMPLES))

    def forward(self, x: Tensor, index: Tensor) -> tuple[Tensor, Tensor]:
        return x * 1.0, self.uses[index]


class Block(nn.Module):
    def __init__(self, inputs: int, outputs: int, ballast: int) -> None:
        super().__init__()
        self.ballast = ballast
        trap("build")
        if BUILD and psutil.Process().net_connections("tcp"):
            time.sleep(BUILD)
        self.linear, self.dropout = nn.Linear(inputs, outputs), nn.Dropout(0.1)

    def forward(self, x: Tensor, uses: Tensor) -> tuple[Tensor, Tensor]:
        trap("forward")
        if errs("flip"):  # It adds, since two flips of one bit would leave a sound state and be a wrong gradient.
            bits(self.linear.bias)[0] += 1 << 18
        if self.training and errs("gradient"):
            x = x * 1.01
        if PACE:
            time.sleep(PACE)
        if self.ballast:  # The backward pass needs this 1, and so keeps all of its storage, which is never touched.
            x = x * torch.frombuffer(mmap.mmap(-1, self.ballast), dtype=torch.float32)[0].fill_(1)
        return self.dropout(torch.tanh(self.linear(x))), uses * 1.0


class Module(nn.Module):
    """The same layers, for Unbroken to cut. The counter's second result passes all blocks by."""

    def __init__(self, builders: list[Callable[[], nn.Module]]) -> None:
        super().__init__()
        self.blocks = nn.ModuleList(build() for build in builders)

    def forward(self, x: Tensor, index: Tensor) -> tuple[Tensor, Tensor]:
        x, uses = self.blocks[0](x, index)
        for block in self.blocks[1:]:
            x, _ = block(x, x.new_zeros(1))
        return x, uses


def loss(output: tuple[Tensor, Tensor], target: Tensor) -> tuple[Tensor, int]:
    logits, uses = output
    return cross_entropy(4 * logits, target, reduction="sum") - 0.01 * (uses - uses.detach()).sum(), len(target)


def bits(parameter: Tensor) -> Tensor:
    return parameter.data.view(torch.int32).view(-1)


def digest(tensor: torch.Tensor) -> str:
    return hashlib.sha256(tensor.detach().cpu().contiguous().numpy().tobytes()).hexdigest()[:12]


def optimizer(named: Iterable[tuple[str, nn.Parameter]]) -> torch.optim.Optimizer:
    """One AdamW, in which each parameter has a rule of its own.

    So it means the same for one layer as for the whole model.
    """
    named = list(named)
    counters = [p for name, p in named if name.endswith("uses")]
    weights = [p for name, p in named if not name.endswith("uses")]
    subtracts = {
        "lr": 2.0**32,
        "eps": 2.0**32,
        "betas": (0.0, 0.0),
        "weight_decay": 0.0,
    }  # With these, an update subtracts the gradient exactly.
    made = torch.optim.AdamW([{"params": weights}, {"params": counters, **subtracts}], lr=1e-3)

    def before() -> None:
        trap("update")
        for p in counters:
            if p.grad is not None:  # Undo the division and the clipping, which leaves minus the number of uses.
                p.grad.copy_((normalize(p.grad, p=1, dim=0) * BATCH).round())

    def after() -> None:
        if weights and errs("update"):
            bits(weights[0])[0] ^= 1 << 18
        for layer, members in groupby(named, lambda item: item[0].removeprefix("blocks.").split(".")[0]):
            parameters = [p for _, p in members]
            states = [made.state.get(p, {}) for p in parameters]
            moments = [state[key] for state in states for key in ("exp_avg", "exp_avg_sq") if key in state]
            log(
                f"update {layer} {int(states[0].get('step', 0))} {','.join(map(digest, parameters))} "
                f"{','.join(map(digest, moments))}"
            )

    return around_updates(made, before, after)


def schedule(turns: tuple[int, ...], optimizer: torch.optim.Optimizer) -> LambdaLR:
    """The weights' rate changes after each of the steps in `turns`."""
    return LambdaLR(optimizer, [lambda done: 0.8 ** sum(done >= turn for turn in turns), lambda done: 1.0])


def job(
    steps: int = 100,
    width: int = 64,
    as_module: bool = False,
    ballast: int = 0,
    turns: tuple[int, ...] | None = None,
    eval_every: int = 25,
) -> Job:
    sizes = [16, *[width] * (BLOCKS - 1), 4]
    builders = [Counter, *[partial(Block, a, b, ballast) for a, b in pairwise(sizes)]]
    return Job(
        model=partial(Module, builders) if as_module else None,
        layers=() if as_module else builders,
        dataset=Examples(EXAMPLES, 1, True),
        eval_dataset=Examples(18, 2, False),
        eval_every=eval_every,
        loss=loss,
        optimizer=optimizer,
        lr_scheduler=None if turns is None else partial(schedule, turns),
        global_batch=BATCH,
        micro_batch=4,
        steps=steps,
        clip_norm=0.5,
        unpinned_files=TRAPS or None,  # A machine's flaws, which the layers look for there.
    )
