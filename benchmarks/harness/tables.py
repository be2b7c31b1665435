"""Makes the tables and the plot of local.py's comparisons, from the raw results and nothing else.

Each title's table is printed, and replaces the text between `<!-- results: TITLE -->` and `<!-- end -->` in a README.
"""

import json
import re
from collections.abc import Iterator, Mapping, Sequence
from statistics import median
from typing import Any

from matplotlib import rc_context
from matplotlib.figure import Figure

from harness.results import FOLDER
from harness.settings import ROOT
from peers.commands import PEERS

Record = dict[str, Any]

_READMES = (ROOT / "README.md", ROOT / "benchmarks" / "README.md")
_PLOTTED = {
    "local-12-own": "local-12, no faults, Unbroken's GEMM on all sides",
    "local-12-stock": "local-12, no faults, stock MKL on all sides",
    "local-12-storm-60s": "local-12, a fault a minute, Unbroken's GEMM, an earlier version",
    "local-12-storm-15s": "local-12, a fault every 15 s, Unbroken's GEMM, an earlier version",
}
_COLUMNS = {
    "share": ("share of the ideal", "{:.1%}"),
    "slowed_share": ("once slowed", "{:.1%}"),
    "goodput": ("tokens/s", "{:,.0f}"),
    "trained": ("workers that trained", "{:.1f}"),
    "hosts": ("hosts up", "{:.1f}"),
    "median_step": ("median step, s", "{:.2f}"),
    "p99_step": ("p99 step, s", "{:.2f}"),
    "first_step": ("to step 1, s", "{:.1f}"),
    "peak_mib": ("a worker's peak, MiB", "{:,.0f}"),
}


def all_series() -> list[Record]:
    """The comparisons that local.py recorded, newest first. Those with one title, commit and processor are pooled."""
    lines = ((path.name, line) for path in FOLDER.glob("*.jsonl") for line in path.read_text().splitlines())
    found = [record | {"file": name} for name, line in lines if "title" in (record := json.loads(line))]
    series: dict[tuple[str, ...], Record] = {}
    for record in sorted(found, key=lambda record: record["date"], reverse=True):
        kept = series.setdefault((record["title"], record["commit"], record["processor"]), record)
        if kept is not record:
            _merge(kept, record)
    return list(series.values())


def _merge(kept: Record, older: Record) -> None:
    kept["ideal"] += older["ideal"]
    kept["failures"] += older["failures"]
    # List the contenders in the order of the oldest comparison.
    kept["runs"] = dict.fromkeys(name for name in older["runs"] if name in kept["runs"]) | kept["runs"]
    for name, columns in older["runs"].items():
        pooled = kept["runs"].setdefault(name, {"as": columns["as"]})
        for key in columns.keys() - {"as"} if pooled["as"] == columns["as"] else ():
            pooled[key] = pooled.get(key, []) + columns[key]


def tables(record: Record) -> str:
    runs = {f"{name} ({columns['as']})": columns for name, columns in record["runs"].items()}
    keys = [key for key in _COLUMNS if any(key in columns for columns in runs.values())]
    rows = [
        [name, len(columns.get("share", [])), *(_spread(columns.get(key, []), _COLUMNS[key][1]) for key in keys)]
        for name, columns in runs.items()
    ]
    note = f"Medians, with the range. The ideal was {_spread(record['ideal'], '{:,.0f}')} tokens/s. "
    note += f"Commit {record['commit']}, on {record['processor']}. [Raw results](results/{record['file']})."
    note += f" Runs that failed and are left out: {record['failures']}." * bool(record["failures"])
    return "\n\n".join([_table(["", "runs", *(_COLUMNS[key][0] for key in keys)], rows), *_losses(runs), note])


def _losses(runs: Mapping[str, Record]) -> Iterator[str]:
    kinds = sorted({kind for columns in runs.values() for run in columns.get("lost", []) for kind in run})
    rows = []
    for name, columns in runs.items():
        pooled = [[loss for run in columns.get("lost", []) for loss in run.get(kind, [])] for kind in kinds]
        rows.append([name, *(f"{median(s):.1f}, {max(s):.1f} ({len(s)})" if s else "" for s in pooled)])
    if kinds:
        yield _table(["seconds lost: median, worst (faults)", *kinds], rows)


def _table(head: Sequence[str], rows: Sequence[Sequence[object]]) -> str:
    return "\n".join(f"| {' | '.join(map(str, row))} |" for row in [head, ["---"] * len(head), *rows])


def _spread(values: Sequence[float], form: str) -> str:
    if not values:
        return ""
    middle, low, high = (form.format(pick(values)) for pick in (median, min, max))
    return middle if low == high else f"{middle} ({low} to {high})"


def plot(records: Mapping[str, Record]) -> Figure:
    heights = [len(record["runs"]) + 1 for record in records.values()]
    figure = Figure(figsize=(7, 0.3 * sum(heights) + 0.7), layout="constrained")
    panels = figure.subplots(len(records), 1, sharex=True, squeeze=False, height_ratios=heights)[:, 0]
    for axes, (title, record) in zip(panels, records.items(), strict=True):
        for name, columns in record["runs"].items():
            if shares := [100 * share for share in columns.get("share", [])]:
                middle, colour = median(shares), "#a8b0b8" if name in PEERS else "#1f6feb"
                axes.barh(name, middle, xerr=[[middle - min(shares)], [max(shares) - middle]], color=colour)
                axes.text(max(shares) + 1, name, f"{middle:.0f}%", va="center")
        axes.set_title(title, loc="left")
        axes.invert_yaxis()
        axes.spines[["top", "right"]].set_visible(False)
    panels[-1].set(xlim=(0, 100), xlabel="goodput, % of the ideal (median and range)")
    return figure


def filled(page: str, title: str, text: str) -> str:
    """Puts `text` between a page's markers for `title`."""
    marked = rf"(<!-- results: {re.escape(title)} -->\n).*?(<!-- end -->)"
    return re.sub(marked, lambda found: f"{found[1]}{text}\n{found[2]}", page, flags=re.DOTALL)


def update() -> None:
    if not (series := all_series()):
        raise SystemExit(f"There are no results in {FOLDER}. Run `make bench` first.")
    records = {record["title"]: record for record in reversed(series)}  # The newest of each title.
    texts = {title: tables(records[title]) for title in sorted(records)}
    for title, text in texts.items():
        print(f"## {title}\n\n{text}\n")
        for readme in _READMES:
            linked = text.replace("](results/", f"]({FOLDER.relative_to(readme.parent)}/")
            readme.write_text(filled(readme.read_text(), title, linked))
    with rc_context({"svg.hashsalt": "", "svg.fonttype": "none"}):  # The same results give the same file.
        shown = {caption: records[title] for title, caption in _PLOTTED.items() if title in records}
        plot(shown or records).savefig(FOLDER / "goodput.svg", metadata={"Date": None})
