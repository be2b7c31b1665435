"""Only a few layers with one signature are probed in full, and that changes no hash and hides no refusal."""

import dataclasses
from functools import partial

import msgspec
import pytest
import torch
from torch import Tensor, nn

from tests.support.inprocess import load, probe
from unbroken.errors import Refused
from unbroken.job import Job
from unbroken.preflight.profiling.assembly import layer_profiles


class Counted(nn.Linear):
    def __init__(self, passes: list[int]) -> None:
        super().__init__(3, 3)
        self.passes = passes

    def forward(self, x: Tensor) -> Tensor:
        self.passes.append(0)
        return nn.functional.dropout(super().forward(x), 0.3)


def stack(passes: list[int]) -> Job:
    return dataclasses.replace(load("faulty", fault=""), layers=[lambda: Counted(passes)] * 12)


def test_each_layer_keeps_its_own_hash_with_fewer_passes() -> None:
    few, many = [], []
    hashes = [one.digest for one in probe(stack(few))]
    assert hashes == [one.digest for one in probe(stack(many), thorough=True)]
    assert len(set(hashes)) == 12 and len(few) < 0.75 * len(many)


def test_a_late_layer_with_another_optimizer_is_probed_in_full() -> None:
    def optimizer(named: list[tuple[str, nn.Parameter]]) -> torch.optim.Optimizer:
        return (torch.optim.LBFGS if named[0][0].startswith("9.") else torch.optim.SGD)([p for _, p in named])

    with pytest.raises(Refused, match="LBFGS of layer 9"):
        probe(dataclasses.replace(stack([]), optimizer=optimizer))


def test_a_late_layer_with_other_arguments_is_probed_in_full() -> None:
    sound, faulty = (load("faulty", fault=fault).layers[1] for fault in ("", "counts"))
    layers = [partial(nn.Linear, 3, 3), *[sound] * 6, faulty, sound]
    with pytest.raises(Refused, match=r"layer 7 .* run twice"):
        probe(dataclasses.replace(stack([]), layers=layers))


class Overwriting(nn.Linear):
    """If it `overwrites`, its GEMM's input changes in the backward pass, before the deferred pass reads it."""

    def __init__(self, overwrites: bool) -> None:
        super().__init__(3, 3)
        self.overwrites = overwrites

    def forward(self, x: Tensor) -> Tensor:
        scratch = torch.ones(1, 3)

        def unpack(saved: Tensor) -> Tensor:
            if self.overwrites:
                scratch.zero_()
            return saved

        with torch.autograd.graph.saved_tensors_hooks(Tensor.detach, unpack):
            y = x.tanh()
        return y + super().forward(scratch)


def test_a_layer_is_not_split_just_because_a_similar_one_can_be() -> None:
    layers = [partial(nn.Linear, 3, 3), *(partial(Overwriting, i == 3) for i in range(4)), nn.Identity]
    probes = probe(dataclasses.replace(stack([]), layers=layers))
    for index, one in enumerate(probes):  # Equal times, and a split that pays wherever it is exact.
        profile = msgspec.structs.replace(one.profile, forward=1.0, backward=1.0, deferrable=0.5 * (index != 4))
        probes[index] = msgspec.structs.replace(one, profile=profile)
    assert [profile.deferrable for profile in layer_profiles(probes, layers)[1:5]] == [0.5, 0.5, 0.5, 0.0]
