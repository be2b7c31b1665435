"""Code that makes a job depend on its layout or its process's past, or differ from the plain loop if run naively.

Each effect is large, and lasts to the end of the run. As in harmless.py, jobs get copies of these definitions.
"""

# ruff: noqa: ANN001, ANN002, ANN201, ANN202, ANN204

import itertools
import math
import os
import random
import threading

import numpy
import torch
from torch import nn

from tests.job_fuzzer.harmless import (
    WIDTH,
    Block,
    Momentum,
    Wrapper,
    adamw,
    is_rare,
    pad,
    parameters_of,
    perturbed,
    summed_loss,
    with_step_hook,
)

CONTEXT = {}
LOCAL = threading.local()


def always(h):
    return True


# Hooks


def after_accumulation(hook):
    layer = Block()
    layer.weight.register_post_accumulate_grad_hook(hook)
    return layer


def clip_accumulated(weight):
    weight.grad.clamp_(-0.05, 0.05)


def halve_accumulated(weight):
    weight.grad.mul_(0.5)


def update_in_backward(weight):
    weight.data.sub_(weight.grad, alpha=1e-3)
    weight.grad = None


def clamped_gradient(layer):
    layer.weight.register_hook(lambda gradient: gradient.clamp(-0.05, 0.05))
    return layer


def counting_hook(after):
    layer, calls = Block(), itertools.count()
    layer.weight.register_hook(lambda gradient: gradient * (0.2 if next(calls) > after else 1.0))
    return layer


class HooksOnEveryCall(Block):
    def forward(self, h):
        self.bias.register_hook(lambda gradient: gradient * 0.98)
        return super().forward(h)


class ReadsAccumulated(Block):
    def forward(self, h):
        return super().forward(h) * (1.0 if self.weight.grad is None else 0.5)


class MergeWithHook(Block):
    """In the plain loop, the hook also gets the gradient of `skip` if that is the same tensor."""

    def __init__(self, when):
        super().__init__()
        self.when = when

    def forward(self, h, skip):
        if self.when(h) and h.requires_grad:
            h.register_hook(lambda gradient: gradient * 0.1)
        return (super().forward(h) + skip) / 2


class SendsBackward(Block):
    def forward(self, h):
        h = super().forward(h)
        if h.requires_grad:
            h.register_hook(lambda gradient: CONTEXT.update(scale=0.2 + gradient.abs().mean().tanh().item()))
        return h


def receives_backward():
    layer = Block()
    layer.weight.register_hook(lambda gradient: gradient * CONTEXT.get("scale", 1.0))
    return layer


def hooking_optimizer(named):
    for parameter in parameters_of(named):
        parameter.register_post_accumulate_grad_hook(halve_accumulated)
    return adamw(parameters_of(named))


# Aliasing, and the graph across layers


class WritesAlias(Block):
    def __init__(self, when):
        super().__init__()
        self.when = when

    def forward(self, h, skip):
        return (super().forward(h.relu_() if self.when(h) else h) + skip) / 2


class WritesAliasData(Block):
    """Bypasses autograd's version counter."""

    def forward(self, h, skip):
        h.data.mul_(0.5)
        return (super().forward(h) + skip) / 2


class CarryUntouched(nn.Module):
    def forward(self, *tensors):
        return tensors


class ComparesIdentity(Block):
    def forward(self, query, key):
        return super().forward(query if query is key else query - key / 2)


class TagsTensor(Block):
    def forward(self, h):
        h = super().forward(h)
        h.scale = 0.5
        return h


class ReadsTag(Block):
    def forward(self, h):
        return super().forward(h * getattr(h, "scale", 1.0))


class KeepsInput(Block):
    def forward(self, h):
        x = h if h.requires_grad else h.detach().requires_grad_()
        return super().forward(x), x


class InputGradient(Block):
    def __init__(self, when):
        super().__init__()
        self.when = when

    def forward(self, h, x):
        u = x.tanh() * super().forward(h)
        return torch.autograd.grad(u.sum(), x, create_graph=True)[0] if self.when(h) else u


def input_is_target(examples):
    inputs, _ = pad(examples)
    return inputs, inputs


