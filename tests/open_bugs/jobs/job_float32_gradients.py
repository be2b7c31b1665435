"""bfloat16 weights whose gradients are kept in float32, with PyTorch's `grad_dtype`."""

import torch
from _pieces import linear, make
from torch import nn


class Narrow(nn.Linear):
    def __init__(self):
        super().__init__(8, 8, dtype=torch.bfloat16)
        for parameter in self.parameters():
            parameter.grad_dtype = torch.float32

    def forward(self, x):
        return super().forward(x.bfloat16()).float()


def job(steps=10):
    return make([Narrow, linear], steps, optimizer=lambda named: torch.optim.SGD([p for _, p in named], lr=1e-2))
