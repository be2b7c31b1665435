"""Optimizers whose part for one layer is easily not the whole model's, and optimizers with state in odd places."""

import collections
import enum
import os
import time
from collections.abc import Callable
from functools import partial
from typing import Any

import numpy
import torch
from seeding import seeded
from torch import nn, optim
from torch.utils.weak import WeakIdKeyDictionary

from unbroken import Job

Named = list[tuple[str, nn.Parameter]]
PERIOD = 128


def unnamed(named: Named, picks: Callable[[str], bool] = lambda _: True) -> list[nn.Parameter]:
    return [parameter for name, parameter in named if picks(name)]


def depth(name: str) -> int:
    return int(name.partition(".")[0])


class Holder(optim.Optimizer):
    def __init__(self, held: list[optim.Optimizer], shares_groups: bool = True, passes_rate: bool = False) -> None:
        groups = [group for one in held for group in one.param_groups]
        super().__init__(groups if shares_groups else [p for group in groups for p in group["params"]], {})
        self.held, self.passes_rate = held, passes_rate

    def step(self) -> None:
        for one in self.held:
            if self.passes_rate:
                one.param_groups[0]["lr"] = self.param_groups[0].get("lr", 0.01)
            one.step()


def two_optimizers(named: Named, first: Any = optim.Adagrad, **options: bool) -> Holder:
    hidden = ("1.weight", "2.weight")
    special, rest = unnamed(named, lambda name: name in hidden), unnamed(named, lambda name: name not in hidden)
    return Holder([first(special, lr=0.01), optim.AdamW(rest, lr=0.01)], **options)


def biases_first(named: Named) -> optim.Optimizer:
    optimizer = optim.AdamW([item for item in named if item[0].endswith("bias")], lr=0.03, weight_decay=0)
    optimizer.add_param_group({"params": [item for item in named if item[0].endswith("weight")], "weight_decay": 0.1})
    return optimizer


def decayed(named: Named, kind: Any = optim.SGD, biases: int = 1) -> optim.Optimizer:
    top = max(depth(name) for name, _ in named)
    rates = [0.05 * 0.5 ** (top - depth(name)) * (biases if p.ndim == 1 else 1) for name, p in named]
    return kind([{"params": [p], "lr": rate} for (_, p), rate in zip(named, rates, strict=True)])


def by_largest_layer(named: Named) -> optim.Optimizer:
    sizes = [sum(p.numel() for name, p in named if depth(name) == index) for index in range(4)]
    return optim.SGD(named, lr=1 / max(sizes))


def adapters_if_any(named: Named) -> optim.Optimizer:
    """As with LoRA: a model that has adapters trains only those, and faster."""
    adapters = unnamed(named, lambda name: name == "1.bias")
    return optim.SGD(adapters, lr=0.1) if adapters else optim.SGD(unnamed(named), lr=0.01)


class Dithering(optim.SGD):
    def __init__(self, named: Named, averages: bool) -> None:
        super().__init__(named, lr=0.01)
        self.averages = averages

    def step(self) -> None:
        for p in (parameters := self.param_groups[0]["params"]):
            p.grad *= (1 + 1e-3 * torch.randn_like(p)) / (len(parameters) if self.averages else 1)
        super().step()


class Profiled(optim.SGD):
    """Begins to time itself only late."""

    updates = 0

    def step(self) -> None:
        began = time.perf_counter()
        super().step()
        self.updates += 1
        if self.updates > 110:
            self.times = {"last": time.time_ns(), "mean": numpy.mean([time.perf_counter() - began])}
            self.padding = " " * (os.getpid() % 7 * 300)
            self.nanoseconds = int((time.perf_counter() - began) * 1e9)


UPDATES = 0


class CountsInGlobal(optim.SGD):
    def __init__(self, named: Named, acts: bool) -> None:
        super().__init__(named, lr=0.01)
        self.acts = acts

    @torch.no_grad()
    def step(self) -> None:
        global UPDATES
        UPDATES += 1
        for p in self.param_groups[0]["params"] if UPDATES % 10_007 == 0 else ():
            p.mul_(0.9 if self.acts else 1.0)
        super().step()


COUNTS: dict[object, int] = {}


class CountsByKey(optim.SGD):
    def __init__(self, named: Named, acts: bool) -> None:
        super().__init__(named, lr=0.01)
        self.acts = acts

    def step(self) -> None:
        for p in self.param_groups[0]["params"]:
            COUNTS[p] = COUNTS.get(p, 0) + 1
            if COUNTS[p] % 10_007 == 0:
                self.last_report = COUNTS[p]
                p.data.mul_(0.9 if self.acts else 1.0)
        super().step()


