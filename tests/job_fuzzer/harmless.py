"""Code that generated jobs are made of, and that must train. Much of it looks like a trap but is harmless.

The generator copies the definitions that a job uses into its file. So this is written as a user would write it.
Layers take and return float32 tensors of shape (batch, length, WIDTH), unless they come as a pair.
"""

# ruff: noqa: ANN001, ANN002, ANN003, ANN201, ANN204, ANN205

import functools
import logging
import math
import random

import numpy
import torch
import torch.utils.checkpoint
from torch import nn
from torch.nn import functional

WIDTH = 8
VOCABULARY = 13
USUAL_LENGTH = 4
"""Only rare examples are longer."""


class Examples:
    """From example `long_from` on, one in `long_every` is longer than usual."""

    def __init__(self, size, tokens, ragged, long_from=math.inf, long_every=1):
        self.size, self.tokens, self.ragged = size, tokens, ragged
        self.long_from, self.long_every = long_from, long_every

    def __len__(self):
        return self.size

    def __getitem__(self, index):
        length = USUAL_LENGTH - index * 7 % 3 * self.ragged
        if index >= self.long_from and index % self.long_every == 0:
            length = USUAL_LENGTH + 2
        generator = torch.Generator().manual_seed(index)
        if self.tokens:
            ids = torch.randint(VOCABULARY, (length,), generator=generator)
            return ids, (3 * ids + 1) % VOCABULARY
        x = torch.randn(length, WIDTH, generator=generator)
        return x, x.roll(1, 1).sin()


def is_rare(h):
    return h.shape[1] > USUAL_LENGTH


def pad(examples):
    inputs, targets = zip(*examples, strict=True)
    filler = 0.0 if targets[0].is_floating_point() else -100
    return nn.utils.rnn.pad_sequence(inputs, True), nn.utils.rnn.pad_sequence(targets, True, filler)


def summed_loss(output, target):
    if target.is_floating_point():
        return (output - target).square().sum(), target.shape[0] * target.shape[1]
    return functional.cross_entropy(output.flatten(0, 1), target.flatten(), reduction="sum"), (target >= 0).sum()


def parameters_of(named):
    return [parameter for _, parameter in named]


# Ordinary layers


class Block(nn.Linear):
    def __init__(self):
        super().__init__(WIDTH, WIDTH)

    def forward(self, h):
        return h + 0.5 * super().forward(h).tanh()


def embedding(sparse=False):
    layer = nn.Embedding(VOCABULARY, WIDTH, sparse=sparse)
    nn.init.normal_(layer.weight, std=0.5)
    return layer


class Attention(nn.Linear):
    def __init__(self):
        super().__init__(WIDTH, 3 * WIDTH, bias=False)

    def forward(self, h):
        return h + functional.scaled_dot_product_attention(*super().forward(h).chunk(3, -1), is_causal=True)


class Recurrent(nn.GRU):
    def __init__(self):
        super().__init__(WIDTH, WIDTH, batch_first=True)

    def forward(self, h):
        return h + super().forward(h)[0]


class Experts(nn.ModuleList):
    """The length picks an expert, so some have no gradient in some steps, and the last never has one."""

    def __init__(self):
        super().__init__([Block() for _ in range(4)])

    def forward(self, h):
        return self[h.shape[1] % 3](h)


class StochasticDepth(Block):
    def forward(self, h):
        return h if random.random() < 0.4 else super().forward(h) * (1 + 0.1 * numpy.random.rand())


class Recomputed(Block):
    def forward(self, h):
        return torch.utils.checkpoint.checkpoint(super().forward, h, use_reentrant=False)


class HalveGradient(torch.autograd.Function):
    @staticmethod
    def forward(context, h):
        return h.view_as(h)

    @staticmethod
    def backward(context, gradient):
        return gradient / 2


class CustomBackward(Block):
    def forward(self, h):
        return HalveGradient.apply(super().forward(h))


class Detached(Block):
    def forward(self, h):
        return super().forward(h.detach())


class OwnInputGradient(Block):
    @torch.enable_grad()  # An evaluation runs without gradients, in a plain loop too.
    def forward(self, h):
        x = h if h.requires_grad else h.detach().requires_grad_()
        return h + 0.1 * torch.autograd.grad(super().forward(x).square().sum(), x, create_graph=True)[0]


