"""The three kinds of layer of a transformers model. Each holds some of the model's modules, and a shell of the rest.

`_Passed` goes from each layer to the next. For most models and a plain tensor of tokens, it is only the hidden states.
"""

from collections.abc import Iterator, Mapping, Sequence
from contextlib import AbstractContextManager, nullcontext
from dataclasses import dataclass, field
from functools import partial
from itertools import chain, islice, repeat
from typing import Any

import torch
from torch import Tensor, nn

from unbroken.cutting.shell import hold, place
from unbroken.device.interface import default_device
from unbroken.errors import Refused
from unbroken.integrations.huggingface.mask_branches import MaskBranches
from unbroken.integrations.huggingface.outline import Outline
from unbroken.integrations.huggingface.stubs import Arguments, Shell, cannot_split
from unbroken.integrations.huggingface.transformers_private import collecting_router_logits
from unbroken.numerics.execution import CompiledCall
from unbroken.numerics.state import read_json, write_json
from unbroken.preflight.model_library import LibraryModel

_INPUTS = ("input_ids", "attention_mask", "position_ids")
BOUNDARIES = ("cu_seq_lens_q", "cu_seq_lens_k", "max_length_q", "max_length_k", "seq_idx")
"""Of packed documents, as TRL's collators give them. Only some kinds of block read them."""
_FOR_THE_LOSS = ("completion_mask", "assistant_masks", "ref_chosen_logps", "ref_rejected_logps")


@dataclass
class _Passed:
    outputs: Sequence[Tensor | None]
    """Of the block before, as far as they are needed. The first are the hidden states."""
    inputs: dict[str, Any]
    """The model's own. Empty if they are only tokens, which later layers do not need."""
    router_logits: Tensor | None = None
    """Those of all blocks so far, stacked."""
    early: Sequence[Tensor | None] = ()
    """See `Outline.early`. None once no block needs it."""
    shared: Mapping[str, Any] = field(default_factory=dict)
    """See `Outline.shared`."""
    branches: Tensor | None = None
    """On a GPU, with `inputs`: the first layer's answers for `MaskBranches`, in the host's memory."""

    def pack(self, outline: Outline) -> Any:
        """As a tuple with None for what is absent, but none at the end, or as one tensor."""
        hidden, *others = self.outputs
        others += [None] * (outline.passed_outputs - len(self.outputs))
        items = [hidden, *map(self.inputs.get, _INPUTS), self.router_logits, *self.early, *others]
        if default_device().runs_ahead:
            items.insert(1, self.branches)
        boundaries = {name: torch.as_tensor(self.inputs[name]) for name in BOUNDARIES if name in self.inputs}
        if named := {**self.shared, **boundaries}:
            tuples = {key: value if isinstance(value, tuple) else (value,) for key, value in named.items()}
            sizes = [(key, len(value) if isinstance(value, tuple) else None) for key, value in named.items()]
            items += [write_json(sizes), *chain.from_iterable(tuples.values())]
        while items[-1] is None:
            items.pop()
        return tuple(items) if len(items) > 1 else hidden

    @classmethod
    def unpack(cls, packed: Sequence[Any], outline: Outline) -> "_Passed":
        items: Iterator[Any] = chain(packed, repeat(None))
        hidden, branches = next(items), next(items) if default_device().runs_ahead else None
        inputs: dict[str, Any] = {name: tensor for name in _INPUTS if (tensor := next(items)) is not None}
        router_logits, early = next(items), tuple(islice(items, len(outline.early)))
        outputs = (hidden, *islice(items, outline.passed_outputs - 1))
        sizes = [] if (header := next(items)) is None else read_json(header)
        shared = {key: next(items) if size is None else tuple(islice(items, size)) for key, size in sizes}
        for name in (name for name in BOUNDARIES if name in shared):
            value: Any = shared.pop(name)
            inputs[name] = value if value.ndim else int(value)
        return cls(outputs, inputs, router_logits, early, shared, branches)