NORMS: list[float] = []


class CountsByList(optim.SGD):
    def __init__(self, named: Named, acts: bool) -> None:
        super().__init__(named, lr=0.01)
        self.acts = acts

    def step(self) -> None:
        NORMS.append(self.param_groups[0]["params"][0].detach().norm().item())
        for p in self.param_groups[0]["params"] if self.acts and len(NORMS) > 100_000 else ():
            p.data.mul_(0.9)
        super().step()


class ByPosition(optim.SGD):
    """Keeps its momenta in a list, in the order of its parameters."""

    def __init__(self, groups: Any) -> None:
        super().__init__(groups)
        self.momenta = [torch.zeros_like(p) for group in self.param_groups for p in group["params"]]

    def step(self) -> None:
        for place, p in enumerate(p for group in self.param_groups for p in group["params"]):
            p.grad = self.momenta[place].lerp_(p.grad, 0.5).clone()
        super().step()


def top_two(named: Named) -> optim.Optimizer:
    top = max(depth(name) for name, _ in named)
    return optim.SGD(unnamed(named, lambda name: depth(name) > top - 2), lr=0.05)


def by_name(named: Named) -> optim.Optimizer:
    return optim.AdamW([{"params": [p], "weight_decay": float(depth(name) > 0)} for name, p in named], lr=0.01)


def clipping(named: Named, bound: float, rate: float) -> optim.Optimizer:
    parameters = list(dict(named).values())
    optimizer = optim.SGD(parameters, lr=rate)
    optimizer.register_step_pre_hook(lambda *_: nn.utils.clip_grad_norm_(parameters, bound) * 0 or None)
    return optimizer


class Blockwise(optim.SGD):
    """Trains one of its parameters at a time."""

    def pick(self, group: dict[str, Any]) -> int:
        group["updates"] = group.get("updates", 0) + 1
        return group["updates"] // 5 % len(group["params"])

    def step(self) -> None:
        (group,) = self.param_groups
        chosen = self.pick(group)
        for parameter in group["params"][:chosen] + group["params"][chosen + 1 :]:
            parameter.grad = None
        super().step()


class RandomBlock(Blockwise):
    def pick(self, group: dict[str, Any]) -> int:
        return numpy.random.randint(len(group["params"]))


class Anchored(optim.SGD):
    """Pulls each weight towards its initial value, which is a constant of the job."""

    def __init__(self, groups: Any) -> None:
        super().__init__(groups, lr=0.01)
        self.anchors = {p: p.detach().clone() for group in self.param_groups for p in group["params"]}

    def step(self) -> None:
        super().step()
        for parameter in (p for group in self.param_groups for p in group["params"]):
            parameter.data.lerp_(self.anchors[parameter], 0.1)


class Timer:
    def __init__(self) -> None:
        self.count = 0


class Shrinking(optim.SGD):
    """Shrinks its weights in every 128th update. `where` says where it keeps its count."""

    def __init__(self, named: Named, where: str) -> None:
        super().__init__(named, lr=0.01)
        self.where, self.count, self.timer = where, 0, Timer()
        self.views, self.generator = [p.detach() for _, p in named], torch.Generator() if where == "generator" else None

    def step(self) -> None:
        super().step()
        owner = self.timer if self.where == "helper" else self
        owner.count += 1
        for view in self.views if owner.count % PERIOD == 0 else ():
            view.mul_(torch.rand((), generator=self.generator) if self.where == "generator" else 0.9)


def counting_hook(named: Named) -> optim.Optimizer:
    def shrink(*_: object) -> None:
        nonlocal count
        count += 1
        for _, parameter in named if count % PERIOD == 0 else ():
            parameter.data.mul_(0.9)

    count, optimizer = 0, optim.SGD(named, lr=0.01)
    optimizer.register_step_post_hook(shrink)
    return optimizer


Moments = collections.namedtuple("Moments", "mean recent")


class Containers(optim.SGD):
    def step(self) -> None:
        for p in self.param_groups[0]["params"]:
            moments = self.state[p].setdefault("moments", Moments(torch.zeros_like(p), collections.deque(maxlen=2)))
            moments.recent.append(numpy.float32(p.grad.norm()))
            p.grad = moments.mean.lerp_(p.grad, 0.5) / float(1 + sum(moments.recent) / 3)
        super().step()


