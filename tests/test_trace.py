"""`--trace` and `unbroken trace`: every pass of a step, and where the time went."""

import json
from pathlib import Path

import pytest

from tests.harness import unbroken
from tests.trial import VARIED, Trial, settled


def ran_once(passes: list[tuple[str, int]], span: int, micro_batch: int) -> bool:
    """One worker ran both passes. In an errand, its giver had run the forward pass too, but not in the last span."""
    place = f" {span}.{micro_batch}"
    ran = sorted((name.replace(place, ""), worker) for name, worker in passes if place in name)
    match ran:
        case [("backward", one), ("forward", same)]:
            return one == same
        case [("backward for a mate", one), ("forward for a mate", same)]:
            return one == same and span == 1
        case [("backward for a mate", one), ("forward", giver), ("forward for a mate", same)]:
            return one == same != giver and span == 0
    return False


def test_an_errand_excuses_only_its_givers_forward_pass() -> None:
    forward, backward = ("forward 0.3", 1), ("backward 0.3", 1)
    errand = [("forward 0.3 for a mate", 2), ("backward 0.3 for a mate", 2)]
    assert ran_once([forward, backward], 0, 3) and ran_once([forward, *errand], 0, 3)
    for wrong in ([forward, backward, errand[0]], [forward, errand[1]], [forward, backward, *errand], errand):
        assert not ran_once(wrong, 0, 3)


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
    passes = [(event["name"], event["tid"]) for event in events if event.get("cat") == "compute"]
    assert len({name.split()[1] for name, _ in passes}) == 2 * 8
    assert [(span, m) for span in (0, 1) for m in range(8) if not ran_once(passes, span, m)] == []
    assert all(event["ts"] >= 0 and event["dur"] >= 0 for event in events if event["ph"] == "X")

    assert "--trace 3" in unbroken("trace", trial.directory, "--step", 3, status=2).errors
    assert "Cannot write" in unbroken("trace", trial.directory, "--step", 2, "--out", tmp_path, status=2).errors
