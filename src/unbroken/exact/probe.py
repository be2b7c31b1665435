"""Tries one layer by itself: measures it, hashes what it computes, and refuses what cannot be made exact."""

import gc
import statistics
import time
import weakref
from collections.abc import Sequence
from contextlib import suppress
from functools import partial
from types import FunctionType

import msgspec
import torch
from torch import Tensor, nn
from torch.utils._pytree import tree_leaves, tree_map_only

from unbroken.errors import JobFailed, Refused
from unbroken.exact import grid, refusals
from unbroken.exact.batches import data_order, load_batch
from unbroken.exact.digests import combine, digest
from unbroken.exact.evaluation import eval_mode
from unbroken.exact.facts import Cost, LayerFacts
from unbroken.exact.model import Model, tie_names
from unbroken.exact.optimizers import check_optimizer, describe_optimizer
from unbroken.exact.outputs import checked_loss
from unbroken.exact.parts import Part
from unbroken.exact.refusals import state_hashes
from unbroken.exact.schedulers import check_scheduler, initial_rates, scheduled_rates, summed_rates
from unbroken.exact.step import Step
from unbroken.exact.tensors import Tensors
from unbroken.exact.trial import Measured, Trial, other_forward, outputs_digest
from unbroken.exact.verdict import Verdict

_LONG_PASS = 0.05
"""Seconds beyond which two passes are enough to time a layer."""
_LEAST_DEFERRED = 0.1
"""The share of a backward pass that a split must put off. The split itself costs 0.03 to 0.1 of that pass."""
EXAMINED = 3
"""Layers of one make that are timed and tested for exactness. The rest are only hashed."""
_LOSS_CALLS, _LOSS_SECONDS = 1024, 0.1
"""The loss is called so often, or for so long, to see whether it counts its calls."""
_UNCLIPPED = Verdict(step=1, loss=0.0, count=1, grad_norm=0.0, factor=1.0, examples=())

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
    split_differs: bool
    """Whether a backward pass in two halves was tried, and failed or gave other bits."""
    outputs: str
    """The hash of the first micro-batch's outputs, or of its loss."""
    rates: dict[str, float]
    """Those that the optimizers' groups start with."""
    scheduler: str
    schedule: dict[int, float]
    """Samples of `lr_scheduler`, summed over the layer's groups."""


def probe_layer(model: Model, index: int, samples: Samples, earlier: Sequence[Probe] = ()) -> tuple[Probe, Samples]:
    """Takes an empty model, and the layer's inputs. Also returns its outputs.

    If enough `earlier` layers were of the same make, this one gets only the pass and the update that its hash needs.
    """
    probe, outputs = _probe(model, index, samples, earlier)
    if model.job.eval_dataset is not None and sum(other.make == probe.make for other in earlier) < EXAMINED:
        _check_evaluation(model, index, samples[0])
    return probe, outputs