class _Layer(nn.Module):
    compiled_call: CompiledCall | None = None
    """Set for `Job.compile`. Only the blocks use it, since a shell cannot be one graph."""

    def __init__(self, shell: Shell, outline: Outline, paths: Mapping[str, str]) -> None:
        """`paths` maps the name of each of this layer's attributes to the path of a part of the model."""
        super().__init__()
        self._shell, self._outline = shell, outline
        self._branches: dict[object, list[bool]] = {}
        """By shape, for batches of nothing but tokens."""
        self._places = {name: place(shell.model, path) for name, path in paths.items()}
        hold(self, shell.model, paths)

    def _ready_shell(self) -> Shell:
        """A builder may have replaced one of this layer's modules, and `tied` one of its weights."""
        for name, (parent, attribute) in self._places.items():
            if (part := getattr(self, name)) is not getattr(parent, attribute):
                setattr(parent, attribute, part)
        self._shell.train(self.training)
        return self._shell

    def _without_waits(self, answers: list[bool]) -> AbstractContextManager[Any]:
        return MaskBranches(answers) if default_device().runs_ahead else nullcontext()

    def _answers(self, passed: _Passed) -> list[bool]:
        hidden = passed.outputs[0]
        assert hidden is not None
        return self._answers_for(hidden.shape[:2]) if passed.branches is None else read_json(passed.branches)

    def _answers_for(self, shape: torch.Size) -> list[bool]:
        return self._branches.setdefault((shape, self.training), []) if default_device().runs_ahead else []

    def _model_inputs(self, passed: _Passed) -> dict[str, Tensor]:
        hidden = passed.outputs[0]
        assert hidden is not None
        return passed.inputs or {"input_ids": torch.full(hidden.shape[:2], self._outline.filler, device=hidden.device)}


class Embed(_Layer):
    """All that the model computes before its first block."""

    def __init__(self, shell: Shell, outline: Outline, paths: Mapping[str, str], model: LibraryModel) -> None:
        super().__init__(shell, outline, paths)
        self.library_model = model
        self._packing_refusal = ""

    def forbid_packing(self, refusal: str) -> None:
        self._packing_refusal = refusal

    def forward(self, batch: Tensor | Mapping[str, Tensor]) -> Any:
        inputs, outline = model_inputs(batch), self._outline
        if self._packing_refusal and is_packed(inputs):
            raise Refused(self._packing_refusal)
        needed = inputs if outline.passes_tokens or len(inputs) > 1 else {}
        last = max((max(uses) for uses in outline.early), default=0)
        arguments, branches = self._arguments_up_to(last, inputs, depends_on_shape=not (needed or outline.early))
        early = [arguments[max(uses)][uses[max(uses)]] for uses in outline.early]
        return _Passed([arguments[0].hidden], needed, early=early, branches=branches if needed else None).pack(outline)

    @torch.compiler.disable  # type: ignore[untyped-decorator]
    def _arguments_up_to(
        self, block: int, inputs: dict[str, Tensor], depends_on_shape: bool
    ) -> tuple[list[Arguments], Tensor | None]:
        answers = self._answers_for(inputs["input_ids"].shape) if depends_on_shape else []
        with self._without_waits(answers):
            arguments = self._ready_shell().arguments_up_to(block, inputs)
        return arguments, write_json(answers) if default_device().runs_ahead else None


