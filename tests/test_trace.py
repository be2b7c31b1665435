"""`--trace` and `unbroken trace`: every pass of a step, and where the time went."""

import json
from collections import Counter
from pathlib import Path

import pytest

from tests.harness import unbroken
from tests.trial import VARIED, Trial, settled


def test_a_trace_has_each_pass_once_and_changes_no_bit(tmp_path: Path) -> None:
    flags = ("--stages", 2, "--max-stages", 2, "--schedule", "1f1b", "--trace", "2,4")
    with Trial(tmp_path, *flags, deadline=60, job=VARIED, steps=20) as trial:
        run = trial.run(4)
        workers = {worker["id"] for worker in settled(run, 4)["workers"]}
        trial.finish(run)
    out = tmp_path / "step.json"
    rows = [line.split() for line in unbroken("trace", trial.directory, "--step", 4, "--out", out).output.splitlines()]
    assert [row[0] for row in rows] == ["compute", "sum", "bubble", "exchange", "commit", "update", "save", "load"]
    assert all(float(row[1]) >= 0 for row in rows)
    assert sum(float(row[3].rstrip("%")) for row in rows) == pytest.approx(100, abs=0.5)

    events = json.loads(out.read_text())["traceEvents"]
    assert {event["args"]["name"] for event in events if event["name"] == "thread_name"} == workers
    passes = Counter(event["name"] for event in events if event.get("cat") == "compute")
    expected = {f"{kind} {span}.{m}": 1 for kind in ("forward", "backward") for span in (0, 1) for m in range(8)}
    for errand in [name for name in passes if name.endswith(" for a mate")]:
        own = errand.removesuffix(" for a mate")
        assert passes.pop(errand) == 1 and (own.startswith("forward") or own not in passes)
        passes.setdefault(own, 1)  # Its giver may have run the forward pass too.
    assert passes == expected
    assert all(event["ts"] >= 0 and event["dur"] >= 0 for event in events if event["ph"] == "X")

    assert "--trace 3" in unbroken("trace", trial.directory, "--step", 3, status=2).errors
    assert "Cannot write" in unbroken("trace", trial.directory, "--step", 2, "--out", tmp_path, status=2).errors
