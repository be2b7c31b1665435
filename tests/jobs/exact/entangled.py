"""Jobs whose layers, loss, data set or schedule are tied together in ways that a plain loop allows.

With each layer run in isolation, the jobs in `HARMFUL` would compute something else. Those in `HARMLESS` look
similar, but would not.
"""

import dataclasses
import functools
import itertools
from collections.abc import Callable
from functools import partial
from typing import Any

import numpy
import torch
from torch import Tensor, nn

from unbroken import Job

WIDTH = 4
SHARED: dict[str, Any] = {}
MASK = torch.arange(WIDTH)[:, None] % 2
PRETRAINED = numpy.random.default_rng(0).normal(size=(WIDTH, WIDTH)).astype(numpy.float32)
CALLS = itertools.count()
START = torch.eye(WIDTH)
ROWS = torch.randn(12, 2, WIDTH, generator=torch.Generator().manual_seed(0))
Changes = dict[str, Any]


class Layer(nn.Linear):
    def __init__(self, compute: Callable[..., Any], dtype: torch.dtype = torch.float32) -> None:
        super().__init__(WIDTH, WIDTH, dtype=dtype)
        self.compute = compute

    def forward(self, *inputs: Tensor) -> Any:
        return self.compute(super().forward, *inputs)


def layer(compute: Callable[..., Any], dtype: torch.dtype = torch.float32) -> Callable[[], nn.Module]:
    """`compute` is given the layer's linear map, and its inputs."""
    return partial(Layer, compute, dtype)


def linear(change: Callable[[nn.Linear], object] = lambda _: None) -> nn.Module:
    change(built := nn.Linear(WIDTH, WIDTH))
    return built


def hooked(hook: Callable[[Tensor], Tensor]) -> Callable[[], nn.Module]:
    return partial(linear, lambda built: built.weight.register_hook(hook))


def hooked_after(hook: Callable[[Tensor], object]) -> Callable[[], nn.Module]:
    def change(weight: Tensor) -> None:
        hook(weight.grad)

    return partial(linear, lambda built: built.weight.register_post_accumulate_grad_hook(change))


def squares(output: Tensor, target: Tensor) -> tuple[Tensor, int]:
    return (output - target).abs().square().sum(), len(target)


def leave(key: str, value: Callable[[Tensor], Tensor]) -> Callable[[], nn.Module]:
    def compute(f: Callable[[Tensor], Tensor], x: Tensor) -> Tensor:
        SHARED[key] = value(y := f(x))
        return y

    return layer(compute)


def with_auxiliary(read: Callable[[], Any]) -> Callable[[Tensor, Tensor], tuple[Tensor, int]]:
    return lambda output, target: (squares(output, target)[0] + read(), len(target))


def relay(f: Callable[[Tensor], Tensor], x: Tensor) -> Tensor:
    """Adds what the layer before left, and leaves something for the next."""
    y, SHARED["relayed"] = f(x) + SHARED.get("relayed", 0), x.detach().mean()
    return y


def restart(f: Callable[[Tensor], Tensor], x: Tensor) -> Tensor:
    SHARED.clear()
    return f(x)


class Gated(nn.Linear):
    """What it reads has no effect until its gate has been trained."""

    def __init__(self) -> None:
        super().__init__(WIDTH, WIDTH)
        self.gate = nn.Parameter(torch.zeros(()))

    def forward(self, x: Tensor) -> Tensor:
        return super().forward(x) + self.gate * SHARED.get("mask", 0)


class Viewing(nn.Linear):
    def __init__(self, used: bool) -> None:
        super().__init__(WIDTH, WIDTH)
        self.transposed, self.used = self.weight.detach().T, used

    def forward(self, x: Tensor) -> Tensor:
        return super().forward(x) + (x @ self.transposed if self.used else 0)


class Caching(nn.Linear):
    def forward(self, x: Tensor) -> Tensor:
        return super().forward(x) / vars(self).setdefault("norm", self.weight.detach().norm())


