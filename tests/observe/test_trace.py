"""`--trace` and `unbroken trace`: every pass of a step, and where the time went."""

import json
from pathlib import Path

import pytest

from tests.support.fault_trial import VARIED, Trial, settled
from tests.support.harness import unbroken


def ran_once(passes: list[tuple[str, int]], chunk: int, micro_batch: int) -> bool:
    """One worker ran both passes. The owner of an offloaded micro-batch runs forward too, except in the last chunk."""
    place = f" {chunk}.{micro_batch}"
    ran = sorted((name.replace(place, ""), worker) for name, worker in passes if place in name)
    match ran:
        case [("backward", one), ("forward", same)]:
            return one == same
        case [("backward (offloaded)", one), ("forward (offloaded)", same)]:
            return one == same and chunk == 1
        case [("backward (offloaded)", one), ("forward", owner), ("forward (offloaded)", same)]:
            return one == same != owner and chunk == 0
    return False


def test_an_offload_excuses_only_its_owners_forward_pass() -> None:
    forward, backward = ("forward 0.3", 1), ("backward 0.3", 1)
    offload = [("forward 0.3 (offloaded)", 2), ("backward 0.3 (offloaded)", 2)]
    assert ran_once([forward, backward], 0, 3) and ran_once([forward, *offload], 0, 3)
    for wrong in ([forward, backward, offload[0]], [forward, offload[1]], [forward, backward, *offload], offload):
        assert not ran_once(wrong, 0, 3)


def test_a_trace_has_each_pass_once_and_changes_no_bit(tmp_path: Path) -> None:
    flags = ("--stages", 2, "--max-stages", 2, "--schedule", "1f1b", "--trace", "2,4")
    with Trial(tmp_path, *flags, deadline=60, job=VARIED, measured=True, steps=20) as trial:
        run = trial.run(4)
        workers = {worker["id"] for worker in settled(run, 4)["workers"]}
        trial.finish(run)
    out = tmp_path / "step.json"
    rows = [line.split() for line in unbroken("trace", trial.directory, "--step", 4, "--out", out).output.splitlines()]
    activities = ["compute", "accumulate", "bubble", "all-reduce", "commit", "update", "checkpoint", "load"]
    assert [row[0] for row in rows] == activities
    assert all(float(row[1]) >= 0 for row in rows)
    assert sum(float(row[3].rstrip("%")) for row in rows) == pytest.approx(100, abs=0.5)

    events = json.loads(out.read_text())["traceEvents"]
    assert {event["args"]["name"] for event in events if event["name"] == "thread_name"} == workers
    passes = [(event["name"], event["tid"]) for event in events if event.get("cat") == "compute"]
    assert len({name.split()[1] for name, _ in passes}) == 2 * 8
    assert [(chunk, m) for chunk in (0, 1) for m in range(8) if not ran_once(passes, chunk, m)] == []
    assert all(event["ts"] >= 0 and event["dur"] >= 0 for event in events if event["ph"] == "X")

    assert "--trace 3" in unbroken("trace", trial.directory, "--step", 3, status=2).errors
    assert "Cannot write" in unbroken("trace", trial.directory, "--step", 2, "--out", tmp_path, status=2).errors
