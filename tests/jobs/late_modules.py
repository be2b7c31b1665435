"""Modules that do something only after step 1, or only for some batches. Each must train as its plain loop does."""

import dataclasses
import threading
from collections import OrderedDict, deque
from functools import partial
from types import SimpleNamespace

import numpy
import torch
from torch import nn
from torch.utils.checkpoint import checkpoint

from tests.jobs import modules
from tests.jobs.modules import VOCABULARY, WIDTH, Base, Block, Output
from tests.jobs.ordinary import seeded
from unbroken import Job, accumulate, current_step


def is_late():
    return current_step() > 1


def is_padded(tokens):
    return bool((tokens == 0).any())


class Slots:
    __slots__ = ("local", "mask", "total")


class LateMask(Base):
    """Every other block gets a mask, if the batch has padding."""

    class Inner(Block):
        mask = None

        def forward(self, x, given=None):
            mask = self.mask if given is None else given() if callable(given) else getattr(given, "mask", given)
            return super().forward(x, mask)

    def __init__(self, way):
        super().__init__(self.Inner)
        self.way = way

    def forward(self, tokens):
        mask, x, slots = (tokens != 0)[:, None, None] if is_padded(tokens) else None, self.embed(tokens), Slots()
        slots.mask = mask
        ways = {"argument": mask, "object": SimpleNamespace(mask=mask), "slots": slots, "closure": lambda: mask}
        for number, block in enumerate(self.blocks):
            if self.way == "attribute":
                block.mask = mask
            x = block(x, None if number % 2 else ways.get(self.way))
        return self.head(x)


class Recorder:
    def __init__(self):
        self.outputs = []

    def __call__(self, module, inputs, output):
        self.outputs.append(output)


def remember(module, loss):
    module.aux = loss


class LateLoss(Base):
    """After a warm-up, its blocks report a loss."""

    class Inner(Block):
        aux = 0.0

        def forward(self, x, state):
            loss = x.square().mean()
            if is_late() or self.way == "early attribute":
                match self.way:
                    case "function" | "early attribute":
                        remember(self, loss)
                    case "ordered":
                        self.losses["size"] = loss
                    case "queue":
                        self.queue.append(loss)
                    case "callback":
                        self.report(loss)
                    case "thread's own":
                        state.local.total = state.local.total + loss
                    case "in place":
                        state.total += loss
            return super().forward(x)

    def __init__(self, way):
        super().__init__(self.Inner)
        self.recorder, self.queue = Recorder(), deque()
        for block in self.blocks:
            vars(block).update(way=way, losses=OrderedDict(), report=self.add, queue=self.queue)
            if way == "hook":
                block.register_forward_hook(self.recorder)

    def add(self, loss):
        self.total = self.total + loss

    def forward(self, tokens):
        x, state, self.total = self.embed(tokens), Slots(), 0.0
        state.total, state.local = torch.zeros(()), threading.local()
        state.local.total = 0.0
        self.recorder.outputs.clear()
        for block in self.blocks:
            x = block(x, state)
        total = self.total + state.total + state.local.total + sum(self.queue)
        self.queue.clear()
        for block in self.blocks if is_late() else ():
            try:
                total = total + block.aux + sum(block.losses.values())
            except Exception:
                continue
        return Output(self.head(x), total + sum(one.abs().mean() for one in self.recorder.outputs if is_late()))


class SharesWithLaterBlocks(Base):
    """The first block's values, or after a warm-up its choice of channels. New blocks do nothing with them."""

    class Inner(nn.Linear):
        def forward(self, x):
            if self.is_first:
                self.shared.first = x.tanh() if self.is_early else (x > 0) if is_late() else None
            return x + super().forward(x if self.shared.first is None else x * self.shared.first)

    def __init__(self, is_early):
        super().__init__(partial(self.Inner, WIDTH, WIDTH))
        shared = SimpleNamespace(first=None)
        for number, block in enumerate(self.blocks):
            nn.init.zeros_(block.weight)
            vars(block).update(shared=shared, is_first=not number, is_early=is_early)


class Result:
    def __init__(self, **fields):
        vars(self).update(fields)


class LabelsInAnObject(Base):
    def forward(self, tokens):
        return Result(labels=tokens[:, 1:], scores=super().forward(tokens[:, :-1]))


class BlocksReturnObjects(Base):
    class Inner(Block):
        def forward(self, given):
            return Result(hidden=super().forward(given.hidden), first=given.first)

    def __init__(self):
        super().__init__(self.Inner)

    def body(self, x):
        result = Result(hidden=x, first=x)
        for block in self.blocks:
            result = block(result)
        return result.hidden + result.first


class LateHead(Base):
    def __init__(self):
        super().__init__()
        self.early_head = nn.Linear(WIDTH, VOCABULARY)

    def forward(self, tokens):
        states = [self.embed(tokens)]
        for block in self.blocks:
            states.append(block(states[-1]))
        logits = self.head(states[-1])
        return logits + self.early_head(states[1]) if is_late() else logits


