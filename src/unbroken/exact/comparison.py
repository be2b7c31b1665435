"""Refuses a job whose layers compute something else in isolation than in the plain loop. plain_loop.py runs both."""

import math
from collections import Counter
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass

import msgspec
import torch

from unbroken.errors import Refused
from unbroken.exact import refusals
from unbroken.exact.facts import InputUses, layer_name
from unbroken.exact.plain_loop import Record, Window
from unbroken.exact.probe import EXAMINED, Probe
from unbroken.exact.sketches import Sketch, distance
from unbroken.job import Job

_SMALL_MODEL = 16 << 20
"""Bytes of activations and gradients up to which every layer is compared, repeats too."""
_ROUNDING = 4
"""Differences of so many units in the last place are taken for rounding, without measuring it."""
_NOISE = 16
"""So are differences of up to this many times what other rounding changes in the plain loop itself."""
_FLOAT32 = torch.finfo(torch.float32).eps


def windows(job: Job, probes: Sequence[Probe], memory: int) -> list[list[int]]:
    """The layers to compare, cut into windows that need at most `memory` bytes each, or else have one layer."""
    small = sum(probe.facts.activations + probe.facts.cost.gradient for probe in probes) <= _SMALL_MODEL
    tied, seen = {index for group in job.tied for index, _ in group}, Counter[str]()
    found: list[list[int]] = []
    used = math.inf
    for index, probe in enumerate(probes):
        seen[probe.make] += 1
        within_run = [other.make for other in probes[max(index - 1, 0) : index + 2]] == [probe.make] * 3
        if seen[probe.make] > EXAMINED and within_run and not small and index not in tied:
            continue
        weights = sum(cost.state + 2 * cost.gradient for cost in (probe.facts.cost, *probe.ties.values()))
        needed = weights + probe.facts.activations + 6 * probe.facts.output  # Two turns' inputs, copied and sent.
        if used + needed > memory:
            found.append([])
            used = 0
        found[-1].append(index)
        used += needed
    return found


@dataclass(frozen=True)
class _Difference:
    refusal: Refused
    size: float
    pick: Callable[[Record], Sketch | None] | None = None
    """Finds the quantity in a record. None if rounding cannot explain the difference."""


def compare(job: Job, window: Window, plain: Record, alone: Record, rounded: Iterable[Record]) -> None:
    """`rounded` has the plain loop again with other rounding. It is read only while a difference is unexplained."""
    if alone.failure:
        index, message = alone.failure
        raise refusals.fails_alone(_name(job, plain, index), message)
    differences = [*_of_optimizers(plain, alone), *_of_outputs(job, window, plain, alone), *_of_gradients(plain, alone)]
    others = iter(rounded)
    while differences and differences[0].pick and (other := next(others, None)):
        differences = [one for one in differences if not _is_rounding(one, plain, other)]
    if differences:
        raise differences[0].refusal


def compare_with_probes(job: Job, probes: Sequence[Probe], plain: Sequence[Record]) -> None:
    """The probes ran before any later layer was built, so they show what a builder leaves for an earlier layer."""
    by_layer = {index: record for record in plain for index in record.kinds}
    for index, probe in enumerate(probes):
        if index not in by_layer:
            return
        if (forward := by_layer[index].forwards[index, 0]).digest != probe.outputs:
            if forward.same_layout:
                raise refusals.outputs_differ(_name(job, by_layer[index], index))
            return  # From here on the inputs differ, perhaps only by rounding.


def with_reads(plain: Record, alone: Record) -> Record:
    """Adds which inputs were read, for each layer that used a related input."""
    uses = {index: found and found | alone.uses[index] for index, found in plain.uses.items()}
    return msgspec.structs.replace(plain, uses=uses)


def allowed_uses(probes: Sequence[Probe], plain: Sequence[Record]) -> dict[int, InputUses]:
    """For the layers that have any. A repeat that was left out has those of the layer before it."""
    found = {index: frozenset(uses) for record in plain for index, uses in record.uses.items()}
    for index in range(1, len(probes)) if found else ():
        found.setdefault(index, found[index - 1])
    return {index: uses for index, uses in found.items() if uses}


def _of_optimizers(plain: Record, alone: Record) -> Iterator[_Difference]:
    for (index, tie), optimizer in plain.optimizers.items():
        if alone.optimizers[index, tie] != optimizer:
            yield _Difference(refusals.tie_optimizers_differ(layer_name(index, plain.kinds[index]), tie), math.inf)


def _of_outputs(job: Job, window: Window, plain: Record, alone: Record) -> Iterator[_Difference]:
    for key in sorted(plain.forwards):
        expected, got = plain.forwards[key], alone.forwards[key]
        if expected.digest == got.digest:
            continue
        refusal = refusals.outputs_differ(_name(job, plain, key[0]))
        if expected.same_layout or len(expected.sketches) != len(got.sketches):
            yield _Difference(refusal, math.inf)
            continue
        for place, (one, other) in enumerate(zip(expected.sketches, got.sketches, strict=True)):
            if (size := distance(one, other)) > _ROUNDING * max(one.epsilon, 8 * _FLOAT32) * one.norm:
                yield _Difference(refusal, size, lambda r, key=key, place=place: r.forwards[key].sketches[place])  # type: ignore[misc]


def _of_gradients(plain: Record, alone: Record) -> Iterator[_Difference]:
    """The last layer first, since a wrong gradient spoils all those before it."""
    # A gradient that is zero in theory, such as that of a bias before a normalisation, is all rounding error.
    largest = max((one.norm for one in plain.gradients.values() if math.isfinite(one.norm)), default=0.0)
    for name in sorted(plain.gradients, key=lambda name: -_layer_of(name)):
        expected, got = plain.gradients[name], alone.gradients[name]
        epsilon = max(expected.epsilon, got.epsilon)
        if (size := distance(expected, got)) > _ROUNDING * (epsilon * got.norm + min(epsilon, _FLOAT32) * largest):
            users = [index for index, tie in plain.optimizers if tie == name]
            layers = " and ".join(layer_name(index, plain.kinds[index]) for index in users or [_layer_of(name)])
            refusal = refusals.gradients_differ(layers, name, tied=bool(users))
            yield _Difference(refusal, size, lambda r, name=name: r.gradients.get(name))  # type: ignore[misc]


def _is_rounding(difference: _Difference, plain: Record, other: Record) -> bool:
    if difference.pick and (expected := difference.pick(plain)) and (moved := difference.pick(other)):
        return not difference.size > _NOISE * distance(expected, moved)
    return False


def _layer_of(parameter: str) -> int:
    return int(parameter.partition(".")[0])


def _name(job: Job, record: Record, index: int) -> str:
    return layer_name(index, record.kinds[index]) + (" with the loss" if index == len(job.layers) - 1 else "")
