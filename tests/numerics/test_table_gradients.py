"""Adding only the used rows of a large embedding table gives the sums of autograd's dense gradient."""

from collections.abc import Callable
from functools import partial
from typing import Any
from unittest.mock import patch

import pytest
import torch
from torch import Tensor, nn
from torch.utils.checkpoint import checkpoint

from unbroken import Job
from unbroken.device.cpu import fused
from unbroken.numerics import step as steps
from unbroken.numerics.accumulator import Bucket
from unbroken.numerics.model import empty_model
from unbroken.numerics.reference import build_whole
from unbroken.numerics.samples import Sampler

Forward = Callable[["Lookup", Tensor], Tensor]


class Lookup(nn.Module):
    def __init__(self, forward: Forward, **options: Any) -> None:
        super().__init__()
        self.table, self.mix, self._forward = nn.Embedding(300, 130, **options), nn.Linear(130, 130), forward

    def forward(self, tokens: Tensor) -> Tensor:
        return self.mix(self._forward(self, tokens).float())


def plain(layer: Lookup, tokens: Tensor) -> Tensor:
    return layer.table(tokens)


def hooked(layer: Lookup, tokens: Tensor) -> Tensor:
    (rows := layer.table(tokens)).register_hook(lambda gradient: gradient * 0.3)
    return rows


def results(forward: Forward, options: dict[str, Any]) -> tuple[list[object], int]:
    """All that a step makes of the gradients, and how many of them were added as rows."""
    tokens = torch.randint(12, (6, 20), generator=torch.Generator().manual_seed(0)) ** 2
    job = Job(
        layers=[partial(Lookup, forward, **options)],
        dataset=[(row, row) for row in tokens],
        loss=lambda output, _: (output.sin().sum(), 1),
        optimizer=lambda named: torch.optim.SGD([parameter for _, parameter in named]),
        global_batch=6,
        micro_batch=2,
        steps=1,
    )
    build_whole(model := empty_model(job))
    bucket = Bucket(list(model.layer_states.values()), 3, model.device)
    step = steps.Step(model, [bucket], 4, sampler=(sampler := Sampler({0: 1})))
    with patch.object(step, "_add_rows", wraps=step._add_rows) as add_rows:
        for micro_batch in range(3):
            step.forward(range(1), micro_batch)
            step.backward(range(1), micro_batch)
    recording, checksum = sampler.recordings[0, 1], bucket.added_checksum() % 2**64
    assert checksum == bucket.summed_checksum(bucket.elements, bucket.elements, 0) != 0
    return [
        bucket.elements.tolist(),
        bucket.local_amaxes(),
        recording.results,
        recording.roundings,
    ], add_rows.call_count


@pytest.mark.parametrize("has_kernel", [True, False])
@pytest.mark.parametrize(
    ("forward", "options", "as_rows"),
    [
        (plain, {}, 3),
        (plain, {"padding_idx": 4}, 3),
        (plain, {"padding_idx": 5}, 3),
        (plain, {"scale_grad_by_freq": True}, 3),
        (plain, {"dtype": torch.bfloat16}, 3),
        (plain, {"dtype": torch.float64}, 3),
        (lambda layer, tokens: layer.table(tokens.T.int()), {}, 3),
        (plain, {"sparse": True}, 0),
        (hooked, {}, 0),
        (lambda layer, tokens: layer.table(tokens) + layer.table(tokens + 1), {}, 0),
        (lambda layer, tokens: checkpoint(layer.table, tokens, use_reentrant=False), {}, 0),
    ],
)
def test_rows_give_the_bits_of_the_dense_gradient(
    forward: Forward, options: dict[str, Any], as_rows: int, has_kernel: bool, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(fused, "kernel", fused.kernel if has_kernel else None)
    dense, count = results(forward, options)
    assert count == 0
    monkeypatch.setattr(steps, "_LARGE_TABLE", 0)
    assert results(forward, options) == (dense, as_rows)
