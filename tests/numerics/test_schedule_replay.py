"""A replay of a schedule gives each layer state the bits of as many steps, though it makes few of them."""

import random
import warnings
from collections.abc import Callable, Iterable
from functools import partial
from itertools import product

import numpy
import pytest
import torch
from torch import nn
from torch.optim import Optimizer
from torch.optim import lr_scheduler as stock

from unbroken import Job
from unbroken.numerics.model import Model, empty_model
from unbroken.numerics.update.sealed import SealedUpdate

STEPS, LAYERS = 40, 3
Builder = Callable[[Optimizer], stock.LRScheduler]


def width_of(optimizer: Optimizer) -> int:
    return len(optimizer.param_groups[0]["params"][0])


def mixed(optimizer: Optimizer, floor: float = 0.5) -> stock.LRScheduler:
    def factor(step: int) -> float:
        return max(floor, step / 100)

    return stock.SequentialLR(optimizer, [stock.LinearLR(optimizer), stock.LambdaLR(optimizer, factor)], [7])


JUMPING: dict[str, Builder] = {
    "a function": lambda one: stock.LambdaLR(one, lambda step: 0.97**step),
    "NumPy": lambda one: stock.LambdaLR(one, lambda step: numpy.float32(0.97) ** step),
    "a random function": lambda one: stock.LambdaLR(one, lambda _: random.random()),
}
SHARED: dict[str, Builder] = {
    "cosine": partial(stock.CosineAnnealingLR, T_max=100),
    "one cycle": partial(stock.OneCycleLR, max_lr=0.1, total_steps=100),
    "stairs": partial(stock.StepLR, step_size=3),
    "a random factor": lambda one: stock.MultiplicativeLR(one, lambda _: 0.9 + random.random() / 10),
    "mixed": mixed,
}
UNLIKE: dict[str, Builder] = {
    "a setting by layer": lambda one: stock.CosineAnnealingLR(one, 50 * width_of(one)),
    "a closure by layer": lambda one: mixed(one, 1 - 1 / width_of(one)),
    "a partial by layer": lambda one: stock.MultiplicativeLR(one, partial(max, 50 + width_of(one))),
}


def built(scheduler: Builder, rate: Callable[[], object] = lambda: 0.01, per_layer: bool = False) -> Model:
    job = Job(
        layers=[partial(nn.Linear, 2 + index, 3 + index) for index in range(LAYERS)],
        dataset=torch.utils.data.TensorDataset(torch.zeros(2, 2), torch.zeros(2)),
        loss=lambda output, _: (output.sum(), len(output)),
        optimizer=lambda named: torch.optim.Adam([parameter for _, parameter in named], lr=rate()),
        lr_scheduler=scheduler,
        per_layer=per_layer,
        global_batch=2,
        micro_batch=2,
        steps=100,
    )
    model = empty_model(job)
    for index in range(LAYERS):
        model.build(index, at_start=True)
    return model


def after(model: Model, steps: Iterable[int]) -> object:
    with warnings.catch_warnings(action="ignore"):  # PyTorch warns that no update was made.
        for number, state in product(steps, model.layer_states.values()):
            state.update.step_schedulers(number)
    return model.digests(model.layer_states)


def count_the_steps_of_a_replay(make: Callable[[], Model], monkeypatch: pytest.MonkeyPatch) -> int:
    """Asserts that it gives the right states, and that those go on rightly."""
    replayed, stepped, made, step = make(), make(), list[int](), SealedUpdate.step_schedulers
    with monkeypatch.context() as patch:
        patch.setattr(SealedUpdate, "step_schedulers", lambda self, number: made.append(number) or step(self, number))
        for state in replayed.layer_states.values():
            state.update.replay_schedule(STEPS)
    assert after(replayed, []) == after(stepped, range(1, STEPS + 1))
    assert after(replayed, [STEPS + 1]) == after(stepped, [STEPS + 1])
    return len(made)


@pytest.mark.parametrize("name", JUMPING)
def test_a_function_of_the_step_needs_only_the_first_and_the_last(name: str, monkeypatch: pytest.MonkeyPatch) -> None:
    assert count_the_steps_of_a_replay(partial(built, JUMPING[name]), monkeypatch) == 2 * LAYERS


@pytest.mark.parametrize("name", SHARED)
def test_equal_schedulers_share_one_pass(name: str, monkeypatch: pytest.MonkeyPatch) -> None:
    assert count_the_steps_of_a_replay(partial(built, SHARED[name]), monkeypatch) == STEPS


@pytest.mark.parametrize("name", UNLIKE)
def test_schedulers_that_differ_share_nothing(name: str, monkeypatch: pytest.MonkeyPatch) -> None:
    assert count_the_steps_of_a_replay(partial(built, UNLIKE[name], per_layer=True), monkeypatch) == STEPS * LAYERS


def test_a_rate_in_a_tensor_is_changed_in_place(monkeypatch: pytest.MonkeyPatch) -> None:
    make = partial(built, SHARED["cosine"], rate=lambda: torch.tensor(0.01))
    assert count_the_steps_of_a_replay(make, monkeypatch) == STEPS * LAYERS