class OddShapes(nn.Module):
    def __init__(self):
        super().__init__()
        self.scale, self.empty = nn.Parameter(torch.tensor(0.9)), nn.Parameter(torch.zeros(0))
        self.transposed = nn.Parameter(torch.randn(WIDTH, WIDTH).t() / 8)

    def forward(self, h):
        return h * self.scale + (h @ self.transposed).tanh() + self.empty.sum()


def frozen(*names):
    layer = Block()
    for name in names:
        layer.get_parameter(name).requires_grad_(False)
    return layer


def reused():
    first, second = Block(), Block()
    second.weight = first.weight
    return nn.Sequential(first, second, first)


def frozen_shared_storage():
    first, second = frozen("weight"), frozen("weight")
    second.weight.data = first.weight.data.t()
    return nn.Sequential(first, second)


PRETRAINED = torch.eye(WIDTH).roll(1, 0) / 2


def pretrained():
    layer = Block()
    layer.weight = nn.Parameter(PRETRAINED.clone())
    return layer


# Data types, and what passes between two layers


class CastTo(Block):
    def __init__(self, dtype):
        super().__init__()
        self.to(dtype)

    def forward(self, h):
        return super().forward(h.to(self.weight.dtype))


class CastBack(Block):
    def forward(self, h):
        return super().forward(h.to(self.weight.dtype))


class ToComplex(nn.Linear):
    def __init__(self):
        super().__init__(WIDTH, WIDTH, dtype=torch.complex64)

    def forward(self, h):
        return super().forward(torch.complex(h, h.flip(-1)).to(torch.complex64)).conj()


class FromComplex(Block):
    def forward(self, z):
        return super().forward((z.real + z.imag).to(self.weight.dtype))


class Autocast(Block):
    def forward(self, h):
        with torch.autocast("cpu", torch.bfloat16):
            return super().forward(h).to(h.dtype)


class WithExtras(Block):
    def forward(self, h):
        positions = torch.arange(h.shape[1])
        return super().forward(h), positions % 2 == 0, None, positions.to(torch.int16), torch.tensor(2), h[:0]


class TakesExtras(Block):
    def forward(self, h, mask, nothing, positions, divisor, empty):
        assert nothing is None
        return super().forward(h * mask[:, None] + positions[:, None] / divisor) + empty.sum()


class Carry(Block):
    def forward(self, h, *rest):
        return super().forward(h), *rest


class Fork(Block):
    def forward(self, h):
        h = super().forward(h)
        return h, h


class ForkView(Block):
    def forward(self, h):
        h = super().forward(h)
        return h, h[:, :1].expand_as(h)


class ForkDetached(Block):
    def forward(self, h):
        h = super().forward(h)
        return h, h.detach()


class ForkCopy(Block):
    def forward(self, h):
        h = super().forward(h)
        return h, h.clone()


class ForkHalves(Block):
    """The outputs share a storage, and no element."""

    def forward(self, h):
        both = torch.cat([h, super().forward(h)], -1).detach()
        return both[..., :WIDTH], both[..., WIDTH:]


class ForkParameter(Block):
    def forward(self, h):
        return super().forward(h), self.bias


class Merge(Block):
    def forward(self, h, skip):
        return (super().forward(h) + skip) / 2


class MergeInPlace(Block):
    def forward(self, h, skip):
        return (super().forward(h.mul_(0.5)) + skip) / 2


class DropSkip(Block):
    def forward(self, h, skip):
        return super().forward(h)


class InPlace(Block):
    def forward(self, h):
        return super().forward(h.mul_(0.9))


class Transposed(Block):
    def forward(self, h):
        return super().forward(h).transpose(0, 1)


# Hooks


def masked_gradient(layer):
    layer.weight.register_hook(lambda gradient: gradient * (torch.arange(len(gradient)) % 2)[:, None])
    return layer


NORMS = []


