"""Optimizers and schedulers that look across layers only late or rarely, and sound ones that resemble them."""

import collections
import itertools
import socket
from collections.abc import Callable
from functools import cache, lru_cache, partial
from typing import Any

import torch
from seeding import seeded
from torch import Tensor, nn
from torch.optim import SGD, AdamW, Optimizer
from torch.optim.lr_scheduler import LambdaLR, LRScheduler
from torch.optim.optimizer import register_optimizer_step_post_hook

from unbroken import Job

Named = list[tuple[str, nn.Parameter]]


def norm(tensors: Any) -> float:
    return float(nn.utils.get_total_norm([one.detach() for one in tensors if one is not None]))


def members(optimizer: Optimizer) -> list[Tensor]:
    return [parameter for group in optimizer.param_groups for parameter in group["params"]]


def hooked(act: Callable[[Any, Named], object], named: Named, at: int, first: str = "", once: bool = False) -> Any:
    """Acts from update `at` on. It begins with the parameters whose names start with `first`."""

    def hook(optimizer: Any, *_: object) -> None:
        optimizer.updates += 1
        if optimizer.updates == at or (optimizer.updates > at and not once):
            act(optimizer, named)

    optimizer: Any = SGD([p for name, p in named if name.startswith(first)], 0.05, momentum=0.5)
    optimizer.updates = 0
    optimizer.register_step_pre_hook(hook)
    return optimizer


def clip(_: Any, named: Named, least: int = 0) -> None:
    nn.utils.clip_grad_norm_([p for _, p in named if p.numel() > least], 0.01)


def clip_each_layer(optimizer: Any, named: Named) -> None:
    for _, own in itertools.groupby(named, lambda item: item[0].partition(".")[0]):
        clip(optimizer, list(own))


def clip_where(is_chosen: Callable[[Tensor], bool], optimizer: Any, named: Named) -> None:
    clip(optimizer, [(name, p) for name, p in named if is_chosen(p)])


def clip_by_device(optimizer: Any, named: Named) -> None:
    groups = collections.defaultdict(list)
    for name, parameter in named:
        groups[parameter.device].append((name, parameter))
    for own in groups.values():
        clip(optimizer, own)


def clipping_those_chosen_at_the_start(named: Named, at: int) -> Any:
    chosen = [(name, p) for name, p in named if not p.is_meta]
    return hooked(lambda optimizer, _: clip(optimizer, chosen), named, at)


def average_on_the_device(optimizer: Any, named: Named) -> None:
    for _, p in named:
        state = optimizer.state[p]
        average = state.setdefault("average", torch.zeros(p.shape, device=state.setdefault("device", p.device)))
        if p.device.type == "cpu":
            p.grad.copy_(average.lerp_(p.grad + torch.ones(()).to(state["device"]), 0.5))


def cached_tally() -> list[None]:
    return []


def count_in_a_cache(tally: Callable[[], list[None]], optimizer: Any, named: Named) -> None:
    tally().append(None)
    optimizer.param_groups[0]["lr"] = 0.05 / len(tally())


def log(optimizer: Any, named: Named) -> None:
    optimizer.param_groups[0]["norms"] = norm(p.grad for _, p in named), norm(p for _, p in named)


def add(optimizer: Any, named: Named) -> None:
    optimizer.add_param_group({"params": [p for name, p in named if not name.startswith("2.")]})


def by_tally(act: Callable[[Any, Named], object], optimizer: Any, named: Named) -> None:
    optimizer.tally = getattr(optimizer, "tally", "") + "|"
    if len(optimizer.tally) == 120:
        act(optimizer, named)


def prune(_: Any, named: Named) -> None:
    for _, parameter in named:
        parameter.register_hook(partial(torch.mul, parameter.detach() > 0))


def transpose_in_memory(_: Any, named: Named) -> None:
    for _, parameter in named:
        parameter.data = parameter.data.t().contiguous().t()


