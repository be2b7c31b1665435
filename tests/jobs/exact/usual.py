"""Optimizers and schedules as people write them, on a small language model."""

from collections.abc import Callable
from functools import partial
from typing import Any

import torch
from seeding import seeded
from torch import Tensor, nn, optim
from torch.optim import lr_scheduler as schedulers

from unbroken import Job

Named = list[tuple[str, nn.Parameter]]
WIDTH = 16


class Block(nn.Module):
    def __init__(self, only_adapters: bool) -> None:
        super().__init__()
        self.norm, self.mix = nn.LayerNorm(WIDTH), nn.Linear(WIDTH, WIDTH)
        self.requires_grad_(not only_adapters)
        self.lora_a, self.lora_b = nn.Linear(WIDTH, 2, bias=False), nn.Linear(2, WIDTH, bias=False)

    def forward(self, x: Tensor) -> Tensor:
        return x + self.mix(self.norm(x)).tanh() + self.lora_b(self.lora_a(x))


def weights(named: Named) -> list[nn.Parameter]:
    return [parameter for _, parameter in named]


def groups(named: Named, **options: Any) -> optim.Optimizer:
    matrices, rest = [p for _, p in named if p.ndim > 1], [p for _, p in named if p.ndim <= 1]
    return optim.AdamW([{"params": matrices}, {"params": rest, "weight_decay": 0}], 3e-3, **options)


def layer_wise(named: Named) -> optim.Optimizer:
    top = max(int(name.partition(".")[0]) for name, _ in named)
    return optim.AdamW([{"params": [p], "lr": 3e-3 * 0.8 ** (top - int(name.partition(".")[0]))} for name, p in named])


def lora_plus(named: Named) -> optim.Optimizer:
    fast, slow = [p for name, p in named if "lora_b" in name], [p for name, p in named if "lora_b" not in name]
    return optim.AdamW([{"params": fast, "lr": 0.016}, {"params": slow}], 0.001)


def muon_and_adamw(named: Named) -> list[optim.Optimizer]:
    hidden, rest = [p for name, p in named if "mix.w" in name], [p for name, p in named if "mix.w" not in name]
    return [optim.Muon(hidden), optim.AdamW(rest)]


class Both(optim.Optimizer):
    def __init__(self, named: Named) -> None:
        shares = (optim.Muon, [p for _, p in named if p.ndim == 2]), (optim.AdamW, [p for _, p in named if p.ndim < 2])
        self.inner = [kind(share) for kind, share in shares if share]
        super().__init__([group for one in self.inner for group in one.param_groups], {})

    def step(self) -> None:
        for one in self.inner:
            one.step()


class MastersInState(optim.Optimizer):
    def __init__(self, named: Named) -> None:
        super().__init__(weights(named), {"lr": 3e-3})

    @torch.no_grad()
    def step(self) -> None:
        for p in self.param_groups[0]["params"]:
            state, gradient = self.state[p], p.grad.float()
            if not state:
                state.update(step=0, master=p.float(), mean=torch.zeros_like(gradient))
            state["step"] += 1
            mean = state["mean"].lerp_(gradient, 0.1) / (1 - 0.9 ** state["step"])
            p.copy_(state["master"].sub_(mean.sign(), alpha=self.param_groups[0]["lr"]))


class MastersBeside(optim.Optimizer):
    def __init__(self, named: Named) -> None:
        super().__init__(weights(named), {"lr": 3e-3})
        self.pairs = [(p, p.detach().float()) for _, p in named]
        self.inner = optim.AdamW([master for _, master in self.pairs], 3e-3, fused=True)

    @torch.no_grad()
    def step(self) -> None:
        for p, master in self.pairs:
            master.grad = p.grad.float()
        self.inner.step()
        torch._foreach_copy_([p for p, _ in self.pairs], [master for _, master in self.pairs])


class Lookahead(optim.Optimizer):
    def __init__(self, named: Named) -> None:
        self.inner, self.count = groups(named), 0
        super().__init__(self.inner.param_groups, {})

    @torch.no_grad()
    def step(self) -> None:
        self.inner.step()
        self.count += 1
        for p in (p for group in self.param_groups for p in group["params"]):
            slow = self.state[p].setdefault("slow", p.clone())
            if self.count % 5 == 0:
                p.copy_(slow.lerp_(p, 0.5))


class Lamb(optim.Optimizer):
    def __init__(self, named: Named) -> None:
        super().__init__(weights(named), {"lr": 3e-3})

    @torch.no_grad()
    def step(self) -> None:
        for p in self.param_groups[0]["params"]:
            mean = self.state[p].setdefault("mean", torch.zeros_like(p)).lerp_(p.grad, 0.1)
            p.sub_(mean * (p.norm() / mean.norm() if p.norm() > 0 else 1), alpha=self.param_groups[0]["lr"])


