"""Finds out how a transformers model divides into layers, and refuses it if the layers would compute something else.

A trial runs the model's whole `forward` once on a few tokens, with stubs for the blocks that return random numbers.
That shows which weights each layer needs. Each layer's shell must then give its block the same arguments as the whole
model did, and the head's shell the same logits. The trial has the real configuration, and needs no real weight.
"""

import math
from collections.abc import Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass, replace
from functools import partial
from itertools import product
from typing import Any

import torch
from torch import Tensor, nn
from torch.overrides import TorchFunctionMode

from unbroken.cutting.shell import Answer, ancestors, run_forward
from unbroken.errors import Refused
from unbroken.integrations.huggingface.loss import shifted, token_loss
from unbroken.integrations.huggingface.stubs import (
    Arguments,
    Key,
    Shell,
    cannot_split,
    hollow_copy,
    make_constants,
    parts,
)
from unbroken.integrations.huggingface.transformers_private import is_collecting_router_logits
from unbroken.torch_private import tree_leaves

_ROWS, _LENGTH = 2, 7
"""The size of the trial's batch."""
_WIDEST_OUTPUT = 4
_PLAIN_VALUES = (type(None), bool, int, float, str, torch.dtype, torch.device)


@dataclass(frozen=True)
class Outline:
    """Layer 0 is all before the first block, layer k + 1 ends with block k, and the last layer is the rest."""

    blocks: str
    """The path of the model's list of blocks."""
    parts: Sequence[Sequence[str]]
    """For each layer, the paths of the `parts` that it holds."""
    width: int
    """How many items of a block's output the model reads, or 0 if that is a tensor."""
    filler: int
    """An ordinary token, which stands for the real ones where those do not matter."""
    passes_tokens: bool = False
    """Whether a layer after the first needs the tokens."""
    passed_outputs: int = 1
    """How many of a block's outputs the next layer needs: only the hidden states, or all."""
    early: Sequence[Mapping[int, Key]] = ()
    """The other tensors that the first layer computes for blocks. For each: the blocks that take it, and as what."""
    shared: Key | None = None
    """The argument, if any, that is a dictionary in which blocks leave tensors for later ones."""
    depends_on_shape: bool = False
    """Whether, without a mask or positions, a block's other arguments follow from the hidden states' shape alone."""
    passes_router_logits: bool = False
    adds_loss: bool = False
    """Whether the model adds a term to its cross-entropy, such as a balance loss."""
    has_usual_loss: bool = True
    """Whether the model's loss is, apart from that term, the cross-entropy of each next token."""


def outline(skeleton: Any) -> Outline:
    """`skeleton` is the whole model on the meta device."""
    _refuse_history_and_chance(skeleton)
    blocks, reasons = _find_blocks(skeleton), []
    for width in range(_WIDEST_OUTPUT + 1):  # Only a model's code says what it expects of a block.
        try:
            with torch.no_grad():
                return _Trial(skeleton, blocks, width).outline()
        except Refused:
            raise
        except Exception as error:
            reasons.append(f"{type(error).__name__}: {error}"[:200])
    raise cannot_split(skeleton, f"its `forward` does not run on tokens with stubs for its blocks ({reasons[0]})")


def no_loss(logits: Tensor, *_: Any, **__: Any) -> Tensor:
    """As a model's `loss_function`, leaves in its loss only what it adds to the cross-entropy."""
    return torch.zeros((), device=logits.device)


def _refuse_history_and_chance(skeleton: Any) -> None:
    for module in skeleton.modules():
        if "dynamic" in str(vars(module).get("rope_type")):
            raise Refused(
                "Dynamic RoPE depends on earlier inputs, so it cannot be made exact. Choose another rope_type."
            )
        if vars(module).get("layerdrop"):
            raise Refused("With LayerDrop, the model skips blocks at random. Set its configuration's layerdrop to 0.")