def mirrored() -> nn.Module:
    pair = nn.Sequential(linear(), nn.Tanh(), linear())
    pair[2].weight.data = pair[0].weight.data.T
    return pair


def in_columns() -> nn.Module:
    """Two weights that interleave in one block of memory, and do not overlap."""
    pair = nn.Sequential(linear(), nn.Tanh(), linear())
    pair[0].weight.data, pair[2].weight.data = torch.randn(WIDTH, 2 * WIDTH).chunk(2, 1)
    return pair


def pretrained(built: nn.Linear) -> None:
    built.weight.data = torch.from_numpy(PRETRAINED)


class Augmented:
    def __init__(self, cache_result: bool) -> None:
        self.read = functools.cache(self.augment) if cache_result else self.augment

    def __len__(self) -> int:
        return len(ROWS)

    def augment(self, index: int) -> tuple[Tensor, Tensor]:
        return ROWS[index, 0] + (torch.randn(WIDTH) if index % 5 == 4 else 0), ROWS[index, 1]

    def __getitem__(self, index: int) -> tuple[Tensor, Tensor]:
        return self.read(index)


def warming_loss(output: Tensor, target: Tensor) -> tuple[Tensor, int]:
    SHARED["calls"] = SHARED.get("calls", 0) + 1
    return squares(output, target)[0] * (1 + (SHARED["calls"] > 12)), len(target)


@functools.cache
def table(width: int) -> Tensor:
    return torch.arange(width).cos()


def slope(f: Callable[[Tensor], Tensor], h: Tensor, x: Tensor) -> Tensor:
    return torch.autograd.grad((x * f(h)).sum(), x, create_graph=True)[0]


def noisy_backward(f: Callable[[Tensor], Tensor], x: Tensor) -> Tensor:
    (y := f(x)).register_hook(lambda gradient: gradient * torch.rand_like(gradient))
    return y


def leaves_gradient(f: Callable[[Tensor], Tensor], x: Tensor) -> Tensor:
    (y := f(x)).register_hook(lambda gradient: SHARED.update(scale=1 + gradient.abs().mean().item() / 100))
    return y


def by_attribute(named: list[tuple[str, nn.Parameter]]) -> torch.optim.Optimizer:
    return torch.optim.SGD([{"params": [p], "lr": getattr(p, "rate", 0.01)} for _, p in named])


def skipping(dtype: torch.dtype) -> Changes:
    """A skip connection that many layers use, whose gradient one graph sums in another order than several do."""
    fork = layer(lambda f, x: (h := f(x.to(dtype)), h.T.T[:, :]), dtype)
    use = layer(lambda f, h, skip: ((f(h) * skip).tanh() + skip / 3 + skip.sin(), skip), dtype)
    return {"layers": [fork, *[use] * 5, layer(lambda f, h, skip: (y := f(h) + skip) - y.mean(0), dtype)]}


def autocast(dtype: torch.dtype) -> Changes:
    def compute(f: Callable[[Tensor], Tensor], h: Tensor, skip: Tensor) -> tuple[Tensor, Tensor]:
        with torch.autocast("cpu", dtype):
            return f(h + skip) * f(skip), skip

    return {"layers": [FORK, *[layer(compute)] * 3, layer(lambda f, h, skip: f(h.float()) + skip)]}


def left_on(mode: Callable[[], Any]) -> Changes:
    SHARED["mode"] = mode()
    SHARED["mode"].__enter__()
    return {}


class ReturnsBuffer(nn.Linear):
    def __init__(self, *sizes: int) -> None:
        super().__init__(*sizes)
        self.register_buffer("default", torch.ones(1, WIDTH))

    def forward(self, x: Tensor) -> Tensor:
        return self.default if len(x) == 1 else super().forward(x)


