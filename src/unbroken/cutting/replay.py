"""One layer's pass: runs the model's `forward` from its start, and stops at the first call of a later layer.

The layers before have logged the form of each call's result. Those calls are not made again, but answered from the log,
with the real tensor if it was passed on and otherwise with a stand-in. So `forward` takes the same branches, and
arrives at this layer's first call with all its variables in place. No stand-in may reach a call of this layer.
"""

import json
import random
from collections import Counter
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import ExitStack, suppress
from functools import lru_cache, partial
from typing import Any, NamedTuple

import numpy
import torch
from torch import Tensor, nn

from unbroken.cutting.attributes import Hidden, Unknown
from unbroken.cutting.calls import Anatomy, Call, Observer, names_for, set_state, state_of, whole_of
from unbroken.cutting.outline import Outline
from unbroken.cutting.shell import Reached, cannot_cut, line_in, place
from unbroken.cutting.values import CannotMimic, tensors_in
from unbroken.errors import Refused

INPUT = "input"
MODES = "eval", "train"
OWN_RANDOMNESS = (
    "between its modules it seeds a global generator, or draws from the generator of Python or NumPy, or in a way that "
    "cannot be seen. Only PyTorch's own random operations can be used there"
)
OTHER_WAY = "on a branch that the first micro-batch did not take, it uses"
_FEW_ELEMENTS = 4096
_UNSEEN = "it uses a tensor that an earlier layer has computed outside PyTorch's operations, or left in another object"


Make = Callable[[Call, str, Sequence[Any], Mapping[str, Any]], Any]
"""Makes a call of this layer, given its key and its arguments."""


class Passed(NamedTuple):
    """What a layer gives the next."""

    log: tuple[str, ...]
    """One of the `MODES`, an entry for the model's input, and one for each call so far."""
    values: dict[str, Tensor]


def key_of(layer: int, name: str, counts: Counter[tuple[int, str]]) -> str:
    """Names a call so that most other branches of `forward` leave the name as it is."""
    counts[layer, name] += 1
    return f"{layer}:{name}:{counts[layer, name]}"


def other_generators() -> object:
    """Only a call may move these, since every later layer would repeat any other draw, with a seed of its own."""
    state: Any = numpy.random.get_state(legacy=False)["state"]
    of_numpy = state.get("pos"), numpy.asarray(state.get("key", state.get("state"))).tobytes()
    return random.getstate(), of_numpy, state_of(torch.default_generator)


_parsed = lru_cache(4096)(json.loads)


class AnotherBranch(Exception):
    """An ordinary error of a pass, since a check may try a layer at another step than that of its inputs."""


