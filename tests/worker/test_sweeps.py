"""An update in one sweep gives the reference's bits, and finds every flipped bit that separate hashes found."""

from collections.abc import Callable, Iterator
from functools import partial
from typing import Any

import pytest
import torch
from torch import Tensor, nn
from torch.utils.data import TensorDataset

from unbroken import Job
from unbroken.comm.messages import StateHashes
from unbroken.numerics import reference, sweeps
from unbroken.numerics.accumulator import Bucket
from unbroken.numerics.model import empty_model
from unbroken.numerics.step import Step
from unbroken.numerics.step_result import combine_step_stats
from unbroken.worker import snapshots
from unbroken.worker.replica import Corrupt, Numerics, Replica

_WIDTH = 613
"""A weight has two whole blocks, and a third that is no multiple of any vector."""
_FUSED = partial(torch.optim.AdamW, fused=True)


@pytest.fixture(autouse=True)
def _one_thread() -> Iterator[None]:
    assert 2 * sweeps.BLOCK < _WIDTH**2 < 3 * sweeps.BLOCK
    threads = torch.get_num_threads()
    torch.set_num_threads(1)
    yield
    torch.set_num_threads(threads)


def _layer() -> nn.Module:
    layer = nn.Linear(_WIDTH, _WIDTH)
    layer.unused = nn.Parameter(torch.ones(_WIDTH, _WIDTH))
    layer.frozen = nn.Parameter(torch.ones(_WIDTH, _WIDTH), requires_grad=False)
    return layer


def _job(optimizer: Callable[..., Any]) -> Job:
    data = torch.randn(2, 8, _WIDTH, generator=torch.Generator().manual_seed(0))
    return Job(
        layers=[_layer] * 3,
        dataset=TensorDataset(*data),
        loss=lambda output, target: ((output - target).square().mean(), 1),
        optimizer=lambda named: optimizer([p for _, p in named]),
        learning_rate=lambda step: 0.01 / (1 + step),
        tied=[[(0, "weight"), (2, "weight")]],
        clip_norm=0.1,
        global_batch=2,
        micro_batch=2,
        steps=4,
    )


def _replica(job: Job) -> Replica:
    model: Any = empty_model(job)
    for index in range(len(job.layers)):
        model.build(index, at_start=True)
    replica = Replica(model, model, Numerics())
    replica.state_hashes = StateHashes(0, model.digests())
    return replica


def _vote(replica: Replica, has_own_totals: bool = False, is_alone: bool = False) -> Callable[[], Step]:
    """Computes a step as far as `train_step` does before its vote. The result applies it."""
    model, layers = replica.model, range(len(replica.model.layers))
    bucket = Bucket(list(model.layer_states.values()), 1, model.device, has_own_totals)
    for rescale in (False, True):
        step = Step(model, [bucket], replica.state_hashes.step + 1, rescale)
        step.backward(layers, 0, step.forward(layers, 0))
        bucket.totals.copy_(bucket.elements)
        bucket.settle(bucket.local_amaxes())
        if result := combine_step_stats(step.number, [step.stats()], model.job.clip_norm):
            break
    replica.verify(leaving_out=model.hidden_from_passes())
    return lambda: replica.apply(step, result, list(model.layer_states) * is_alone, 1 << 30) or step


@pytest.mark.parametrize("has_own_totals", [False, True])
@pytest.mark.parametrize(
    ("optimizer", "swept"),
    [
        (_FUSED, 2),
        (torch.optim.AdamW, 2),
        (partial(torch.optim.Adam, weight_decay=0.1, maximize=True, betas=(0.3, 0.5)), 2),
        (partial(torch.optim.Adam, weight_decay=0.1, fused=True, eps=0.1), 2),
        (partial(torch.optim.Adam, amsgrad=True), 0),
        (partial(torch.optim.SGD, momentum=0.9), 0),
    ],
)
def test_the_bits_are_the_reference_s(optimizer: Callable[..., Any], swept: int, has_own_totals: bool) -> None:
    replica, plain = _replica(_job(optimizer)), empty_model(_job(optimizer))
    for _ in reference.train(plain):
        step = _vote(replica, has_own_totals)()
        assert replica.state_hashes.digests == plain.digests() == replica.model.digests()
    assert step.number == 4 and len(step._sweeps) == swept