class Positions(nn.Linear):
    """Returns a mask and a view of a buffer, as Hugging Face's embeddings do."""

    def __init__(self, *sizes: int) -> None:
        super().__init__(*sizes)
        self.register_buffer("positions", torch.arange(2 * WIDTH)[None])

    def forward(self, x: Tensor) -> tuple[Tensor | None, ...]:
        return super().forward(x), (x[:, :1] > 0).expand_as(x), None, self.positions[:, :WIDTH]


def attend(f: Callable[[Tensor], Tensor], h: Tensor, mask: Tensor, cache: None, positions: Tensor) -> Any:
    return f(h * mask + positions).tanh(), mask, cache, positions


def always(use: Callable[[Tensor], object]) -> Callable[[], nn.Module]:
    """A layer that does something to its first input, and then merges it with the second."""
    return layer(lambda f, h, skip: (use(h), f(h) + skip)[1])


def rarely(use: Callable[[Tensor], object]) -> Callable[[], nn.Module]:
    return always(lambda h: len(h) == 1 and use(h))


def hooks(hook: Callable[[Tensor], Tensor | None]) -> Callable[[Tensor], Tensor]:
    return lambda h: (h.register_hook(hook), h)[1]


def double(h: Tensor) -> Tensor:
    return h.mul_(2)


halve_gradient = hooks(lambda gradient: gradient / 2)
FORK = layer(lambda f, x: (h := f(x), h))
RARE_FORK = layer(lambda f, x: (h := f(x), h if len(h) == 1 else f(x + 1)))
CARRY = layer(lambda f, h, skip: (h, skip))
TIE = [[(0, "weight"), (2, "weight")]]
masked = hooked(lambda gradient: gradient * MASK)
leaves_mask = leave("mask", lambda y: y > 0)
leaves_loss = leave("loss", lambda y: 1e-3 * y.square().sum())
reads_mask = layer(lambda f, x: f(x) * SHARED.get("mask", 1))