class Block(_Layer):
    def __init__(self, shell: Shell, outline: Outline, paths: Mapping[str, str], index: int, block: nn.Module) -> None:
        super().__init__(shell, outline, paths)
        self.block, self._index = block, index
        self._last_arguments: tuple[object, Arguments] | None = None
        """With the kind of input that they are for, and without the hidden states."""

    def forward(self, *items: Any) -> Any:
        index, outline = self._index, self._outline
        passed = _Passed.unpack(items, outline)
        arguments = self._arguments(passed)
        early = list(zip(passed.early, outline.early, strict=True))
        arguments.update({uses[index]: tensor for tensor, uses in early if index in uses})
        passed.early = [tensor if index < max(uses) else None for tensor, uses in early]
        if outline.shared is not None and outline.shared in arguments:
            arguments[outline.shared].update(passed.shared)
            passed.shared = arguments[outline.shared]
        if outline.passes_router_logits:
            with collecting_router_logits() as collected:
                passed.outputs = self._call_block(arguments)
            if collected:
                earlier = [] if passed.router_logits is None else [passed.router_logits]
                passed.router_logits = torch.cat([*earlier, torch.stack(collected)])
        else:
            passed.outputs = self._call_block(arguments)
        return passed.pack(outline)

    @torch.compiler.disable  # type: ignore[untyped-decorator]
    def _arguments(self, passed: _Passed) -> Arguments:
        """Asking the model takes 0.3 ms, which a small block would notice, so a general answer is kept."""
        hidden = passed.outputs[0]
        assert hidden is not None
        if passed.inputs or not self._outline.depends_on_shape:
            with self._without_waits(self._answers(passed)):
                return self._ready_shell().arguments(self._index, self._model_inputs(passed), passed.outputs)
        modes = self.training, torch.is_inference_mode_enabled(), torch.is_autocast_enabled(hidden.device.type)
        kind = hidden.shape, hidden.dtype, hidden.device, modes
        if self._last_arguments is None or self._last_arguments[0] != kind:
            with torch.no_grad(), self._without_waits(self._answers(passed)):
                arguments = self._ready_shell().arguments(self._index, self._model_inputs(passed), passed.outputs)
            arguments[arguments.hidden_key] = None
            self._last_arguments = kind, arguments
        arguments = Arguments(self._last_arguments[1])
        arguments[arguments.hidden_key] = hidden
        return arguments

    def _call_block(self, arguments: Arguments) -> tuple[Any, ...]:
        """The outputs that the next layer needs."""
        given = (value for key, value in arguments.items() if key != self._outline.shared)
        containers = [value for value in given if isinstance(value, Mapping | list)]
        sizes = list(map(len, containers))
        output = arguments.pass_to(partial(self.compiled_call, self.block) if self.compiled_call else self.block)
        if sizes != list(map(len, containers)):
            raise cannot_split(self._shell.model, f"its block {self._index} leaves values for later blocks")
        if isinstance(output, Tensor) == bool(self._outline.width):
            raise cannot_split(self._shell.model, "its blocks return different kinds of output")
        return (output,) if isinstance(output, Tensor) else tuple(output[: self._outline.passed_outputs])


class Head(_Layer):
    """All that the model computes after its last block. Returns the logits, and any term that it adds to its loss."""

    def forward(self, *items: Any) -> Any:
        passed = _Passed.unpack(items, self._outline)
        outputs = self._outputs(passed)
        return (outputs.logits, outputs.loss) if self._outline.adds_loss else outputs.logits

    @torch.compiler.disable  # type: ignore[untyped-decorator]
    def _outputs(self, passed: _Passed) -> Any:
        inputs, shell = self._model_inputs(passed), self._ready_shell()
        with self._without_waits(self._answers(passed)):
            if not self._outline.adds_loss:
                return shell.outputs(inputs, passed.outputs)
            # The shell's `loss_function` is `no_loss`, so any labels will do.
            return shell.outputs(inputs | {"labels": inputs["input_ids"]}, passed.outputs, passed.router_logits)


def is_packed(inputs: Mapping[str, Any]) -> bool:
    """Whether a row has a second document, by any of the marks that a collator gives."""
    if "attention_mask" in inputs:
        return False
    restarts = "position_ids" in inputs and (inputs["position_ids"].diff() <= 0).any()
    counts_up = "seq_idx" in inputs and inputs["seq_idx"].diff().any()
    return bool(restarts or counts_up or len(inputs.get("cu_seq_lens_q", ())) > len(inputs["input_ids"]) + 1)


def model_inputs(batch: Any) -> dict[str, Tensor]:
    """The first layer's input, as keyword arguments of the model."""
    inputs = {k: v for k, v in batch.items() if v is not None} if isinstance(batch, Mapping) else {"input_ids": batch}
    inputs = {name: value for name, value in inputs.items() if name not in _FOR_THE_LOSS}
    if "input_ids" not in inputs or not inputs.keys() <= {*_INPUTS, *BOUNDARIES}:
        raise Refused(
            "CausalLM takes a tensor of tokens, or a mapping with input_ids and any of attention_mask and "
            f"position_ids, or a batch of TRL's for SFT or DPO. This batch has {', '.join(map(str, inputs))}. "
            "Leave the rest out in `collate`."
        )
    for name, value in inputs.items():
        if name in _INPUTS and (not isinstance(value, Tensor) or value.ndim < 2):
            raise Refused(
                f"CausalLM needs {name} as a tensor with one row for each example. Return tensors from the data set, "
                "or pass one of transformers' collators as `collate`."
            )
    return inputs
