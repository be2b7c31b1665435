"""An exact job, with switches that stand for a machine's faults. Each is a file in `folder` that holds a step.

From the step in "wrong" on, the workers miscalculate. From the step in "slow" on, the checkers wait until it is gone.
"misjudges" is like "wrong" for evaluations, whose inputs are those of step 1.
"""

import time
from contextlib import suppress
from pathlib import Path

import torch
from torch import Tensor, nn
from torch.utils.data import TensorDataset

from unbroken import Job

STEPS, BATCH = 20_000, 2


class Layer(nn.Linear):
    def __init__(self, folder: str) -> None:
        super().__init__(2, 2)
        self.folder = Path(folder)

    def forward(self, x: Tensor) -> Tensor:
        step, process = int(x[0, 0]), Path("/proc/self/comm").read_text().strip()
        while process == "ub-checker" and self.applies("slow", step):
            time.sleep(0.01)
        time.sleep(0.01 * (process == "ub-worker"))
        return super().forward(x.sin()) * (
            1.5 if process == "ub-worker" and self.applies("wrong" if self.training else "misjudges", step) else 1.0
        )

    def applies(self, switch: str, step: int) -> bool:
        with suppress(OSError, ValueError):
            return step >= int((self.folder / switch).read_text())
        return False


def job(folder: str, steps: int = STEPS) -> Job:
    x = (torch.arange(STEPS * BATCH) // BATCH + 1.0)[:, None].repeat(1, 2)
    return Job(
        layers=[lambda: Layer(folder)],
        dataset=TensorDataset(x, x.cos()),
        loss=lambda output, target: ((output - target).square().sum(), len(target)),
        optimizer=lambda named: torch.optim.SGD([p for _, p in named], lr=0.01),
        global_batch=BATCH,
        micro_batch=1,
        steps=steps,
        eval_dataset=TensorDataset(x[:2], x[:2].cos()),
        eval_every=STEPS,
        shuffle=False,
        unpinned_files=[f"{folder}/{switch}" for switch in ("slow", "wrong", "misjudges")],  # The machine's flaws.
    )