class Averaging(optim.SGD):
    def step(self) -> None:
        for p in self.param_groups[0]["params"]:
            p.grad = self.state[p].setdefault("moments", Moments(torch.zeros_like(p), None)).mean.lerp_(p.grad, 0.5) + 0
        super().step()


class OwnList(list):
    first = property(lambda self: self[0])


Phase = enum.Enum("Phase", "SLOW FAST")


class LateContainers(optim.SGD):
    """Begins to keep them only late."""

    def step(self) -> None:
        self.state["updates"] = self.state.get("updates", 0) + 1
        for p in self.param_groups[0]["params"] if self.state["updates"] > 110 else ():
            kept = self.state[p].setdefault("kept", OwnList([p.grad.flatten().sort(), Phase.FAST]))
            p.grad *= kept.first.values[0] * kept[1].value
        super().step()


class OwnDefault(optim.SGD):
    def step(self) -> None:
        for p in self.param_groups[0]["params"]:
            scales = self.state[p].setdefault("scales", collections.defaultdict(lambda: 0.5))
            p.grad *= scales[len(scales)]
        super().step()


def holds_scheduler(named: Named) -> optim.Optimizer:
    optimizer = optim.SGD(named, lr=0.01)
    scheduler = optim.lr_scheduler.StepLR(optimizer, PERIOD)
    optimizer.register_step_post_hook(lambda *_: scheduler.step())
    return optimizer


class LowRank(optim.SGD):
    """Keeps a basis for matrices that are larger than 4 by 4."""

    def __init__(self, named: Named, keep: Callable[[], Any] = dict) -> None:
        super().__init__(named, lr=0.01)
        self.bases = keep()

    def step(self) -> None:
        for p in (p for p in self.param_groups[0]["params"] if p.ndim == 2 and min(p.shape) > 4):
            basis = self.bases.setdefault(p, nn.functional.normalize(p.grad[:, :2], dim=0))
            p.grad = basis @ (basis.T @ p.grad)
        super().step()


class Unfreezing(optim.AdamW):
    def __init__(self, named: Named) -> None:
        super().__init__([{"params": unnamed(named, lambda name: name.endswith("bias"))}], lr=0.01)
        self.later = unnamed(named, lambda name: name.endswith("weight"))

    def step(self) -> None:
        first = self.param_groups[0]
        first["updates"] = first.get("updates", 0) + 1
        if first["updates"] == PERIOD // 2 + 50:
            self.add_param_group({"params": self.later, "lr": 0.001})
        super().step()


def only_the_head(named: Named) -> optim.Optimizer:
    assert len({depth(name) for name, _ in named}) == 1
    return optim.SGD(unnamed(named, lambda name: depth(name) == 3))


class Special(nn.Parameter):
    pass


Role = enum.Enum("Role", "SPECIAL")
TABLE = WeakIdKeyDictionary()
MARKS = {"dict": {"lr": 0.02}, "enum": Role.SPECIAL, "numpy": numpy.float64(0.5), "object": Timer()}


def marked(builder: Callable[[], nn.Module], mark: str) -> nn.Module:
    for name, parameter in list((layer := builder()).named_parameters()):
        if mark == "class":
            setattr(layer, name, Special(parameter.data))
        elif mark == "table":
            TABLE[parameter] = 0.5
        else:
            parameter.mark = MARKS[mark]
    return layer


def marked_last(named: Named) -> optim.Optimizer:
    """As S4's."""
    special = {name for name, p in named if hasattr(p, "mark") or isinstance(p, Special) or p in TABLE}
    optimizer = optim.AdamW(unnamed(named, lambda name: name not in special), lr=0.01)
    optimizer.add_param_group({"params": unnamed(named, special.__contains__), "lr": 0.02})
    return optimizer


def by_height(named: Named, act: Callable[[nn.Parameter, float], Any], kind: Any = optim.SGD) -> optim.Optimizer:
    """`act` gets each parameter and its layer-wise decay. It may return settings."""
    top = max(depth(name) for name, _ in named)
    results = [(p, act(p, 0.5 ** (top - depth(name)))) for name, p in named]
    return kind([{"params": [p], **(own if isinstance(own, dict) else {})} for p, own in results], lr=0.02)


def hook(parameter: nn.Parameter, factor: float) -> None:
    parameter.register_hook(lambda gradient: gradient * factor)


