"""Tries one layer by itself: measures it, hashes what it computes, and refuses what cannot be made exact."""

import gc
import re
import time
import weakref
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import dataclass
from functools import partial
from types import FunctionType

import msgspec
import torch
from torch import Tensor, nn
from torch.nn.modules.batchnorm import _NormBase

from unbroken.errors import JobFailed, Refused
from unbroken.exact import grid
from unbroken.exact.batches import data_order
from unbroken.exact.calls import seed_everything
from unbroken.exact.digests import combine, digest
from unbroken.exact.facts import Cost, LayerFacts
from unbroken.exact.model import Model, tie_names
from unbroken.exact.optimizers import check_optimizer, describe_optimizer
from unbroken.exact.parts import Part
from unbroken.exact.state import EXTRA
from unbroken.exact.step import Step
from unbroken.exact.summation import Bucket
from unbroken.exact.tensors import Tensors, dense, tensor_digest
from unbroken.exact.verdict import Verdict

_LONG_PASS = 0.05
"""Seconds beyond which two passes are enough to time a layer."""
_NO_DERIVATIVE = re.compile(r"derivative for .* is not implemented|NotImplementedError")

_INSTANT = 1e-6
_EXAMINED = 3
"""Layers of one make that are timed and tested for exactness. The rest are only hashed."""

Samples = tuple[Tensors, Tensors]
"""What passes between two layers for the first two micro-batches of step 1."""


class Probe(msgspec.Struct, frozen=True):
    facts: LayerFacts
    weights: dict[str, str]
    """The form of each, in words. A tied weight goes by the name of its part."""
    optimizer: str
    digest: str
    ties: dict[str, Cost]
    aliases: dict[str, str]
    make: str
    """The same for layers with one builder, and the same forms of inputs, weights and optimizer."""


@dataclass(frozen=True)
class _Pass:
    step: Step
    outputs: Tensors
    digest: str
    activations: int
    forward: float
    backward: float
    second_half: float