def watch(_: Any, named: Named) -> None:
    for _, parameter in named:
        parameter.register_hook(lambda gradient: None)


class Ruled(SGD):
    """Passes each gradient through a function, which it swaps at update `at`, or after a certain gradient."""

    def __init__(self, named: Named, at: int, is_touchy: bool = False) -> None:
        super().__init__([{"params": [p for _, p in named], "rule": torch.clone, "updates": 0}], 0.05)
        self.at, self.bound, self.is_touchy = at, 1.0, is_touchy

    def step(self) -> None:
        (group,) = self.param_groups
        group["updates"] += 1
        has_both_signs = any(p.grad.min() < 0 < p.grad.max() for p in group["params"])
        is_touched = self.is_touchy and group["updates"] > 1 and has_both_signs
        for parameter in group["params"]:
            parameter.grad = group["rule"](parameter.grad).clamp(-self.bound, self.bound)
        super().step()
        if group["updates"] == self.at or is_touched:
            group["rule"] = torch.sign


class Swapping(SGD):
    """Swaps its rule or its logger after its sixth real gradient. Each update also makes a function anew."""

    def __init__(self, named: Named, at: int, swapped: str) -> None:
        super().__init__([p for _, p in named], 0.05)
        self.rule, self.logger, self.swapped, self.seen = (lambda g: g), (lambda g: None), swapped, 0

    def step(self) -> None:
        self.clip = lambda g: g.clamp(-1, 1)
        for parameter in members(self):
            self.logger(parameter.grad)
            parameter.grad = self.rule(self.clip(parameter.grad))
        super().step()
        if (gradient := members(self)[0].grad).shape == (8, 8) and gradient.min() < 0 < gradient.max():
            self.seen += 1
            if self.seen == 6:
                setattr(self, self.swapped, lambda g: g.sign())


class SkipsSpikes(SGD):
    def __init__(self, named: Named, at: int) -> None:
        super().__init__([p for _, p in named], 0.05)
        self.norms: list[float] = []

    def step(self) -> None:
        self.norms.append(norm(p.grad for p in members(self)))
        if len(self.norms) < 120 or self.norms[-1] < 2 * max(self.norms[:-1]):
            super().step()


class Counting(Optimizer):
    """Its rate falls with a count in each group. With `skips`, a group without gradients does not count."""

    def __init__(self, named: Named, at: int, skips: bool = True) -> None:
        super().__init__([{"params": [p for _, p in named if p.ndim == ndim]} for ndim in (2, 1)], {"lr": 0.1})
        self.skips = skips

    def step(self) -> None:
        for group in self.param_groups:
            used = [parameter for parameter in group["params"] if parameter.grad is not None]
            group["step"] = group.get("step", 0) + bool(used or not self.skips)
            for parameter in used:
                parameter.detach().sub_(parameter.grad, alpha=group["lr"] / group["step"])


def thawing(named: Named, at: int, frozen: str = "01", has_one_count: bool = False, moves: bool = False) -> Optimizer:
    """The backbone has a group of its own. The `frozen` layers are thawed after `at` updates."""

    def hook(optimizer: Any, *_: object) -> None:
        optimizer.updates += 1
        for parameter in later if optimizer.updates == at else ():
            parameter.requires_grad_(True)
        if moves and optimizer.updates == at:
            backbone, head = optimizer.param_groups
            backbone["params"], head["params"] = [], head["params"] + backbone["params"]
        for group in optimizer.param_groups if has_one_count else ():
            group["step"] = max(one["step"] for one in optimizer.param_groups)

    optimizer: Any = Counting(named, at)
    for group, layers in zip(optimizer.param_groups, ("01", "2"), strict=True):
        group["params"] = [p for name, p in named if name[0] in layers]
    later, optimizer.updates = [p.requires_grad_(False) for name, p in named if name[0] in frozen], 0
    optimizer.register_step_post_hook(hook)
    return optimizer