def observed():
    layer = Block()
    layer.weight.register_hook(lambda gradient: NORMS.append(gradient.norm().item()))
    layer.bias.register_post_accumulate_grad_hook(lambda bias: NORMS.append(bias.grad.norm().item()))
    layer.register_forward_hook(lambda module, inputs, output: NORMS.append(output.norm().item()))
    return layer


def forward_hooks():
    layer = Block()
    layer.register_forward_pre_hook(lambda module, inputs: (inputs[0] * 0.9,))
    layer.register_forward_hook(lambda module, inputs, output: output.tanh())
    return layer


def backward_hook():
    layer = Block()
    layer.register_full_backward_hook(lambda module, into, out: tuple(g if g is None else g / 2 for g in into))
    return nn.Sequential(Block(), layer, Block())


class ActivationHook(Block):
    def forward(self, h):
        h = super().forward(h)
        if h.requires_grad:
            h.register_hook(lambda gradient: gradient.tanh())
        return h


# State that changes no result


class Counted(Block):
    calls, tokens = 0, 0

    def forward(self, h):
        self.calls += 1
        Counted.tokens += h.shape[1]
        self.last_input = h.detach()
        return super().forward(h)


class GrowingTable(Block):
    def __init__(self):
        super().__init__()
        self.register_buffer("table", torch.zeros(0, 1), persistent=False)

    def forward(self, h):
        if h.shape[1] > len(self.table):
            self.table = torch.arange(h.shape[1])[:, None] / 8
        return super().forward(h + self.table[: h.shape[1]])


@functools.cache
def position_table(length):
    return torch.arange(length)[:, None] / 8


class SharedTable(Block):
    def forward(self, h):
        return super().forward(h + position_table(h.shape[1]))


STATISTICS = {}


class Logged(Block):
    def forward(self, h):
        STATISTICS["mean"] = 0.9 * STATISTICS.get("mean", 0.0) + 0.1 * h.mean().item()
        return super().forward(h)


class ReseededGenerator(Block):
    def __init__(self):
        super().__init__()
        self.generator = torch.Generator()

    def forward(self, h):
        self.generator.manual_seed(h.shape[1])
        return super().forward(h + 0.1 * torch.randn(h.shape, generator=self.generator))


class Scratch(Block):
    """Each call overwrites the scratch space of all instances before it reads it."""

    space = torch.zeros(WIDTH)

    def forward(self, h):
        self.space.copy_(h.detach().mean((0, 1)))
        return super().forward(h - self.space / 2)


class RestoresMode(Block):
    def forward(self, h):
        before = torch.get_default_dtype()
        torch.set_default_dtype(torch.float64)
        offset = torch.linspace(0, 0.2, WIDTH)
        torch.set_default_dtype(before)
        return super().forward(h + offset.to(h.dtype))


# Data sets, collate functions and losses


class Wrapper:
    def __init__(self, examples):
        self.examples, self.cache, self.reads = examples, {}, 0

    def __len__(self):
        return len(self.examples)


def perturbed(example, amount):
    """Changes features or tokens by a number between 0 and 1."""
    x, target = example
    return (x + amount if x.is_floating_point() else (x + int(amount * 12)) % VOCABULARY), target


class Cached(Wrapper):
    def __getitem__(self, index):
        self.reads += 1
        if index not in self.cache:
            self.cache[index] = self.examples[index]
        return self.cache[index]


class Augmented(Cached):
    def __getitem__(self, index):
        return perturbed(super().__getitem__(index), (torch.rand(()).item() + random.random()) / 2)


class SeededByIndex(Wrapper):
    def __getitem__(self, index):
        return perturbed(self.examples[index], numpy.random.default_rng(index).random())


def shuffling_collate(examples):
    return pad([examples[index] for index in torch.randperm(len(examples))][: max(1, len(examples) - 1)])


def counting_collate(examples):
    STATISTICS["examples"] = STATISTICS.get("examples", 0) + len(examples)
    return pad(examples)


def logging_loss(output, target):
    loss, count = summed_loss(output, target)
    NORMS.append(loss.item())
    return loss, count


def in_place_loss(output, target):
    return summed_loss(output.mul_(0.9), target)


def sampling_loss(output, target):
    """Some micro-batches count for nothing."""
    loss, count = summed_loss(output, target)
    weight = float(torch.rand(()) < 0.7) / 2
    return loss * weight, count * weight


