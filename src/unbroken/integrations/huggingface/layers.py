"""The three kinds of layer of a transformers model. Each holds some of the model's modules, and a shell of the rest.

Between two layers pass `(hidden states, tokens, attention_mask, position_ids, router logits, other outputs...)`, with
None for what is not needed, and without the Nones at the end. For most models and plain tokens, that is one tensor.
"""

from collections.abc import Mapping
from typing import Any, NamedTuple

import torch
from torch import Tensor, nn

from unbroken.errors import Refused
from unbroken.integrations.huggingface.outline import Outline
from unbroken.integrations.huggingface.shell import Arguments, Shell, cannot_split, place
from unbroken.integrations.huggingface.transformers_private import collecting_router_logits
from unbroken.preflight.model_library import LibraryModel

_INPUTS = ("input_ids", "attention_mask", "position_ids")


class _Passed(NamedTuple):
    hidden: Tensor
    tokens: Tensor | None = None
    attention_mask: Tensor | None = None
    position_ids: Tensor | None = None
    router_logits: Tensor | None = None
    """Those of all blocks so far, stacked."""

    def with_others(self, *others: Tensor | None) -> Any:
        items = [*self, *others]
        while items[-1] is None:
            items.pop()
        return tuple(items) if len(items) > 1 else self.hidden


class _Layer(nn.Module):
    def __init__(self, shell: Shell, outline: Outline, paths: Mapping[str, str]) -> None:
        """`paths` maps the name of each of this layer's attributes to the path of a part of the model."""
        super().__init__()
        self._shell, self._outline = shell, outline
        self._places = {name: place(shell.model, path) for name, path in paths.items()}
        for name, (parent, attribute) in self._places.items():
            part = getattr(parent, attribute)
            if isinstance(part, nn.Module | nn.Parameter):
                setattr(self, name, part)
            else:
                self.register_buffer(name, part)

    def _ready_shell(self) -> Shell:
        """A builder may have replaced one of this layer's modules, and `tied` one of its weights."""
        for name, (parent, attribute) in self._places.items():
            if (part := getattr(self, name)) is not getattr(parent, attribute):
                setattr(parent, attribute, part)
        self._shell.train(self.training)
        return self._shell

    def _receive(self, items: tuple[Any, ...]) -> tuple[_Passed, dict[str, Tensor], tuple[Tensor | None, ...]]:
        """Splits a layer's arguments. Also returns the model's inputs, and the outputs of the block before."""
        passed, others = _Passed(*items[: len(_Passed._fields)]), items[len(_Passed._fields) :]
        tokens = passed.tokens
        if tokens is None:
            tokens = torch.full(passed.hidden.shape[:2], self._outline.filler, device=passed.hidden.device)
        inputs = zip(_INPUTS, (tokens, passed.attention_mask, passed.position_ids), strict=True)
        return passed, {name: tensor for name, tensor in inputs if tensor is not None}, (passed.hidden, *others)


class Embed(_Layer):
    """All that the model computes before its first block."""

    def __init__(self, shell: Shell, outline: Outline, paths: Mapping[str, str], model: LibraryModel) -> None:
        super().__init__(shell, outline, paths)
        self.library_model = model

    def forward(self, batch: Tensor | Mapping[str, Tensor]) -> Any:
        inputs = model_inputs(batch)
        hidden = self._ready_shell().arguments(0, inputs).hidden
        tokens = inputs["input_ids"] if self._outline.passes_tokens or len(inputs) > 1 else None
        return _Passed(hidden, tokens, inputs.get("attention_mask"), inputs.get("position_ids")).with_others()


class Block(_Layer):
    def __init__(self, shell: Shell, outline: Outline, paths: Mapping[str, str], index: int, block: nn.Module) -> None:
        super().__init__(shell, outline, paths)
        self.block = block
        self._index = (index,)  # The preflight compares layers' numbers, and would probe each block in full.

    def forward(self, *items: Any) -> Any:
        passed, inputs, previous = self._receive(items)
        arguments = self._ready_shell().arguments(self._index[0], inputs, previous)
        if self._outline.passes_router_logits:
            with collecting_router_logits() as collected:
                hidden, *others = self._call_block(arguments)
            earlier = [] if passed.router_logits is None else [passed.router_logits]
            if collected:
                passed = passed._replace(router_logits=torch.cat([*earlier, torch.stack(collected)]))
        else:
            hidden, *others = self._call_block(arguments)
        return passed._replace(hidden=hidden).with_others(*others)

    def _call_block(self, arguments: Arguments) -> tuple[Any, ...]:
        """The outputs that the next layer needs."""
        containers = [
            one for one in (*arguments.positional, *arguments.named.values()) if isinstance(one, Mapping | list)
        ]
        sizes = list(map(len, containers))
        output = self.block(*arguments.positional, **arguments.named)
        if sizes != list(map(len, containers)):
            raise cannot_split(self._shell.model, f"its block {self._index[0]} leaves values for later blocks")
        if isinstance(output, Tensor) == bool(self._outline.width):
            raise cannot_split(self._shell.model, "its blocks return different kinds of output")
        if isinstance(output, Tensor):
            return (output,)
        return tuple(output[: self._outline.width if self._outline.passes_whole_output else 1])


class Head(_Layer):
    """All that the model computes after its last block. Returns the logits, and any term that it adds to its loss."""

    def forward(self, *items: Any) -> Any:
        passed, inputs, previous = self._receive(items)
        if not self._outline.adds_loss:
            return self._ready_shell().outputs(inputs, previous).logits
        # The shell's `loss_function` is `no_loss`, so any labels will do.
        outputs = self._ready_shell().outputs(inputs | {"labels": inputs["input_ids"]}, previous, passed.router_logits)
        return outputs.logits, outputs.loss


def model_inputs(batch: Any) -> dict[str, Tensor]:
    """The first layer's input, as keyword arguments of the model."""
    inputs = {k: v for k, v in batch.items() if v is not None} if isinstance(batch, Mapping) else {"input_ids": batch}
    if "input_ids" not in inputs or not inputs.keys() <= set(_INPUTS):
        raise Refused(
            "CausalLM takes a tensor of tokens, or a mapping with input_ids and any of attention_mask and "
            f"position_ids. This batch has {', '.join(map(str, inputs))}. Leave the rest out in `collate`."
        )
    for name, value in inputs.items():
        if not isinstance(value, Tensor) or value.ndim < 2:
            raise Refused(
                f"CausalLM needs {name} as a tensor with one row for each example. Return tensors from the data set, "
                "or pass one of transformers' collators as `collate`."
            )
    return inputs
