"""A flipped bit in a tensor that no checkpoint holds is found before the vote, and a pass's own writes are no flip."""

import ctypes
from collections.abc import Callable
from dataclasses import replace
from unittest.mock import Mock

import pytest
import torch
from torch import Tensor, nn

from tests.worker.test_trainer import JOB
from unbroken.comm.messages import StateHashes
from unbroken.numerics.constants import Constants
from unbroken.numerics.model import empty_model
from unbroken.worker.replica import Numerics, Replica


class Rotary(nn.Module):
    def __init__(self) -> None:
        super().__init__()
        self.register_buffer("table", torch.rand(8), persistent=False)
        self.scale, self.shared = torch.rand(8), torch.from_numpy(torch.rand(8).numpy())
        self.counts, self.flag = torch.zeros(4, dtype=torch.int64), torch.tensor(False)
        self.cache: Tensor | None = None

    def forward(self, x: Tensor) -> Tensor:
        self.cache = torch.rand(8) if self.cache is None else self.cache
        return x * self.table * self.scale * self.cache


def flip(address: int) -> None:
    ctypes.c_uint8.from_address(address + 5).value ^= 4


@pytest.mark.parametrize("name", ["table", "scale", "shared", "cache"])
def test_a_flip_is_found(name: str) -> None:
    constants = Constants(layer := nn.Sequential(Rotary()))
    assert not constants.has_flipped()
    layer(torch.ones(8))
    address = getattr(layer[0], name).data_ptr()
    for _ in range(3):
        assert not constants.has_flipped()
        layer(torch.ones(8))
    flip(address)
    layer(torch.ones(8))
    assert constants.has_flipped()


@pytest.mark.parametrize(
    "write",
    [
        lambda layer: layer.table.add_(1),
        lambda layer: layer.table.data.mul_(2),
        lambda layer: layer.table[2:4].detach().numpy().fill(3),
        lambda layer: layer.table.resize_(len(layer.table) + 1).uniform_(),
        lambda layer: setattr(layer.table, "data", layer.table + 1),
        lambda layer: setattr(layer, "table", layer.table + 1),
        lambda layer: layer.shared.add_(1),
        lambda layer: layer.counts[3].add_(1),
        lambda layer: layer.counts.data.add_(torch.tensor([1, 3, 0, 4])),
        lambda layer: layer.flag.data.fill_(True),
        lambda layer: torch.rand(8, out=layer.scale),
    ],
)
def test_a_write_is_no_flip(write: Callable[[Rotary], object]) -> None:
    constants = Constants(layer := Rotary())
    for step in range(12):
        if step % 4 == 3:
            write(layer)
        assert not constants.has_flipped()


def test_nor_is_a_count_that_rises_by_one_in_each_step() -> None:
    constants = Constants(layer := Rotary())
    for _ in range(8):
        layer.counts.data[0] += 1
        assert not constants.has_flipped()


def test_a_worker_names_the_layer_in_its_vote() -> None:
    model = empty_model(replace(JOB, layers=[Rotary, *JOB.layers[1:]]))
    model.build(0, at_start=True)
    replica, address = Replica(model, Mock(), Numerics()), model.layers[0].table.data_ptr()
    replica.accept("0", StateHashes())
    for _ in range(3):
        assert replica.check_constants() == ()
    flip(address)
    assert replica.check_constants() == ("0",)
