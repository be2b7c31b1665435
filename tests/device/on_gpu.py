"""Tests that use a GPU in their own process. test_cuda.py runs them in a new one, since no fork could use it after."""

import math
from collections.abc import Callable, Iterator
from contextlib import contextmanager, nullcontext
from dataclasses import replace
from functools import partial
from types import SimpleNamespace
from typing import Any

import pytest
import torch
from torch import Tensor, nn

from tests.device.gpu import IS_REAL
from tests.support import inprocess, plain_loop
from tests.support.harness import GPT, JOBS
from unbroken import Job
from unbroken.checkpoint import shards, spill
from unbroken.checkpoint.held_shards import Group, HeldShards
from unbroken.comm import frames
from unbroken.comm.messages import StateHashes
from unbroken.device import word_hash
from unbroken.device.arithmetic import Arithmetic
from unbroken.device.cuda import self_test
from unbroken.device.cuda.device import CudaDevice
from unbroken.device.host import hash_like, memory_of
from unbroken.device.interface import use_device
from unbroken.errors import CallRaised, DeviceFailed, Refused
from unbroken.job import load_job
from unbroken.numerics import reference
from unbroken.numerics.accumulator import Bucket
from unbroken.numerics.evaluation import Evaluation
from unbroken.numerics.model import Model, empty_model
from unbroken.numerics.process_settings import process_settings
from unbroken.numerics.samples import FullSampler
from unbroken.numerics.step import Step
from unbroken.plan.layout import Chunk, Layout
from unbroken.plan.schedule import Pass, PassKind
from unbroken.worker import emergency_files
from unbroken.worker.attempt import Attempt
from unbroken.worker.earlier_state import EarlierState
from unbroken.worker.replica import Numerics, Replica

DEVICE: Any = use_device(Arithmetic(device="cuda"))
GPU = DEVICE.torch_device


@pytest.fixture(scope="module")
def triton() -> CudaDevice:
    """A device that runs the product's own kernels: without a GPU, in Triton's interpreter."""
    if IS_REAL:
        return DEVICE
    from tests.standin.device import InterpretedDevice

    return InterpretedDevice()


# The kernels.


def test_the_kernels_pass_the_test_of_a_worker_s_start(triton: CudaDevice) -> None:
    assert triton.probe_kernels() == triton.probe_kernels() != {}


@pytest.mark.parametrize("gradient_type", [torch.float32, torch.bfloat16, torch.float16, torch.float64])
@pytest.mark.parametrize("size, start, shift", [(1, 0, 30), (4096, 0, 3), (2049, 3, 120), (3000, 2, -3), (99, 1, 130)])
def test_sums_equal_their_definition(
    triton: CudaDevice, gradient_type: torch.dtype, size: int, start: int, shift: int
) -> None:
    torch.manual_seed(size)
    scattered = torch.randn(2, size, dtype=torch.float64) * 2.0 ** (torch.randint(-10, 48, (2, size)) - shift).double()
    ties = (torch.arange(size, dtype=torch.float64) - 9.5) * 2.0**-shift
    gradients = [one.clamp(-6e4, 6e4).to(gradient_type) for one in (*scattered, ties)]
    for total_type in (torch.float32, torch.int64):
        assert list(self_test.wrong_sums(triton, gradients, shift, start, total_type)) == []


@pytest.mark.parametrize("kernel", ["add", "sum_of_squares", "scale", "checksum_of_totals", "sums_of_words"])
def test_a_device_whose_kernel_is_wrong_is_refused(monkeypatch: pytest.MonkeyPatch, kernel: str) -> None:
    real = getattr(DEVICE.kernels, kernel)

    def wrong(*arguments: Any) -> Any:
        result = real(*arguments)
        output = {"add": arguments[1:], "scale": arguments[2:]}.get(kernel, [result])[0]
        output.view(-1)[-1:].mul_(3).add_(1)
        return result

    monkeypatch.setattr(DEVICE.kernels, kernel, wrong)
    with pytest.raises(Refused, match="This GPU cannot train"):
        DEVICE.probe_kernels()


