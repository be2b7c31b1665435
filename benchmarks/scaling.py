"""Plots goodput against the number of hosts, from the lines that rack_report.py wrote to results/larkspur.jsonl.

PYTHONPATH=build/peers python benchmarks/scaling.py

A line with `outside` has the hosts' median use of processor and memory, in percent, as their hypervisors saw it.
"""

import json
from statistics import fmean
from typing import Any

from matplotlib import rc_context
from matplotlib.figure import Figure
from results import FOLDER

Line = dict[str, Any]

_FILES, _RACK_RUNS, _UNEVEN = ("larkspur", "rack"), ("-ideal", "-default"), 61
_OUR_GEMM = {"IDEAL_PRODUCTS": "ours"}
"""When these files were written, the ideal had stock MKL unless this variable was set."""


def plot(lines: list[Line]) -> Figure:
    ideals = [line for line in lines if "ideal" in line and line.get("variables") == _OUR_GEMM]
    measured, runs = sorted({len(line["rates"]) for line in ideals}), [line for line in lines if "goodput" in line]
    hosts = sorted({line["hosts"] for line in runs})
    figure = Figure(figsize=(7, 6), layout="constrained")
    rates, use = figure.subplots(2, 1, sharex=True, height_ratios=(3, 1))
    ideal = [fmean(line["ideal"] for line in ideals if len(line["rates"]) == count) for count in measured]
    rates.plot(measured, ideal, "s", color="#a8b0b8", label="the ideal, with the same GEMM (where it was measured)")
    for faulty, style, label in ((False, "o", "Unbroken, no faults"), (True, "x", "Unbroken, with faults")):
        own = [line for line in runs if bool(line["faults"]) == faulty]
        rates.plot([line["hosts"] for line in own], [line["goodput"] for line in own], style, label=label)
    processors = ", ".join(sorted({name for line in ideals for name in line["processors"]}))
    rates.set(xscale="log", yscale="log", ylabel="tokens a second", title=f"One-core virtual machines ({processors})")
    seen = sorted((line["hosts"], *line["outside"]) for line in lines if "outside" in line)
    for column, label in ((1, "processor"), (2, "memory")):
        use.plot([row[0] for row in seen], [row[column] for row in seen], "o", label=label)
    use.set(ylim=(0, 110), ylabel="% used, from outside", xlabel="workers, one a host")
    use.set_xticks(hosts, list(map(str, hosts)))
    use.minorticks_off()
    for axes in (rates, use):
        axes.legend(frameon=False, loc="upper left")
        axes.spines[["top", "right"]].set_visible(False)
    return figure


def main() -> None:
    large, rack = (map(json.loads, (FOLDER / f"{name}.jsonl").read_text().splitlines()) for name in _FILES)
    lines = [line for line in large if "spoilt" not in line and line["hosts"] != _UNEVEN]
    lines += [{"hosts": 64} | line for line in rack if line["series"] == "f1" and line["run"].endswith(_RACK_RUNS)]
    with rc_context({"svg.hashsalt": "", "svg.fonttype": "none"}):
        plot(lines).savefig(FOLDER / "scaling.svg", metadata={"Date": None})


if __name__ == "__main__":
    main()