def probe_layer(model: Model, index: int, samples: Samples, earlier: Sequence[Probe] = ()) -> tuple[Probe, Samples]:
    """Takes an empty model, and the layer's inputs. Also returns its outputs.

    If enough `earlier` layers were of the same make, this one gets only the pass and the update that its hash needs.
    """
    inputs, other_inputs = samples
    _build(model, index)
    make = _make(model, index, inputs)
    alike = sorted((probe.facts for probe in earlier if probe.make == make), key=lambda facts: facts.seconds)
    typical = alike[len(alike) // 2] if len(alike) >= _EXAMINED else None
    fresh_digest = None if typical else _examine_fresh(model, index, other_inputs)
    parts = list(model.parts.values())
    optimizer = describe_optimizer(parts)
    bucket = Bucket(parts, 1, model.device)
    initial = _hashes(model)
    first, skipped = _first_pass(model, bucket, index, inputs)
    passes = [first]
    _refuse_changes(model, index, initial)
    # Further on, any second input will do, and ours is the output of a layer like this one.
    passes_on = typical and earlier[-1].make == make and _forms(first.outputs) == _forms(inputs)
    other_outputs, other_digest = (other_inputs, "") if passes_on else _other_forward(model, index, other_inputs)
    if not typical:
        split = _split_pass(model, bucket, index, inputs, skipped)
        for _ in range(1 if first.forward + first.backward > _LONG_PASS else 2):
            passes.append(_one_pass(Step(model, [bucket], 1), model, bucket, index, inputs, skipped))
        # A running maximum, or a scale taken from the first input, shows only between different inputs.
        if other_digest != fresh_digest or len({one.digest for one in passes}) > 1:
            raise _unrepeatable(model, index)
    # A parameter that this micro-batch left out needs room for its optimizer state all the same.
    bucket.settle([max(peak, grid.ALL_ZERO) for peak in bucket.local_peaks()])
    for part in parts:
        _update(model, passes[-1].step, part, index)
    outputs = passes[0].outputs
    facts = LayerFacts(
        kind=type(model.layers[index]).__name__,
        cost=_cost(model.parts[str(index)]),
        activations=passes[0].activations,
        output=sum(t.nbytes for t in outputs if t is not None),
        forward=typical.forward if typical else min(one.forward for one in passes),
        backward=typical.backward if typical else min(one.backward for one in passes),
        deferrable=typical.deferrable if typical else _deferrable(split, passes),
    )
    probe = Probe(
        facts=facts,
        weights={key: _form(t) for part in parts for key, t in (part.parameters | part.buffers()).items()},
        optimizer=optimizer,
        digest=combine({"initial": combine(initial), "pass": passes[0].digest, "next": combine(_hashes(model))}),
        ties={part.name: _cost(part) for part in parts if part.name != str(index)},
        aliases=_aliases(model, index),
        make=make,
    )
    return probe, (outputs, other_outputs)


def _update(model: Model, step: Step, part: Part, index: int) -> None:
    """A tied weight's gradient is dense if any use makes it so, and this layer's may be sparse or missing."""
    update = partial(step.apply, Verdict(1, 0.0, 1, 0.0, 1.0, ()), only=[part.name])
    if part.uses > 1:
        with suppress(JobFailed):
            return update()
        part.optimizer = model.make_optimizer(part.name, list(part.parameters.items()))  # It may have kept some of it.
        for slot in step.slots_of(part.name):
            slot.add(torch.zeros_like(slot.trainable.parameter), index, 0)
    return update()


def _unrepeatable(model: Model, index: int) -> Refused:
    return Refused(
        f"{model.name(index)} cannot be made exact: run twice on the same input, it gave different results. "
        "It, or the data set or loss next to it, keeps state between calls or has random numbers of its own. "
        "Draw from the global generators of torch, numpy or random, which are seeded for every call."
    )


def _build(model: Model, index: int) -> None:
    """Tied weights come from their first uses, since the other builders need not give them any value."""
    ties = {tie for (layer, _), tie in tie_names(model.job).items() if layer == index}
    try:
        for first in sorted({int(tie.partition(".")[0]) for tie in ties} - {index}):
            model.build(first, at_start=True)
            model.keep(ties)
        model.build(index, at_start=True)
    except JobFailed as error:
        raise Refused(str(error)) from None


def recipe(builder: object) -> str:
    """The same for builders that run the same code on the same arguments."""
    if isinstance(builder, FunctionType):
        return repr((builder.__code__, builder.__defaults__, builder.__kwdefaults__, builder.__closure__))
    return repr(builder) if isinstance(builder, partial) else str(id(builder))


def _make(model: Model, index: int, inputs: Tensors) -> str:
    parts, ends = list(model.parts.values()), (index == 0, index == len(model.job.layers) - 1)
    weights = [[_form(t) for t in (part.parameters | part.buffers()).values()] for part in parts]
    taken = _forms(inputs)
    return digest(repr((recipe(model.job.layers[index]), ends, taken, weights, describe_optimizer(parts))).encode())


def _forms(tensors: Tensors) -> list[tuple[str, bool] | None]:
    return [None if t is None else (_form(t), t.requires_grad) for t in tensors]


def _examine_fresh(model: Model, index: int, other_inputs: Tensors) -> str:
    """Builds the layer a second time. Returns the hash of what the first made of the other micro-batch."""
    hashes = _hashes(model)
    result = _other_forward(model, index, other_inputs)[1]
    earlier = [weakref.ref(p) for p in model.layers[index].parameters() if p.requires_grad]
    model.keep(())
    gc.collect(1)
    _build(model, index)
    if any(old() is new for old in earlier for new in model.layers[index].parameters()):
        raise Refused(
            f"The builder of {model.name(index)} returns parameters that exist outside it. It must make new "
            "ones on each call. To share a weight between layers, name it in `tied`."
        )
    if _hashes(model) != hashes:
        raise Refused(
            f"{model.name(index)} cannot be made exact: built twice, it had different weights. Draw them from "
            "the global generators of torch, numpy or random, which are seeded for every layer."
        )
    for part in list(model.parts.values()):
        check_optimizer(model, part)
    return result


def _other_forward(model: Model, index: int, inputs: Tensors) -> tuple[Tensors, str]:
    """The outputs for the second micro-batch of step 1, and their hash."""
    if data_order(model.job).micro_batches == 1:
        return (), ""
    step = Step(model, [], 1)
    outputs = _copies(step.forward(range(index, index + 1), 1, inputs))
    return outputs, _digest(outputs, step)


def _copies(outputs: Tensors) -> Tensors:
    return tuple(None if t is None else dense(t).clone().requires_grad_(t.requires_grad) for t in outputs)


def _digest(results: Tensors, step: Step) -> str:
    hashes = {str(i): tensor_digest(t) for i, t in enumerate(results) if t is not None}
    return combine(hashes | {"loss": repr(step.losses)})


def _refuse_changes(model: Model, index: int, initial: dict[str, str]) -> None:
    """The modules that are known to change are also found on a branch that this micro-batch did not take."""
    changed = [key.removeprefix(EXTRA) for key, value in _hashes(model).items() if initial.get(key) != value]
    for path, module in model.layers[index].named_modules(prefix=str(index)):
        if isinstance(module, _NormBase) and module.training and module.track_running_stats:
            changed.append(f"{path}.running_mean")
        if isinstance(module, nn.Embedding | nn.EmbeddingBag) and module.max_norm is not None:
            raise Refused(
                f"{model.name(index)} cannot be made exact: with max_norm, its forward pass changes {path}.weight, "
                "so the result would depend on which worker saw which micro-batch. Normalise the output instead."
            )
    if changed:
        raise Refused(
            f"{model.name(index)} cannot be made exact: its forward pass changes {changed[0]}, as running statistics "
            "do, so the result would depend on which worker saw which micro-batch. Use GroupNorm or LayerNorm, "
            "or track_running_stats=False, or put the module in eval mode."
        )


def _first_pass(model: Model, bucket: Bucket, index: int, inputs: Tensors) -> tuple[_Pass, set[int]]:
    """Also the outputs that have no derivative. That is no fault, as long as the later layers ask for none."""

    def attempt(skipped: set[int]) -> _Pass:
        return _one_pass(Step(model, [bucket], 1), model, bucket, index, inputs, skipped)

    def has_derivative(skipped: set[int]) -> _Pass | None:
        try:
            return attempt(skipped)
        except JobFailed as error:
            if _NO_DERIVATIVE.search(str(error)):
                return None
            raise

    if whole := has_derivative(set()):
        return whole, set()
    places = set(range(len(Step(model, [], 1).forward(range(index, index + 1), 0, inputs))))
    skipped = {place for place in places if not has_derivative(places - {place})}
    return attempt(skipped), skipped


def _one_pass(
    step: Step, model: Model, bucket: Bucket, index: int, inputs: Tensors, skipped: set[int], split: bool = False
) -> _Pass:
    layers, start = range(index, index + 1), _own_time()
    outputs, storages = _watched_forward(step, layers, inputs)
    forward = _own_time() - start
    kept = _copies(outputs)
    seed_everything(index, model.device)
    gradients = tuple(
        _noise(t) if t is not None and t.requires_grad and place not in skipped else None
        for place, t in enumerate(outputs)
    )
    start = _own_time()
    results = (*kept, *step.backward(layers, 0, gradients, layers if split else ()), bucket.cells)
    middle = _own_time()
    step.second_half(layers, 0)
    backward, second_half = _own_time() - start, _own_time() - middle
    for parameter in model.layers[index].parameters():
        storages.pop(parameter.untyped_storage().data_ptr(), None)
    activations = sum(storages.values()) + sum(t.nbytes for t in kept if t is not None)
    forward, backward, second_half = (max(seconds, _INSTANT) for seconds in (forward, backward, second_half))
    return _Pass(step, kept, _digest(results, step), activations, forward, backward, second_half)


def _own_time() -> float:
    """A clock that stands still while this thread waits for a core, so that other programs do not move a cut."""
    with suppress(OSError), open("/proc/thread-self/schedstat", "rb") as numbers:
        queued = int(numbers.read().split()[1]) / 1e9
        return time.perf_counter() - queued
    return time.perf_counter()


def _split_pass(model: Model, bucket: Bucket, index: int, inputs: Tensors, skipped: set[int]) -> _Pass | None:
    try:
        return _one_pass(Step(model, [bucket], 1), model, bucket, index, inputs, skipped, split=True)
    except JobFailed:
        return None


def _deferrable(split: _Pass | None, whole: list[_Pass]) -> float:
    """A layer is split only if that gives the same bits, and clearly shortens the first half."""
    if split is None or split.digest != whole[0].digest:
        return 0.0
    share = split.second_half / split.backward
    worthwhile = share > 0.1 and split.backward < 2 * max(one.backward for one in whole)
    return share * min(one.backward for one in whole) if worthwhile else 0.0


def _noise(like: Tensor) -> Tensor:
    return (torch.rand_like(like, dtype=torch.float32) - 0.5).to(like.dtype)  # Not every type has a generator.


def _watched_forward(step: Step, layers: range, inputs: Tensors) -> tuple[Tensors, dict[int, int]]:
    """Also the size of each block of memory that autograd kept, by address."""
    storages = {}

    def note(tensor: Tensor) -> Tensor:
        with suppress(RuntimeError):  # Sparse and wrapped tensors have no one block.
            storages[tensor.untyped_storage().data_ptr()] = tensor.untyped_storage().nbytes()
        return tensor.detach()

    try:
        with torch.autograd.graph.saved_tensors_hooks(note, lambda tensor: tensor):
            return step.forward(layers, 0, inputs), storages
    except JobFailed as error:
        if "saved tensor hooks" not in str(error):
            raise
    return step.forward(layers, 0, inputs), storages  # torch.func cannot be watched.


def _hashes(model: Model) -> dict[str, str]:
    return {name: tensor_digest(t) for part in model.parts.values() for name, t in part.state().items()}


def _cost(part: Part) -> Cost:
    return Cost(
        state=sum(tensor.nbytes for tensor in part.state().values()),
        gradient=sum(trainable.parameter.nbytes for trainable in part.trainables),
        sum=8 * sum(trainable.cells for trainable in part.trainables),
    )


def _form(tensor: Tensor) -> str:
    frozen = " frozen" if isinstance(tensor, nn.Parameter) and not tensor.requires_grad else ""
    return f"{str(tensor.dtype).removeprefix('torch.')}{list(tensor.shape)}{frozen}"


def _aliases(model: Model, index: int) -> dict[str, str]:
    saved_as = {p: name for part in model.parts.values() for name, p in part.parameters.items()}
    named = model.layers[index].named_parameters(prefix=str(index), remove_duplicate=False)
    return {name: saved_as[p] for name, p in named if name != saved_as[p]}