def test_a_sum_knows_the_first_gradient_that_was_not_finite(triton: CudaDevice) -> None:
    elements = torch.zeros(99, dtype=torch.int64, device=GPU)
    total = triton.new_sum(torch.empty(99, device=GPU), elements, elements, 0)
    for layer, micro_batch, value in ((3, 5, math.nan), (3, 2, -math.inf), (1, 0, math.nan), (4, 0, 1.0)):
        total.add(torch.full((99,), value, device=GPU), layer, micro_batch)
    assert total.not_finite_at() == [(3, 2)] and math.isnan(total.added_so_far()().magnitudes[0])
    total.begin(0)
    assert total.not_finite_at() == total.largest_magnitudes() == [] and total.values_checksum() == 0


def test_a_norm_depends_neither_on_the_alignment_nor_on_the_type_of_the_totals(triton: CudaDevice) -> None:
    values, norms = torch.randint(-(2**50), 2**50, (20_001,)).float(), set()
    for start in range(4):
        for kind in (torch.float32, torch.int64):
            totals = torch.empty(len(values) + start, dtype=kind, device=GPU)[start:].copy_(values)
            norms.add(triton.kernels.sum_of_squares(totals).item())
    assert len(norms) == 1


def test_a_hash_depends_only_on_the_bytes_in_row_major_order(triton: CudaDevice) -> None:
    data = torch.randint(256, (4_300_001,), dtype=torch.uint8)
    matrix, pairs = torch.randn(5, 7), torch.randn(3, dtype=torch.complex64)
    views: list[tuple[Tensor, Callable[[Tensor], Tensor]]] = [
        (data, lambda x: x),
        (data, lambda x: x[3:20]),
        (matrix, lambda x: x.T),
        (matrix.bfloat16(), lambda x: x[1, 2]),
        (pairs, torch.conj),
    ]
    on_host = [view(whole) for whole, view in views]
    found = triton.hash_tensors([view(whole.to(GPU)) for whole, view in views])
    assert found == triton.hash_tensors(on_host) == [hash_like(one, word_hash.PREFIX) for one in on_host]
    assert found[0] == triton.hash_stored([memoryview(memory_of(piece)) for piece in data.split(1 << 20)])
    assert len(set(found)) == len(found)


# Passes.


@contextmanager
def _without_waits() -> Iterator[None]:
    DEVICE.runtime.set_sync_debug_mode("error")
    try:
        yield
    finally:
        DEVICE.runtime.set_sync_debug_mode("default")


def _built(job: Job) -> Model:
    model = empty_model(job)
    model.allowed_uses = {}
    reference.build_whole(model)
    return model


def _run_passes(model: Model, number: int, around: Callable[[], Any] = _without_waits) -> Attempt:
    """All passes of a step in two chunks, each of them recorded for a spot check."""
    layers, count = len(model.job.layers), model.order.micro_batches_of(number)
    step = Step(model, [Bucket(list(model.layer_states.values()), count, DEVICE)], number, sampler=FullSampler())
    layout = Layout((Chunk(0, 2, 0, 2), Chunk(2, layers, 1, 1)), (("a",), ("b",)), ((count,), (count,)), "1f1b")
    attempt = Attempt(step, layout, 1, repairable=True)
    with around():
        for micro_batch in range(count):
            following = Pass(0, micro_batch, PassKind.FORWARD), ()
            while following:
                following = attempt.run(*following, None)
    return attempt


def _small(layer: Callable[[], nn.Module] = lambda: nn.Linear(4, 4), **fields: Any) -> Job:
    usual = {
        "layers": [partial(nn.Linear, 4, 4), layer, partial(nn.Linear, 4, 4)],
        "dataset": [(torch.arange(4.0).add(index).sin(), torch.ones(4)) for index in range(8)],
        "loss": lambda output, target: ((output - target).square().sum(), (target > 0).sum()),
        "optimizer": lambda named: torch.optim.AdamW([p for _, p in named]),
    }
    return Job(**usual | {"global_batch": 4, "micro_batch": 2, "steps": 2} | fields)


def _loss_with_metrics(output: Tensor, target: Tensor) -> Any:
    return (output - target).square().sum(), (target > 0).sum(), {"high": ((output > 0).sum(), output.numel())}


