"""A helper of held.py's, in a file of its own."""

import torch


class Average:
    __slots__ = ("parameters", "shadow", "updates")

    def __init__(self, parameters: list[torch.Tensor]) -> None:
        self.parameters, self.shadow, self.updates = parameters, [p.detach().clone() for p in parameters], 0

    @torch.no_grad()
    def __call__(self, *_: object) -> None:
        self.updates += 1
        for shadow, parameter in zip(self.shadow, self.parameters, strict=True):
            shadow.lerp_(parameter, 0.1)
            parameter.copy_(shadow if self.updates % 60 == 0 and self.updates > 110 else parameter)


class Meter:
    def __init__(self) -> None:
        self.updates, self.total, self.file = 0, torch.zeros(()), None

    def add(self, optimizer: torch.optim.Optimizer, *_: object) -> None:
        self.updates += 1
        self.total += optimizer.param_groups[0]["params"][0].grad.norm()
        self.file = f"/logs/{self.updates}" if self.updates > 110 else None
