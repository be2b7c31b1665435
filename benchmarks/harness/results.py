"""Raw results: results/SETTING.jsonl has one line for each comparison, with each figure as a list over its rounds."""

import json
import time
from collections.abc import Mapping, Sequence
from pathlib import Path
from statistics import median
from typing import Any

from harness.machine import commit, processor
from harness.settings import ROOT

FOLDER = ROOT / "benchmarks" / "results"
_LONGEST_LINE = 1900
_DETAILS = ("step_seconds", "slowed_shares", "last_loss", "peak_mib", "first_step", "median_step", "lost")
"""Figures that the printed line leaves out, in this order, until it is short enough."""


def publish(setting: str, title: str | None, record: Mapping[str, Any]) -> None:
    """Prints a comparison as one short JSON line, and with a title also appends all of it to the setting's file.

    report.py can read the short line too, which helps when only a machine's output can be retrieved.
    """
    full = {"title": title, "date": time.strftime("%F %T"), "commit": commit(), "processor": processor(), **record}
    if title:
        with (path := FOLDER / f"{Path(setting).stem}.jsonl").open("a") as file:
            print(json_line(full), file=file)
        print(f"Appended to {path.relative_to(ROOT)}")
    for count in range(len(_DETAILS) + 1):
        runs = {
            name: {key: value for key, value in columns.items() if key not in _DETAILS[:count]}
            for name, columns in full["runs"].items()
        }
        if len(line := json_line(full | {"runs": runs})) <= _LONGEST_LINE:
            break
    print(line)


def summary(title: str, ideals: Sequence[float], shares: Mapping[str, Sequence[float]], notes: str) -> str:
    """One line: each contender's median share of the ideal, with the range and the number of runs."""
    entries = [
        f"{name} {median(own):.1%} ({min(own):.1%} to {max(own):.1%}, n={len(own)})" if own else f"{name} failed"
        for name, own in shares.items()
    ]
    ideal = f"ideal {median(ideals):,.0f} tokens/s ({min(ideals):,.0f} to {max(ideals):,.0f})" if ideals else "no ideal"
    return " | ".join([title, *entries, ideal, notes])


def add_run(columns: dict[str, Any], figures: Mapping[str, Any]) -> None:
    """Appends one run's figures to a contender's lists."""
    for key, value in figures.items():
        if value is not None and value != []:
            columns.setdefault(key, []).append(value)


def json_line(record: Mapping[str, Any]) -> str:
    return json.dumps(record, separators=(",", ":"))