WITHOUT_WAITS = {
    "gpt": lambda: load_job(GPT, ["blocks=2", "batch=4", "micro_batch=2", "sequence=16", "dropout=0.1", "tied=True"]),
    "metrics": lambda: _small(loss=_loss_with_metrics, precision="bf16-mixed", activation_checkpointing=True),
    "float64": lambda: _small(partial(_Wide, 4, 4, dtype=torch.float64)),
}


class _Wide(nn.Linear):
    def forward(self, x: Tensor) -> Tensor:
        return super().forward(x.double()).float()


@pytest.mark.parametrize("name", WITHOUT_WAITS)
def test_no_pass_waits_for_the_device(name: str) -> None:
    job = WITHOUT_WAITS[name]()
    model = _built(replace(job, eval_dataset=job.dataset, eval_every=1))
    attempt = _run_passes(model, 4)  # A step that also samples each gradient's range.
    evaluation = Evaluation(model, 0, FullSampler())
    with _without_waits():
        evaluation.forward(range(len(job.layers)), 0)
    assert not any(attempt.checksums.values())
    assert all(math.isfinite(loss) and count for loss, count in (*attempt.step.losses.values(), evaluation.losses[0]))
    again = _run_passes(model, 4).step.sampler.recordings
    for key, recording in attempt.step.sampler.recordings.items():
        assert recording.results == again[key].results != {} and recording.roundings == again[key].roundings


def _tokens(index: int, extra: str) -> dict[str, Tensor]:
    """Every second micro-batch has padding, or two packed sequences."""
    tokens, places, is_plain = (torch.arange(8) * (index + 3)) % 50, torch.arange(8), index % 4 < 2
    extras = {"attention_mask": (places >= 3 * (not is_plain)).long(), "position_ids": places % (8 if is_plain else 5)}
    return {"input_ids": tokens, "labels": tokens} | ({extra: extras[extra]} if extra else {})


@pytest.mark.parametrize("extra", ["", "attention_mask", "position_ids"])
def test_transformers_masks_make_only_the_first_layer_wait_and_only_for_a_batch_s_own(
    monkeypatch: pytest.MonkeyPatch, extra: str
) -> None:
    from transformers import LlamaConfig

    from unbroken.huggingface import CausalLM

    def losses(around: Callable[[], Any]) -> dict[int, Any]:
        step = Step(model, [Bucket(list(model.layer_states.values()), 2, DEVICE)], 1)
        for micro_batch in range(2):
            with nullcontext() if extra else around():
                embedded = step.forward(range(1), micro_batch)
            with around():
                step.forward(range(1, 4), micro_batch, embedded)
                step.backward(range(4), micro_batch)
        return step.losses

    sizes = {"hidden_size": 16, "intermediate_size": 16, "num_hidden_layers": 2, "num_attention_heads": 2}
    causal, dataset = CausalLM(LlamaConfig(vocab_size=50, **sizes)), [_tokens(index, extra) for index in range(4)]
    model = _built(_small(layers=causal.layers, loss=causal.loss, dataset=dataset, shuffle=False))
    with monkeypatch.context() as patch:
        patch.setattr("unbroken.integrations.huggingface.layers.MaskBranches", nullcontext)
        expected = losses(nullcontext)
    assert losses(nullcontext) == losses(_without_waits) == expected


def test_a_split_backward_pass_has_the_same_sums_and_does_not_wait() -> None:
    model, sums = _built(_small(precision="bf16-mixed")), []
    for split in ((), range(3)):
        step = Step(model, [bucket := Bucket(list(model.layer_states.values()), 1, DEVICE)], 3)
        with _without_waits():
            step.forward(range(3), 0)
            step.backward(range(3), 0, split=split)
            sums.append(bucket.elements.clone())
            step.backward_weights(range(3), 0)
    assert bucket.elements.equal(sums[0]) and not sums[1].equal(sums[0])


def test_a_pass_that_waits_is_noticed() -> None:
    class Waiting(nn.Linear):
        def forward(self, x: Tensor) -> Tensor:
            return super().forward(x) * x.sum().item()

    with pytest.raises((CallRaised, DeviceFailed), match=r"waits for the device|synchronizing"):
        _run_passes(_built(_small(partial(Waiting, 4, 4))), 1)


