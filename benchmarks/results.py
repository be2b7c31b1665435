"""Raw results: a JSON file for each comparison, which holds every run's figures as lists with one entry a round."""

import json
import time
from collections.abc import Mapping, Sequence
from statistics import median
from typing import Any

from machine import commit, processor
from settings import ROOT

FOLDER = ROOT / "benchmarks" / "results"
_LONGEST_LINE = 1900
_DETAILS = ("step_seconds", "slowed_shares", "last_loss", "peak_mib", "first_step", "median_step", "lost")


def publish(title: str, record: Mapping[str, Any]) -> None:
    """Writes the file. Also prints it as one short line, for when the output is all that comes back from a machine."""
    whole = {"title": title, "date": time.strftime("%F %T"), "commit": commit(), "processor": processor(), **record}
    path = FOLDER / f"{title}-{whole['commit']}-{time.strftime('%Y%m%d-%H%M%S')}.json"
    path.write_text(_text(whole) + "\n")
    for count in range(len(_DETAILS) + 1):
        runs = {
            name: {key: value for key, value in columns.items() if key not in _DETAILS[:count]}
            for name, columns in whole["runs"].items()
        }
        if len(line := _text(whole | {"runs": runs})) <= _LONGEST_LINE:
            break
    print(f"Wrote {path.relative_to(ROOT)}\n{line}")


def summary(title: str, ideals: Sequence[float], shares: Mapping[str, Sequence[float]], notes: str) -> str:
    """One line: each contender's median share of the ideal, with the range and the number of runs."""
    parts = [
        f"{name} {median(own):.1%} ({min(own):.1%} to {max(own):.1%}, n={len(own)})" if own else f"{name} failed"
        for name, own in shares.items()
    ]
    ideal = f"ideal {median(ideals):,.0f} tokens/s ({min(ideals):,.0f} to {max(ideals):,.0f})" if ideals else "no ideal"
    return " | ".join([title, *parts, ideal, notes])


def add_run(columns: dict[str, Any], figures: Mapping[str, Any]) -> None:
    for key, value in figures.items():
        if value is not None and value != []:
            columns.setdefault(key, []).append(value)


def _text(record: Mapping[str, Any]) -> str:
    return json.dumps(record, separators=(",", ":"))
