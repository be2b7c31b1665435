"""A model whose layers would compute something else is refused, with the line and the reason."""

import dataclasses
import random
from collections.abc import Callable
from typing import Any

import numpy
import pytest
import torch
from torch import Tensor, nn

from tests.cutting.test_styles import cut
from tests.jobs import modules
from tests.jobs.modules import Base, Block
from tests.support import inprocess
from unbroken import current_step
from unbroken.errors import Refused
from unbroken.job import Job


def job_with(builder: Callable[[], nn.Module], **fields: Any) -> Job:
    return dataclasses.replace(modules.job("looped"), model=builder, **fields)


SCALES: dict[int, float] = {}


class LayerDrop(Base):
    def body(self, x: Tensor) -> Tensor:
        for block in self.blocks:
            if random.random() < 0.99:
                x = block(x)  # LayerDrop
        return x


class LeavesAGlobal(Base):
    class Inner(Block):
        def forward(self, x: Tensor) -> Any:
            SCALES[id(self)] = x.std().item()
            return super().forward(x)

    def __init__(self) -> None:
        super().__init__(self.Inner)

    def body(self, x: Tensor) -> Tensor:
        x = self.blocks[2](self.blocks[1](self.blocks[0](x)))
        return x / SCALES.get(id(self.blocks[0]), 1)


LOSSES: list[Tensor] = []


class LeavesALoss(Base):
    class Inner(Block):
        def forward(self, x: Tensor) -> Any:
            if current_step() > 1:
                LOSSES.append(x.square().mean())
            return super().forward(x)

    def __init__(self) -> None:
        super().__init__(self.Inner)

    def body(self, x: Tensor) -> Tensor:
        LOSSES.clear()
        return super().body(x) + sum(LOSSES)


class Differentiates(Base):
    def body(self, x: Tensor) -> Tensor:
        y = super().body(x)
        return y + torch.autograd.grad(y.sum(), x, create_graph=True)[0]  # Differentiates


class OtherObject(Base):
    class Inner(Block):
        def forward(self, x: Tensor) -> Any:
            return iter([super().forward(x)])

    def __init__(self) -> None:
        super().__init__(self.Inner)

    def body(self, x: Tensor) -> Tensor:
        for block in self.blocks:
            x = next(block(x))  # OtherObject
        return x


@pytest.mark.parametrize(
    ("model", "reason"),
    [
        (LayerDrop, "generator of Python"),
        (Differentiates, "gradient through several blocks"),
        (OtherObject, "left in another object"),
    ],
)
def test_a_forward_that_cannot_be_cut(model: type[nn.Module], reason: str) -> None:
    with pytest.raises(Refused, match=rf"(?s){model.__name__} cannot be cut.*{reason}.*line \d+.*# {model.__name__}"):
        cut(job_with(model))


def test_a_later_loss_that_no_other_layer_would_get_stops_the_run() -> None:
    job = cut(job_with(LeavesALoss))
    with pytest.raises(Refused, match=r"blocks\.0 leaves a tensor with a gradient"):
        inprocess.train(job)


SCALE = 1.0
STATS = {"scale": 1.0, "calls": 0}


class Settings:
    scale = 1.0


def set_global(scale: float) -> None:
    global SCALE
    SCALE = scale


def set_item(scale: float) -> None:
    STATS["scale"] = scale


def set_on_a_class(scale: float) -> None:
    Settings.scale = scale


def variable() -> tuple[Callable[[float], None], Callable[[], float]]:
    value = 1.0

    def write(scale: float) -> None:
        nonlocal value
        value = scale

    return write, lambda: value


def leaving_a_number(write: Callable[[float], None], read: Callable[[], float]) -> nn.Module:
    class Inner(Block):
        def forward(self, x: Tensor) -> Any:
            if len(x) == 1:  # Only a step's last micro-batch is so short.
                write(x.std().item())
            return super().forward(x)

    class Outer(Base):
        def body(self, x: Tensor) -> Tensor:
            return super().body(x) / read()

    return Outer(Inner)


