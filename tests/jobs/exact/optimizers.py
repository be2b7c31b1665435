"""Every per-parameter optimizer of torch.optim: one for the whole model, or one after another along it."""

from functools import partial

import torch
from seeding import seeded
from torch import Tensor, nn, optim
from torch.utils.data import TensorDataset

from unbroken import Job

DENSE = {
    "ASGD": partial(optim.ASGD, t0=2),
    "Adadelta": optim.Adadelta,
    "Adafactor": optim.Adafactor,
    "Adagrad": partial(optim.Adagrad, initial_accumulator_value=0.1),
    "Adam": partial(optim.Adam, amsgrad=True, lr=torch.tensor(0.01)),
    "Adam foreach": partial(optim.Adam, foreach=True),
    "AdamW": optim.AdamW,
    "AdamW fused": partial(optim.AdamW, fused=True),
    "Adamax": optim.Adamax,
    "Muon": optim.Muon,
    "NAdam": optim.NAdam,
    "RAdam": optim.RAdam,
    "RMSprop": partial(optim.RMSprop, lr=1e-3, centered=True, momentum=0.5),
    "Rprop": optim.Rprop,
    "SGD": partial(optim.SGD, lr=0.05, momentum=0.9, nesterov=True, weight_decay=0.01),
}
SPARSE = {
    "SparseAdam": partial(optim.SparseAdam, lr=0.05),
    "Adagrad sparse": optim.Adagrad,
    "SGD sparse": partial(optim.SGD, lr=0.05, momentum=0.9),
}
ALL = SPARSE | DENSE


class Layer(nn.Module):
    def __init__(self, sparse: bool) -> None:
        super().__init__()
        self.sparse = sparse
        self.table = nn.Embedding(29, 5, sparse=sparse)
        self.rare = nn.Embedding(29, 5, sparse=sparse)

    def forward(self, x: Tensor, words: Tensor) -> tuple[Tensor, Tensor]:
        x = x + self.table(words) / 9 if self.sparse else x + (x @ self.table.weight.T).tanh() @ self.table.weight / 99
        return (x + self.rare(words) / 9 if (words == 11).any() else x), words


def job(steps: int = 20, only: str = "") -> Job:
    names = [only] * 3 if only else list(ALL)

    def optimizer(named: list[tuple[str, nn.Parameter]]) -> optim.Optimizer:
        return ALL[names[int(named[0][0].split(".")[0])]](named)

    data = torch.Generator().manual_seed(0)
    examples = TensorDataset(torch.randn(23, 5, generator=data), torch.arange(23), torch.randn(23, 5, generator=data))
    return Job(
        layers=seeded(partial(Layer, name in SPARSE) for name in names),
        dataset=[((x, word), y) for x, word, y in examples],
        loss=lambda output, target: ((output[0] - target).square().sum(), len(target)),
        optimizer=optimizer,
        global_batch=5,
        micro_batch=2,
        steps=steps,
        clip_norm=1.0,
        tied=[[(0, "table.weight"), (2, "table.weight")]] if only else [],
        per_layer=not only,
        shuffle=False,
    )
