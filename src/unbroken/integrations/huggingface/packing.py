"""Refuses packed batches for a model in which a document would see those before it.

transformers keeps documents apart in most kinds of attention. A recurrence, a convolution or a model's own mask
ignores the boundaries, and nothing says so. So real layers get a packed row, and must pass no gradient across them.
"""

from collections.abc import Callable, Collection, Iterable, Mapping, Sequence
from typing import Any

import torch
from torch import Tensor, nn

from unbroken.integrations.huggingface.layers import BOUNDARIES
from unbroken.numerics.evaluation import eval_mode

_FIRST, _SECOND = 7, 6
"""The lengths of the two documents. Their sum is a prime, and so tells the dimension of the positions."""
_LEAST_LEAK = 1e-6
"""Of the gradient within the document."""
_ROUNDING = 2e-2


def packing_keys(batches: Iterable[Mapping[str, Any]]) -> set[str]:
    """The inputs by which these batches mark documents."""
    for inputs in batches:
        keys = inputs.keys() & {"position_ids", *BOUNDARIES}
        if keys and "attention_mask" not in inputs:
            return keys
    return set()


def leaking_part(
    keys: Collection[str], tokens: Sequence[int], embed: nn.Module, blocks: Iterable[Callable[[], nn.Module]]
) -> str:
    """Names the first, if any. `blocks` builds the first blocks, one at a time, and `tokens` are ordinary ones."""
    device = next(embed.parameters()).device
    row = [tokens[position % len(tokens)] for position in range(_FIRST + _SECOND)]
    with eval_mode(embed):
        passed = _as_tuple(embed(_packed([row[:_FIRST], row[_FIRST:]], keys, device)))
        alone = _as_tuple(embed(_packed([row[_FIRST:]], keys, device)))[0]
    if _FIRST + _SECOND not in passed[0].shape:  # It has added positions of its own.
        return "its embedding"
    second = _documents(passed[0])[1]
    if (second - alone).abs().max() > _ROUNDING * alone.abs().max():
        return "its embedding"
    for index, build in enumerate(blocks):
        hidden = passed[0].detach().requires_grad_()
        passed = _as_tuple(build().eval().requires_grad_(False)(hidden.clone(), *passed[1:]))
        second = _documents(passed[0])[1]
        weights = torch.arange(second.numel(), device=device).sin().view_as(second).to(second)
        across, within = _documents(torch.autograd.grad(second, hidden, weights)[0].abs())
        if across.max() > _LEAST_LEAK * within.max():
            return f"its block {index}"
        passed = tuple(None if one is None else one.detach() for one in passed)
    return ""


def _packed(documents: Sequence[Sequence[int]], keys: Collection[str], device: torch.device) -> dict[str, Any]:
    """One row, as `DataCollatorWithFlattening` gives it."""
    lengths = torch.tensor([len(document) for document in documents], device=device)
    ends = nn.functional.pad(lengths.cumsum(0), (1, 0)).int()
    numbers = torch.arange(len(documents), device=device).repeat_interleave(lengths)
    marks = {
        "position_ids": (torch.arange(len(numbers), device=device) - ends[numbers])[None],
        "seq_idx": numbers[None].int(),
        "cu_seq_lens_q": ends,
        "cu_seq_lens_k": ends,
        "max_length_q": int(lengths.max()),
        "max_length_k": int(lengths.max()),
    }
    tokens = torch.tensor([[token for document in documents for token in document]], device=device)
    return {"input_ids": tokens} | {key: marks[key] for key in keys}


def _as_tuple(output: Any) -> tuple[Any, ...]:
    return output if isinstance(output, tuple) else (output,)


def _documents(hidden: Tensor) -> Sequence[Tensor]:
    return hidden.tensor_split([_FIRST], list(hidden.shape).index(_FIRST + _SECOND))


def refusal_of(name: str, part: str) -> str:
    return (
        f"{name} cannot train on packed batches: {part} ignores the boundaries, so each document would depend on those "
        "before it. Pad instead, as with `collate=DataCollatorForSeq2Seq(tokenizer)`. If a row is meant as one text, "
        "leave `position_ids` and the boundaries out."
    )
