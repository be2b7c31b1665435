"""A sound job with one `habit`: a way of using processes or files that works in a plain script."""

import multiprocessing.pool
import subprocess
import time
from concurrent.futures import ProcessPoolExecutor
from functools import cached_property, partial
from pathlib import Path

import torch
from torch import Tensor, nn

from unbroken import Job

RECORD = 2048


def decode(index: int) -> list[float]:
    return [float(index % k) for k in range(2, 6)]


def stay_busy(path: Path) -> None:
    path.write_text("busy")
    time.sleep(1000)


def terminate_helpers() -> None:
    """At once, so that the signal may arrive before a helper's first instruction."""
    fork, program = multiprocessing.Process(target=time.sleep, args=(1000,)), subprocess.Popen(["sleep", "1000"])
    fork.start()
    fork.terminate()
    program.terminate()
    fork.join()
    program.wait()


class Rows:
    def __init__(self, habit: str, path: str) -> None:
        self.habit, self.path = habit, Path(path)
        if habit == "open file":
            self.file = open(path, "rb")  # noqa: SIM115
            self.file.read(8)

    @cached_property
    def pool(self) -> ProcessPoolExecutor:
        subprocess.Popen(["sleep", "1000"])
        return ProcessPoolExecutor(1)

    @cached_property
    def forgetful_pool(self) -> multiprocessing.pool.Pool:
        """It never answers for a task whose process has died."""
        return multiprocessing.Pool(1)

    def __len__(self) -> int:
        return 32

    def __getitem__(self, index: int) -> tuple[Tensor, Tensor]:
        values = self.pool.submit(decode, index).result() if self.habit == "leave" else decode(index)
        if self.habit == "pool" and self.path.exists() and Path("/proc/self/comm").read_text() == "ub-worker\n":
            self.forgetful_pool.apply(stay_busy, (self.path,))
        if self.habit == "terminate" and index == 9:
            terminate_helpers()
        if self.habit == "open file":
            self.file.seek(8 + index * RECORD)
            values = [byte / 255 for byte in self.file.read(RECORD)[-4:]]
        return torch.tensor(values), torch.ones(4)


def job(habit: str, path: str = "", steps: int = 6) -> Job:
    if habit == "terminate":
        terminate_helpers()
    if habit == "spawn":
        with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as pool:
            assert pool.submit(decode, 7).result() == decode(7)
    return Job(
        layers=[partial(nn.Linear, 4, 4)] * 2,
        dataset=Rows(habit, path),
        loss=lambda output, target: ((output - target).square().sum(), len(target)),
        optimizer=lambda named: torch.optim.SGD([p for _, p in named], lr=0.01),
        global_batch=4,
        micro_batch=2,
        steps=steps,
        shuffle=False,
    )