def scaled(named: Named, factor: Callable[[str, int], float]) -> optim.Optimizer:
    for place, (name, parameter) in enumerate(named):
        if len(parameter) == 64:
            parameter.data.mul_(factor(name, place))
    return optim.SGD(unnamed(named), lr=0.01)


def hooks_if_first(named: Named) -> optim.Optimizer:
    return by_height(named, lambda p, _: hook(p, 0.5) if depth(named[0][0]) == 1 else None)


def by_largest_value(named: Named) -> optim.Optimizer:
    return optim.SGD(named, lr=0.01 / max(p.abs().max().item() for _, p in named))


OPTIMIZERS: dict[str, Callable[[Named], optim.Optimizer]] = {
    "plain": partial(optim.SGD, lr=0.01),
    "two optimizers": two_optimizers,
    "Muon and AdamW": partial(two_optimizers, first=optim.Muon),
    "held apart": partial(two_optimizers, shares_groups=False),
    "held apart, and told the rate": partial(two_optimizers, shares_groups=False, passes_rate=True),
    "biases first": biases_first,
    "layer-wise decay": decayed,
    "layer-wise decay with constants": partial(decayed, kind=Anchored),
    "layer-wise decay, and twice the rate for biases": partial(decayed, biases=2),
    "a rate from the largest layer": by_largest_layer,
    "the top two layers": top_two,
    "adapters, if there are any": adapters_if_any,
    "a rate from the last name": lambda named: optim.SGD(named, lr=0.1 / (1 + depth(named[-1][0]))),
    "a rate from the first size": lambda named: optim.SGD(named, lr=1 / named[0][1].numel() / (1 + depth(named[0][0]))),
    "dithering": partial(Dithering, averages=False),
    "dithering and averaging": partial(Dithering, averages=True),
    "a late timer": Profiled,
    "a count in a global": partial(CountsInGlobal, acts=True),
    "an idle count in a global": partial(CountsInGlobal, acts=False),
    "a count by parameter": partial(CountsByKey, acts=True),
    "an idle count by parameter": partial(CountsByKey, acts=False),
    "a count by a list": partial(CountsByList, acts=True),
    "an idle count by a list": partial(CountsByList, acts=False),
    "layer-wise decay with a list": partial(decayed, kind=ByPosition),
    "blockwise, by layer": lambda named: Blockwise(named, lr=0.01 / (1 + depth(named[0][0]))),
    "only the head": lambda named: optim.SGD(unnamed(named, lambda name: depth(name) == 3), lr=0.05),
    "an empty list, and no whole model": only_the_head,
    "by name": by_name,
    "anchored": Anchored,
    "clipping at a rate of 0": partial(clipping, bound=1.0, rate=0.0),
    "clipping at a high bound": partial(clipping, bound=1000.0, rate=0.1),
    "blockwise": Blockwise,
    "a random block": RandomBlock,
    "a count": partial(Shrinking, where="attribute"),
    "a count in a helper": partial(Shrinking, where="helper"),
    "a count in a hook": counting_hook,
    "a generator": partial(Shrinking, where="generator"),
    "containers": Containers,
    "a named tuple": Averaging,
    "late containers": LateContainers,
    "a default of its own": OwnDefault,
    "a scheduler in a hook": holds_scheduler,
    "a basis": LowRank,
    "a basis in a library's object": partial(LowRank, keep=collections.UserDict),
    "unfreezing": Unfreezing,
    "marked last": marked_last,
    "decay times a mark": partial(by_height, act=lambda p, decay: {"lr": 0.05 * decay * p.mark}),
    "decay times a table": partial(by_height, act=lambda p, decay: {"lr": 0.05 * decay * TABLE[p]}),
    "a rate from a table": partial(by_height, act=lambda p, _: {"lr": 0.05 * TABLE[p]}),
    "a rate from the largest value": by_largest_value,
    "betas in a list": partial(by_height, act=lambda _, decay: {"betas": [0.9 * decay, 0.99]}, kind=optim.AdamW),
    "freezes all but the head": partial(by_height, act=lambda p, decay: p.requires_grad_(decay == 1)),
    "decay by hooks": partial(by_height, act=hook),
    "decay upwards by hooks": lambda named: by_height(
        named, lambda p, decay: hook(p, 0.5 ** (depth(named[-1][0]) - depth(named[0][0])) / decay)
    ),
    "blockwise, with a table": lambda named: Blockwise(named, lr=0.05 * TABLE[named[0][1]]),
    "hooks by the first size": lambda named: by_height(named, lambda p, _: hook(p, 6 / len(named[0][1]))),
    "wide ones by hooks": partial(by_height, act=lambda p, decay: hook(p, decay) if len(p) == 64 else None),
    "scales by the largest size": lambda named: by_height(
        named, lambda p, _: p.data.div_(max(max(other.shape) for _, other in named))
    ),
    "scales wide ones": partial(by_height, act=lambda p, decay: p.data.mul_(decay) if len(p) == 64 else None),
    "scales wide ones out of place": partial(
        by_height, act=lambda p, decay: setattr(p, "data", p.data * decay) if len(p) == 64 else None
    ),
    "scales one wide layer": lambda named: scaled(named, lambda name, _: 1 / len(named) if depth(name) == 1 else 1),
    "scales wide ones by place": lambda named: scaled(named, lambda _, place: 1 / (1 + place)),
    "scales wide ones by their values": partial(
        by_height, act=lambda p, decay: p.data.mul_(decay) if p.abs().max() > 0 and len(p) == 64 else None
    ),
    "scales wide ones at random": partial(
        by_height, act=lambda p, _: p.data.mul_(1 + torch.rand(()).item() / 99) if len(p) == 64 else None
    ),
    "scales wide ones by layer": lambda named: by_height(
        named, lambda p, _: p.data.mul_(0.5) if len(p) == 64 and depth(named[0][0]) == 2 else None
    ),
    "hooks": partial(by_height, act=lambda p, _: hook(p, 0.1)),
    "hooks, and constants": partial(by_height, act=lambda p, _: hook(p, 0.1), kind=lambda groups, lr: Anchored(groups)),
    "hooks by layer": hooks_if_first,
    "a mask from the values": partial(by_height, act=lambda p, _: hook(p, p.detach() > 0)),
    "a random mask": partial(by_height, act=lambda p, _: hook(p, torch.rand_like(p) > 0.5)),
    "sparse weights": partial(by_height, act=lambda p, _: p.data.mul_(torch.rand_like(p) < 0.05)),
    "sparse rows": partial(by_height, act=lambda p, _: p.data.mul_(torch.rand_like(p[..., :1]) < 0.3)),
    "prunes rows at random": partial(by_height, act=lambda p, _: p.data.mul_(torch.rand_like(p[..., :1]) < 0.5)),
    "scales the weights": partial(by_height, act=lambda p, decay: p.data.mul_(decay)),
    "draws the weights": partial(by_height, act=lambda p, _: nn.init.normal_(p, std=0.1)),
    "draws the weights by depth": partial(by_height, act=lambda p, decay: nn.init.normal_(p, std=0.1 / decay)),
}


