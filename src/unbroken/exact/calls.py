"""Every call into the user's code goes through here, to be seeded, watched for hangs, and named if it fails."""

import random
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

import numpy
import torch

from unbroken.errors import CallRaised, UnbrokenError
from unbroken.exact.arithmetic import JobFile
from unbroken.exact.digests import keyed
from unbroken.exact.kernels import configure
from unbroken.job import Job, load_job


def seed_everything(value: int, device: torch.device | None = None) -> None:
    # torch.manual_seed would also queue a call for every kind of accelerator, which costs 100 times as much.
    torch.default_generator.manual_seed(value)
    if device is not None and device.type != "cpu":
        torch.get_device_module(device).manual_seed(value)
    random.seed(value)
    numpy.random.seed(value & 0xFFFF_FFFF)


def open_job(file: JobFile, threads: bool = True) -> Job:
    """Sets up this process's arithmetic, and loads the job so that its random draws are the same everywhere.

    A process that will fork must do without `threads`, since OpenMP's do not survive a fork.
    """
    configure(file.arithmetic)
    torch.set_num_threads(1)
    seed_everything(0)
    job = load_job(Path(file.path), file.arguments)
    torch.set_num_threads(file.arithmetic.threads if threads else 1)
    return job


class Calls:
    def __init__(self, seed: int, device: torch.device, announce: Callable[[str], None] | None = None) -> None:
        """`announce` hears each call's name as it begins, and "" as it ends."""
        self.retries_loads = True
        """Whether an example that raises is loaded again here. In a run, the coordinator has it retried elsewhere."""
        self._seed = seed
        self._device = device
        self._announce = announce or (lambda _: None)

    def __call__(self, name: str, where: str, *key: int | str) -> "_Call":
        """`name` and `where` are for people. `key` picks the random numbers, and never holds a rank."""
        self._announce(name)
        seed_everything(keyed(self._seed, *key), self._device)
        return _Call(name, where, self._announce)


@dataclass(slots=True)
class _Call:
    """A class, since a generator costs several times as much, and a step makes hundreds of calls."""

    name: str
    where: str
    announce: Callable[[str], None]

    def __enter__(self) -> None:
        pass

    def __exit__(self, kind: object, error: BaseException | None, traceback: object) -> None:
        self.announce("")
        if kind and isinstance(error, Exception | SystemExit) and not isinstance(error, UnbrokenError | MemoryError):
            raise CallRaised(self.name, self.where, error) from None