def _probe(model: Model, index: int, samples: Samples, earlier: Sequence[Probe]) -> tuple[Probe, Samples]:
    inputs, other_inputs = samples
    switches = refusals.switches()
    _build(model, index)
    make = _make(model, index, inputs)
    alike = sorted((probe.facts for probe in earlier if probe.make == make), key=lambda facts: facts.seconds)
    typical = alike[len(alike) // 2] if len(alike) >= EXAMINED else None
    fresh_digest = None if typical else _examine_fresh(model, index, other_inputs)
    parts = list(model.parts.values())
    optimizer, initial = describe_optimizer(parts), state_hashes(model)
    rates = {group: rate for part in parts for group, rate in initial_rates(part).items()}
    trial = Trial(model, index, inputs)
    passes = [first := trial.first()]
    refusals.refuse_changes(model, index, initial)
    # Further on, any second input will do, and ours is the output of a layer like this one.
    passes_on = typical and earlier[-1].make == make and _forms(first.outputs) == _forms(inputs)
    other_outputs, other_digest = (other_inputs, "") if passes_on else other_forward(model, index, other_inputs)
    if not typical:
        repeats = 1 if first.forward + first.backward > _LONG_PASS else 2
        split = trial.split(repeats)
        passes += [trial.again() for _ in range(repeats)]
        # A running maximum, or a scale taken from the first input, shows only between different inputs.
        if other_digest != fresh_digest or len({one.digest for one in passes}) > 1:
            raise refusals.passes_differ(model, index)
    if index == len(model.job.layers) - 1:
        _check_loss(model, index, inputs)
    # A parameter that this micro-batch left out needs room for its optimizer state all the same.
    trial.bucket.settle([max(peak, grid.ALL_ZERO) for peak in trial.bucket.local_peaks()])
    for part in parts:
        _update(model, passes[-1].step, part, index)
    refusals.refuse_switching(model, index, switches)
    facts = LayerFacts(
        kind=type(model.layers[index]).__name__,
        cost=_cost(model.parts[str(index)]),
        activations=first.activations,
        output=sum(t.nbytes for t in first.outputs if t is not None),
        forward=typical.forward if typical else min(one.forward for one in passes),
        backward=typical.backward if typical else min(one.backward for one in passes),
        deferrable=statistics.median(one.deferrable for one in alike) if typical else _deferrable(split, passes),
    )
    probe = Probe(
        facts=facts,
        weights={key: _form(t) for part in parts for key, t in (part.parameters | part.buffers()).items()},
        optimizer=optimizer,
        digest=combine({"initial": combine(initial), "pass": first.digest, "next": combine(state_hashes(model))}),
        ties={part.name: _cost(part) for part in parts if part.name != str(index)},
        aliases=_aliases(model, index),
        make=make,
        split_differs=not typical and (split is None or split.digest != first.digest),
        outputs=outputs_digest(first.outputs, first.step.losses),
        rates=rates,
        scheduler="; ".join(part.scheduler.describe() for part in parts if part.scheduler),
        schedule=summed_rates([scheduled_rates(model, part) for part in parts]),
    )
    return probe, (first.outputs, other_outputs)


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


def _examine_fresh(model: Model, index: int, other_inputs: Tensors) -> str:
    """Builds the layer a second time. Returns the hash of what the first made of the other micro-batch."""
    hashes = state_hashes(model)
    result = other_forward(model, index, other_inputs)[1]
    earlier = [weakref.ref(p) for p in model.layers[index].parameters() if p.requires_grad]
    model.keep(())
    gc.collect(1)
    _build(model, index)
    if any(old() is new for old in earlier for new in model.layers[index].parameters()):
        raise refusals.outside_parameters(model, index)
    if state_hashes(model) != hashes:
        raise refusals.builds_differ(model, index)
    for part in list(model.parts.values()):
        check_optimizer(model, part)
        check_scheduler(model, part)
    return result


def _check_loss(model: Model, index: int, inputs: Tensors) -> None:
    """Calls the loss many times on one output, since a count of calls often acts only after a warm-up."""
    job, results, end = model.job, set(), time.monotonic() + _LOSS_SECONDS
    with suppress(JobFailed):
        batch = load_batch(model, data_order(job), 1, 0)
        with model.calls(f"the forward pass of {model.name(index)}", "at step 1", "forward", index, 1, 0):
            output = model.layers[index](*(tree_map_only(Tensor, Tensor.clone, inputs) if index else batch.inputs))
        for _ in range(min(_LOSS_CALLS, job.steps * data_order(job).micro_batches)):
            with model.calls("the loss", "at step 1", "loss", 1, 0):
                arguments = tree_map_only(Tensor, Tensor.clone, (output, batch.target))
                if any(not isinstance(leaf, Tensor | int | float | str | None) for leaf in tree_leaves(arguments)):
                    return  # It cannot be copied, and the loss may change it in place.
                loss, count = checked_loss(job.loss(*arguments))
            results.add(repr((loss.item(), count)))
            if len(results) > 1:
                raise refusals.loss_differs(model, index)
            if time.monotonic() > end:
                return


def _check_evaluation(model: Model, index: int, inputs: Tensors) -> None:
    """An evaluation must not depend on an earlier one, which a worker that has resumed did not run."""

    def evaluate() -> Tensors:
        given = inputs if index else load_batch(model, data_order(model.job), 1, 0).inputs
        name, layer = f"the forward pass of {model.name(index)}", model.layers[index]
        with model.calls(name, "in an evaluation", "evaluate", index, 0), eval_mode(layer):
            output = layer(*tree_map_only(Tensor, Tensor.clone, given))
        return tuple(t for t in tree_leaves(output) if isinstance(t, Tensor) and t.layout == torch.strided)

    def after_a_step(evaluated_before: bool) -> str:
        model.keep(())
        gc.collect()
        _build(model, index)
        if evaluated_before:
            evaluate()
        step = Trial(model, index, inputs).first().step
        step.buckets[0].settle([max(peak, grid.ALL_ZERO) for peak in step.buckets[0].local_peaks()])
        for part in model.parts.values():
            _update(model, step, part, index)
            for trainable in part.trainables:
                trainable.parameter.detach().mul_(0.5)  # The first learning rate may be 0.
        return outputs_digest(evaluate(), {})

    with suppress(JobFailed):  # The layer need not cope with training inputs in eval mode.
        if after_a_step(evaluated_before=True) != after_a_step(evaluated_before=False):
            raise Refused(
                f"{model.name(index)} cannot be made exact: in eval mode its output depends on earlier evaluations, "
                "as with a cached copy of a weight. Compute that in each forward pass, or drop it in a training pass."
            )


def _update(model: Model, step: Step, part: Part, index: int) -> None:
    """A tied weight's gradient is dense if any use makes it so, and this layer's may be sparse or missing."""
    update = partial(step.apply, _UNCLIPPED, only=[part.name])
    if part.uses > 1:
        with suppress(JobFailed):
            return update()
        part.optimizer = model.make_optimizer(part.name, list(part.parameters.items()))  # It may have kept some of it.
        for slot in step.slots_of(part.name):
            slot.add(torch.zeros_like(slot.trainable.parameter), index, 0)
    return update()


def _deferrable(split: Measured | None, whole: list[Measured]) -> float:
    """A layer is split only if that gives the same bits, puts off a fair share, and does shorten the first half."""
    if split is None or split.digest != whole[0].digest:
        return 0.0
    share, first_half = split.second_half / split.backward, split.backward - split.second_half
    # A pass that was disturbed must not rule the split out, so the slowest whole one is the measure.
    worthwhile = share > _LEAST_DEFERRED and first_half < max(one.backward for one in whole)
    return share * min(one.backward for one in whole) if worthwhile else 0.0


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


def _form(tensor: Tensor) -> str:
    frozen = " frozen" if isinstance(tensor, nn.Parameter) and not tensor.requires_grad else ""
    return f"{str(tensor.dtype).removeprefix('torch.')}{list(tensor.shape)}{frozen}"


def _cost(part: Part) -> Cost:
    return Cost(
        state=sum(tensor.nbytes for tensor in part.state().values()),
        gradient=sum(trainable.parameter.nbytes for trainable in part.trainables),
        sum=8 * sum(trainable.cells for trainable in part.trainables),
    )


def _aliases(model: Model, index: int) -> dict[str, str]:
    saved_as = {p: name for part in model.parts.values() for name, p in part.parameters.items()}
    named = model.layers[index].named_parameters(prefix=str(index), remove_duplicate=False)
    return {name: saved_as[p] for name, p in named if name != saved_as[p]}