@pytest.mark.parametrize(
    "optimizer",
    [
        _FUSED,
        partial(torch.optim.Adam, weight_decay=0.1, maximize=True),
        partial(torch.optim.SGD, momentum=0.9, nesterov=True, foreach=True),
        *(getattr(torch.optim, name) for name in ("Adafactor", "Adagrad", "ASGD", "NAdam", "RMSprop", "Rprop")),
    ],
)
def test_so_they_are_if_each_update_is_made_twice(optimizer: Callable[..., Any]) -> None:
    replica, plain = _replica(_job(optimizer)), empty_model(_job(optimizer))
    for _ in reference.train(plain):
        _vote(replica, is_alone=True)()
        assert replica.state_hashes.digests == plain.digests() == replica.model.digests()


@pytest.mark.parametrize("moment", ["before", "after"])
def test_that_finds_a_flip_between_a_block_s_two_hashes(moment: str, monkeypatch: pytest.MonkeyPatch) -> None:
    def adam(weights: list[Tensor], *rest: Any, **settings: Any) -> None:
        is_live = weights[0].data_ptr() == replica.model.layers[1].weight.data_ptr()
        weights[0].view(torch.int32)[0] ^= (is_live and moment == "before") << 20
        real(weights, *rest, **settings)
        weights[0].view(torch.int32)[0] ^= is_live and moment == "after"

    replica, real = _replica(_job(_FUSED)), sweeps.adam
    _vote(replica)()
    monkeypatch.setattr(sweeps, "adam", adam)
    with pytest.raises(Corrupt, match="layer 1"):
        _vote(replica, is_alone=True)()


def _flip(replica: Replica, name: str, place: int) -> None:
    layer = replica.model.layers[1]
    moments = replica.model.layer_states["1"].optimizer.state[layer.weight]
    tensor: Tensor = moments[name] if name in moments else layer.get_parameter(name)
    tensor.data.view(torch.int32).view(-1)[place] ^= 1


@pytest.mark.parametrize("place", [0, -1])
@pytest.mark.parametrize("name", ["weight", "bias", "unused", "frozen"])
def test_a_flip_in_what_the_passes_read_is_found_before_the_vote(name: str, place: int) -> None:
    replica = _replica(_job(_FUSED))
    _vote(replica)()
    _flip(replica, name, place)
    with pytest.raises(Corrupt, match="layer 1"):
        _vote(replica)


@pytest.mark.parametrize("place", [0, -1])
@pytest.mark.parametrize("name", ["weight", "bias", "unused", "exp_avg", "exp_avg_sq"])
@pytest.mark.parametrize("optimizer", [_FUSED, partial(torch.optim.Adam, amsgrad=True)])
def test_no_update_gives_a_flip_a_valid_hash(optimizer: Callable[..., Any], name: str, place: int) -> None:
    replica = _replica(_job(optimizer))
    _vote(replica)()
    apply = _vote(replica)
    _flip(replica, name, place)
    with pytest.raises(Corrupt, match="layer 1"):
        apply()


@pytest.mark.parametrize("name", ["frozen", "exp_avg"])
def test_a_tensor_that_one_check_leaves_out_is_covered_by_the_next(name: str) -> None:
    replica = _replica(_job(_FUSED))
    _vote(replica)()
    apply = _vote(replica)
    if name == "frozen":
        _flip(replica, name, 7)
    apply()
    if name == "exp_avg":
        _flip(replica, name, 7)
    with pytest.raises(Corrupt, match="layer 1"):
        _vote(replica)()


@pytest.mark.parametrize("own_steps", [0, 1, 3])
def test_a_snapshot_is_loaded_into_the_tensors_that_the_layer_has(own_steps: int) -> None:
    """The receiver's state is older or newer. It then trains on as the sender does."""
    sender, receiver = _replica(_job(_FUSED)), _replica(_job(_FUSED))
    for replica in [sender] * 2 + [receiver] * own_steps:
        _vote(replica)()
    places = set(receiver.model.layer_states["1"].hashes)
    receiver.state_hashes = StateHashes()
    for name, layer_state in sender.model.layer_states.items():
        snapshots.load(receiver.model.layer_states[name], list(snapshots.cut(layer_state)).__getitem__)
        receiver.accept(name, sender.state_hashes)
    assert places <= set(receiver.model.layer_states["1"].hashes)
    for replica in (sender, receiver):
        _vote(replica)()
    assert receiver.state_hashes == sender.state_hashes
