"""Lets every worker check a step's result, which the coordinator computes alone.

A wrong clipping factor would go to all replicas alike, so no comparison of their hashes could show it. The decision
therefore comes with a *tally*: the few numbers from which the result follows, however many workers there are. Each
worker computes the result from the tally again. Each vote has a checksum of its numbers, and the sum of those must be
the tally's checksum. So every worker also notices a wrong number of another stage, and none applies the step.
"""

import math
import sys
from collections import Counter
from collections.abc import Iterable, Sequence

import msgspec
import xxhash

from unbroken.numerics.metrics import exact_sum
from unbroken.numerics.step_result import StepResult, StepStats, with_figures

_MODULUS = sys.hash_info.modulus
_NOT_FINITE = -1
"""Replaces the checksum of statistics that are not finite."""


class Tally(msgspec.Struct, frozen=True, array_like=True):
    checksum: int = _NOT_FINITE
    clip_norm: float | None = None
    losses: tuple[float, ...] = ()
    counts: tuple[float, ...] = ()
    """For each of the two, a few numbers with exactly the sum that the micro-batches' numbers have."""
    norms: tuple[tuple[float, int], ...] = ()
    """In the order of the layer states' names: each norm, and how many votes had it."""
    without_gradient: dict[str, int] = {}
    """By parameter, how many votes named it."""


def checksum(stats: StepStats, clip_norm: float | None) -> int:
    """For a worker's vote. If a gradient did not fit its scale, no tally matches."""
    if not stats.finite:
        return _NOT_FINITE
    return _checksum_of(tally([stats], [], clip_norm)) + (not stats.fits)


def tally(all_stats: Sequence[StepStats], checksums: Sequence[int], clip_norm: float | None) -> Tally:
    """Adds up all workers' statistics, and the `checksums` in their votes."""
    if _NOT_FINITE in checksums:
        return Tally()
    pairs = [pair for stats in all_stats for pair in stats.losses.values()]
    norms = Counter(item for stats in all_stats for item in stats.norms.items())
    return Tally(
        sum(checksums) % _MODULUS,
        None if clip_norm is None or math.isinf(clip_norm) else float(clip_norm),  # JSON has no infinity.
        losses=_condensed([loss for loss, _ in pairs]),
        counts=_condensed([count for _, count in pairs]),
        norms=tuple((norm, votes) for (_, norm), votes in sorted(norms.items())),
        without_gradient=dict(Counter(name for stats in all_stats for name in stats.without_gradient)),
    )


def proves(tally: Tally, result: StepResult) -> bool:
    """Whether the tally is that of the votes, and gives this result."""
    if tally.checksum == _NOT_FINITE:
        return result.skipped
    if tally.checksum != _checksum_of(tally):
        return False
    loss, count = exact_sum(tally.losses), exact_sum(tally.counts)
    expected = with_figures(result, loss, count, [norm for norm, _ in tally.norms], tally.clip_norm)
    if result.skipped or not expected.is_finite:
        return result.skipped and not expected.is_finite
    return result == expected and result.without_gradient == tuple(sorted(tally.without_gradient))


def _condensed(values: Sequence[float]) -> tuple[float, ...]:
    """The rounded sum, and then what each rounding has left out. If the sum overflows, the values themselves."""
    parts: list[float] = []
    while rest := exact_sum([*values, *(-part for part in parts)]):
        if math.isnan(rest):
            return tuple(values)
        parts.append(rest)
    return tuple(parts)


def _checksum_of(tally: Tally) -> int:
    """It is linear, so the checksums of the votes add up to that of their tally."""
    total = _hash("loss") * _residue(tally.losses) + _hash("count") * _residue(tally.counts)
    total += sum(votes * _hash(f"{norm} {tally.clip_norm}") for norm, votes in tally.norms)
    total += sum(votes * _hash(name) for name, votes in tally.without_gradient.items())
    return total % _MODULUS


def _residue(values: Iterable[float]) -> int:
    """The exact sum, modulo a prime. Python defines the hash of a positive number as that remainder."""
    return sum(hash(value) if value > 0 else -hash(-value) for value in values if math.isfinite(value))


def _hash(text: str) -> int:
    return xxhash.xxh3_64_intdigest(text.encode())
