"""The preflight compares the layers with the module itself. Most tests plant a fault in the layers, to see it found."""

import dataclasses
import gc
import itertools
import time
from collections.abc import Callable, Sequence
from typing import Any

import pytest
import torch
from torch import Tensor, nn

from tests.jobs import modules, ordinary
from tests.jobs.modules import Base
from unbroken import current_step
from unbroken.cutting.piece import Piece
from unbroken.errors import Refused
from unbroken.job import Job
from unbroken.numerics.model import empty_model
from unbroken.preflight.cuts import find_cuts
from unbroken.preflight.untouched import saved
from unbroken.preflight.untouched.comparison import cases_of, compare
from unbroken.preflight.untouched.sides import Attempt, Outcome, Side

PLENTY = 1 << 34


def compared(job: Job, free_bytes: int = PLENTY, after_cutting: Callable[[], object] = tuple) -> list[str]:
    """The warnings of the comparison, with both sides in this process."""
    gc.freeze()  # As in the preflight's process.
    outline = find_cuts(empty_model(job))
    after_cutting()

    def run(sides: Sequence[tuple[type[Side], Attempt]]) -> list[list[Outcome]]:
        return [list(side(empty_model(job), outline, attempt).outcomes()) for side, attempt in sides]

    return compare(run, cases_of(empty_model(job), outline.weight_bytes), outline.weight_bytes, free_bytes)


def job_with(builder: Callable[[], nn.Module], **fields: Any) -> Job:
    return dataclasses.replace(modules.job("looped", steps=8, evaluate=True), model=builder, **fields)


def planting(monkeypatch: pytest.MonkeyPatch, fault: Callable[[Piece, Tensor], Tensor]) -> Callable[[], None]:
    """The `fault` changes the first input of the last layer but one."""
    usual = Piece.forward

    def forward(piece: Piece, first: Any, *rest: Any) -> Any:
        return usual(piece, fault(piece, first) if type(piece).__name__ == "blocks.2" else first, *rest)

    return lambda: monkeypatch.setattr(Piece, "forward", forward)


@pytest.mark.parametrize("name", ["nanogpt with dropout", "noisy", "balanced", "checkpointed reentrant", "encoder"])
def test_a_sound_module_passes(name: str) -> None:
    assert compared(modules.job(name, evaluate=True)) == []


@pytest.mark.parametrize("name", [*list(ordinary.LOGGING)[:2], *list(ordinary.CACHING)[:2]])
def test_a_module_that_logs_or_caches_passes(name: str) -> None:
    assert compared(ordinary.job(name)) == []


def test_rounding_in_bfloat16_is_no_difference() -> None:
    assert compared(modules.job("skips", precision="bf16-mixed")) == []


FAULTS = {
    "at step 1.*the loss": lambda piece, x: x * 1.01,
    "at step 8.*the loss": lambda piece, x: x * 1.01 if current_step() == 8 else x,
    "in the evaluation.*the loss": lambda piece, x: x if piece.training else x * 1.01,
    "the gradient of": lambda piece, x: x.detach() + (x - x.detach()) * 1.01,
}


@pytest.mark.parametrize("found", FAULTS)
def test_a_difference_is_refused(monkeypatch: pytest.MonkeyPatch, found: str) -> None:
    with pytest.raises(Refused, match=found):
        compared(job_with(Base), after_cutting=planting(monkeypatch, FAULTS[found]))


def test_weights_of_zero_hide_no_difference(monkeypatch: pytest.MonkeyPatch) -> None:
    def build() -> nn.Module:
        model = Base()
        nn.init.zeros_(model.head.weight)
        return model

    with pytest.raises(Refused, match="the loss"):
        compared(job_with(build), after_cutting=planting(monkeypatch, lambda piece, x: x * 1.01))


def test_a_draw_that_the_module_does_not_make_is_a_difference(monkeypatch: pytest.MonkeyPatch) -> None:
    class Dropping(Base):
        def body(self, x: Tensor) -> Tensor:
            return nn.functional.dropout(super().body(x), 0.5)

    with pytest.raises(Refused, match="the loss"):
        compared(job_with(Dropping), after_cutting=planting(monkeypatch, lambda piece, x: x + 0 * torch.rand(())))


def test_other_initial_values_are_refused() -> None:
    builds = itertools.count()

    def build() -> nn.Module:
        model = Base()
        model.head.serial = torch.full((2,), next(builds))
        return model

    with pytest.raises(Refused, match=r"the initial value of head\.serial differs"):
        compared(job_with(build))
    assert compared(job_with(build, unchecked=["serial"])) == []


def test_a_time_in_a_tensor_is_no_difference() -> None:
    def build() -> nn.Module:
        model = Base()
        model.began = torch.tensor(time.monotonic(), dtype=torch.float64)
        return model

    assert compared(job_with(build)) == []


def test_a_builder_may_draw_its_wiring() -> None:
    class Shuffled(Base):
        def __init__(self) -> None:
            super().__init__()
            self.order = torch.randperm(len(self.blocks)).tolist()

        def body(self, x: Tensor) -> Tensor:
            for index in self.order:
                x = self.blocks[index](x)
            return x

    job = job_with(Shuffled)
    assert find_cuts(empty_model(job)).layers != find_cuts(empty_model(job), draws_as_the_builder=True).layers
    assert compared(job) == []


def test_a_module_that_noise_breaks_is_compared_without_it() -> None:
    class Bounded(Base):
        def __init__(self) -> None:
            super().__init__()
            self.decay = nn.Parameter(torch.full((modules.WIDTH,), 0.999))

        def body(self, x: Tensor) -> Tensor:
            return super().body(x) * (1 - self.decay).sqrt()

    (warning,) = compared(job_with(Bounded))
    assert "what the initial weights hide could not be compared" in warning


def test_a_pass_that_fails_in_the_module_itself_is_named() -> None:
    class FailsLast(Base):
        def body(self, x: Tensor) -> Tensor:
            if current_step() == 8:
                raise KeyError("late")
            return super().body(x)

    (warning,) = compared(job_with(FailsLast, eval_dataset=None, eval_every=None))
    assert "the pass at step 8 could not be compared" in warning and "KeyError" in warning


class Wide(Base):
    def __init__(self) -> None:
        super().__init__(
            lambda: nn.Sequential(nn.Linear(modules.WIDTH, 4096), nn.GELU(), nn.Linear(4096, modules.WIDTH))
        )


def test_a_module_beyond_the_memory_is_compared_with_shared_weights(monkeypatch: pytest.MonkeyPatch) -> None:
    (warning,) = compared(job_with(Wide), free_bytes=1 << 16)
    assert "the initial weights could not be compared" in warning
    with pytest.raises(Refused, match="the gradient of"):
        compared(job_with(Wide), 1 << 16, planting(monkeypatch, FAULTS["the gradient of"]))


def test_without_room_on_the_disk_only_the_losses_are_compared(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(saved, "_MOST_DISK_BYTES", 0)
    assert "the gradients could not be compared" in compared(job_with(Wide), free_bytes=1 << 16)[-1]
    with pytest.raises(Refused, match="the loss"):
        compared(job_with(Wide), 1 << 16, planting(monkeypatch, lambda piece, x: x * 1.01))


def test_activations_come_back_from_the_disk_as_they_were() -> None:
    def gradient() -> Tensor:
        return torch.autograd.grad((x.T[::2].expand(3, -1, -1).bfloat16().sin() * x.T[1::2]).sum(), x)[0]

    x = torch.randn(300, 400, requires_grad=True)
    with saved.saving_within(0, set()):
        from_the_disk = gradient()
    assert torch.equal(from_the_disk, gradient())
