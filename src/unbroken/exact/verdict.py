"""From the tallies of a step to its loss, count and norm. The order of the tallies does not matter."""

import math
from collections.abc import Iterable, Sequence

import msgspec

from unbroken.errors import JobFailed

Losses = dict[int, tuple[float, float]]
"""Summed loss and count, by micro-batch."""


class Trouble(msgspec.Struct, frozen=True, order=True):
    """Where a number was not finite. The lowest rank was computed first, and so is closest to the cause."""

    rank: int
    text: str


class Tally(msgspec.Struct, frozen=True):
    """What one holder of some layers knows once the gradients of a step are summed."""

    losses: Losses
    examples: dict[int, tuple[int, ...]]
    """The indices that were loaded, by micro-batch."""
    norms: dict[str, float]
    """The norm of each part's summed gradient, before the division by the count."""
    fits: bool
    """Whether every gradient fitted its grid. If not, the step has to be computed again on new grids."""
    finite: bool
    trouble: Trouble | None
    data: int = 0
    """The `data_hash` of the micro-batches that were loaded."""
    beyond_range: str = ""
    """A warning, if a gradient had elements too small for the integer sum."""


class Verdict(msgspec.Struct, frozen=True):
    """The result of a step, which is all that a holder needs to apply it."""

    step: int
    loss: float
    count: int | float
    grad_norm: float
    factor: float
    """What the summed gradient is multiplied by: the clipping factor, divided by the count."""
    examples: tuple[int, ...]
    data: int = 0
    """The `data_hash` of all the step's micro-batches."""


def data_hash(hashes: Iterable[int]) -> int:
    """Combines the hashes of micro-batches. A sum, so that it does not matter which worker loaded which."""
    return sum(hashes) % 2**64


def judge(step: int, tallies: Sequence[Tally], clip_norm: float | None) -> Verdict | None:
    """Combines the tallies of all holders. None means that the step must be computed again, on new grids."""
    if not all(tally.finite for tally in tallies):
        causes = sorted(tally.trouble for tally in tallies if tally.trouble)
        detail = f" First seen in {causes[0].text}." if causes else ""
        raise JobFailed(f"The job failed at step {step}: the loss or a gradient is not finite.{detail}")
    if not all(tally.fits for tally in tallies):
        return None
    losses = [pair for tally in tallies for pair in tally.losses.values()]
    count = math.fsum(count for _, count in losses)
    divisor = count or 1.0
    norms = {part: norm for tally in tallies for part, norm in tally.norms.items()}
    norm = math.hypot(*(norms[part] for part in sorted(norms))) / divisor
    clip = 1.0 if clip_norm is None else min(1.0, clip_norm / (norm + 1e-6))
    loaded = sorted(item for tally in tallies for item in tally.examples.items())
    return Verdict(
        step=step,
        loss=math.fsum(loss for loss, _ in losses) / divisor,
        count=_plain(count),
        grad_norm=norm,
        factor=clip / divisor,
        examples=tuple(index for _, indices in loaded for index in indices),
        data=data_hash(tally.data for tally in tallies),
    )


def score(shares: Iterable[Losses]) -> tuple[float | None, int | float]:
    """The loss and count of an evaluation. A loss that is not finite is None, and does not stop the training."""
    losses = [pair for share in shares for pair in share.values()]
    count = math.fsum(count for _, count in losses)
    finite = all(math.isfinite(loss) for loss, _ in losses)
    mean = math.fsum(loss for loss, _ in losses) / (count or 1.0) if finite else math.nan
    return mean if math.isfinite(mean) else None, _plain(count)


def _plain(count: float) -> int | float:
    """A whole number, unless it is too large for a message."""
    return int(count) if count.is_integer() and count < 2**63 else count


def unrepeatable(step: int) -> JobFailed:
    return JobFailed(
        f"The job failed at step {step}: computed twice, it gave different gradients. Some layer or the data "
        "set keeps state between calls, or has a source of random numbers of its own."
    )
