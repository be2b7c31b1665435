"""Jobs that train in a plain loop, in ways that are easy to get wrong. Some cannot be exact, and must be refused."""

import itertools
import os
import platform
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path
from types import SimpleNamespace
from typing import Any

import numpy
import torch
from torch import Tensor, nn
from torch.nn import functional
from torch.utils.checkpoint import checkpoint
from torch.utils.data import default_collate

from unbroken import Job
from unbroken.numerics.digests import keyed

WIDTH, CALLS, PENALTIES = 4, 0, []
MILESTONES = {1000: "first", 3001: "second"}
Forward = Callable[["Layer", Tensor], Any]


class Layer(nn.Linear):
    """Passes its output through `then`."""

    def __init__(self, then: Forward | None = None) -> None:
        torch.manual_seed(1)
        super().__init__(WIDTH, WIDTH)
        self.then, self.calls, self.kept = then, 0, None
        self.ticks, self.ring = itertools.count(1), [None, None]
        self.register_buffer("number", torch.ones(()), persistent=False)

    def forward(self, x: Tensor, *rest: Tensor) -> Any:
        h = super().forward(x).tanh()
        return self.then(self, h, *rest) if self.then else h


# Gradients


class Checkpointed(Layer):
    def forward(self, x: Tensor) -> Any:
        return checkpoint(super().forward, x, use_reentrant=True)


def collate_with_gradient(examples: list[Any]) -> Any:
    inputs, targets = default_collate(examples)
    return inputs.requires_grad_(), targets


class Table(nn.Module):
    """Looks up rows or single elements, by the signs of its input. It has no dense gradient from `sparse_from` on."""

    def __init__(self, elements: bool, sparse_from: float = -100) -> None:
        super().__init__()
        torch.manual_seed(2)
        self.weight, self.elements, self.sparse_from = nn.Parameter(torch.randn(16, WIDTH)), elements, sparse_from

    def forward(self, x: Tensor) -> Tensor:
        ids, sparse = (x * 5).long() % 16, bool(x.max() > self.sparse_from)
        if self.elements:
            return self.weight.gather(0, ids, sparse_grad=sparse)
        return functional.embedding(ids[:, 0], self.weight, sparse=sparse)


class Lazy(torch.optim.SGD):
    """Decays only the rows that a sparse gradient has."""

    def step(self) -> None:
        for parameter in self.param_groups[0]["params"]:
            parameter.data[parameter.grad.coalesce().indices()[0] if parameter.grad.is_sparse else ...] *= 0.9
        super().step()


def wide_gradients(dtype: torch.dtype) -> nn.Module:
    layer = Layer()
    layer.weight.grad_dtype = dtype
    return layer


def by_hand(named: list[tuple[str, nn.Parameter]]) -> torch.optim.Optimizer:
    def check(*_: object) -> None:
        assert all(p.grad is None or p.grad.dtype == p.grad_dtype for _, p in named)

    optimizer = torch.optim.SGD([p for _, p in named], lr=0.1)
    optimizer.register_step_pre_hook(check)
    return optimizer


class Injects(torch.autograd.Function):
    @staticmethod
    def forward(context: Any, h: Tensor, loss: Tensor) -> Tensor:
        return h.clone()

    @staticmethod
    def backward(context: Any, gradient: Tensor) -> tuple[Tensor, Tensor]:
        return gradient, torch.ones(())


class Noisy(torch.autograd.Function):
    @staticmethod
    def forward(context: Any, h: Tensor) -> Tensor:
        return h.clone()

    @staticmethod
    def backward(context: Any, gradient: Tensor) -> Tensor:
        return gradient + 0.01 * torch.randn_like(gradient)


def injects(layer: Layer, h: Tensor) -> Tensor:
    return Injects.apply(h, h.square().mean())


def injects_a_sum(layer: Layer, h: Tensor) -> Tensor:
    return Injects.apply(h, h.square().mean() * len(h))


# What a forward pass keeps for its backward pass


def keeps_in_attribute(layer: Layer, h: Tensor) -> Tensor:
    layer.kept = h.detach().abs().mean()
    h.register_hook(lambda gradient: gradient * layer.kept)
    return h