def test_the_numbers_of_a_loss_are_checked_once_they_are_read() -> None:
    attempt = _run_passes(_built(_small(loss=lambda output, target: (output.sum(), -target.sum()))), 1)
    with pytest.raises(Refused, match="a number of zero or more"):
        attempt.step.stats()
    stats = _run_passes(_built(_small(loss=_loss_with_metrics)), 1).step.stats()
    assert [count for _, count in stats.losses.values()] == [8, 8] and [one["high"][1] for one in stats.metrics] == [
        8,
        8,
    ]


@pytest.mark.parametrize("tiny, warns", [(1e-18, True), (1e-3, False)])
def test_elements_that_the_sum_loses_are_reported_even_in_a_table_of_zeros(tiny: float, warns: bool) -> None:
    class Uneven(nn.Module):
        def __init__(self) -> None:
            super().__init__()
            self.table = nn.Parameter(torch.ones(100_000, 4))

        def forward(self, x: Tensor) -> Tensor:
            return x * self.table[7] + tiny * self.table[9]

    step, *_ = next(reference.train(empty_model(_small(Uneven))))
    assert ("1.table" in step.beyond_range()) == warns


def test_training_follows_a_plain_loop_on_the_same_device() -> None:
    job = inprocess.load("plain_gpt", steps=4, blocks=2, batch=8, width=32, sequence=16, tied=True)
    model = empty_model(job := inprocess.planned(job))
    curve = [(result.loss, result.grad_norm, result.count) for *_, result in reference.train(model)]
    with GPU:
        plain = plain_loop.build(job)
    used = range(job.steps * job.global_batch)
    moved = [tuple(part.to(GPU) for part in job.dataset[index]) for index in used]
    expected = plain_loop.train(replace(job, dataset=moved), plain)
    assert torch.tensor(curve).allclose(torch.tensor(expected), rtol=1e-3) and len(curve) > 2


def test_a_switch_of_the_gpu_s_libraries_is_among_the_settings_that_no_layer_may_change() -> None:
    before = process_settings()
    with torch.backends.cudnn.flags(enabled=True, benchmark=True):
        assert process_settings() != before


# Copies.


def test_a_message_keeps_each_tensor_on_its_side() -> None:
    sent = torch.randn(3, 4, device=GPU).T.requires_grad_(), None, torch.arange(3)
    forms, data = frames.pack(sent)
    first, gap, last = frames.unpack(forms, list(map(bytes, data)), GPU)
    assert first.equal(sent[0]) and first.stride() == sent[0].stride() and first.requires_grad
    assert gap is None and last.is_cpu and last.equal(sent[2])
    assert DEVICE.hash_message(1, (first, gap, last))() == DEVICE.hash_message(1, sent)()
    others = [DEVICE.hash_message(2, sent)(), DEVICE.hash_message(1, sent[::2])(), DEVICE.hash_message(1, sent[::-1])()]
    assert DEVICE.hash_message(1, sent)() not in others


def _trained() -> Model:
    model = empty_model(inprocess.planned(load_job(JOBS / "keepsake.py", ["steps=1", "ballast=1_500_000"])))
    list(reference.train(model))
    return model


def _overwrite(model: Model) -> None:
    for layer_state in model.layer_states.values():
        for tensor in layer_state.state().values():
            tensor.zero_()


@pytest.mark.parametrize("room", [1 << 30, 7 << 20, 0])
def test_a_checkpoint_has_the_state_from_before_the_next_update(room: int) -> None:
    model = _trained()
    states = {name: layer_state.state() for name, layer_state in model.layer_states.items()}
    expected = [bytes(shards.join(shards.encode(one)[0])) for share in shards.cut(states, 2) for one in share]
    held = HeldShards([Group(states, place=0, writers=2)], room)
    assert held.reads_the_state
    held.leave_the_state()
    assert not held.reads_the_state
    _overwrite(model)
    (holding,) = held.holdings()
    kept = [index for index, is_held in enumerate(holding.held) if is_held]
    assert set(kept) >= set(range(len(shards.cut(states, 2)[0]))) and (len(kept) == len(expected)) == (room == 1 << 30)
    assert all(bytes(held.get((holding.group, index))[0]) == expected[index] for index in kept)


