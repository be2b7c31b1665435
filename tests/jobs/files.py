"""A job whose examples are the rows of some shards in a folder, read in one of the usual ways."""

import os
import posix
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import cache, lru_cache, partial
from pathlib import Path
from typing import Any

import numpy
import safetensors.torch
import torch
from torch import Tensor, nn

from unbroken import Job

WIDTH = 4
ROW_BYTES = 4 * WIDTH
Rows = Callable[[int], Any]


def write_shards(folder: Path, shards: int = 4, rows: int = 40) -> Path:
    folder.mkdir(parents=True, exist_ok=True)
    for number in range(shards):
        values = numpy.random.default_rng(number).random((rows, WIDTH), numpy.float32)
        values.tofile(folder / f"{number}.bin")
        numpy.save(folder / f"{number}.npy", values)
        torch.save(torch.from_numpy(values), folder / f"{number}.pt")
        safetensors.torch.save_file({"rows": torch.from_numpy(values)}, folder / f"{number}.safetensors")
    return folder


def mapped(path: Path, mode: Any = "r") -> Any:
    return numpy.memmap(path.with_suffix(".bin"), numpy.float32, mode).reshape(-1, WIDTH)


def read_row(descriptor: int, row: int) -> Any:
    return numpy.frombuffer(os.pread(descriptor, ROW_BYTES, row * ROW_BYTES), numpy.float32)


def opened(path: Path, row: int) -> Any:
    with open(path.with_suffix(".bin"), "rb") as file:
        return read_row(file.fileno(), row)


def held(path: Path) -> Rows:
    file = open(path.with_suffix(".bin"), "rb")  # noqa: SIM115
    return lambda row: read_row(file.fileno(), row)


def on_first_use(make: Callable[[Path], Rows]) -> Callable[[Path], Rows]:
    def lazy(path: Path) -> Rows:
        made = cache(partial(make, path))
        return lambda row: made()(row)

    return lazy


def from_safetensors(path: Path) -> Rows:
    file = safetensors.safe_open(path.with_suffix(".safetensors"), "pt")
    return lambda row: file.get_slice("rows")[row]


def in_a_thread(path: Path, row: int) -> Any:
    with ThreadPoolExecutor(1) as pool:
        return pool.submit(opened, path, row).result()


def unseen(path: Path, row: int) -> Any:
    """No audit event tells of this file, and it does not stay open."""
    return torch.from_file(str(path.with_suffix(".bin")), size=(row + 1) * WIDTH)[-WIDTH:].clone()


_latest = lru_cache(1)(mapped)
READERS: dict[str, tuple[str, Callable[[Path], Rows]]] = {
    "memmap": (".bin", lambda path: mapped(path).__getitem__),
    "writable memmap": (".bin", lambda path: mapped(path, "r+").__getitem__),
    "npy": (".npy", lambda path: numpy.load(path.with_suffix(".npy"), mmap_mode="r").__getitem__),
    "torch mmap": (".pt", lambda path: torch.load(path.with_suffix(".pt"), mmap=True).__getitem__),
    "safetensors": (".safetensors", from_safetensors),
    "safetensors on first use": (".safetensors", on_first_use(from_safetensors)),
    "safetensors for each example": (".safetensors", lambda path: lambda row: from_safetensors(path)(row)),
    "memmap on first use": (".bin", on_first_use(lambda path: mapped(path).__getitem__)),
    "memmap for each example": (".bin", lambda path: lambda row: mapped(path)[row].copy()),
    "only the latest memmap": (".bin", lambda path: lambda row: _latest(path)[row].copy()),
    "opened for each example": (".bin", lambda path: partial(opened, path)),
    "torch.load for each example": (".pt", lambda path: lambda row: torch.load(path.with_suffix(".pt"))[row]),
    "opened in a thread": (".bin", lambda path: partial(in_a_thread, path)),
    "held open": (".bin", held),
    "held open from first use": (".bin", on_first_use(held)),
    "named in data_files": (".bin", lambda path: partial(unseen, path)),
}
"""Each with the suffix of the files that it reads."""


def edit(path: Path, shard: int, row: int) -> None:
    """Changes one number in place."""
    old = numpy.random.default_rng(shard).random((row + 1, WIDTH), numpy.float32)[row].tobytes()
    with open(path, "r+b") as file:
        file.seek(file.read().index(old))
        file.write(numpy.float32(7).tobytes())


class Shards:
    def __init__(self, folder: Path, reader: str) -> None:
        paths = sorted(folder.glob("*.bin"))
        self.rows = paths[0].stat().st_size // ROW_BYTES
        self.shards = [READERS[reader][1](path) for path in paths]

    def __len__(self) -> int:
        return self.rows * len(self.shards)

    def __getitem__(self, index: int) -> tuple[Tensor, Tensor]:
        row = self.shards[index // self.rows](index % self.rows)
        row = row if isinstance(row, Tensor) else torch.tensor(row)
        return torch.cat([torch.tensor([index]), row]), row[:1]


class Waiting(nn.Linear):
    """A worker waits at the example that the file in HOLD names, for as long as that file is there."""

    def forward(self, x: Tensor) -> Tensor:
        hold = Path(os.environ.get("HOLD", "/nowhere"))
        while hold.exists() and x[:, 0].max() >= int(hold.name):
            time.sleep(0.01)
        time.sleep(float(posix.environ.get(b"PACE", 0)))  # A run would pin `os.environ`.
        return super().forward(x[:, 1:])


def job(
    folder: str = "", reader: str = "memmap", steps: int = 40, first_use: bool = False, late_checker: bool = False
) -> Job:
    """With `first_use`, the shards are pinned as if there were too many for a start to hash."""
    if first_use:
        from unbroken.agent.checking.preflight_runner import data_check
        from unbroken.data import watch
        from unbroken.preflight.checks import dataset

        watch._START_SECONDS = data_check._AHEAD_SECONDS = data_check._TRIAL_SECONDS = data_check._RESUME_SECONDS = -1
        dataset._SAMPLES = 1
    is_checker = Path("/proc/self/comm").read_text() == "ub-checker\n"
    while late_checker and is_checker and os.path.exists(os.environ["HOLD"]):
        time.sleep(0.01)
    path = Path(folder or os.environ["DATA"])
    return Job(
        layers=[partial(Waiting, WIDTH, 8), partial(nn.Linear, 8, 1)],
        dataset=Shards(path, reader),
        data_files=[path / "*.bin"] if reader == "named in data_files" else [],
        loss=lambda output, target: ((output - target).square().sum(), len(target)),
        optimizer=lambda named: torch.optim.SGD([p for _, p in named], lr=0.01),
        global_batch=8,
        micro_batch=2,
        steps=steps,
        shuffle=False,
    )
