"""Refuses a job whose layers compute something else in isolation than in the plain loop. plain_loop.py runs both."""

import math
from collections import Counter
from collections.abc import Callable, Iterable, Iterator, Sequence
from typing import NamedTuple

import msgspec
import torch

from unbroken.errors import Refused
from unbroken.job import Job
from unbroken.numerics.input_use import InputUses
from unbroken.numerics.names import layer_name
from unbroken.preflight.checks.plain_loop import GroupResult
from unbroken.preflight.checks.sketches import NOISE_FACTOR, ROUNDING_ULPS, Sketch, distance
from unbroken.preflight.profiling.probe import LayerProbe
from unbroken.preflight.profiling.signatures import FULL_PROBES
from unbroken.preflight.profiling.survey import LayerSurvey

_SMALL_MODEL_BYTES = 16 << 20
"""In a model with no more activations and gradients than this, every layer is compared, even repeats."""
_FLOAT32_EPS = torch.finfo(torch.float32).eps
_USE_OUTPUTS = (
    "Layers may run in different processes, so return whatever a later layer or the loss needs, such as a mask or an "
    "auxiliary loss, in the tuple of outputs, and not through a global or a shared object."
)
_USE_ONE_LAYER = "Each layer has its own autograd graph, so put all that torch.autograd.grad spans into one layer."


def layer_groups(job: Job, surveys: Sequence[LayerSurvey], memory: int) -> list[list[int]]:
    """The layers to compare, cut into groups that each need at most `memory` bytes, or else have one layer."""
    small = sum(survey.activations + survey.gradient for survey in surveys) <= _SMALL_MODEL_BYTES
    tied, seen = {index for tie in job.tied for index, _ in tie}, Counter[str]()
    groups: list[list[int]] = []
    used = math.inf
    for index, survey in enumerate(surveys):
        seen[survey.signature] += 1
        among_equals = [one.signature for one in surveys[max(index - 1, 0) : index + 2]] == [survey.signature] * 3
        is_needed = small or index in tied or survey.passes_a_log
        if seen[survey.signature] > FULL_PROBES and among_equals and not is_needed:
            continue
        needed = survey.training_bytes
        if used + needed > memory:
            groups.append([])
            used = 0
        groups[-1].append(index)
        used += needed
    return groups


class _Difference(NamedTuple):
    refusal: Refused
    size: float = math.inf
    select: Callable[[GroupResult], Sketch | None] | None = None
    """Finds the differing tensor's sketch in a result. None if rounding cannot explain the difference."""


def compare(job: Job, plain: GroupResult, isolated: GroupResult, perturbed: Iterable[GroupResult]) -> None:
    """Raises `Refused` for the first difference that rounding does not explain.

    `perturbed` repeats the plain loop with other rounding. It is consumed only while a difference is unexplained.
    """
    if isolated.failure:
        index, message = isolated.failure
        raise Refused(
            f"{_name(job, plain, index)} cannot be made exact: it works after the other layers in one process, but "
            f"fails by itself. {_USE_OUTPUTS} {_USE_ONE_LAYER}\n{message}"
        )
    _compare_tie_optimizers(plain, isolated)
    differences = [*_output_differences(job, plain, isolated), *_gradient_differences(plain, isolated)]
    repeats = iter(perturbed)
    while differences and differences[0].select and (repeat := next(repeats, None)):
        differences = [difference for difference in differences if not _is_rounding(difference, plain, repeat)]
    if differences:
        raise differences[0].refusal
    if plain.bypassing:
        raise Refused(
            f"{layer_name(last := max(plain.kinds), plain.kinds[last])} cannot be made exact: it, or a layer or the "
            f"loss near it, gives {plain.bypassing[0]} a gradient that does not pass through the layers' outputs. "
            f"{_USE_OUTPUTS}"
        )


def compare_with_probes(job: Job, probes: Sequence[LayerProbe], plain: Sequence[GroupResult]) -> None:
    """Finds what a later layer's builder leaves for an earlier layer: each probe ran before later layers were built."""
    by_layer = {index: result for result in plain for index in result.kinds}
    for index, probe in enumerate(probes):
        if index not in by_layer:
            return
        if (forward := by_layer[index].forwards[index, 0]).digest != probe.outputs:
            if forward.same_layout:
                raise _outputs_differ(_name(job, by_layer[index], index))
            return  # From here on the inputs differ, perhaps only by rounding.


def compare_with_surveys(probes: Sequence[LayerProbe], surveys: Sequence[LayerSurvey]) -> None:
    """Each layer had the same inputs in both. In its survey the earlier layers had run in the same process."""
    for index, (probe, survey) in enumerate(zip(probes, surveys, strict=True)):
        if probe.outputs != survey.outputs:
            raise _outputs_differ(layer_name(index, probe.profile.kind))


def with_reads(plain: GroupResult, isolated: GroupResult) -> GroupResult:
    """Adds to `plain.uses` which inputs were read, for each layer that used a related input."""
    uses = {index: found and found | isolated.uses[index] for index, found in plain.uses.items()}
    return msgspec.structs.replace(plain, uses=uses)


