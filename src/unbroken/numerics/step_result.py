"""Combines the workers' step statistics into the step's loss, count and norm. Their order does not matter."""

import math
from collections.abc import Collection, Iterable, Mapping, Sequence
from typing import Literal

import msgspec
from msgspec.structs import replace

from unbroken.errors import JobFailed
from unbroken.events import Evaluated, Metrics, SetResult
from unbroken.numerics.data_order import HeldOut
from unbroken.numerics.metrics import MetricSums, combine_metrics, mean, totals
from unbroken.numerics.rate_hashes import RateShare, carried_hash

Losses = dict[int, tuple[float, float]]
"""Summed loss and count, by micro-batch."""


class NonFinite(msgspec.Struct, frozen=True, order=True):
    """Where a number was not finite. The lowest `compute_order` came first, and so is closest to the cause."""

    compute_order: int
    text: str
    micro_batch: int = -1
    """The worker's first micro-batch whose loss or gradient is not finite, or -1 if it has none."""


class StepStats(msgspec.Struct, frozen=True, omit_defaults=True):
    """What one worker knows once the gradients of a step are summed."""

    losses: Losses
    examples: dict[int, tuple[int, ...]]
    """The indices that were loaded, by micro-batch."""
    norms: dict[str, float]
    """The norm of each layer state's summed gradient, before the division by the count."""
    fits: bool
    """Whether every gradient fitted its scale. If not, the step has to be computed again with new scales."""
    finite: bool
    non_finite: NonFinite | None
    beyond_range: str = ""
    """A warning, if a gradient had elements too small for the integer sum."""
    batches: tuple[tuple[int, int], ...] = ()
    """The number and the hash of each micro-batch that was loaded, to train on it or only to compare it."""
    rate: float | None = None
    """What `learning_rate` gave for this step."""
    rates: int = 0
    """The running hash of the rates up to this step. 0 if it is not known."""
    rate_share: RateShare | None = None
    earlier_rates: int = 0
    """As `rates`, up to the previous step."""
    without_gradient: tuple[str, ...] = ()
    """The parameters that got no gradient, if other layers' updates have stand-ins for them."""
    metrics: tuple[MetricSums, ...] = ()
    """Of the micro-batches in `losses`, as far as they have any."""
    first_rate: tuple[int, str, float] | None = None
    """The layer, the name and this step's learning rate of the earliest layer state that this worker trains."""
    has_spare_sums: bool = False
    """Whether this worker could take new scales without computing a pass again. See spare_sums.py."""


class StepResult(msgspec.Struct, frozen=True, omit_defaults=True):
    """The result of a step, which is all that a worker needs to apply it."""

    step: int
    loss: float
    count: int | float
    grad_norm: float
    factor: float
    """What the summed gradient is multiplied by: the clipping factor, divided by the count."""
    examples: tuple[int, ...]
    data: int = 0
    """The `data_hash` of all the step's micro-batches."""
    rates: int = 0
    """The running hash of the rates up to this step. 0 if no worker knew it."""
    carried_rates: int = 0
    """The step's `carried_hash`."""
    without_gradient: tuple[str, ...] = ()
    """As in `StepStats`, for the whole model."""
    metrics: Metrics = {}
    skipped: bool = False
    """Whether the step has no update, since its loss or gradient was not finite. Its figures are then 0."""

    @property
    def is_finite(self) -> bool:
        return math.isfinite(self.loss) and math.isfinite(self.grad_norm)

    @property
    def rates_from(self) -> Literal["table", "votes"]:
        return "votes" if self.carried_rates else "table"


def data_hash(hashes: Iterable[int]) -> int:
    """Combines the hashes of micro-batches. A sum, so that it does not matter which worker loaded which."""
    return sum(hashes) % 2**64