def reporting(make: Callable[..., Optimizer], named: Named, at: int) -> Optimizer:
    """Its hook opens a socket."""
    (optimizer := make(named, at=at)).register_step_post_hook(lambda *_: socket.socket().close())
    return optimizer


class Accumulating(SGD):
    """Updates and clears its gradients at every `at`th call, and at each of the `first`."""

    def __init__(self, named: Named, at: int, first: int = 0) -> None:
        super().__init__([p for _, p in named], 0.05)
        self.at, self.calls = at, -first

    def step(self) -> None:
        self.calls += 1
        if self.calls < 0 or self.calls % self.at == 0:
            super().step()

    def zero_grad(self, set_to_none: bool = True) -> None:
        if self.calls < 0 or self.calls % self.at == 0:
            super().zero_grad(set_to_none=False)


class Mastered(SGD):
    """Updates copies in float64, and leaves their gradients in place."""

    def __init__(self, named: Named, at: int) -> None:
        self.pairs = [(p, p.detach().double()) for _, p in named]
        super().__init__([master for _, master in self.pairs], 0.05)

    def step(self) -> None:
        for parameter, master in self.pairs:
            master.grad = parameter.grad.double()
        super().step()
        for parameter, master in self.pairs:
            parameter.detach().copy_(master)

    def zero_grad(self, set_to_none: bool = True) -> None:
        for parameter, _ in self.pairs:
            parameter.grad = None


class AccumulatingSigns(Accumulating):
    def step(self) -> None:
        self.calls += 1
        for parameter in members(self) if self.calls % self.at == 0 else ():
            parameter.detach().sub_(parameter.grad.sign(), alpha=0.01)


def averaging(named: Named, at: int) -> Optimizer:
    def average(optimizer: Any, _: Named) -> None:
        optimizer.last.append([p.detach().clone() for _, p in named])
        for place, (_, parameter) in enumerate(named):
            parameter.detach().copy_(sum(weights[place] for weights in optimizer.last) / len(optimizer.last))

    (optimizer := hooked(average, named, 1)).last = collections.deque(maxlen=3)
    return optimizer


def orthogonal(named: Named, at: int) -> Optimizer:
    matrices = [p for _, p in named if p.ndim == 2]
    for matrix in matrices:
        nn.init.orthogonal_(matrix, 0.01 if matrix is matrices[-1] else 1.0)
    return SGD([p for _, p in named], 0.05)


class Acting(LRScheduler):
    """Acts every `at` steps. With `iterates` it also takes factors from an iterator."""

    def __init__(self, act: Callable[[Any], object], optimizer: Any, at: int, iterates: bool = False) -> None:
        self.act, self.at, self.factor, self.norms = act, at, 1.0, [0.0]
        self.factors = itertools.cycle([1.0, 0.5, 0.7]) if iterates else None
        super().__init__(optimizer)

    def get_lr(self) -> list[float]:
        if self.last_epoch and self.last_epoch % self.at == 0:
            self.act(self)
        factor = self.factor * (next(self.factors) if self.factors else 1.0)
        return [0.05 * factor for _ in self.optimizer.param_groups]


def note_norm(scheduler: Any) -> None:
    scheduler.norms = [*scheduler.norms[-2:], norm(members(scheduler.optimizer))]


def decay_at_a_bounce(scheduler: Any) -> None:
    note_norm(scheduler)
    if len(norms := scheduler.norms) == 3 and (norms[2] - norms[1]) * (norms[1] - norms[0]) < 0:
        scheduler.factor *= 0.2


def reset(scheduler: Any) -> None:
    scheduler.optimizer.state.clear()
    for parameter in members(scheduler.optimizer):
        parameter.detach().mul_(0.9)


def add_biases(scheduler: Any) -> None:
    if scheduler.last_epoch == scheduler.at:
        scheduler.optimizer.add_param_group({"params": scheduler.optimizer.biases})


def weights_first(named: Named, at: int) -> Optimizer:
    optimizer: Any = AdamW([p for _, p in named if p.ndim == 2])
    optimizer.biases = [p for _, p in named if p.ndim == 1]
    return optimizer