def allowed_uses(probes: Sequence[LayerProbe], plain: Sequence[GroupResult]) -> dict[int, InputUses]:
    """`JobProfile.allowed_uses`. A repeated layer that was not compared gets the uses of the layer before it."""
    found = {index: frozenset(uses) for result in plain for index, uses in result.uses.items()}
    for index in range(1, len(probes)) if found else ():
        found.setdefault(index, found[index - 1])
    return {index: uses for index, uses in found.items() if uses}


def _compare_tie_optimizers(plain: GroupResult, isolated: GroupResult) -> None:
    for (index, tie), optimizer in plain.optimizers.items():
        if isolated.optimizers[index, tie] != optimizer:
            raise Refused(
                f"{layer_name(index, plain.kinds[index])} cannot be made exact: by itself, it gives the tied weight "
                f"{tie} other optimizer settings than its first use does. Set the attributes that `optimizer` reads in "
                "the builder of every use, or choose by name."
            )


def _output_differences(job: Job, plain: GroupResult, isolated: GroupResult) -> Iterator[_Difference]:
    for key in sorted(plain.forwards):
        expected, got = plain.forwards[key], isolated.forwards[key]
        if expected.digest == got.digest:
            continue
        refusal = _outputs_differ(_name(job, plain, key[0]))
        if expected.same_layout or len(expected.sketches) != len(got.sketches):
            yield _Difference(refusal)
            continue
        for i, (output, other) in enumerate(zip(expected.sketches, got.sketches, strict=True)):
            if (size := distance(output, other)) > ROUNDING_ULPS * max(output.epsilon, 8 * _FLOAT32_EPS) * output.norm:
                yield _Difference(refusal, size, lambda result, key=key, i=i: result.forwards[key].sketches[i])  # type: ignore[misc]


def _gradient_differences(plain: GroupResult, isolated: GroupResult) -> Iterator[_Difference]:
    """Starts at the last layer, since a wrong gradient spoils those of all earlier layers."""
    # A gradient that is zero in theory, such as that of a bias before a normalisation, is all rounding error.
    largest = max((gradient.norm for gradient in plain.gradients.values() if math.isfinite(gradient.norm)), default=0.0)
    layer_of = {name: int(name.partition(".")[0]) for name in plain.gradients}
    for name in sorted(plain.gradients, key=lambda name: -layer_of[name]):
        expected, got = plain.gradients[name], isolated.gradients[name]
        eps = max(expected.epsilon, got.epsilon)
        if (size := distance(expected, got)) > ROUNDING_ULPS * (eps * got.norm + min(eps, _FLOAT32_EPS) * largest):
            tied_layers = [index for index, tie in plain.optimizers if tie == name]
            layers = " and ".join(layer_name(index, plain.kinds[index]) for index in tied_layers or [layer_of[name]])
            refusal = _gradients_differ(layers, name, tied=bool(tied_layers))
            yield _Difference(refusal, size, lambda result, name=name: result.gradients.get(name))  # type: ignore[misc]


def _is_rounding(difference: _Difference, plain: GroupResult, perturbed: GroupResult) -> bool:
    if difference.select and (expected := difference.select(plain)) and (moved := difference.select(perturbed)):
        return not difference.size > NOISE_FACTOR * distance(expected, moved)
    return False


def _name(job: Job, result: GroupResult, index: int) -> str:
    return layer_name(index, result.kinds[index]) + (" with the loss" if index == len(job.layers) - 1 else "")


def _outputs_differ(layer: str) -> Refused:
    return Refused(
        f"{layer} cannot be made exact: by itself it gave other results than in a plain PyTorch loop over all layers. "
        "These are the usual causes.\n"
        f"- It reads what another layer, a builder, the data set or an update left behind. {_USE_OUTPUTS}\n"
        "- It changes an input in place that shares memory with another input or the target. It gets a "
        "separate copy of each, so use the operation that is not in place.\n"
        f"- It differentiates through an earlier layer or its hook. {_USE_ONE_LAYER}\n"
        "- It keeps a view or a cached copy of a trained weight. Compute that from the parameter in each forward pass."
    )


def _gradients_differ(layers: str, parameter: str, tied: bool) -> Refused:
    on_tie = (
        "- A hook is on one use of this tied weight only. Each use may be a copy in another process, so register the "
        "same hook in the builder of every use.\n"
    )
    return Refused(
        f"{layers} cannot be made exact: with each layer run by itself, {parameter} got another gradient than in a "
        f"plain PyTorch loop over all layers. These are the usual causes.\n{on_tie * tied}"
        f"- A tensor or a gradient reaches a later layer or the loss some other way. {_USE_OUTPUTS}\n"
        "- A hook changes the accumulated `.grad`, or a later layer puts a hook on an input that has other uses. "
        "Hook a copy of the input, and clip with clip_norm or in the optimizer's `step`."
    )