def test_a_shard_that_is_asked_for_at_once_is_whole() -> None:
    states = {"0": {"0.weight": (weight := torch.randn(1000, 1000, device=GPU).T)}}
    payload, _ = HeldShards([Group(states)], 1 << 30).get(("0", 0))
    assert shards.decode(bytes(payload))["0.weight"].equal(weight.cpu())


def test_a_snapshot_spans_pinned_pieces_and_spares_what_an_upload_still_reads() -> None:
    def taken(*sources: Tensor) -> list[memoryview]:
        snapshot = DEVICE.snapshot([[b"header", source] for source in sources])
        snapshot.wait()
        return snapshot.files

    sources = [torch.randint(256, (size,), dtype=torch.uint8, device=GPU) for size in (5, 40_000_001, 0, 30_000_000)]
    DEVICE.prepare_snapshots(1 << 20)
    uploading = taken(*sources)[1][:1000]
    files = taken(*reversed(sources))
    expected = [b"header" + source.cpu().numpy().tobytes() for source in sources]
    assert files == expected[::-1] and uploading == expected[1][:1000]
    del files, uploading
    if not IS_REAL:
        pinned = len(DEVICE.runtime.pinned_ranges)
        assert taken(*sources, sources[1]) and len(DEVICE.runtime.pinned_ranges) == pinned


@pytest.mark.parametrize("on_gpu, on_host", [(1 << 30, 0), (0, 1 << 30)])
def test_the_state_from_before_an_update_is_kept_off_the_disk(
    monkeypatch: pytest.MonkeyPatch, on_gpu: int, on_host: int
) -> None:
    monkeypatch.delattr(spill.Spiller, "try_to_write")
    model, earlier = _trained(), EarlierState(5, on_host)
    digests = model.digests()
    earlier.renew(SimpleNamespace(model=model, state_hashes=StateHashes(1, digests)), on_gpu)
    assert bool(earlier.memory) == bool(on_gpu)
    for layer_state in model.layer_states.values():
        for trainable in layer_state.trainables:
            trainable.parameter.data.zero_()
    by_name = emergency_files.cut_copy(earlier.copy, model.layer_states, spill.Spiller(5))
    assert {name: emergency_files.hash_of(own) for name, own in by_name.items()} == {
        n: d.state for n, d in digests.items()
    }
    profile: Any = SimpleNamespace(layer_states=lambda _: model.layer_states)
    earlier.load_into(Replica(model, profile, Numerics()))
    assert model.digests() == digests


def test_a_copy_that_has_no_room_on_the_gpu_goes_to_the_host_beside_the_step(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("unbroken.worker.earlier_state._SMALL_BYTES", 0)
    monkeypatch.delattr(EarlierState, "_clone")
    model, earlier = _trained(), EarlierState(5, 1 << 30)
    replica: Any = SimpleNamespace(model=model, state_hashes=StateHashes(1, digests := model.digests()))
    earlier.begin(replica, spare_memory=0)
    earlier.renew(replica, 0)
    for layer_state in model.layer_states.values():
        for trainable in layer_state.trainables:
            trainable.parameter.data.zero_()
    by_name = emergency_files.cut_copy(earlier.copy, model.layer_states, spill.Spiller(5))
    assert not earlier.memory and by_name.keys() == digests.keys()
    assert all(emergency_files.hash_of(own) == digests[name].state for name, own in by_name.items())


if not IS_REAL:

    def test_a_step_copies_only_a_few_numbers_to_the_host() -> None:
        model = empty_model(_small(lambda: nn.Sequential(nn.Linear(4, 200_000), nn.Linear(200_000, 4)), steps=3))
        steps, earlier = reference.train(model), EarlierState(5)
        next(steps), next(steps)
        before = DEVICE.runtime.backend.bytes_to_host()
        earlier.renew(SimpleNamespace(model=model, state_hashes=StateHashes(2, model.digests())), 1 << 30)
        next(steps)
        assert 0 < DEVICE.runtime.backend.bytes_to_host() - before < 4096