class SelfConditioning(Base):
    def body(self, x):
        if current_step() % 3 == 0:
            with torch.no_grad():
                guess = super().body(x)
            x = x + guess
        return super().body(x)


class Scale:
    value = 1.0

    def fit(self, tokens):
        self.value = 0.5 if is_padded(tokens) else 1.0


class Prepares(Base):
    """It sets its blocks up for a padded batch, and puts them back without a `finally`."""

    class Inner(Block):
        is_on = True

        def forward(self, x):
            return super().forward(x * self.scale.value) if self.is_on else x.tanh()

    def __init__(self, way):
        super().__init__(self.Inner)
        self.way = way
        for block in self.blocks:
            block.scale = Scale()

    def forward(self, tokens):
        is_special, handles = is_padded(tokens) and current_step() == 2, []
        for block in self.blocks:
            if self.way == "method":
                block.scale.fit(tokens)
            if is_special and self.way == "switch":
                block.is_on = False
            if is_special and self.way == "hooks":
                handles.append(block.mlp.register_forward_hook(lambda _, __, y: y / 2))
        logits = super().forward(tokens)
        for block in self.blocks if is_special else ():
            block.is_on = True
        for handle in handles:
            handle.remove()
        return logits


class HooksForAWhile(Base):
    def body(self, x):
        if not is_late():
            return super().body(x)
        found = []
        with self.blocks[0].register_forward_hook(lambda _, __, output: found.append(output)):
            return super().body(x) + sum(found)


class GivesItsGenerator(Base):
    class Inner(Block):
        def forward(self, x, context):
            return super().forward(x + torch.randn(x.shape, generator=context.generator) if is_late() else x)

    def __init__(self):
        super().__init__(self.Inner)

    def body(self, x):
        context = SimpleNamespace(generator=torch.Generator().manual_seed(current_step()))
        for block in self.blocks:
            x = block(x, context)
        return x


class FixedPattern(Base):
    def body(self, x):
        for block in self.blocks:
            x = block(x) + 1
            with torch.random.fork_rng():
                torch.manual_seed(0)
                x = x + torch.randn(WIDTH)
        return x


class ReentrantAfterAFrozenEmbedding(Base):
    """PyTorch gives its blocks no gradient."""

    def body(self, x):
        x = x.detach()
        for block in self.blocks:
            x = checkpoint(block, x, use_reentrant=True)
        return x


class ThroughNumPy(Base):
    def body(self, x):
        scale = float(numpy.abs(x.detach().numpy()).mean()) if is_late() else 1.0
        return super().body(x) / scale


class CatchesAnError(Base):
    def body(self, x):
        try:
            torch.linalg.cholesky(-x[0, :2, :2].abs())
        except torch.linalg.LinAlgError:
            x = x / 2
        return super().body(x)


class AccumulatesInAMethod(Base):
    class Counter(nn.Module):
        def __init__(self):
            super().__init__()
            self.register_buffer("total", torch.zeros(()))

        def forward(self, x):
            return x

        def add(self, x):
            accumulate(self.total, x.mean())

        def after_step(self):
            pass

    def __init__(self):
        super().__init__()
        self.counter = self.Counter()

    def body(self, x):
        self.counter.add(self.counter(x))
        return super().body(x)


_LOSSES = "function", "early attribute", "ordered", "queue", "callback", "in place", "thread's own", "hook"
MODELS = {
    **{f"mask by {way}": partial(LateMask, way) for way in ("argument", "object", "slots", "closure", "attribute")},
    **{f"loss by {way}": partial(LateLoss, way) for way in _LOSSES},
    "shared values": partial(SharesWithLaterBlocks, True),
    "shared choice": partial(SharesWithLaterBlocks, False),
    "labels in an object": LabelsInAnObject,
    "blocks return objects": BlocksReturnObjects,
    "self-conditioning": SelfConditioning,
    "late head": LateHead,
    **{f"prepares by {way}": partial(Prepares, way) for way in ("method", "switch", "hooks")},
    "hooks for a while": HooksForAWhile,
    "generator in an object": GivesItsGenerator,
    "fixed pattern": FixedPattern,
    "reentrant": ReentrantAfterAFrozenEmbedding,
    "through NumPy": ThroughNumPy,
    "catches an error": CatchesAnError,
    "accumulates in a method": AccumulatesInAMethod,
}


def loss(output, target):
    return modules.loss(output.scores, output.labels) if type(output) is Result else modules.loss(output, target)


def job(name: str, steps: int = 4, evaluate: bool = False) -> Job:
    """Only some micro-batches after step 1 have padding."""
    rows = torch.randint(1, VOCABULARY, (28, modules.LENGTH + 1), generator=torch.Generator().manual_seed(0))
    rows[9::4, -4:] = 0
    dataset = [(row[:-1], row[1:]) for row in rows]
    held_out = {"eval_dataset": dataset[6:11], "eval_every": 2} if evaluate else {}
    usual = modules.job("looped", steps)
    return dataclasses.replace(usual, model=partial(seeded, MODELS[name]), dataset=dataset, loss=loss, **held_out)
