"""Layers with `get_extra_state`. The optimizer changes a gain that only the extra state holds."""

from functools import partial
from types import SimpleNamespace
from typing import Any

import torch
from torch import Tensor, nn

from unbroken import Job

THRESHOLDS = {"stepwise": 0.9**20, "much-later": 0.9**1000}


class Gained(nn.Linear):
    def __init__(self, form: str) -> None:
        super().__init__(3, 3)
        self.form, self.calls = form, 0
        self.weight.gain = 1.0

    def forward(self, x: Tensor) -> Tensor:
        self.calls += 1
        if self.form in THRESHOLDS:
            return super().forward(x) * (1 + (self.weight.gain < THRESHOLDS[self.form]))
        return super().forward(x) * (1 if self.form in ("derived", "log", "object") else self.weight.gain)

    def get_extra_state(self) -> Any:
        gain = torch.tensor(self.weight.gain, dtype=torch.float64)
        if self.form in ("boxed", "derived"):
            return SimpleNamespace(value=gain if self.form == "boxed" else self.weight.detach().norm())
        if self.form == "locked":  # A function cannot be pickled.
            return SimpleNamespace(value=gain, how=lambda: None)
        if self.form == "opaque":
            return lambda: gain
        if self.form in ("late", "log", *THRESHOLDS):  # The first updates do not change it.
            return SimpleNamespace(value=self.weight.gain > THRESHOLDS.get(self.form, 0.5))
        return {"tensor": gain, "dict": {"gain": gain}, "count": self.calls, "object": object()}[self.form]

    def set_extra_state(self, state: Any) -> None:
        self.weight.gain = float(state["gain"] if self.form == "dict" else getattr(state, "value", state))


class Fading(torch.optim.SGD):
    def step(self) -> None:
        super().step()
        self.param_groups[0]["params"][0].gain *= 0.9


def job(forms: str, steps: int = 4) -> Job:
    return Job(
        layers=[partial(Gained, form) for form in forms.split()],
        dataset=[(torch.randn(3), torch.randn(3)) for _ in range(8)],
        loss=lambda output, target: ((output - target).square().sum(), len(target)),
        optimizer=partial(Fading, lr=0.01),
        per_layer=True,
        global_batch=4,
        micro_batch=2,
        steps=steps,
    )