def keeps_in_variable(layer: Layer, h: Tensor) -> Tensor:
    layer.kept = kept = h.detach().abs().mean()
    h.register_hook(lambda gradient: gradient * kept)
    return h


def keeps_in_buffer(layer: Layer, h: Tensor) -> Tensor:
    return h * layer.number.copy_(h.detach().mean())


def keeps_through_numpy(layer: Layer, h: Tensor) -> Tensor:
    numpy.copyto(layer.number.numpy(), h.mean().item())
    return h * layer.number


def keeps_in_ring(layer: Layer, h: Tensor) -> Tensor:
    slot = layer.calls = 1 - layer.calls
    layer.ring[slot] = h.detach().abs().mean()
    h.register_hook(lambda gradient: gradient * layer.ring[slot])
    return h


# Counters


def counting(acts: Callable[[Any], Any], count: Callable[[Layer], Any] | None = None) -> Forward:
    def forward(layer: Layer, h: Tensor) -> Tensor:
        layer.calls += 1
        return h * 2 if acts(count(layer) if count else layer.calls) else h

    return forward


def logging(show: Callable[[Any], Any], count: Callable[[Layer], Any] | None = None) -> Forward:
    def forward(layer: Layer, h: Tensor) -> Tensor:
        layer.calls += 1
        if count:
            count(layer)
        show(layer.calls)
        return h

    return forward


def grows_a_text(layer: Layer) -> None:
    layer.kept = (layer.kept or "") + "|"


def grows_a_set(layer: Layer) -> None:
    vars(layer).setdefault("seen", set()).add(object())


def count_globally(layer: object) -> int:
    global CALLS
    CALLS += 1
    return CALLS


def only_in_background(calls: int) -> bool:
    """Logs now and then, and crashes once. Neither changes a result."""
    if calls % 100 == 0:
        print(calls, file=open(os.devnull, "w"))  # noqa: SIM115
    if calls == 12345:
        os._exit(1)
    return False


class Curriculum(list[Any]):
    def __getitem__(self, index: Any) -> Any:
        x, y = super().__getitem__(index)
        return x * (2 if count_globally(None) > 10**5 else 1), y


def takes_snapshots(folder: str, layer: Layer, h: Tensor) -> Tensor:
    """Changes files in several ways at counts that the preflight only pretends to reach."""
    layer.calls += 1
    layer.kept = layer.kept or open(f"{folder}/snapshot", "a+")  # noqa: SIM115
    if layer.calls == 1234:
        print("A false line.", file=layer.kept, flush=True)
    if layer.calls % 1000 == 0:
        torch.save(layer.state_dict(), f"{folder}/snapshot")
    if layer.calls == 2345:
        os.remove(f"{folder}/snapshot")
    if layer.calls == 3456:
        print("A false line.", flush=True)
        Path(folder, "stop").write_text("")
    return h


def logs_then_acts(calls: int) -> bool:
    Path(os.devnull).write_text(f"{calls}")
    return calls == 4567


def count_in_list(layer: Layer) -> int:
    layer.ring.append(None)
    return len(layer.ring)


def count_in_set(layer: Layer) -> int:
    (seen := vars(layer).setdefault("seen", set())).add(object())
    return len(seen)


def count_in_text(layer: Layer) -> int:
    layer.kept = (layer.kept or "") + "|"
    return len(layer.kept)


def count_in_dictionary(layer: Layer) -> int:
    (seen := vars(layer).setdefault("seen", {}))[len(seen)] = None
    return len(seen)


def keeps_history_by_number(layer: Layer, h: Tensor) -> Tensor:
    (seen := vars(layer).setdefault("seen", {}))[len(seen)] = h
    return seen[len(seen) - 1] * 1


def count_in_array(layer: Layer) -> int:
    layer.kept = numpy.array([10**6, 0, 5]) if layer.kept is None else layer.kept
    layer.kept[1] += 1
    return int(layer.kept[1])


def count_in_numpy(layer: Layer) -> Any:
    layer.kept = numpy.zeros(1) if layer.kept is None else layer.kept + 1
    return layer.kept[0]


def keeps_history(layer: Layer, h: Tensor) -> Tensor:
    layer.ring.append(h)
    return layer.ring[-1] * 1


