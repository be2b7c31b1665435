"""Labels must be shifted for a loss that calls no `cross_entropy` too, and an adapter may pass over blocks."""

from contextlib import nullcontext
from typing import Any

import pytest
import torch
from torch import Tensor

from tests.integrations.tiny_models import job_of, tiny_config
from tests.support.inprocess import probe
from unbroken.errors import Refused
from unbroken.huggingface import CausalLM

ROWS = torch.randint(3, 60, (16, 13), generator=torch.Generator().manual_seed(0))


def by_nll(logits: Tensor, target: Tensor) -> tuple[Tensor, int]:
    scores = logits.log_softmax(-1).flatten(0, 1)
    return torch.nn.functional.nll_loss(scores, target.flatten(), reduction="sum"), target.numel()


def by_gather(logits: Tensor, target: Tensor) -> tuple[Tensor, int]:
    return (logits.logsumexp(-1, keepdim=True) - logits.gather(-1, target[..., None])).sum(), target.numel()


@pytest.mark.parametrize("loss", [by_nll, by_gather])
@pytest.mark.parametrize("shifted_by", ["nothing", "the data", "the loss"])
def test_unshifted_labels_are_refused(loss: Any, shifted_by: str) -> None:
    def shifting(logits: Tensor, labels: Tensor) -> Any:
        return loss(logits[:, :-1], labels[:, 1:])

    dataset = [(row[:-1], (row[1:] if shifted_by == "the data" else row[:-1]).clone()) for row in ROWS]
    model = CausalLM(tiny_config("llama", depth=1))
    with pytest.raises(Refused, match="learn to copy") if shifted_by == "nothing" else nullcontext():
        probe(job_of(model, dataset=dataset, loss=shifting if shifted_by == "the loss" else loss))


def test_a_block_may_have_a_saved_module_and_no_target() -> None:
    lora = pytest.importorskip("peft").LoraConfig(layers_to_transform=[1], modules_to_save=["input_layernorm"])
    layers = [build() for build in CausalLM(tiny_config("llama", depth=2), lora).layers]
    assert [sum(weight.requires_grad for weight in layer.parameters()) for layer in layers] == [0, 1, 5, 0]