# Shared storage


def shared_data():
    first, second = Block(), Block()
    second.weight.data = first.weight.data.t()
    return nn.Sequential(first, second)


def overlapping_slices():
    layer = Block()
    layer.bias = nn.Parameter(layer.weight.data[0])
    return layer


class DetachedView(Block):
    """The view follows the weight, which shows only after an update."""

    def __init__(self, as_buffer):
        super().__init__()
        if as_buffer:
            self.register_buffer("view", self.weight.detach(), persistent=False)
        else:
            self.view = self.weight.detach()

    def forward(self, h):
        return super().forward(h) + (h @ self.view).tanh()


STORAGE = torch.eye(WIDTH) / 2


def wraps_storage():
    layer = Block()
    layer.weight = nn.Parameter(STORAGE)
    return layer


class ReadsStorage(Block):
    def forward(self, h):
        return super().forward(h) + (h @ STORAGE).tanh()


def singleton():
    if "module" not in CONTEXT:
        CONTEXT["module"] = Block()
    return CONTEXT["module"]


def registered():
    CONTEXT["layer"] = Block()
    return CONTEXT["layer"]


def regularised_loss(output, target):
    loss, count = summed_loss(output, target)
    return loss + (CONTEXT["layer"].weight.square().sum() if "layer" in CONTEXT else 0), count


# State in a layer


class Scaled(Block):
    """Multiplies its output by a factor that `factor(layer, h)` finds."""

    def __init__(self, factor):
        super().__init__()
        self.factor, self.memory = factor, {}

    def forward(self, h):
        return super().forward(h) * self.factor(self, h)


def count_call(memory):
    memory["calls"] = memory.get("calls", 0) + 1
    return memory["calls"]


def wave(calls, after):
    """Returns 1 for the first `after` calls, and then a different number for each call."""
    return 1.0 if calls <= after else 0.7 + 0.2 * math.sin(calls)


def running_mean(layer, h):
    layer.memory["mean"] = 0.9 * layer.memory.get("mean", 1.0) + 0.1 * h.abs().mean().item()
    return 1 / (0.5 + layer.memory["mean"])


def longest_so_far(layer, h):
    layer.memory["rare"] = layer.memory.get("rare") or is_rare(h)
    return 0.6 if layer.memory["rare"] else 1.0


def previous_was_rare(layer, h):
    before, layer.memory["rare"] = layer.memory.get("rare"), is_rare(h)
    return 0.5 if before else 1.0


def evaluated_before(layer, h):
    layer.memory["evaluated"] = layer.memory.get("evaluated") or not layer.training
    return 0.6 if layer.memory["evaluated"] else 1.0


def first_weight(layer, h):
    return (4 * layer.memory.setdefault("bias", layer.bias.detach().clone())).cos()


def weight_by_version(layer, h):
    if layer.memory.get("version") != layer.bias._version:
        layer.memory.update(version=layer.bias._version, factor=layer.bias.detach().cos())
    return layer.memory["factor"]


def private_draw(kind):
    """Returns a function that draws from a generator of its own."""
    generator = torch.Generator().manual_seed(1)
    draws = {"torch": lambda: torch.rand((), generator=generator).item(), "random": random.Random(1).random}
    return draws.get(kind, numpy.random.default_rng(1).random)


def privately_random(kind, when):
    draw = private_draw(kind)
    return Scaled(lambda layer, h: 0.3 + 0.5 * draw() if when(h) else 1.0)


class ClassCounter(Block):
    calls = 0

    def __init__(self, after):
        super().__init__()
        self.after = after

    def forward(self, h):
        ClassCounter.calls += 1
        return super().forward(h) * wave(ClassCounter.calls, self.after)


class NumbersItself(Block):
    built = 0

    def __init__(self):
        super().__init__()
        NumbersItself.built += 1
        self.depth = NumbersItself.built

    def forward(self, h):
        return h + (super().forward(h) - h) / self.depth


class ChangesBuffer(Block):
    def __init__(self, when, persistent):
        super().__init__()
        self.when = when
        self.register_buffer("offset", torch.zeros(WIDTH), persistent=persistent)

    def forward(self, h):
        if self.when(h):
            self.offset.lerp_(h.detach().mean((0, 1)), 0.5)
        return super().forward(h - self.offset)


