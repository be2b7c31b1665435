"""Answers for the other layers while a transformers model's own `forward` runs for one: see cutting/shell.py.

A shell is a copy of the model whose blocks are stubs, and whose other weights take no memory and hold NaN, unless the
layer owns them. To get the arguments of block k, the shell runs `forward` from the start: the model makes its own masks
and positions, the stub of block k - 1 returns what that block really computed, and the stub of block k ends the call.
So a result that needs anything else from another layer is NaN. outline.py looks for that before training.

It needs no log, unlike a job's `model`. So the layers exist before any batch, and mostly pass on only hidden states.
"""

import copy
import math
from collections.abc import Callable, Collection, Iterator, Mapping, Sequence
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field
from functools import partial
from typing import Any

import torch
from torch import Tensor, nn
from transformers import PreTrainedModel

from unbroken.cutting.shell import Reached, ancestors, place, run_forward, stand_in
from unbroken.errors import Refused
from unbroken.integrations.huggingface.transformers_private import collected_router_logits, initializer


def cannot_split(model: Any, reason: str) -> Refused:
    return Refused(
        f"{type(model).__name__} cannot be split into layers that compute what transformers computes: {reason}. "
        "Write its layers yourself, as docs/your-model.md shows."
    )


Key = int | str
"""The position or the name of an argument."""


class Arguments(dict[Key, Any]):
    """What a model passes to one of its blocks."""

    @classmethod
    def of(cls, positional: Sequence[Any], named: Mapping[str, Any]) -> "Arguments":
        return cls([*enumerate(positional), *named.items()])

    @property
    def hidden_key(self) -> Key:
        return 0 if 0 in self else "hidden_states"

    @property
    def hidden(self) -> Any:
        return self[self.hidden_key]

    def pass_to(self, block: Callable[..., Any]) -> Any:
        positional = [value for key, value in self.items() if isinstance(key, int)]
        return block(*positional, **{key: value for key, value in self.items() if isinstance(key, str)})


@dataclass
class _Call:
    stop: int
    """The block at which the call ends. The number of blocks, for a call that goes on to the logits."""
    previous: Sequence[Tensor | None]
    """The outputs of the block before `stop`."""
    router_logits: Tensor | None
    arguments: list[Arguments] = field(default_factory=list)
    """Those of the blocks that were called so far."""


class Shell:
    """`model` comes from `hollow_copy`. Its blocks return a tuple of `width` items, or a tensor if that is 0."""

    def __init__(self, model: Any, blocks: str, width: int, owned: Collection[str]) -> None:
        """`owned` has the paths of the `parts` that keep their weights."""
        self.model, self._width = model, width
        self._call: _Call | None = None
        stubs = model.get_submodule(blocks)
        for index, block in enumerate(stubs):
            stubs[index] = _stub(block)
        self.stubs = {str(index): stub for index, stub in enumerate(stubs)}
        model.eval()
        self._ancestors = list(ancestors(model, blocks).values())
        for path in parts(model, blocks):
            if path not in owned:
                self._remove_weights(path)

    def train(self, mode: bool) -> None:
        """Other layers' modules stay in eval mode, so that their dropout draws no random numbers."""
        for module in self._ancestors:
            module.training = mode

    def arguments(self, block: int, inputs: Mapping[str, Any], previous: Sequence[Tensor | None]) -> Arguments:
        """The arguments of a block, given the model's `inputs` and the outputs of the layer before."""
        found = self.arguments_up_to(block, inputs, previous)[block]
        if block == 0:
            found[found.hidden_key] = previous[0]
        return found

    def arguments_up_to(
        self, block: int, inputs: Mapping[str, Any], previous: Sequence[Tensor | None] = ()
    ) -> list[Arguments]:
        """Those of the blocks before too. They are right as far as they do not depend on a block's output."""
        with suppress(Reached):
            self._run(call := _Call(block, previous, None), inputs)
        return call.arguments

    def outputs(
        self, inputs: Mapping[str, Any], previous: Sequence[Tensor | None], router_logits: Tensor | None = None
    ) -> Any:
        """The model's outputs, given those of its last block and the stacked logits of all its routers."""
        return self._run(_Call(len(self.stubs), previous, router_logits), inputs)

    @torch.compiler.disable  # type: ignore[untyped-decorator]
    def _run(self, call: _Call, inputs: Mapping[str, Any]) -> Any:
        self._call = call
        try:
            with _without_idle_window(self.model.config, inputs):
                outputs = run_forward(self.model, self.stubs, self._answer, (), {**inputs, "use_cache": False})
        finally:
            self._call = None
        if len(call.arguments) != len(self.stubs):
            raise cannot_split(self.model, f"it does not call its block {len(call.arguments)}")
        return outputs

    def _answer(self, number: str, positional: Sequence[Any], named: Mapping[str, Any]) -> Any:
        block, call, arguments = int(number), self._call, Arguments.of(positional, named)
        assert call is not None
        if block != len(call.arguments):
            raise cannot_split(self.model, "it does not call each of its blocks once, in order")
        call.arguments.append(arguments)
        if block == call.stop:
            raise Reached
        outputs = call.previous if call.previous and block == call.stop - 1 else (arguments.hidden,)
        if block == call.stop - 1 and call.router_logits is not None:
            collected_router_logits().extend(call.router_logits.unbind())
        return (*outputs, *[None] * (self._width - len(outputs))) if self._width else outputs[0]

    def _remove_weights(self, path: str) -> None:
        parent, name = place(self.model, path)
        part = getattr(parent, name)
        if isinstance(part, Tensor):
            setattr(parent, name, _absent(part))
            return
        for module in part.modules():
            for key, tensor in (*module.named_parameters(recurse=False), *module.named_buffers(recurse=False)):
                if tensor.is_meta:
                    setattr(module, key, _absent(tensor))
            # The real operations would compute at full size, for nothing.
            if type(module) is nn.Embedding:
                module.forward = partial(self._look_up, module)  # type: ignore[method-assign]
            elif isinstance(module, nn.Linear):
                module.forward = partial(_project, module)  # type: ignore[method-assign]

    def _look_up(self, embedding: nn.Embedding, ids: Tensor) -> Tensor:
        value = embedding.weight[0, 0]
        if self._call and self._call.previous:  # The model makes its masks and angles in the type of the embeddings.
            value = value.to(self._call.previous[0])
        return value.expand(*ids.shape, embedding.embedding_dim).contiguous()


