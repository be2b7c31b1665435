"""Every use of transformers' private API."""

from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager
from types import SimpleNamespace
from typing import Any

import torch
from torch import Tensor, nn
from transformers import PreTrainedModel
from transformers.core_model_loading import build_glob_alternation
from transformers.utils import output_capturing

_ROUTER_LOGITS = "router_logits"


def initializer(model: Any, path: str) -> Callable[[nn.Module], None]:
    """The function that gives a module at `path` its first values: that of the innermost model around it."""
    names = path.split(".") if path else []
    around = (model.get_submodule(".".join(names[:depth])) for depth in range(len(names), -1, -1))
    initialize: Callable[[nn.Module], None] = next(m for m in around if isinstance(m, PreTrainedModel))._init_weights
    return initialize


def resize_on_meta(skeleton: Any, tokens: int) -> None:
    skeleton._init_weights = lambda module: None  # There are no values to set, and xLSTM's would raise.
    with torch.device("meta"):
        skeleton.resize_token_embeddings(tokens, mean_resizing=False)


def is_collecting_router_logits() -> bool:
    """Whether the model whose `forward` is running collects its routers' logits with transformers' hooks."""
    return _ROUTER_LOGITS in (output_capturing._active_collector.get() or ())


def collected_router_logits() -> list[Tensor]:
    """The list from which the model whose `forward` is running will compute its balance loss."""
    collected: list[Tensor] = output_capturing._active_collector.get()[_ROUTER_LOGITS]
    return collected


def hook_routers(model: Any) -> None:
    output_capturing.maybe_install_capturing_hooks(model)


@contextmanager
def collecting_router_logits() -> Iterator[list[Tensor]]:
    """Yields a list that gets the logits of each router that runs, after `hook_routers`."""
    collected: list[Tensor] = []
    token = output_capturing._active_collector.set({_ROUTER_LOGITS: collected})
    try:
        yield collected
    finally:
        output_capturing._active_collector.reset(token)


def asks_for_eager_attention(config: Any) -> bool:
    return bool(config._attn_implementation == "eager")


def not_ignored(model: Any, names: Iterable[str]) -> set[str]:
    """Of the names of tensors that the model has no place for, those that `from_pretrained` would report."""
    report = SimpleNamespace(missing_keys=set(), unexpected_keys=set(names))
    model._adjust_missing_and_unexpected_keys(report)
    return set(report.unexpected_keys)


def stays_float32(model: Any, name: str, dtype: torch.dtype) -> bool:
    """Whether `from_pretrained` loads this weight as float32 when it is asked for `dtype`."""
    patterns = list(model._get_dtype_plan(dtype))
    return bool(patterns and build_glob_alternation(patterns)[0].search(name))