def float64_loss(output, target):
    return summed_loss(output.double(), target)


# Optimizers and schedules


def adamw(parameters, **options):
    """The large eps keeps rounding noise in a gradient that should be zero from becoming a whole update."""
    return torch.optim.AdamW(parameters, lr=3e-3, eps=1e-4, **options)


def grouped(named, vector_rate):
    matrices, vectors = ([p for _, p in named if (p.ndim > 1) == wanted] for wanted in (True, False))
    return adamw([{"params": matrices, "weight_decay": 0.1}, {"params": vectors, "lr": vector_rate}])


class Combined(torch.optim.Optimizer):
    """`special` makes the optimizer of the parameters that `picks` takes, and AdamW has the rest."""

    def __init__(self, named, picks, special):
        super().__init__(parameters_of(named), {})
        shares = ([p for name, p in named if picks(name, p) == wanted] for wanted in (True, False))
        self.inner = [make(share) for make, share in zip((special, adamw), shares, strict=True) if share]
        self.param_groups = [group for optimizer in self.inner for group in optimizer.param_groups]

    def step(self, closure=None):
        for optimizer in self.inner:
            optimizer.state = self.state
            optimizer.step()


class Momentum(torch.optim.Optimizer):
    def __init__(self, named):
        super().__init__(parameters_of(named), {"lr": 0.01})
        self.updates = 0

    def scale(self, state):
        return 1.0 if state["step"] % 3 else 0.5

    @torch.no_grad()
    def step(self, closure=None):
        self.updates += 1
        for group in self.param_groups:
            for parameter in (p for p in group["params"] if p.grad is not None):
                state = self.state[parameter]
                state["step"] = state.get("step", 0) + 1
                state["velocity"] = 0.5 * state.get("velocity", 0) + parameter.grad
                parameter -= group["lr"] * self.scale(state) * state["velocity"]


def with_step_hook(optimizer, hook):
    optimizer.register_step_post_hook(lambda optimizer, *_: hook(optimizer))
    return optimizer


@functools.cache
def cached_rate(step):
    return 5e-3 / math.sqrt(1 + step)


def logged_rate(step):
    logging.getLogger("job").debug("step %d", step)
    return 5e-3 * min(1, step / 3)


def warm_up_then_decay(optimizer):
    schedulers = torch.optim.lr_scheduler
    phases = [schedulers.LinearLR(optimizer, 0.2, total_iters=3), schedulers.ExponentialLR(optimizer, 0.97)]
    return schedulers.SequentialLR(optimizer, phases, [3])


# Outputs that a later layer could tell from copies, to no effect


class SharesProjection(Block):
    """Saves work if its inputs are one tensor, as nn.MultiheadAttention does."""

    def forward(self, query, key):
        project = super().forward
        return (project(query) if query is key else project(query) / 3 + project(key) * (2 / 3)).relu()


class NamesOutput(Block):
    def forward(self, h):
        h = super().forward(h)
        h.made_by = type(self).__name__
        return h


class LogsOutput(Block):
    def forward(self, h):
        h = super().forward(h)
        self.last_output = h.detach()
        return h


TABLE = torch.linspace(-1, 1, WIDTH)


class ReturnsTable(Block):
    def __init__(self, owner):
        super().__init__()
        self.table, local = TABLE.clone(), TABLE.clone()
        self.find = {"attribute": lambda: self.table, "closure": lambda: local[:], "global": lambda: TABLE}[owner]

    def forward(self, h):
        return super().forward(h), self.find()


class RefillsTable(ReturnsTable):
    def forward(self, h):
        return Block.forward(self, h), self.table.copy_(TABLE)


class NegatesTable(Block):
    def forward(self, h, table):
        return super().forward(h + (table.neg_() if is_rare(h) else table))


class WritesAfterReading(Block):
    def forward(self, h, skip):
        return (skip / 2 + super().forward(h.mul_(0.5))) / 2


class HooksAndCarries(Block):
    def forward(self, h, skip):
        if h.requires_grad:
            h.register_hook(lambda gradient: gradient * 0.1)
        return super().forward(h), skip