class ChangesWeight(Block):
    def forward(self, h):
        if is_rare(h):
            self.bias.data.mul_(0.5)
        return super().forward(h)


class FreezesItself(Block):
    def __init__(self, after):
        super().__init__()
        self.after, self.memory = after, {}

    def forward(self, h):
        if count_call(self.memory) > self.after:
            self.weight.requires_grad_(False)
        return super().forward(h)


# Layers that communicate outside their arguments


def channel(kind):
    return {"global": CONTEXT, "thread": vars(LOCAL), "environment": os.environ}[kind]


class Sends(Block):
    def __init__(self, kind, when):
        super().__init__()
        self.kind, self.when = kind, when

    def forward(self, h):
        channel(self.kind)["FUZZ_SCALE"] = str(0.3 + h.shape[1] / 20 if self.when(h) else 1.0)
        return super().forward(h)


class Receives(Block):
    def __init__(self, kind):
        super().__init__()
        self.kind = kind

    def forward(self, h):
        return super().forward(h * float(channel(self.kind).get("FUZZ_SCALE", 1.0)))


class AuxiliaryLoss(Block):
    def __init__(self, when):
        super().__init__()
        self.when = when

    def forward(self, h):
        h = super().forward(h)
        if self.when(h):
            CONTEXT["auxiliary"] = h.square().sum() / 4
        return h


def loss_with_auxiliary(output, target):
    loss, count = summed_loss(output, target)
    return loss + CONTEXT.pop("auxiliary", 0), count


class EntersAutocast(Block):
    def __init__(self, when):
        super().__init__()
        self.when = when

    def forward(self, h):
        if self.when(h):
            torch.set_autocast_cache_enabled(False)
            torch.set_autocast_enabled("cpu", True)
        return super().forward(h).float()


class HalveTanh(torch.overrides.TorchFunctionMode):
    def __torch_function__(self, function, types, arguments=(), named=None):
        result = function(*arguments, **named or {})
        return result / 2 if function is torch.Tensor.tanh else result


# State in the data set, the collate function and the loss


class CachedAugmentation(Wrapper):
    def __getitem__(self, index):
        if index not in self.cache:
            self.cache[index] = perturbed(self.examples[index], random.random())
        return self.cache[index]


class AugmentsStoredExample(Wrapper):
    def __getitem__(self, index):
        self.cache[index] = perturbed(self.cache.get(index) or self.examples[index], 0.1)
        return self.cache[index]


class Curriculum(Wrapper):
    def __init__(self, examples, after):
        super().__init__(examples)
        self.after = after

    def __getitem__(self, index):
        self.reads += 1
        return perturbed(self.examples[index], 1 - wave(self.reads, self.after))


class PrivateAugmentation(Wrapper):
    def __init__(self, examples, kind, when):
        super().__init__(examples)
        self.draw, self.when = private_draw(kind), when

    def __getitem__(self, index):
        example = self.examples[index]
        return perturbed(example, self.draw()) if self.when(example[0][None]) else example


def counted_collate(after):
    calls = itertools.count()
    return lambda examples: perturbed(pad(examples), 1 - wave(next(calls), after))


def mixes_with_previous(examples):
    previous, CONTEXT["previous"] = CONTEXT.get("previous", examples[-1]), examples[-1]
    return pad([*examples[:-1], previous])


def sending_collate(examples):
    inputs, targets = pad(examples)
    CONTEXT["FUZZ_SCALE"] = 0.6 + 0.3 * math.sin(inputs.sum())
    return inputs, targets


def scaled_loss(factor):
    def loss(output, target):
        total, count = summed_loss(output, target)
        return total * factor(total.item(), target), count

    return loss


def normalise_by_history(loss, target):
    CONTEXT["typical"] = 0.9 * CONTEXT.get("typical", loss) + 0.1 * loss
    return 20 / (1 + CONTEXT["typical"])


def record_loss(loss, target):
    CONTEXT["loss"] = loss
    return 1.0


# State in the optimizer and the schedule