def _project(linear: nn.Linear, x: Tensor, *_: Any, **__: Any) -> Tensor:
    return (x.mean(-1, keepdim=True) * linear.weight[0, 0]).expand(*x.shape[:-1], linear.out_features).contiguous()


def _absent(weight: Tensor) -> Tensor:
    tensor = stand_in(weight.shape, weight.dtype)
    return nn.Parameter(tensor, requires_grad=False) if isinstance(weight, nn.Parameter) else tensor


@contextmanager
def _without_idle_window(config: Any, inputs: Mapping[str, Any]) -> Iterator[None]:
    """A sliding window as long as the sequence hides nothing, but transformers would use a slower kernel for it."""
    window = vars(config).get("sliding_window")
    if window != inputs["input_ids"].shape[-1]:
        yield
        return
    config.sliding_window = window + 1
    try:
        yield
    finally:
        config.sliding_window = window


def hollow_copy(skeleton: Any, blocks: str, kept: Collection[int] = ()) -> Any:
    """A copy of a model on the meta device, in which only the `kept` blocks have their modules."""
    configs = [module.config for module in ancestors(skeleton, blocks).values() if isinstance(module, PreTrainedModel)]
    shared = {id(config): config for config in (*configs, getattr(skeleton, "generation_config", None))}
    stubs = {}
    for index, block in enumerate(skeleton.get_submodule(blocks)):
        if index not in kept:
            stubs[id(block)] = stub = _stub(block)
            vars(stub).update(block.named_children())  # Not as its modules, but a model's initializer may look at them.
    return copy.deepcopy(skeleton, shared | stubs)


def _stub(block: nn.Module) -> nn.Module:
    """Has the block's class and plain attributes, by which a model may choose the block's mask."""
    stub = object.__new__(type(block))
    nn.Module.__init__(stub)
    public = {name: value for name, value in vars(block).items() if not name.startswith("_")}
    vars(stub).update({name: value for name, value in public.items() if not isinstance(value, nn.Module)})
    return stub


def parts(model: nn.Module, blocks: str) -> dict[str, nn.Module | Tensor]:
    """By path, all that a model has beside its blocks: the largest modules that hold no block, and loose weights."""
    found: dict[str, nn.Module | Tensor] = {}

    def visit(module: nn.Module, prefix: str) -> None:
        saved = module.state_dict(keep_vars=True)
        found.update({prefix + name: weight for name, weight in saved.items() if "." not in name})
        for name, child in module.named_children():
            if blocks.startswith(f"{prefix}{name}."):
                visit(child, f"{prefix}{name}.")
            elif prefix + name != blocks:
                found[prefix + name] = child

    visit(model, "")
    return found


def make_constants(model: Any, blocks: str) -> None:
    """Computes the buffers that checkpoints leave out, such as rotary frequencies, in a model on the meta device."""
    saved, made = model.state_dict().keys(), []
    for path, module in model.named_modules():
        buffers = dict(module.named_buffers(recurse=False))
        constants = [name for name in buffers if f"{path}.{name}".removeprefix(".") not in saved]
        for name in constants:
            setattr(module, name, _unset(buffers[name]))
        if constants:
            initializer(model, path)(module)
            made += [(module, name) for name in constants]
    initialize_ancestors(model, blocks)
    for module, name in made:
        if getattr(module, name).isnan().any():
            raise cannot_split(model, f"only its constructor computes the buffer {name} of {type(module).__name__}")


def initialize_ancestors(model: Any, blocks: str) -> None:
    """A model's initializer may set values within the modules that it holds."""
    for path, module in reversed(ancestors(model, blocks).items()):
        initializer(model, path)(module)


def _unset(tensor: Tensor) -> Tensor:
    return torch.full_like(tensor, math.nan if tensor.is_floating_point() else 0, device="cpu")