def swap(scheduler: Any) -> None:
    scheduler.optimizer.param_groups[0]["rule"] = torch.sign


def hook_members(act: Callable[[Any, Named], object], scheduler: Any) -> None:
    act(None, [("", parameter) for parameter in members(scheduler.optimizer)])  # type: ignore[misc]


def by_size(optimizer: Optimizer, at: int) -> LRScheduler:
    size = sum(parameter.numel() for parameter in members(optimizer))
    return LambdaLR(optimizer, lambda step: 1 / (1 + max(step - at, 0) / size))


def look_ahead(optimizer: Any, *_: object, period: str = "25") -> None:
    for parameter in members(optimizer):
        slow = vars(parameter).setdefault("slow", parameter.detach().clone())
        if optimizer.state[parameter]["step"] % int(period) == 0:
            parameter.detach().copy_(slow.lerp_(parameter.detach(), 0.5))


def hooking(hook: Callable[..., None], optimizer: Optimizer, at: int) -> LRScheduler:
    optimizer.register_step_post_hook(hook)
    return torch.optim.lr_scheduler.StepLR(optimizer, 50)


class Shrinking(LRScheduler):
    """Its hook counts in an attribute of the scheduler, which checkpoints hold."""

    def __init__(self, optimizer: Optimizer, at: int) -> None:
        self.updates = 0
        optimizer.register_step_post_hook(self.shrink)
        super().__init__(optimizer)

    def get_lr(self) -> list[Any]:
        return self.base_lrs

    def shrink(self, optimizer: Any, *_: object) -> None:
        self.updates += 1
        for parameter in members(optimizer) if self.updates % 5 == 0 else ():
            parameter.detach().mul_(0.9)


def head_first(named: Named, at: int) -> Optimizer:
    optimizer: Any = SGD([p for name, p in named if name.startswith("2.")], 0.05)
    optimizer.named = named
    return optimizer


OPTIMIZERS: dict[str, Callable[..., Optimizer]] = {
    "plain": lambda named, at: AdamW([p for _, p in named]),
    "clips": partial(hooked, clip),
    "clips large ones": partial(hooked, partial(clip, least=50)),
    "clips each layer": partial(hooked, clip_each_layer),
    "clips on the CPU": partial(hooked, partial(clip_where, lambda p: p.device.type == "cpu")),
    "clips if is_cpu": partial(hooked, partial(clip_where, lambda p: p.is_cpu)),
    "clips by device": partial(hooked, clip_by_device),
    "clips real ones": clipping_those_chosen_at_the_start,
    "averages on the device": partial(hooked, average_on_the_device),
    "counts in a cache": partial(hooked, partial(count_in_a_cache, cache(cached_tally))),
    "counts in a small cache": partial(hooked, partial(count_in_a_cache, lru_cache(2)(cached_tally))),
    "logs": partial(hooked, log),
    "adds": partial(hooked, add, first="2.", once=True),
    "adds by a tally": partial(hooked, partial(by_tally, add), first="2."),
    "clips by a tally": partial(hooked, partial(by_tally, clip)),
    "head first": head_first,
    "prunes": partial(hooked, prune, once=True),
    "watches": partial(hooked, watch, once=True),
    "ruled": Ruled,
    "touchy": partial(Ruled, is_touchy=True),
    "swaps its rule": partial(Swapping, swapped="rule"),
    "swaps its logger": partial(Swapping, swapped="logger"),
    "skips spikes": SkipsSpikes,
    "counts if used": Counting,
    "counts always": partial(Counting, skips=False),
    "thaws a group": thawing,
    "thaws half of a group": partial(thawing, frozen="0"),
    "thaws a group, with one count": partial(thawing, has_one_count=True),
    "thaws into another group": partial(thawing, moves=True),
    "counts if used, and reports": partial(reporting, Counting),
    "accumulates": Accumulating,
    "accumulates late": partial(Accumulating, first=100),
    "accumulates signs": AccumulatingSigns,
    "has master weights": Mastered,
    "transposes in memory": partial(hooked, transpose_in_memory, once=True),
    "weights first": weights_first,
    "never swaps": lambda named, at: Ruled(named, 0),
    "averages": averaging,
    "orthogonal": orthogonal,
}
SCHEDULERS: dict[str, Callable[..., LRScheduler]] = {
    "hooks a look-ahead": partial(hooking, look_ahead),
    "hooks a log": partial(hooking, lambda optimizer, *_: [norm(members(optimizer))].clear()),
    "hooks a later look-ahead": partial(hooking, partial(look_ahead, period="140")),
    "shrinks": Shrinking,
    "bounces": partial(Acting, decay_at_a_bounce),
    "logs": partial(Acting, note_norm),
    "by norm": partial(Acting, lambda scheduler: setattr(scheduler, "factor", 1 / norm(members(scheduler.optimizer)))),
    "adds": partial(Acting, lambda scheduler: add(scheduler.optimizer, scheduler.optimizer.named)),
    "resets": partial(Acting, reset),
    "bounds": partial(Acting, lambda scheduler: setattr(scheduler.optimizer, "bound", 0.01)),
    "adds biases": partial(Acting, add_biases),
    "swaps": partial(Acting, swap),
    "iterates": partial(Acting, swap, iterates=True),
    "prunes": partial(Acting, partial(hook_members, prune)),
    "watches": partial(Acting, partial(hook_members, watch)),
    "by size": by_size,
}