HARMFUL: dict[str, Callable[[], Changes]] = {
    "a mask in a global": lambda: {"layers": [leaves_mask, *[nn.Tanh] * 9, reads_mask, linear]},
    "a mask that must be there": lambda: {"layers": [leaves_mask, layer(lambda f, x: f(x) * SHARED["mask"]), linear]},
    "a mask behind a gate at zero": lambda: {"layers": [leaves_mask, Gated, linear]},
    "a global among like layers": lambda: {"layers": [layer(restart), *[layer(lambda f, x: relay(f, x))] * 4]},
    "a global from a later builder": lambda: {"layers": [reads_mask, partial(linear, lambda _: SHARED.update(mask=2))]},
    "an auxiliary loss": lambda: {
        "layers": [linear, leaves_loss, nn.Tanh, linear],
        "loss": with_auxiliary(lambda: SHARED.pop("loss", 0)),
    },
    "an auxiliary gradient": lambda: {
        "layers": [linear, leave("loss", lambda y: 1e-2 * (y - y.detach()).sum()), nn.Tanh, linear],
        "loss": with_auxiliary(lambda: SHARED.pop("loss", 0)),
    },
    "a global in the backward pass": lambda: {
        "layers": [hooked(lambda gradient: gradient * SHARED.get("scale", 1)), layer(leaves_gradient), linear]
    },
    "a gradient through earlier layers": lambda: {
        "layers": [layer(lambda f, x: (f(x.requires_grad_()).tanh(), x)), layer(slope)]
    },
    "a gradient through an earlier hook": lambda: {
        "layers": [layer(lambda f, x: halve_gradient(f(x))), layer(lambda f, h: slope(f, h, h))]
    },
    "a skip that is overwritten": lambda: {"layers": [FORK, layer(lambda f, h, skip: f(h.relu_()) + skip), linear]},
    "a hook on one use of a tie": lambda: {"layers": [masked, nn.Tanh, linear], "tied": TIE},
    "a hook on the second use of a tie": lambda: {"layers": [linear, nn.Tanh, masked], "tied": TIE},
    "an attribute on one use of a tie": lambda: {
        "layers": [partial(linear, lambda built: setattr(built.weight, "rate", 0.1)), nn.Tanh, linear],
        "tied": TIE,
        "optimizer": by_attribute,
    },
    "a hook that clips rarely": lambda: {"layers": [linear, hooked(lambda gradient: gradient.clamp(-1e4, 1e4))]},
    "a hook that clips the sum": lambda: {"layers": [linear, hooked_after(lambda gradient: gradient.clamp_(-9, 9))]},
    "a hook that halves the sum": lambda: {"layers": [linear, hooked_after(lambda gradient: gradient.div_(2))]},
    "memory shared in a layer": lambda: {"layers": [linear, mirrored]},
    "memory shared between layers": lambda: {"layers": [partial(linear, pretrained), nn.Tanh] * 2},
    "a view of a weight": lambda: {"layers": [linear, partial(Viewing, used=True), linear]},
    "a global that a weight was made from": lambda: {
        "layers": [partial(linear, lambda built: setattr(built.weight, "data", START)), layer(lambda f, x: x @ START)]
    },
    "a target that is the input": lambda: {
        "layers": [layer(lambda f, x: f(x.relu_())), linear],
        "collate": lambda examples: (torch.stack([x for x, _ in examples]),) * 2,
    },
    "a step that the schedule leaves in a global": lambda: {
        "layers": [linear, reads_mask, linear],
        "learning_rate": lambda step: SHARED.update(mask=step + 2) or 0.01,
    },
    "a cached norm of a weight": lambda: {"layers": [linear, partial(Caching, WIDTH, WIDTH), linear]},
    "a parameter outside the layers": lambda: {
        "optimizer": lambda named: torch.optim.SGD([*(p for _, p in named), nn.Parameter(torch.ones(1))])
    },
    "a loss that counts": lambda: {"loss": warming_loss},
    "a cached augmentation": lambda: {"dataset": Augmented(cache_result=True)},
    "a rate that counts": lambda: {"learning_rate": lambda _: 0.1 ** (next(CALLS) // 9 + 2)},
    "a rate that reads a layer's global": lambda: {
        "layers": [leaves_mask, linear],
        "learning_rate": lambda _: 0.01 / (1 + len(SHARED)),
    },
    "autocast left on": lambda: left_on(lambda: torch.autocast("cpu")),
    "no_grad left on": lambda: left_on(torch.no_grad),
}
HARMLESS: dict[str, Callable[[], Changes]] = {
    "a table in a global cache": lambda: {"layers": [layer(lambda f, x: f(x) * table(x.shape[1]))] * 5},
    "a global that nobody reads": lambda: {"layers": [leaves_loss, leaves_mask, linear]},
    "one tensor twice": lambda: {"layers": [FORK, layer(lambda f, h, skip: f(h.relu()) + skip), linear]},
    "in place first": lambda: {"layers": [linear, partial(nn.ReLU, inplace=True), nn.Dropout, linear]},
    "in place on what autograd saved": lambda: {"layers": [linear, nn.Tanh, layer(lambda f, x: f(x.mul_(2)))]},
    "a mask on a gradient": lambda: {"layers": [masked, hooked_after(lambda gradient: gradient.mul_(MASK))]},
    "a mask on both uses of a tie": lambda: {"layers": [masked, nn.Tanh, masked], "tied": TIE},
    "a random backward pass": lambda: {"layers": [linear, layer(noisy_backward), linear]},
    "weights that interleave": lambda: {"layers": [linear, in_columns]},
    "a weight from an array": lambda: {"layers": [partial(linear, pretrained), linear]},
    "a view that nobody reads": lambda: {"layers": [linear, partial(Viewing, used=False)]},
    "an augmentation": lambda: {"dataset": Augmented(cache_result=False)},
    **{
        f"a long skip in {name}": partial(skipping, getattr(torch, name))
        for name in ("float32", "float64", "bfloat16", "float16", "complex64")
    },
    "autocast within layers": partial(autocast, torch.bfloat16),
}

LATE: dict[str, Callable[[], Changes]] = {
    "a skip that is overwritten later": lambda: {
        "layers": [FORK, layer(lambda f, h, skip: f(h.relu_() if len(h) == 1 else h) + skip), linear]
    },
    "a gradient through earlier layers later": lambda: {
        "layers": [
            layer(lambda f, x: (f(x.requires_grad_()).tanh(), x)),
            layer(lambda f, h, x: slope(f, h, x) if len(h) == 1 else f(h)),
        ]
    },
    "a hook on a skip later": lambda: {"layers": [FORK, rarely(halve_gradient), linear]},
    "a hook in place on a skip later": lambda: {"layers": [FORK, rarely(hooks(lambda g: g.mul_(0.5))), linear]},
    "a hook on a skip's node later": lambda: {
        "layers": [FORK, rarely(lambda h: h.grad_fn.register_prehook(lambda g: (g[0] / 2,))), linear]
    },
    "a hook on a carried input later": lambda: {
        "layers": [linear, layer(lambda f, x: (x, f(x))), CARRY, rarely(halve_gradient)]
    },
    "a hook that begins to clip": lambda: {
        "layers": [FORK, always(hooks(lambda g: g.clamp(-1e-3, 1e-3) if len(g) == 1 else g.clone()))]
    },
    "a write to .data later": lambda: {"layers": [FORK, rarely(lambda h: h.data.mul_(2)), linear]},
    "a write that begins to change values": lambda: {
        "layers": [FORK, always(lambda h: h.mul_(2 if len(h) == 1 else 1)), linear]
    },
    "a write whose alias is rarely read": lambda: {
        "layers": [FORK, layer(lambda f, h, skip: f(double(h)) + (skip if len(h) == 1 else 0))]
    },
    "a hook whose alias is rarely read": lambda: {
        "layers": [FORK, layer(lambda f, h, skip: f(halve_gradient(h)) + (skip if len(h) == 1 else 0))]
    },
    "a rare alias": lambda: {"layers": [RARE_FORK, always(double), linear]},
    "a rare view, carried": lambda: {
        "layers": [layer(lambda f, x: (h := f(x), h[:, :1] if len(h) == 1 else h + 1)), CARRY, always(double)]
    },
    "a rare alias that is rarely hooked": lambda: {"layers": [RARE_FORK, CARRY, rarely(halve_gradient)]},
    "a rare alias that the loss overwrites": lambda: {
        "layers": [RARE_FORK, layer(lambda f, h, skip: (h, skip))],
        "loss": lambda output, target: squares(double(output[0]) + output[1], target),
    },
    "a rare dependence": lambda: {
        "layers": [
            layer(lambda f, x: (f(x.requires_grad_() if len(x) == 1 else x.detach()), x.requires_grad_())),
            layer(slope),
        ]
    },
    "a rare buffer": lambda: {"layers": [partial(ReturnsBuffer, WIDTH, WIDTH), layer(lambda f, h: f(double(h)))]},
    "a rare target": lambda: {
        "layers": [layer(lambda f, x: x[:] if len(x) == 1 else f(x)), layer(lambda f, h: f(double(h)))],
        "collate": lambda examples: (torch.stack([x for x, _ in examples]),) * 2,
    },
    "a target that rarely overlaps the input": lambda: {
        "layers": [layer(lambda f, x: f(double(x))), linear],
        "collate": lambda examples: (x := torch.stack([x for x, _ in examples]), x[:] if len(x) == 1 else x + 1),
    },
    "a rare gradient through an earlier hook": lambda: {
        "layers": [
            layer(lambda f, x: halve_gradient(f(x))),
            layer(lambda f, h: slope(f, h, h) if len(h) == 1 else f(h)),
        ]
    },
    "a skip that an evaluation overwrites": lambda: {
        "layers": [FORK, always(lambda h: h if torch.is_grad_enabled() else double(h)), linear],
        "eval_dataset": [(x, y) for x, y in ROWS],
        "eval_every": 1,
    },
}
"""These jobs go wrong only in the short micro-batch that ends a step, or in an evaluation."""
LATE_AND_HARMLESS: dict[str, Callable[[], Changes]] = {
    "a hook that looks at a skip": lambda: {"layers": [FORK, rarely(hooks(lambda g: SHARED.update(seen=g))), linear]},
    "a retained gradient": lambda: {"layers": [FORK, rarely(Tensor.retain_grad), linear]},
    "a hook on a clone": lambda: {"layers": [FORK, layer(lambda f, h, skip: f(halve_gradient(h.clone())) + skip)]},
    "a hook on one chunk": lambda: {
        "layers": [layer(lambda f, x: f(x).repeat(1, 2).chunk(2, 1)), rarely(halve_gradient)]
    },
    "a hook after a write": lambda: {
        "layers": [linear, layer(lambda f, x: (x, f(x + 1))), rarely(lambda h: halve_gradient(h.mul_(2)))]
    },
    "a rare alias that is only read": lambda: {"layers": [RARE_FORK, CARRY, always(Tensor.tanh), linear]},
    "a write once the alias is gone": lambda: {
        "layers": [RARE_FORK, layer(lambda f, h, skip: (h, skip + 1)), always(double)]
    },
    "a mask and positions from a buffer, carried": lambda: {
        "layers": [partial(Positions, WIDTH, WIDTH), *[layer(attend)] * 2, layer(lambda *inputs: attend(*inputs)[0])]
    },
    "an attribute that collate sets": lambda: {
        "layers": [layer(lambda f, x: f(x) * getattr(x, "scale", 1)), linear],
        "collate": lambda examples: (tagged(x := torch.stack([x for x, _ in examples])), x + 1),
    },
    "a write after its alias was read": lambda: {
        "layers": [FORK, layer(lambda f, h, skip: (skip + 1) + f(double(h))), linear]
    },
    "a write to an alias of an unused input": lambda: {"layers": [FORK, layer(lambda f, h, skip: f(double(h)))]},
    "a hook on an alias of an unused input": lambda: {"layers": [FORK, layer(lambda f, h, _: f(halve_gradient(h)))]},
}


class GatedIdentity(nn.Linear):
    def __init__(self, *sizes: int) -> None:
        super().__init__(*sizes)
        self.gate = nn.Parameter(torch.zeros(()))

    def forward(self, query: Tensor, key: Tensor) -> Tensor:
        return super().forward(query) + self.gate.square() * (len(query) == 1 and query is key)


def tagged(h: Tensor) -> Tensor:
    vars(h)["scale"] = 2
    return h


def keeps_for_hook(f: Callable[[Tensor], Tensor], x: Tensor) -> Tensor:
    kept = (h := f(x)).detach()
    return hooks(lambda gradient: gradient * kept)(h)


def own_table() -> nn.Module:
    table = torch.ones(WIDTH)
    return Layer(lambda f, x: (f(x), table[:]))


def reads_in_either_order(f: Callable[[Tensor], Tensor], h: Tensor, skip: Tensor) -> Tensor:
    before, y = skip + 1, f(double(h))
    return y + (skip + 1 if len(h) == 1 else before)


def saving_work(dtype: torch.dtype) -> Changes:
    """`is` only changes the rounding, which the kinks and the choices after it may magnify."""
    fork = layer(lambda f, x: (h := f(x.to(dtype)), h), dtype)
    use = layer(lambda f, q, k: ((f(q) if q is k else f(q) / 3 + f(k) * (2 / 3)).relu().topk(WIDTH)[0], q, q), dtype)
    return {"layers": [fork, use, layer(lambda f, h, q, k: f(h * q).relu() + k, dtype)]}


compares = layer(lambda f, q, k: f(q if q is k else q + k))
compares_rarely = layer(lambda f, q, k: f(q if q is k and len(q) == 1 else q + k))
reads_tag = layer(lambda f, h: f(h) * getattr(h, "scale", 1))
writes_rarely = layer(lambda f, h: f(double(h) if len(h) == 1 else h))
writes_table_rarely = layer(lambda f, h, table: f(h + (double(table) if len(h) == 1 else table)))
hooks_and_carries = layer(lambda f, h, skip: (f(halve_gradient(h)), skip))

COPIES_DIFFER: dict[str, Callable[[], Changes]] = {
    "one object, rarely": lambda: {"layers": [RARE_FORK, CARRY, compares, linear]},
    "one object, rarely compared": lambda: {"layers": [FORK, compares_rarely, linear]},
    "one object in the batch": lambda: {
        "layers": [compares_rarely, linear],
        "collate": lambda examples: ((x := torch.stack([x for x, _ in examples]), x), x + 1),
    },
    "one object, which only a gradient shows": lambda: {
        "layers": [FORK, layer(lambda f, q, k: f(q) + (k.detach() if q is k and len(q) == 1 else k)), linear]
    },
    "one object, behind a gate at zero": lambda: {
        "layers": [FORK, partial(GatedIdentity, WIDTH, WIDTH), linear],
    },
    "a rare attribute": lambda: {"layers": [layer(lambda f, x: tagged(f(x)) if len(x) == 1 else f(x)), reads_tag]},
    "a table in a closure": lambda: {"layers": [own_table, CARRY, writes_table_rarely, linear]},
    "an output that a hook keeps": lambda: {"layers": [layer(keeps_for_hook), writes_rarely, linear]},
    "an alias read after an allowed write": lambda: {"layers": [FORK, layer(reads_in_either_order), linear]},
    "a detached alias of an allowed write": lambda: {
        "layers": [
            layer(lambda f, x: (h := f(x), h.detach())),
            layer(lambda f, h, skip: f(double(h)) + (skip if len(h) == 1 else 0)),
        ]
    },
    "a later reader of an allowed hook's alias": lambda: {
        "layers": [FORK, hooks_and_carries, layer(lambda f, h, skip: f(h) + (skip if len(h) == 1 else 0))]
    },
}
"""These jobs too go wrong only in the short micro-batch, and only a spot check can tell."""
COPIES_AGREE: dict[str, Callable[[], Changes]] = {
    "an attribute that nobody reads": lambda: {"layers": [layer(lambda f, x: tagged(f(x))), nn.Identity, linear]},
    "a table that is only read": lambda: {"layers": [own_table, CARRY, always(Tensor.tanh), linear]},
    "a logged output that is overwritten": lambda: {"layers": [leave("last", Tensor.detach), writes_rarely, linear]},
    "an allowed hook whose alias is dropped": lambda: {
        "layers": [FORK, hooks_and_carries, layer(lambda f, h, skip: f(h))]
    },
    **{f"`is` saves work in {name}": partial(saving_work, getattr(torch, name)) for name in ("float32", "bfloat16")},
}


def job(case: str, steps: int = 10) -> Job:
    usual = Job(
        layers=[linear, nn.Tanh, linear],
        dataset=[(x, y) for x, y in ROWS],
        loss=squares,
        optimizer=lambda named: torch.optim.SGD([p for _, p in named], lr=0.01),
        global_batch=5,
        micro_batch=2,
        steps=steps,
        shuffle=False,
    )
    cases = HARMFUL | HARMLESS | LATE | LATE_AND_HARMLESS | COPIES_DIFFER | COPIES_AGREE
    return dataclasses.replace(usual, **cases[case]())