def _find_blocks(skeleton: Any) -> str:
    """The largest list of modules in the decoder, and if possible one with an entry for each hidden layer."""
    depth = getattr(skeleton.config.get_text_config(decoder=True), "num_hidden_layers", None)
    in_decoder = set(skeleton.get_decoder().modules())
    lists = {path: module for path, module in skeleton.named_modules() if isinstance(module, nn.ModuleList)}
    outermost = [path for path in lists if lists.keys().isdisjoint(ancestors(skeleton, path)) and len(lists[path])]
    if not outermost:
        raise cannot_split(skeleton, "it has no list of blocks")

    def rank(path: str) -> tuple[bool, bool, int]:
        return lists[path] in in_decoder, len(lists[path]) == depth, sum(p.numel() for p in lists[path].parameters())

    return str(max(outermost, key=rank))


def _weights(part: nn.Module | Tensor) -> list[Tensor]:
    return [part] if isinstance(part, Tensor) else list(part.state_dict(keep_vars=True).values())


class _Trial(TorchFunctionMode):
    """As a mode, it notes which layer uses which of the model's parts."""

    def __init__(self, skeleton: Any, blocks: str, width: int) -> None:
        super().__init__()
        self._skeleton, self._blocks, self._width = skeleton, blocks, width
        self._model = hollow_copy(skeleton, blocks)
        make_constants(self._model, blocks)
        self._shell = Shell(self._model, blocks, width, owned=())
        self._parts = parts(self._model, blocks)
        self._part_of = {id(weight): path for path, part in self._parts.items() for weight in _weights(part)}
        self._random = torch.Generator().manual_seed(0)
        self._tokens, self._filler = _trial_tokens(skeleton.config.get_text_config(decoder=True))
        self._arguments: list[Arguments] = []
        self._outputs: list[tuple[Tensor, ...]] = []
        self._used: list[set[str]] = [set()]
        """The paths of the parts that each layer has used so far."""
        # The balance loss needs real routers. It comes after the logits, so the trial can do without it.
        self._has_routers = bool(getattr(skeleton.config.get_text_config(decoder=True), "output_router_logits", False))
        self._settings = {"output_router_logits": False} if self._has_routers else {}

    def outline(self) -> Outline:
        self._give_values(self._parts)
        for path, part in self._parts.items():
            if isinstance(part, nn.Module):
                part.register_forward_pre_hook(partial(self._note_call, path))
        if (head := self._model.get_output_embeddings()) is not None:
            head.register_forward_hook(lambda _, __, logits: logits + torch.arange(logits.shape[-1]).sin().to(logits))
        logits = self._run_whole()
        found = Outline(self._blocks, self._parts_by_layer(), self._width, self._filler)
        empty_mappings = [key for key, value in self._arguments[0].items() if isinstance(value, Mapping) and not value]
        found = replace(found, early=self._early_tensors(found), shared=next(iter(empty_mappings), None))
        for passed_outputs, passes_tokens in product(sorted({1, self._width or 1}), (False, True)):
            found = replace(found, passed_outputs=passed_outputs, passes_tokens=passes_tokens)
            if (layer := self._first_different_layer(found, logits)) is None:
                return replace(self._with_loss(found, logits), depends_on_shape=self._depends_on_shape(found))
        needy = "head" if layer == len(self._arguments) else f"block {layer}"
        raise cannot_split(self._skeleton, f"its {needy} needs more than the output of the layer before")

    def __torch_function__(self, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        result = func(*args, **(kwargs or {}))
        if isinstance(result, Tensor | tuple) and not isinstance(result, torch.Size):  # To ask for a dtype is no use.
            used = (self._part_of.get(id(leaf)) for leaf in tree_leaves((args, kwargs)))
            self._used[-1].update(filter(None, used))
        return result

    def _note_call(self, path: str, *_: Any) -> None:
        self._used[-1].add(path)

    def _run_whole(self) -> Tensor:
        with self:
            logits: Tensor = self._run(self._answer, **self._settings).logits
        if len(self._arguments) != len(self._model.get_submodule(self._blocks)):
            raise cannot_split(self._skeleton, "it does not call each of its blocks once, in order")
        if logits.shape[:-1] != self._tokens.shape:
            raise ValueError(f"the logits have shape {list(logits.shape)}")
        return logits

    def _run(self, answer: Answer, **settings: Any) -> Any:
        inputs = {"input_ids": self._tokens, "use_cache": False, **settings}
        return run_forward(self._model, self._shell.stubs, answer, (), inputs)

    def _answer(self, _: str, positional: Sequence[Any], named: Mapping[str, Any]) -> Any:
        hidden = (arguments := Arguments.of(positional, named)).hidden
        if self._arguments and hidden.shape != self._arguments[0].hidden.shape:
            raise ValueError("the hidden states change their shape")
        self._arguments.append(arguments)
        outputs = (torch.rand(hidden.shape, generator=self._random).to(hidden) for _ in range(self._width or 1))
        self._outputs.append(tuple(outputs))
        self._used.append(set())
        return self._outputs[-1] if self._width else self._outputs[-1][0]

    def _parts_by_layer(self) -> list[list[str]]:
        """Weights that no layer uses, such as a vision tower's, stay with the first. All layers have the constants."""
        first, *later = self._used
        constants = {
            path
            for path, part in self._parts.items()
            if isinstance(part, nn.Module) and not _weights(part) and list(part.buffers())
        }
        unused = {path for path, part in self._parts.items() if _weights(part)}.difference(*self._used)
        by_layer = [first | unused, set(), *later]
        return [[path for path in self._parts if path in used | constants] for used in by_layer]

    def _give_values(self, paths: Any) -> None:
        """Sets these parts' weights to 1, and all others to NaN."""
        for path, part in self._parts.items():
            for weight in _weights(part):
                if weight.is_floating_point():
                    weight.as_strided((), ()).fill_(1 if path in paths else math.nan)

    def _early_tensors(self, found: Outline) -> list[dict[int, Key]]:
        """Finds the arguments that depend on the first layer's weights, and on no block's output."""
        inputs, last = {"input_ids": self._tokens} | self._settings, len(self._arguments) - 1
        self._give_values(found.parts[0])
        with_weights = self._shell.arguments_up_to(last, inputs)
        uses: dict[int, dict[int, Key]] = {}
        early = [
            (block, key, value)
            for block, arguments in enumerate(with_weights)
            for key, value in arguments.items()
            if isinstance(value, Tensor) and key != arguments.hidden_key
            if _is_same(value, self._arguments[block].get(key))
        ]
        self._give_values(())
        without_weights = self._shell.arguments_up_to(last, inputs)
        for block, key, value in early:
            if not _is_same(value, without_weights[block].get(key)):
                uses.setdefault(id(value), {})[block] = key
        return list(uses.values())

    def _first_different_layer(self, found: Outline, logits: Tensor) -> int | None:
        """The first block, or the head as the next, that would not get what it got in the whole model's trial."""
        received = [(self._arguments[0].hidden,), *self._outputs]
        for block, outputs in enumerate(received):
            if block == 0 or found.parts[block + 1] != found.parts[block]:
                self._give_values(found.parts[block + 1])
            previous = outputs[: found.passed_outputs]
            tokens = self._tokens if found.passes_tokens else torch.full(outputs[0].shape[:2], found.filler)
            inputs, is_same = {"input_ids": tokens} | self._settings, False
            with suppress(Exception):  # As when it computes with an output that is not passed.
                if block == len(self._arguments):
                    is_same = _is_same(self._shell.outputs(inputs, previous).logits, logits)
                else:
                    arguments = self._shell.arguments(block, inputs, previous)
                    passed = {uses[block]: self._arguments[block][uses[block]] for uses in found.early if block in uses}
                    is_same = _is_same(arguments | passed, self._arguments[block])
            if not is_same:
                return block
        return None

    def _depends_on_shape(self, found: Outline) -> bool:
        """In training, the model must draw no random number, and only hand each block's output to the next."""
        if found.passes_tokens or found.passed_outputs > 1 or found.early or found.shared is not None:
            return False
        inputs, generator = {"input_ids": self._tokens} | self._settings, torch.get_rng_state()
        self._give_values(())
        self._shell.train(True)
        try:  # All hidden states are NaN here, since each stub returns its input.
            found_arguments = self._shell.arguments_up_to(len(self._arguments) - 1, inputs)
        finally:
            self._shell.train(False)
        hidden = found_arguments[0].hidden
        for arguments, expected in zip(found_arguments, self._arguments, strict=True):
            if arguments.hidden is not hidden or any(isinstance(value, Mapping | list) for value in arguments.values()):
                return False
            if not _is_same(arguments | {arguments.hidden_key: expected.hidden}, expected):
                return False
        return torch.equal(generator, torch.get_rng_state())

    def _with_loss(self, found: Outline, logits: Tensor) -> Outline:
        """Compares the model's own loss with the cross-entropy of each next token."""
        inputs = {"input_ids": self._tokens, "labels": self._tokens} | self._settings
        total, count = token_loss(logits, shifted(self._tokens))
        added, is_usual = math.nan, False
        self._model.loss_type = getattr(self._model, "loss_type", None) or "ForCausalLM"  # Avoids a warning.
        with suppress(Exception):
            own = float(self._shell.outputs(inputs, self._outputs[-1]).loss)
            self._model.loss_function = no_loss
            added = float(self._shell.outputs(inputs, self._outputs[-1]).loss)
            # A model that computes the cross-entropy itself ignores `loss_function`.
            is_usual = math.isclose(own - (added if added != own else 0), total / count, rel_tol=1e-5)
            if added == own:
                added = math.nan
        if self._has_routers and (math.isnan(added) or not self._collects_router_logits()):
            raise cannot_split(self._skeleton, "it computes its balance loss in a way of its own")
        adds_loss = self._has_routers or (is_usual and abs(added) > 0)
        return replace(found, passes_router_logits=self._has_routers, adds_loss=adds_loss, has_usual_loss=is_usual)

    def _collects_router_logits(self) -> bool:
        answers: list[bool] = []

        def answer(*_: Any) -> None:
            answers.append(is_collecting_router_logits())

        with suppress(Exception):  # Only the first call matters.
            self._run(answer)
        return any(answers)


def _special_tokens(config: Any) -> list[int]:
    named = (getattr(config, f"{kind}_token_id", None) for kind in ("pad", "eos", "bos"))
    return [token for token in tree_leaves(list(named)) if token is not None and 0 <= token < config.vocab_size]


def ordinary_tokens(config: Any) -> list[int]:
    """A few on which the model does not act."""
    special = _special_tokens(config)
    return [token for token in range(min(config.vocab_size, 4 * _LENGTH)) if token not in special] or [0]


def _trial_tokens(config: Any) -> tuple[Tensor, int]:
    """A batch that has the special tokens, since a model may act on those, and a token that is not special."""
    special, ordinary = _special_tokens(config), ordinary_tokens(config)
    tokens = torch.tensor([ordinary[i % len(ordinary)] for i in range(_ROWS * _LENGTH)]).view(_ROWS, _LENGTH)
    inner = special[: _LENGTH - 2]  # At the ends, padding without a mask would get a warning.
    tokens[0, 1 : 1 + len(inner)] = torch.tensor(inner)
    return tokens, ordinary[0]


def _is_same(one: Any, other: Any) -> bool:
    """False for any object through which blocks could talk to each other, such as a cache."""
    if isinstance(one, Tensor) and isinstance(other, Tensor):
        return one.dtype == other.dtype and torch.equal(one, other)
    if isinstance(one, Mapping) and isinstance(other, Mapping):
        return one.keys() == other.keys() and all(_is_same(one[key], other[key]) for key in one)
    if isinstance(one, tuple | list) and isinstance(other, tuple | list):
        return len(one) == len(other) and all(map(_is_same, one, other))
    return isinstance(one, _PLAIN_VALUES) and type(one) is type(other) and one == other