def through_scratch_files(folder: str, layer: Layer, h: Tensor) -> Tensor:
    """Reads back what it has just written, as when a tool takes only files."""
    layer.calls += 1
    for factor in (1, 2):
        numpy.save(file := f"{folder}/{os.getpid()} {layer.calls % 2}.npy", factor * h.detach().numpy())
        h = h + torch.from_numpy(numpy.load(file))
    return h


class Timed(Layer):
    """After an hour it multiplies its output by `factor`."""

    def __init__(self, clock: Callable[[], float], factor: int) -> None:
        super().__init__(lambda layer, h: h * (factor if clock() - layer.began > 3600 else 1))
        self.began = clock()


class TimesItself(Layer):
    def __init__(self) -> None:
        super().__init__()
        self.began = time.time()

    def forward(self, x: Tensor) -> Any:
        if time.time() - self.began > 3600:
            print("An hour has passed.")
        return super().forward(x)


# Others


def clamps(layer: Layer, h: Tensor) -> Tensor:
    with torch.no_grad():
        layer.bias.clamp_(-100, 100)
    return h * layer.bias


def injects_by_hook(layer: Layer, h: Tensor) -> Tensor:
    pull = 0.01 * h.detach()
    h.register_hook(lambda gradient: gradient + pull)
    return h


def sometimes_injects() -> nn.Module:
    """The builder's seed decides, and makes the fifth such layer of a model the first that injects."""
    chosen = torch.initial_seed() == keyed(0, "build", 5)
    layer = Layer(lambda layer, h: injects(layer, h) if layer.chosen else h)
    layer.chosen = chosen
    return layer


def sends_gradient(layer: Layer, h: Tensor) -> Tensor:
    """Leaves an auxiliary loss whose value is 0, so that only its gradient shows."""
    PENALTIES.append(h.sum() - h.sum().detach())
    return h


def takes_gradient(layer: Layer, h: Tensor) -> Tensor:
    return h + (PENALTIES.pop() if PENALTIES else 0)


def from_numpy(array: Callable[[], numpy.ndarray]) -> nn.Module:
    layer = Layer()
    layer.weight.data = torch.from_numpy(array())
    return layer


def wrapped() -> nn.Module:
    """Its `state_dict` leaves the wrapper out of the names."""
    from torch.distributed.algorithms._checkpoint.checkpoint_wrapper import checkpoint_wrapper

    layer = Layer()
    layer.register_buffer("constant", torch.ones(2))
    return nn.Sequential(checkpoint_wrapper(layer))


def with_sparse_buffer() -> nn.Module:
    layer = Layer()
    layer.register_buffer("adjacency", torch.eye(WIDTH).to_sparse())
    return layer


def solves(layer: Layer, h: Tensor) -> Tensor:
    matrix = torch.randn(40, 20)
    return h * torch.linalg.lstsq(matrix, matrix.sum(1, keepdim=True) + h.mean()).solution.mean()


# Evaluations


def running_scale(layer: Layer, h: Tensor) -> Tensor:
    if layer.training:
        layer.number.lerp_(h.detach().abs().mean(), 0.1)
    return h if layer.training else h / layer.number


def carries(layer: Layer, h: Tensor) -> Tensor:
    layer.kept = None if layer.training else h.mean() + (layer.kept or 0)
    return h + (layer.kept or 0)


def remembers_evaluation(layer: Layer, h: Tensor) -> Tensor:
    layer.kept = layer.kept or not layer.training
    return h / 2 if layer.kept and layer.training else h


def caches(layer: Layer, h: Tensor) -> Tensor:
    if layer.training or layer.kept is None:
        layer.kept = None if layer.training else layer.bias.clone()
    return h + (layer.bias if layer.training else layer.kept)


def rescales(layer: Layer, h: Tensor) -> Tensor:
    """Like dynamic RoPE, it remembers the longest input. Only held-out inputs are long."""
    layer.kept = max(layer.kept or 0, h.shape[1], WIDTH)
    return h / layer.kept


class Unpacks(Layer):
    """Changes the object that it is given, as layers for graphs often do."""

    def forward(self, batch: Any) -> Any:
        batch.x = super().forward(batch.x)
        return batch.x


