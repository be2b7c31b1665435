"""Where the hosts' processor time goes, by the samples of harness/cluster/sampler.py."""

import json
from collections import Counter
from collections.abc import Collection, Mapping
from pathlib import Path

import numpy

from harness.breakdown.text import table

_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
_TRAFFIC = ("kB in", "packets in", "kB out", "packets out")
_LEAST_SHARE = 0.002


class Samples:
    """One host's running totals: milliseconds by process and by state of the processor, and traffic."""

    def __init__(self, path: Path) -> None:
        lines = [json.loads(line) for line in path.read_text().splitlines() if line.endswith("}")]
        self._times = [line["t"] for line in lines]
        self._rows = []
        for line in lines:
            states = dict(zip(_STATES, line["cpu"], strict=True))
            unused = {"idle": states["idle"], "waiting for the disk": states["iowait"], "stolen": states["steal"]}
            unnamed = sum(line["cpu"]) - sum(unused.values()) - sum(line["by"].values())
            processes = line["by"] | {"processes that ended between two samples": unnamed}
            self._rows.append(processes | unused | dict(zip(_TRAFFIC, line["net"], strict=True)))

    def between(self, start: float, end: float) -> Counter[str]:
        spent = Counter[str]()
        for key in self._rows[-1]:
            before, after = numpy.interp([start, end], self._times, [row.get(key, 0) for row in self._rows])
            spent[key] = after - before
        return spent


def usage(samples: Mapping[int, Samples], workers: Collection[int], periods: Mapping[str, tuple[float, float]]) -> str:
    """A table of the mean worker's host in each period, and of the busy cores of every other host."""
    means = {name: Counter[str]() for name in periods}
    others = {host: [] for host in sorted(samples.keys() - workers)}
    count = len(samples) - len(others)
    for name, (start, end) in periods.items():
        for host, own in samples.items():
            rates = {key: value / (end - start) for key, value in own.between(start, end).items()}
            if host in others:
                busy = (rate for key, rate in rates.items() if key not in ("idle", "waiting for the disk", *_TRAFFIC))
                others[host].append(f"{sum(busy) / 1000:.2f}")
            else:
                means[name].update({key: rate / count for key, rate in rates.items()})
    most = {key: max(mean[key] for mean in means.values()) for mean in means.values() for key in mean}
    shown = [key for key in most if most[key] > 1000 * _LEAST_SHARE or key == "waiting for the disk"]
    shown = sorted(set(shown) - set(_TRAFFIC), key=lambda key: -most[key])
    rows = [[key, *(f"{mean[key] / 1000:.1%}" for mean in means.values())] for key in shown]
    rows += [[f"{key} a second", *(f"{mean[key]:,.0f}" for mean in means.values())] for key in _TRAFFIC]
    rows += [[f"busy cores of host {host}, which has no worker", *cores] for host, cores in others.items()]
    return table(["share of a core, on the mean worker's host", *periods], rows)
