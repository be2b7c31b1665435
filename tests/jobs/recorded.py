"""A small job for the tests of `verify`, `replay` and `export`. Each option is one thing for them to cope with."""

import time
from functools import partial
from pathlib import Path
from typing import Any

import torch
from torch import Tensor, nn

from unbroken import Job, current_step

LATE_SCALE = 1.0


class Transposing(nn.Linear):
    """Its `state_dict` has the weight as another library wants it."""

    def _save_to_state_dict(self, destination: dict[str, Tensor], prefix: str, keep_vars: bool) -> None:
        super()._save_to_state_dict(destination, prefix, keep_vars)
        destination[prefix + "weight"] = self.weight.t()

    def _load_from_state_dict(self, state: dict[str, Tensor], prefix: str, *others: Any) -> None:
        super()._load_from_state_dict(state | {prefix + "weight": state[prefix + "weight"].t()}, prefix, *others)


class WithMasterCopies(torch.optim.Optimizer):
    def __init__(self, weights: list[Tensor], lr: float) -> None:
        super().__init__(weights, {"lr": lr})
        for weight in weights:
            self.state[weight]["master"] = weight.detach().double()

    @torch.no_grad()
    def step(self) -> None:
        for weight, state in self.state.items():
            weight.copy_(state["master"].sub_(weight.grad, alpha=self.param_groups[0]["lr"]))


def loss(gate: str, output: Tensor, target: Tensor) -> tuple[Tensor, int, dict[str, Any]]:
    while gate and current_step() == 7 and not Path(gate).exists():
        time.sleep(0.01)
    errors = (output - target).square().sum(1) * (LATE_SCALE if current_step() == 7 else 1.0)
    is_rare = target[:, 0] == 2
    return errors.sum(), len(target), {"rare": (errors[is_rare].sum(), is_rare.sum())}


def job(
    steps: int = 8,
    rate: float = 0.05,
    init: str = "",
    kind: str = "stock",
    transposes: bool = False,
    eval_every: int | None = None,
    gate: str = "",
    per_layer: bool = False,
    later_rate: float = 0.0,
) -> Job:
    def optimizer(named: list[tuple[str, Tensor]]) -> torch.optim.Optimizer:
        weights = [weight for _, weight in named]
        for weight in (weight for name, weight in named if name.startswith("1.")):
            if init == "in place":
                nn.init.zeros_(weight)
            elif init == "anew":
                weight.data = torch.zeros_like(weight)
        for weight in weights if kind == "hooked" else ():
            weight.register_hook(partial(torch.mul, weight.detach().abs()))
        return WithMasterCopies(weights, rate) if kind == "master" else torch.optim.SGD(weights, rate, 0.5)

    examples = [(torch.arange(4.0).add(i).sin(), torch.full((4,), 2.0 if i % 8 == 0 else i % 2)) for i in range(32)]
    return Job(
        layers=[partial(Transposing if transposes else nn.Linear, 4, 4), partial(nn.Linear, 4, 4)],
        dataset=examples,
        loss=partial(loss, gate),
        optimizer=optimizer,
        global_batch=4,
        micro_batch=2,
        steps=steps,
        shuffle=False,
        eval_dataset=eval_every and examples[:4],
        eval_every=eval_every,
        per_layer=per_layer,
        learning_rate=(lambda done: rate if done < 4 else later_rate) if later_rate else None,
    )
