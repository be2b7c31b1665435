"""The metrics that the job's loss returns for each micro-batch, and their exact sums. Order does not matter."""

import math
from collections import defaultdict
from collections.abc import Collection, Iterable, Sequence
from contextlib import suppress
from fractions import Fraction

from unbroken.events import Metrics

MetricSums = dict[str, tuple[float, float]]
"""One micro-batch's sum and count, by the metric's name."""


def combine_metrics(micro_batches: Iterable[MetricSums]) -> Metrics:
    """Each metric's sum over its count. A micro-batch need not have every metric."""
    pairs = defaultdict(list)
    for sums in micro_batches:
        for name, pair in sums.items():
            pairs[name].append(pair)
    return {name: mean(*totals(pairs[name])) for name in sorted(pairs)}


def mean(total: float, count: float) -> float | None:
    """None if it is not finite, which JSON cannot represent, or if there are no items."""
    value = total / count if count else math.nan
    return value if math.isfinite(value) else None


def totals(pairs: Collection[tuple[float, float]]) -> tuple[float, float]:
    """The total of the sums, and that of the counts. Each is NaN if it is not finite."""
    return exact_sum([total for total, _ in pairs]), exact_sum([count for _, count in pairs])


def exact_sum(values: Sequence[float]) -> float:
    """Rounded only once, so the order does not matter. NaN if it is not finite."""
    if all(map(math.isfinite, values)):
        with suppress(OverflowError):
            return math.fsum(values)
        with suppress(OverflowError):  # Only a partial sum may have overflowed, which depends on the order.
            return float(sum(map(Fraction, values)))
    return math.nan
