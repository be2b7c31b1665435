"""A module with each kind of entry in its `state_dict`. `change` alters one of them, as in "buffer:reshape"."""

from functools import partial
from typing import Any

import torch
from torch import Tensor, nn
from torch.utils.data import TensorDataset

from unbroken import Job

WIDTH, BATCH = 4, 8


class Holder(nn.Module):
    """Adds the mean of its one entry, if it has that, so that its name, shape and type are free."""

    def __init__(self, kind: str, change: str, value: float) -> None:
        super().__init__()
        change = change.removeprefix(f"{kind}:")
        names = {"drop": [], "add": ["value", "more"], "rename": ["other"]}.get(change, ["value"])
        dtype = {"narrow": torch.bfloat16, "widen": torch.float64}.get(change, torch.float32)
        for name in names:
            tensor = torch.full([3 if change == "reshape" else 2], value, dtype=dtype)
            if kind == "weight":
                self.register_parameter(name, nn.Parameter(tensor))
            else:
                self.register_buffer(name, tensor)

    def forward(self, x: Tensor) -> Tensor:
        return x + sum(one.mean().float() for one in (*self.parameters(), *self.buffers()))


class Trained(Holder):
    def __init__(self, kind: str, change: str, value: float) -> None:
        super().__init__(kind, change, value)
        self.register_buffer("constant", torch.zeros(1), persistent=False)

    def after_step(self) -> None:
        for name, buffer in self.named_buffers():
            if name != "constant":
                buffer.add_(0.013)


class Shift(nn.Module):
    def __init__(self, shift: Tensor) -> None:
        super().__init__()
        self.shift = shift

    def forward(self, x: Tensor) -> Tensor:
        return x + self.shift.mean().float()


class SavedShift(Shift):
    def get_extra_state(self) -> Tensor:
        return self.shift

    def set_extra_state(self, state: Tensor) -> None:
        self.shift = state


class Block(nn.Module):
    def __init__(self, change: str) -> None:
        super().__init__()
        self.linear, self.trained = nn.Linear(WIDTH, WIDTH), Trained("trained", change, 0.23)
        if change == "cache":
            self.register_buffer("gain", torch.ones(WIDTH), persistent=False)
            self.register_load_state_dict_post_hook(lambda block, _: setattr(block, "gain", block.linear.bias.detach()))
        change = change.removeprefix("extra:") if change.startswith("extra:") else ""
        dtype = {"narrow": torch.bfloat16, "widen": torch.float64}.get(change, torch.float32)
        shift = torch.full([3 if change == "reshape" else 2], 0.37, dtype=dtype)
        self.extra = (Shift if change in ("drop", "rename") else SavedShift)(shift)
        self.spare = (SavedShift if change in ("add", "rename") else Shift)(torch.zeros(1))

    def forward(self, x: Tensor) -> Tensor:
        return self.spare(self.extra(self.trained(self.linear(x)))).tanh() * getattr(self, "gain", 1)


class Net(nn.Module):
    def __init__(self, change: str, value: float) -> None:
        super().__init__()
        torch.manual_seed(0)
        self.blocks = nn.ModuleList([Block(change), nn.Linear(WIDTH, WIDTH)])
        self.weight, self.buffer = Holder("weight", change, 0.11), Holder("buffer", change, value)
        self.head = nn.Linear(WIDTH, 1)
        self.register_buffer("value", torch.tensor(value))
        if change == "shared":  # Each use but the last is one that no `state_dict` has.
            self.register_buffer("cache", shared := torch.tensor(value), persistent=False)
            self.blocks[0].spare.shift = shared
            self.register_buffer("table", shared)
        if change == "unused":
            self.unused = nn.Linear(1, 1)
        if change.endswith("hook"):
            self.register_load_state_dict_pre_hook(partial(flip, change))
            self.register_state_dict_post_hook(partial(flip, change))

    def forward(self, x: Tensor) -> Tensor:
        for block in self.blocks:
            x = block(x)
        return self.head(self.weight(self.buffer(x))) + self.value + getattr(self, "cache", 0)


def flip(change: str, module: nn.Module, state: dict[str, Any], *_: object) -> None:
    if change == "hook":
        state["blocks.1.weight"] = state["blocks.1.weight"].flip(0)
    elif change == "tying hook":
        module.blocks[1].weight = module.blocks[0].linear.weight
    else:
        module.head.weight = module.head.weight
        if "old_name" in state:
            state["head.weight"] = state.pop("old_name")


def job(steps: int = 4, change: str = "", value: float = 0.17, optimizer: str = "Adam") -> Job:
    x = torch.randn(64, WIDTH, generator=torch.Generator().manual_seed(0))
    return Job(
        model=partial(Net, change, value),
        dataset=TensorDataset(x, x.sum(1, keepdim=True)),
        loss=lambda output, target: ((output - target).square().sum(), len(target)),
        optimizer=lambda named: getattr(torch.optim, optimizer)([p for _, p in named], lr=0.05),
        shuffle=False,
        global_batch=BATCH,
        micro_batch=BATCH,
        steps=steps,
    )