def combine_step_stats(
    step: int, all_stats: Sequence[StepStats], clip_norm: float | None, rates_before: int = 0, may_skip: bool = False
) -> StepResult | None:
    """Combines all workers' statistics. None means that the step must be computed again, with new scales.

    `rates_before` is the previous step's `carried_rates`, in case no worker has applied that step. A step that is
    not finite raises `JobFailed`, unless the job `may_skip` it.
    """
    result = _without_update(step, all_stats, rates_before)
    is_finite = all(stats.finite for stats in all_stats)
    if is_finite and not all(stats.fits for stats in all_stats):
        return None
    loss, count = totals([pair for stats in all_stats for pair in stats.losses.values()])
    if may_skip and (not is_finite or math.isnan(loss)):
        return replace(result, skipped=True)
    if not is_finite:
        causes = sorted(stats.non_finite for stats in all_stats if stats.non_finite)
        detail = f" First seen in {causes[0].text}." if causes else ""
        raise JobFailed(f"The job failed at step {step}: the loss or a gradient is not finite.{detail}")
    if math.isnan(loss) or math.isnan(count):
        what = "losses" if math.isnan(loss) else "counts"
        raise JobFailed(f"The job failed at step {step}: the sum of the micro-batches' {what} is not finite.")
    norms = {name: norm for stats in all_stats for name, norm in stats.norms.items()}
    without_gradient = tuple(sorted({name for stats in all_stats for name in stats.without_gradient}))
    updating = with_figures(result, loss, count, [norms[name] for name in sorted(norms)], clip_norm)
    if updating.is_finite:
        return replace(updating, without_gradient=without_gradient)
    if may_skip:
        return replace(result, skipped=True)
    raise JobFailed(
        f"The job failed at step {step}: the loss or the gradient's norm, divided by the count {count}, is not finite."
    )


def with_figures(
    result: StepResult, loss: float, count: float, norms: Sequence[float], clip_norm: float | None
) -> StepResult:
    """Fills in what follows from the summed loss and count, and the norms of the layer states' summed gradients."""
    divisor = count or 1.0
    norm = math.hypot(*norms) / divisor
    clip = 1.0 if clip_norm is None else min(1.0, clip_norm / (norm + 1e-6))
    return replace(result, loss=loss / divisor, count=_as_int(count), grad_norm=norm, factor=clip / divisor)


def _without_update(step: int, all_stats: Sequence[StepStats], rates_before: int) -> StepResult:
    """The part of a result that holds even if the step is skipped: what it has loaded, its rates and its metrics."""
    loaded = sorted(item for stats in all_stats for item in stats.examples.items())
    from_table = max(stats.rates for stats in all_stats)
    carried = carried_hash(
        step, [stats.rate_share for stats in all_stats if stats.rate_share], from_table, rates_before
    )
    return StepResult(
        step=step,
        loss=0.0,
        count=0,
        grad_norm=0.0,
        factor=0.0,
        examples=tuple(index for _, indices in loaded for index in indices),
        data=data_hash({batch: hashed for stats in all_stats for batch, hashed in stats.batches}.values()),
        rates=from_table or carried,
        carried_rates=carried,
        metrics=_step_metrics(all_stats),
    )


def _step_metrics(all_stats: Sequence[StepStats]) -> Metrics:
    metrics = combine_metrics(sums for stats in all_stats for sums in stats.metrics)
    if rates := [stats.first_rate for stats in all_stats if stats.first_rate]:
        return {"lr": min(rates)[-1], **metrics}
    return metrics


def evaluation_loss(shares: Iterable[Losses]) -> tuple[float | None, int | float]:
    """The loss and count of an evaluation. A loss that is not finite is None, and does not stop the training."""
    loss, count = totals([pair for share in shares for pair in share.values()])
    return mean(loss, count), 0 if math.isnan(count) else _as_int(count)


def evaluation_event(
    time: float, step: int, held_out: HeldOut | None, losses: Losses, metrics: Mapping[int, MetricSums]
) -> Evaluated:
    """`losses` and `metrics` are by held-out micro-batch."""

    def of(numbers: Collection[int], name: str = "") -> SetResult:
        loss, count = evaluation_loss([{number: losses[number] for number in numbers}])
        return SetResult(loss, count, combine_metrics(metrics.get(number, {}) for number in numbers), name)

    by_set: dict[str, list[int]] = {}
    if held_out and held_out.named:
        for number in sorted(losses):
            by_set.setdefault(held_out.place_of_micro_batch(number)[0], []).append(number)
    return Evaluated(time, step, *of(losses), sets=tuple(of(numbers, name) for name, numbers in by_set.items()))


def _as_int(count: float) -> int | float:
    """The count as an int if it is a whole number that fits in a message."""
    return int(count) if count.is_integer() and count < 2**63 else count


def nondeterminism_error(step: int) -> JobFailed:
    """The error for a step whose gradients did not fit the scales that its first attempt chose."""
    return JobFailed(
        f"The job failed at step {step}: computed twice, it gave different gradients. Some layer or the data "
        "set keeps state between calls, or has a source of random numbers of its own."
    )
