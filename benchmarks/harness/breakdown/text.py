"""Formats the tables."""

from collections.abc import Iterable, Sequence

import numpy

QUANTILES = ("half", "90%", "the last", "the tail")


def table(header: Sequence[str], rows: Iterable[Sequence[object]]) -> str:
    lines = [header, ["---"] * len(header), *rows]
    return "\n".join("| " + " | ".join(map(str, line)) + " |" for line in lines) + "\n"


def quantiles(times: Sequence[float]) -> numpy.ndarray:
    """When half, 90% and all had finished, and the time from 90% to the last."""
    half, most, last = numpy.percentile(times, [50, 90, 100])
    return numpy.array([half, most, last, last - most])