def averaged(named: Named, where: str) -> optim.Optimizer:
    """The weights go back to their average at every fourth step, so that a lost average shows."""

    @torch.no_grad()
    def follow(optimizer: optim.Optimizer, *_: object) -> None:
        for place, (_, p) in enumerate(named):
            if where == "list":
                average = copies[place]
            else:
                holder, key = (by_id, id(p)) if where == "id" else (optimizer.state[p], "average")
                average = holder.setdefault(key, p.clone())
            average.lerp_(p, 0.1)
            if optimizer.state[p]["step"] % 4 == 0:
                p.copy_(average)

    by_id, copies = {}, [p.detach().clone() for _, p in named if where == "list"]
    (optimizer := groups(named, foreach=True)).register_step_post_hook(follow)
    return optimizer


def warm_cosine(optimizer: optim.Optimizer) -> schedulers.LRScheduler:
    phases = [schedulers.LinearLR(optimizer, 0.1, total_iters=3), schedulers.CosineAnnealingLR(optimizer, 9)]
    return schedulers.SequentialLR(optimizer, phases, [3])


class InverseRoot(schedulers.LRScheduler):
    def get_lr(self) -> list[float]:
        return [rate / (1 + self.last_epoch) ** 0.5 for rate in self.base_lrs]


def of_transformers() -> Any:
    import transformers.optimization

    return transformers.optimization


RECIPES: dict[str, Callable[[], dict[str, Any]]] = {
    "groups": lambda: {"optimizer": groups},
    "fused": lambda: {"optimizer": partial(groups, fused=True), "learning_rate": lambda step: 0.01 / (1 + step)},
    "warm-up and cosine": lambda: {"optimizer": groups, "lr_scheduler": warm_cosine},
    "lambda": lambda: {"optimizer": groups, "lr_scheduler": partial(schedulers.LambdaLR, lr_lambda=lambda n: 0.9**n)},
    "one cycle": lambda: {"optimizer": groups, "lr_scheduler": lambda o: schedulers.OneCycleLR(o, [0.01, 0.002], 20)},
    "own scheduler": lambda: {"optimizer": partial(groups, fused=True), "lr_scheduler": InverseRoot},
    "layer-wise decay": lambda: {"optimizer": layer_wise, "lr_scheduler": warm_cosine},
    "LoRA": lambda: {"optimizer": lora_plus, "only_adapters": True},
    "Adafactor": lambda: {"optimizer": lambda named: optim.Adafactor(weights(named))},
    "a list": lambda: {"optimizer": muon_and_adamw, "lr_scheduler": warm_cosine},
    "Muon and AdamW": lambda: {"optimizer": Both, "lr_scheduler": warm_cosine},
    "masters in state": lambda: {"optimizer": MastersInState, "dtype": torch.bfloat16},
    "masters beside": lambda: {"optimizer": MastersBeside, "dtype": torch.bfloat16},
    "Lookahead": lambda: {"optimizer": Lookahead},
    "an average in state": lambda: {"optimizer": partial(averaged, where="state")},
    "an average in a list": lambda: {"optimizer": partial(averaged, where="list")},
    "an average by id": lambda: {"optimizer": partial(averaged, where="id")},
    "LAMB": lambda: {"optimizer": Lamb},
    "Adafactor of transformers": lambda: {
        "optimizer": lambda named, kind=of_transformers().Adafactor: kind(weights(named))  # noqa: B008
    },
    "a schedule of transformers": lambda: {
        "optimizer": groups,
        "lr_scheduler": partial(
            of_transformers().get_cosine_schedule_with_warmup, num_warmup_steps=3, num_training_steps=12
        ),
    },
}


def job(recipe: str, steps: int = 12, depth: int = 2, tied: bool = False, **fields: Any) -> Job:
    fields |= RECIPES[recipe]()
    dtype, block = fields.pop("dtype", torch.float32), partial(Block, fields.pop("only_adapters", False))
    layers = [partial(nn.Embedding, 20, WIDTH), *[block] * depth, partial(nn.Linear, WIDTH, 20)]
    tokens = torch.randint(20, (40, 7), generator=torch.Generator().manual_seed(0))
    return Job(
        layers=seeded([lambda build=build: build().to(dtype) for build in layers]),
        dataset=[(row[:-1], row[1:]) for row in tokens],
        loss=lambda output, target: (
            nn.functional.cross_entropy(output.float().mT, target, reduction="sum"),
            target.numel(),
        ),
        global_batch=8,
        micro_batch=4,
        steps=steps,
        tied=[[(-1, "weight"), (0, "weight")]] if tied else [],
        shuffle=False,
        **fields,
    )