class HiddenCount(Momentum):
    def __init__(self, named, after):
        super().__init__(named)
        self.after = after

    def scale(self, state):
        return 0.2 if self.updates > self.after else 1.0


class SharedCount(Momentum):
    """Counts the updates of all instances, of which the plain loop has one."""

    def step(self, closure=None):
        count_call(CONTEXT)
        super().step()

    def scale(self, state):
        return 1 / (1 + CONTEXT["calls"] / 20)


class LooksAcross(Momentum):
    def __init__(self, named, after):
        super().__init__(named)
        self.after = after

    def scale(self, state):
        gradients = [p.grad for p in self.param_groups[0]["params"] if p.grad is not None]
        return 1 / (1 + sum(g.norm().item() for g in gradients)) if state["step"] > self.after else 1.0


class PrivateNoise(Momentum):
    def __init__(self, named, kind, after):
        super().__init__(named)
        self.draw, self.after = private_draw(kind), after

    def scale(self, state):
        return self.draw() if state["step"] > self.after else 1.0


def decays_in_hook(named, after):
    """A stock optimizer, with hidden state in a hook."""
    memory = {}

    def hook(optimizer):
        if count_call(memory) > after:
            for parameter in parameters_of(named):
                parameter.data.mul_(0.99)

    return with_step_hook(adamw(parameters_of(named)), hook)


def stepped_scheduler():
    dummy = torch.optim.SGD([torch.zeros(1)], lr=5e-3)
    scheduler = torch.optim.lr_scheduler.ExponentialLR(dummy, 0.98)

    def rate(step):
        dummy.step()
        scheduler.step()
        return scheduler.get_last_lr()[0]

    return rate


def decays_when_called(after):
    rate = [5e-3]

    def schedule(step):
        rate[0] *= 0.97 if step > after else 1.0
        return rate[0]

    return schedule


def annealing_rate(step):
    """Also tells a layer how far the run has come."""
    CONTEXT["FUZZ_SCALE"] = 0.7 + 0.2 * math.sin(step)
    return 3e-3


# Layers that can tell copies from an earlier layer's outputs, on rare inputs only


class ForksRarely(Block):
    def forward(self, h):
        h = super().forward(h)
        return h, h if is_rare(h) else h.clone()


class ComparesIdentityRarely(Block):
    def forward(self, query, key):
        return super().forward(query if is_rare(query) and query is key else query - key / 2)


class DetachesOtherKey(Block):
    """Only the gradient depends on `is`."""

    def forward(self, query, key):
        return (super().forward(query) + (key.detach() if is_rare(key) and key is not query else key)) / 2


def input_twice(examples):
    inputs, targets = pad(examples)
    return (inputs, inputs), targets


class TagsRarely(TagsTensor):
    def forward(self, h):
        return super().forward(h) if is_rare(h) else Block.forward(self, h)


class ReadsTagRarely(ReadsTag):
    def forward(self, h):
        return super().forward(h) if is_rare(h) else Block.forward(self, h)


class Halved(torch.Tensor):
    __torch_function__ = torch._C._disabled_torch_function_impl


class MarksRarely(Block):
    def forward(self, h):
        return super().forward(h).as_subclass(Halved) if is_rare(h) else super().forward(h)


class ReadsMark(Block):
    def forward(self, h):
        return super().forward(h / 2 if isinstance(h, Halved) else h)


class HookReadsOutput(Block):
    def forward(self, h):
        kept = (h := super().forward(h)).detach()
        if h.requires_grad:
            h.register_hook(lambda gradient: gradient * kept.tanh().abs())
        return h


class WritesRarely(Block):
    def forward(self, h):
        return super().forward(h.mul_(0.2) if is_rare(h) else h)


class RarelyReadsAfterWriting(Block):
    def forward(self, h, skip):
        before, h = skip / 2, super().forward(h.mul_(0.2))
        return (h + (skip / 2 if is_rare(h) else before)) / 2


class MergesRarely(Block):
    def __init__(self, writes):
        super().__init__()
        self.writes = writes

    def forward(self, h, skip):
        return super().forward(h.mul_(0.2) if self.writes else h) + (skip if is_rare(h) else 0)