def collate_in_object(examples: list[Any]) -> Any:
    inputs, targets = default_collate(examples)
    return SimpleNamespace(x=inputs), targets


def around(then: Forward, **changes: Any) -> dict[str, Any]:
    return {"layers": [Layer, partial(Layer, then), Layer], **changes}


def examples() -> list[tuple[Tensor, Tensor]]:
    x = torch.randn(32, WIDTH, generator=torch.Generator().manual_seed(0))
    x[20, 1] = 50
    return list(zip(x, x.roll(1, 1).sin(), strict=True))


def two_outputs(dtype: torch.dtype, use: Callable[[Tensor], Tensor]) -> dict[str, Any]:
    first = partial(Layer, lambda _, h: (h, (2 * h).to(dtype)))
    return {"layers": [first, partial(Layer, lambda _, h, other: h + use(other))]}


EVALUATED = {"eval_dataset": examples()[:8], "eval_every": 1}
LONGER = {"eval_dataset": [(x.repeat(9, 1), y.repeat(9, 1)) for x, y in examples()[:8]], "eval_every": 1}
LAZY = {"optimizer": lambda named: Lazy([p for _, p in named], lr=0.1), "per_layer": True}
TRAINED: dict[str, dict[str, Any]] = {
    "a batch that requires a gradient": {"layers": [Checkpointed] * 2 + [Layer], "collate": collate_with_gradient},
    "sparse rows": {"layers": [partial(Table, elements=False), Layer], **LAZY},
    "sparse elements": {
        "layers": [partial(Table, elements=True)],
        "optimizer": lambda named: torch.optim.SparseAdam([p for _, p in named], lr=0.1),
    },
    "a wider type of gradient": {"layers": [partial(wide_gradients, torch.float64), Layer], "optimizer": by_hand},
    "a sparse gradient of an input": two_outputs(
        torch.float32, lambda t: t.gather(1, torch.zeros(len(t), 1, dtype=torch.long), sparse_grad=True)
    ),
    "a gradient with no memory": two_outputs(torch.bfloat16, lambda t: t.sgn().float()),
    "a value kept in a variable": around(keeps_in_variable),
}
ACCEPTED = TRAINED | {
    "noise in a backward pass": around(lambda _, h: Noisy.apply(h)),
    "an injected loss with the weight 0": around(lambda _, h: Injects.apply(h, 0 * h.mean())),
    "noise beside a loss with the weight 0": around(lambda _, h: Noisy.apply(Injects.apply(h, 0 * h.mean()))),
    "longer held-out inputs": around(caches, **LONGER),
    "a batch in an object": {"layers": [Unpacks, Layer], "collate": collate_in_object, **EVALUATED},
    "noise from a hook": around(lambda _, h: (h.register_hook(lambda g: g + 0.01 * torch.randn_like(g)), h)[1]),
    "least squares": around(solves),
    "a count that changes no result": around(logging(only_in_background)),
    "a text that grows": around(logging(str, grows_a_text)),
    "a set that grows": around(logging(str, grows_a_set)),
    "a record that grows with a count": around(logging(lambda calls: numpy.zeros((calls, 1000)) is None)),
    "a start time that changes no result": {"layers": [TimesItself]},
    "a weight that is clamped in place": around(clamps),
    "a cache that training drops": around(caches, **EVALUATED),
}
REFUSED = {
    "an injected loss": around(injects),
    "an injected loss in the last layer": {"layers": [Layer, partial(Layer, injects)]},
    "an injected loss in one of many like layers": {"layers": [sometimes_injects] * 8},
    "an injected loss beside noise": around(lambda layer, h: Noisy.apply(injects(layer, h))),
    "a hook that injects a loss": around(injects_by_hook),
    "a value kept in an attribute": around(keeps_in_attribute),
    "a value kept in a buffer": around(keeps_in_buffer),
    "a value kept through NumPy": around(keeps_through_numpy),
    "a value kept in a ring": around(keeps_in_ring),
    "a count with a period": around(counting(lambda calls: calls % 257 == 131)),
    "a count with one special value": around(counting(lambda calls: calls == 777_777)),
    "a count with a threshold": around(counting(lambda calls: calls // 1000 > 50)),
    "a count that is logged": around(counting(logs_then_acts)),
    "a count in a global": around(counting(lambda calls: 5000 < calls < 5100, count_globally)),
    "a count in a tensor": around(counting(lambda calls: calls % 500 == 0, lambda layer: layer.number.add_(1))),
    "a count in an iterator": around(counting(lambda calls: calls == 4321, lambda layer: next(layer.ticks))),
    "a count in a list": around(counting(lambda calls: calls % 500 == 0, count_in_list)),
    "a count that is one special length of a list": around(counting(lambda calls: calls == 777, count_in_list)),
    "a count in a text": around(counting(lambda calls: calls == 777, count_in_text)),
    "a count in a set": around(counting(lambda calls: calls == 777, count_in_set)),
    "a count in a dictionary": around(counting(lambda calls: calls % 257 == 131, count_in_dictionary)),
    "a count with one special value in a tensor": around(counting(lambda n: n == 777, lambda one: one.number.add_(1))),
    "a count in a larger array": around(counting(lambda calls: calls == 777, count_in_array)),
    "a count that is looked up": around(counting(lambda calls: calls in MILESTONES)),
    "a count in NumPy": around(counting(lambda calls: calls > 5000, count_in_numpy)),
    "a history in a dictionary": around(keeps_history_by_number),
    "a history in a list": around(keeps_history),
    "a start time": {"layers": [partial(Timed, time.time, 2)]},
    "a start time on the monotonic clock": {"layers": [partial(Timed, time.monotonic, 2)]},
    "a count in the data set": {"layers": [Layer], "dataset": Curriculum(examples())},
    "an evaluation with running statistics": around(running_scale, **EVALUATED),
    "an evaluation that carries a state": around(carries, **EVALUATED),
    "an evaluation of longer inputs": around(rescales, **LONGER),
    "an evaluation that changes training": around(remembers_evaluation, **EVALUATED),
}
ARRAY, INSIDE = numpy.eye(WIDTH, dtype=numpy.float32), "0._checkpoint_wrapped_module.weight"
OTHERS = {
    "one array in two layers": {"layers": [partial(from_numpy, lambda: ARRAY), Layer, partial(from_numpy, ARRAY.view)]},
    "an array for each layer": {"layers": [partial(from_numpy, ARRAY.copy)] * 4},
    "wrapped layers": {"layers": [wrapped, Layer, wrapped], "tied": [[(0, INSIDE), (1, "weight"), (2, INSIDE)]]},
    "a hash of a count": around(counting(lambda calls: keyed(calls) % 10**6 == 0)),
    "an injected mean times a fixed count": around(lambda _, h: Injects.apply(h, h.square().mean() * 4)),
    "an injected sum": around(injects_a_sum),
    "an injected sum in the first layer": {"layers": [partial(Layer, injects_a_sum), Layer]},
    "an injected mean beside a mean": around(injects) | {"loss": lambda y, target: ((y - target).square().mean(), 1)},
    "a sparse buffer": {"layers": [with_sparse_buffer]},
    "a gradient that turns sparse": {"layers": [partial(Table, False, sparse_from=10), Layer], **LAZY},
    "a rare look at the clock": around(lambda _, h: h * 2 if time.time_ns() % 10**12 == 123 else h),
    "a gradient through a global": {"layers": [partial(Layer, sends_gradient), Layer, partial(Layer, takes_gradient)]},
}


def job(case: str, steps: int = 6, folder: str = "", unchecked: str = "", machine: str = "") -> Job:
    if machine:
        platform.machine = lambda: machine
    usual = {
        "dataset": examples(),
        "loss": lambda output, target: ((output - target).square().sum(), len(target)),
        "optimizer": lambda named: torch.optim.SGD([p for _, p in named], lr=0.1),
    }
    writers = {"snapshots": takes_snapshots, "scratch files": through_scratch_files}
    chosen = around(partial(writers[case], folder)) if case in writers else (ACCEPTED | REFUSED | OTHERS)[case]
    return Job(**usual | chosen, global_batch=8, micro_batch=2, steps=steps, shuffle=False, unchecked=unchecked)