class Replay(Observer):
    def __init__(
        self,
        anatomy: Anatomy,
        units: Mapping[str, nn.Module],
        weights: Mapping[str, frozenset[str]],
        outline: Outline,
        index: int,
        make: Make,
    ) -> None:
        """`weights` has each unit's parameters."""
        super().__init__(anatomy, units, outline.left)
        self._weights, self._outline, self._index, self._make = weights, outline, index, make
        self._is_last, self._held = index == len(outline.layers) - 1, outline.layers[index].tensors
        self._layer, self._counts = 0, Counter[tuple[int, str]]()
        self._log: list[str] = []
        self._answered = 2
        """How many entries of the log have been used."""
        self._received: Mapping[str, Tensor] = {}
        self._needed: Sequence[Tensor] = ()
        """By the call at which this layer has ended."""
        self._kept: set[str | None] = set()
        self._hidden = Hidden()
        self._generators = other_generators() if index else None
        self._has_begun = False
        """Whether this layer has made a call."""

    def begin(self, args: Sequence[Any], kwargs: Mapping[str, Any]) -> Any:
        """The first layer's pass. Returns a `Passed`, or the model's output if this layer is the last."""
        form = self.values.describe((args, kwargs), names_for(INPUT), ())
        self._log = [MODES[self.anatomy.model.training], json.dumps(form)]
        return self._finish(args, kwargs)

    def go_on(self, passed: Passed) -> Any:
        """A later layer's."""
        self._log, self._received = list(passed.log), passed.values
        return self._finish(*self._mimic(_parsed(self._log[1]), names_for(INPUT), (), "its input has"))

    def _finish(self, args: Sequence[Any], kwargs: Mapping[str, Any]) -> Any:
        with suppress(Reached), ExitStack() as stack:
            stack.callback(self._refuse_misuses)
            stack.callback(self._hidden.show)
            output = self.run_model(args, kwargs)
            if self._answered < len(self._log):
                raise self._takes_another_way()
            self._require(needed := tensors_in(output))
            if self._is_last:
                return output
            self._needed = needed
        layer, values = self._outline.layers[self._index], self.values
        wanted = layer.passes_on if self.anatomy.model.training else layer.passes_on_in_eval
        new = values.by_name.keys() - self._outline.seen
        losses = (name for name in new if _looks_like_a_loss(values.by_name[name]))
        names = wanted.union(map(values.name_of, self._needed), self._kept, losses) - values.absent
        return Passed(tuple(self._log), {name: tensor for name, tensor in values.by_name.items() if name in names})

    def _refuse_misuses(self) -> None:
        for line in self.values.misuses:
            reason = "a tensor of an earlier layer through TorchScript, `vmap`, an attribute or a closure"
            raise cannot_cut(self.anatomy.model, f"{OTHER_WAY} {reason}, and not as an argument", line)

    def on_call(self, call: Call) -> Any:
        weights = self.paths_of(call.operands) & self.anatomy.parameters
        weights |= self._weights[call.name] if call.is_unit else set()
        self._layer = self._outline.layer_of(self._layer, self.block_of(call), weights)
        key = key_of(self._layer, call.name, self._counts)
        if self._answered < len(self._log):
            return self._answer(call, key)
        if self._layer < self._index:
            raise self._takes_another_way()
        if self._layer > self._index:
            if any(self.values.name_of(one) is None and one.grad_fn for one in call.operands):
                raise self._refusal(_UNSEEN)
            self._needed = call.operands
            raise Reached
        if self._generators and not self._has_begun and self._generators != other_generators():
            raise self._refusal(OWN_RANDOMNESS)
        self._require(call.operands, weights)
        self._has_begun = True
        call.begin()
        result = self._make_own(call, key)
        if self._is_last:
            # It sends no log, and a name keeps its tensor alive. But what has no gradient is a call only by its name.
            if self.anatomy.model.training and not (type(result) is Tensor and result.requires_grad):
                call.entry(result, key, self.values, self.anatomy.model)
            return result
        self._log.append(call.entry(result, key, self.values, self.anatomy.model))
        self._answered += 1
        self._keep_left(call)
        return result

    def on_constant(self, operands: Sequence[Tensor]) -> None:
        self._require(operands)

    def keeps_checkpoints(self) -> bool:
        return (self._is_last and self._has_begun) or super().keeps_checkpoints()

    def _answer(self, call: Call, key: str) -> Any:
        name, changed, form, containers, left, *states = _parsed(self._log[self._answered])
        self._answered += 1
        if name != call.name or self._layer >= self._index:
            raise self._takes_another_way()
        for generator, state in zip(call.generators(), states, strict=True):
            set_state(generator, state)
        names, source = names_for(key), f"{name} gives"
        for number in changed:
            self._take_change(whole_of(call.operands[number]), f"{key}/argument {number}")
        result = self._mimic(form, names, call.operands, source)
        arguments = call.mutable_arguments() if containers else []
        for number, contents in containers:
            _refill(arguments[number], self._mimic(contents, names, call.operands, source))
        for path, value in zip(call.left, left, strict=True):
            self._leave(path, value, names_for(f"{key}/{path}"), call.operands)
        self._keep_left(call)
        for path in self._outline.hidden.get(call.name, ()) if call.is_unit else ():
            self._hide(path)
        return result

    def _leave(self, path: str, form: Any, names: Iterator[str], operands: Sequence[Tensor]) -> None:
        try:
            value = self.values.mimic(form, names, operands, self._received.get)
        except CannotMimic:
            self._hide(path)
            return
        module, name = place(self.anatomy.model, path)
        if type(value) in (list, dict) and type(container := vars(module).get(name)) is type(value):
            _refill(container, value)
        else:
            vars(module)[name] = value

    def _keep_left(self, call: Call) -> None:
        """A small tensor in an attribute goes on to the end, in case that only some batches need it there."""
        for path in call.left:
            module, name = place(self.anatomy.model, path)
            tensors = [] if type(value := getattr(module, name, None)) is Unknown else tensors_in(value)
            self._kept.update(self.values.name_of(tensor) for tensor in tensors if tensor.numel() <= _FEW_ELEMENTS)

    def _hide(self, path: str) -> None:
        reason = f"{OTHER_WAY} the attribute {path}, which only another layer has set"
        self._hidden.hide(place(self.anatomy.model, path), Unknown(partial(_refusal, self.anatomy.model, reason)))

    def _make_own(self, call: Call, key: str) -> Any:
        hidden = self._hidden.show()  # The call may add to a container that others have added to.
        result = self._make(call, key, call.args, call.kwargs)
        for at, unknown in hidden.items():
            self._hidden.hide(at, unknown)
        return result

    def _take_change(self, tensor: Tensor, name: str) -> None:
        """For a constant to which an earlier layer has added a value in place."""
        self.values.add(name, tensor)
        if (real := self._received.get(name)) is None:
            self.values.absent.add(name)
        else:
            tensor.copy_(real)

    def _mimic(self, form: Any, names: Any, operands: Sequence[Tensor], source: str) -> Any:
        try:
            return self.values.mimic(form, names, operands, self._received.get)
        except CannotMimic as error:
            raise self._refusal(
                f"{source} an object of type {error}. Only tensors, numbers, texts, and tuples, lists, dictionaries or "
                "dataclasses of those can go from layer to layer"
            ) from None

    def _require(self, operands: Sequence[Tensor], weights: frozenset[str] | set[str] = frozenset()) -> None:
        if any(self.values.name_of(one) in self.values.absent for one in operands):
            raise self._refusal(f"{OTHER_WAY} a tensor that no layer has passed on")
        if missing := (weights | self.paths_of(operands)) - self._held:
            raise self._refusal(f"{OTHER_WAY} {min(missing)}, which another layer holds")

    def _takes_another_way(self) -> AnotherBranch:
        refusal = self._refusal(
            "its `forward` takes another branch than in the layer before. It must decide by its input or by "
            "`current_step()`, and not by what a module or an earlier pass has left behind"
        )
        return AnotherBranch(str(refusal))

    def _refusal(self, reason: str) -> Refused:
        return _refusal(self.anatomy.model, reason)


def _looks_like_a_loss(tensor: Tensor) -> bool:
    return tensor.is_floating_point() and tensor.numel() == 1


def _refusal(model: nn.Module, reason: str) -> Refused:
    return cannot_cut(model, reason, line_in())


def _refill(container: Any, contents: Any) -> None:
    container.clear()
    if isinstance(container, dict):
        container.update(contents)
    else:
        container.extend(contents)