def with_buffer(dtype: str) -> nn.Module:
    layer, kind = nn.Linear(6, 6), getattr(torch, dtype)
    quantized = kind == torch.qint8
    scales = torch.quantize_per_tensor(torch.ones(2), 1, 0, kind) if quantized else torch.ones(2, 8).view(kind)
    layer.register_buffer("scales", scales)
    return layer


def job(
    optimizer: str = "plain",
    steps: int = 8,
    schedule: str = "",
    tied: bool = False,
    buffer: str = "float32",
    mark: str = "",
    marked_layers: tuple[int, ...] = (2,),
    width: int = 6,
) -> Job:
    rows = torch.randn(9, 2, 6, generator=torch.Generator().manual_seed(0))
    matrix = partial(nn.Linear, 6, 6, bias=False)
    layers = [matrix, partial(with_buffer, buffer), partial(nn.Linear, 6, width), partial(nn.Linear, width, 6, False)]
    layers = [partial(marked, one, mark) if mark and i in marked_layers else one for i, one in enumerate(layers)]
    return Job(
        layers=seeded(layers),
        dataset=[(x, y) for x, y in rows],
        loss=lambda output, target: ((output - target).square().sum(), len(target)),
        optimizer=OPTIMIZERS[optimizer],
        learning_rate=(lambda step: 0.01 / (1 + step)) if schedule == "function" else None,
        lr_scheduler=partial(optim.lr_scheduler.ExponentialLR, gamma=0.9) if schedule == "scheduler" else None,
        global_batch=2,
        micro_batch=2,
        steps=steps,
        tied=[[(3, "weight"), (0, "weight")]] if tied else [],
        shuffle=False,
    )