class Optional(nn.Linear):
    """Leaves out the parameters that are `idle` in the steps whose first input is in `steps`."""

    def __init__(self, idle: str, steps: tuple[int, ...]) -> None:
        super().__init__(8, 8)
        self.idle, self.steps = idle, steps

    def forward(self, x: Tensor) -> Tensor:
        idle = self.idle if round(x[0, 0].item() * 100) in self.steps else ""
        weight, bias = (p.detach() if name in idle else p for name, p in self.named_parameters())
        return nn.functional.linear(x, weight, bias)


def loss(output: Tensor, target: Tensor, count: str) -> tuple[Tensor, Any]:
    weights = output[:, 0].sigmoid()
    counts = {"": len(target), "learnt": weights.sum(), "detached": weights.sum().detach()}
    return ((output - target).square().sum(1) * weights).sum(), counts[count]


def write_norms(file: str, step: int, named: Named) -> None:
    """It also spoils what it is given."""
    with open(file, "a") as lines:
        lines.write("".join(f"{step} {name} {norm([parameter])}\n" for name, parameter in named))
    for _, parameter in named:
        parameter.detach().zero_()


def job(
    optimizer: str = "plain",
    scheduler: str = "",
    at: int = 5000,
    steps: int = 100_000,
    idle: str = "",
    idle_steps: tuple[int, ...] = (),
    count: str = "",
    global_hook: str = "",
    log: str = "",
) -> Job:
    if global_hook:
        register_optimizer_step_post_hook(look_ahead if global_hook == "look-ahead" else lambda *_: None)
    inputs = torch.randn(20, 4, 8, generator=torch.Generator().manual_seed(0))
    inputs[:, 0, 0] = torch.arange(1, 21) / 100
    return Job(
        layers=seeded([partial(Optional, idle, idle_steps), partial(nn.Linear, 8, 8), partial(nn.Linear, 8, 8)]),
        loss=partial(loss, count=count),
        dataset=[(x, x.flip(0)) for x in inputs.flatten(0, 1)],
        optimizer=partial(OPTIMIZERS[optimizer], at=at),
        lr_scheduler=partial(SCHEDULERS[scheduler], at=at) if scheduler else None,
        after_update=partial(write_norms, log) if log else None,
        global_batch=4,
        micro_batch=4,
        steps=steps,
        shuffle=False,
    )
