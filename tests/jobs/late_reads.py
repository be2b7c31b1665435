"""A job of 3 epochs of 4 steps. Its layer reads $TOP/table in steps 5 and 11, which no trial reaches.

With $SERVER, its examples come from there. Step 8 waits while $TOP/hold exists.
"""

import os
import time
import traceback
from contextlib import suppress
from pathlib import Path
from urllib.request import ProxyHandler, build_opener

import psutil
import torch
from torch import Tensor, nn

from unbroken import Job, current_step
from unbroken.data import Mixture


class Shifted(nn.Linear):
    def forward(self, x: Tensor) -> Tensor:
        top = Path(os.environ["TOP"])
        while current_step() == 8 and psutil.Process().name() == "ub-worker" and (top / "hold").exists():
            time.sleep(0.01)
        if current_step() in (5, 11):
            x = x + (top / "table").read_bytes()[0] / 100
            torch.save(x, latest := top / f"{os.getpid()}.pt")
            latest.read_bytes()
        if (top / "verbose").exists():
            print((top / "verbose").read_text())
        return super().forward(x)


class Served:
    def __init__(self, size: int, first: int = 0) -> None:
        self.size, self.first = size, first

    def __len__(self) -> int:
        return self.size

    def __getitem__(self, index: int) -> tuple[Tensor, Tensor]:
        value = 1.0
        is_checker = psutil.Process().name() == "ub-checker"
        if index and is_checker:
            with suppress(FileNotFoundError):
                Path(top := os.environ["TOP"], "edit at a spot check").rename(f"{top}/{index}")
        is_early = "SERVED_FROM" in os.environ and current_step() < int(os.environ["SERVED_FROM"])
        if (server := os.environ.get("SERVER")) and not is_early:
            with build_opener(ProxyHandler({})).open(f"{server}/{self.first + index}") as answer:
                value = float(answer.read())
        is_for_a_pass = all(frame.f_code.co_name != "has_other_examples" for frame, _ in traceback.walk_stack(None))
        if is_checker and is_for_a_pass and current_step() < 8 and os.environ.get("PROMPT_CHECKS"):
            value = 1.0  # As if these steps had been checked before the edit of step 8.
        if index == 0 and current_step() <= 4 and (warm_up := os.environ.get("WARM_UP")):
            value += float(Path(warm_up).read_text())
        return value * torch.rand(2) / (1 if index else current_step()), torch.ones(2)


def in_pairs(examples: list[object]) -> object:
    while len(examples) < 2:  # As a search for another example would.
        time.sleep(0.01)
    return torch.utils.data.default_collate(examples)


def job(mixed: bool = False, paired: bool = False, steps: int = 12) -> Job:
    return Job(
        layers=[lambda: Shifted(2, 2)],
        dataset=Mixture([Served(4), Mixture([Served(2, 4), Served(2, 6)], (1, 1))], (1, 1)) if mixed else Served(8),
        loss=lambda output, target: ((output - target).square().sum(), len(target)),
        optimizer=lambda named: torch.optim.SGD([p for _, p in named], lr=0.01),
        global_batch=2,
        micro_batch=1 + paired,
        collate=in_pairs if paired else None,
        steps=steps,
        unpinned=["examples"],
    )