@pytest.mark.parametrize(
    ("write", "read"),
    [
        (set_global, lambda: SCALE),
        (set_item, lambda: STATS["scale"]),
        (set_on_a_class, lambda: Settings.scale),
        variable(),
    ],
)
def test_a_later_number_that_no_other_layer_would_get_stops_the_run(write: Any, read: Any) -> None:
    job = cut(job_with(lambda: leaving_a_number(write, read)))
    with pytest.raises(Refused, match=r"blocks\.0 leaves the number `\w+` in a global"):
        inprocess.train(job)


def test_a_number_in_a_global_is_refused_before_step_1() -> None:
    with pytest.raises(Refused, match=r"(?s)blocks\.0 leaves a number in a global.*line \d+.*self.blocks\[0\]"):
        cut(job_with(LeavesAGlobal))


def test_a_count_that_forward_does_not_read_may_be_in_a_global() -> None:
    def count(_: float) -> None:
        STATS["calls"] += 1

    inprocess.train(cut(job_with(lambda: leaving_a_number(count, lambda: STATS["scale"]))))


def test_a_forward_that_replaces_a_buffer_of_the_model_is_refused() -> None:
    class Centered(Base):
        def __init__(self) -> None:
            super().__init__()
            self.register_buffer("center", torch.zeros(modules.VOCABULARY))

        def forward(self, tokens: Tensor) -> Tensor:
            logits: Tensor = super().forward(tokens)
            if not self.training:
                return logits - self.center
            self.center: Tensor = self.center.lerp(logits.detach().mean((0, 1)), 0.5)
            return logits

    with pytest.raises(Refused, match="its forward pass changes center"):
        cut(job_with(Centered))


def tied_by_memory() -> nn.Module:
    model = Base()
    model.head.weight.data = model.embed.weight.data
    return model


def with_a_view() -> nn.Module:
    model = Base()
    model.views = [model.embed.weight.detach().T]
    return model


def from_one_buffer() -> nn.Module:
    model, buffer = Base(), numpy.zeros((3 * modules.WIDTH, modules.WIDTH), numpy.float32)
    for number, block in enumerate(model.blocks):
        buffer[:] = number
        block.attn.qkv.weight.data.copy_(torch.from_numpy(buffer))
    return model


def on_meta() -> nn.Module:
    with torch.device("meta"):
        return Base()


@pytest.mark.parametrize(
    ("builder", "reason"),
    [
        (tied_by_memory, "embed.weight shares memory with head.weight"),
        (with_a_view, "embed.weight shares memory with a tensor"),
        (from_one_buffer, "changes a tensor or an array"),
        (on_meta, "on the meta device"),
        (lambda: nn.Embedding(modules.VOCABULARY, 4), "keeps no blocks"),
        (lambda: torch.compile(Base()), "compile=True instead"),
        (lambda: 3, "returned int"),
    ],
)
def test_a_builder_that_is_refused(builder: Callable[[], nn.Module], reason: str) -> None:
    with pytest.raises(Refused, match=reason):
        cut(job_with(builder))


def test_a_model_that_exists_already() -> None:
    model = Base()
    with pytest.raises(Refused, match="must be a function that builds a module"):
        job_with(model)
    with pytest.raises(Refused, match="must make a new model"):
        cut(job_with(lambda: model))


def test_the_choice_of_blocks() -> None:
    def kinds(job: Job) -> list[str]:
        return [type(build()).__name__ for build in cut(job).layers]

    decoder, encoder = (
        [f"transformer.{part}.layers.{i}" for i in range(n)] for part, n in (("decoder", 3), ("encoder", 2))
    )
    assert kinds(modules.job("translator")) == ["the start of Translator", *decoder, "the end of Translator"]
    both = ["transformer.encoder.layers", "transformer.decoder.layers"]
    assert kinds(modules.job("translator", blocks=both))[1:-1] == encoder + decoder
    assert kinds(modules.job("mixture by sum"))[1:-1] == ["blocks.0", "blocks.1", "blocks.2"]
    with pytest.raises(Refused, match=r"no list of blocks named 'h'. Its lists are: 'transformer', 'transformer.h'"):
        cut(modules.job("nanogpt", blocks="h"))
    with pytest.raises(Refused, match="takes the place of layers and tied"):
        modules.job(layers=[Base])
