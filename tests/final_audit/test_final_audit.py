"""The audit's record has one known finding, and each check fails once the record is tampered with."""

from collections.abc import Callable
from dataclasses import replace
from pathlib import Path

import pytest

from . import liveness
from .check import CHECKS
from .record import Run, load


@pytest.fixture(scope="module")
def record() -> dict[str, dict]:
    return load(Path(__file__).with_name("record.json.xz"))


def test_the_record_has_only_the_finding_in_the_journal(record: dict[str, dict]) -> None:
    runs = {name: Run(**packed) for name, packed in record.items()}
    findings = [(name, finding) for name, run in runs.items() for check in CHECKS for finding in check(run)]
    # The record is of 098c823, which gave this warning 0.5 s too late. test_store_warnings.py covers the fix.
    assert findings == [("direct", "494.02: no warning of a full store")]
    for run in runs["relays"], runs["direct"]:
        assert len(run.hosts) >= 32
        assert {b.what for b in run.blows} == {
            "kill",
            "term",
            "freeze",
            "cut",
            "power",
            "clock",
            "full",
            "slow",
            "lossy",
        }


def log(run: Run, kind: str, label: str | None = None, **changes: object) -> None:
    """Changes all such rows in every machine's log."""

    def change(row: dict) -> dict:
        return row | changes if row["kind"] == kind and row.get("label") == label else row

    run.machines = {
        name: machine | {"log": list(map(change, machine["log"]))} for name, machine in run.machines.items()
    }


def events(run: Run, kind: str, **changes: object) -> None:
    run.events = [event | changes if event["event"] == kind else event for event in run.events]


def late(run: Run, kind: str, seconds: float) -> None:
    run.news[kind] = [replace(sight, t=sight.t + seconds) for sight in run.news[kind]]


def deaf(run: Run, since: float, until: float) -> None:
    for name, stream in run.sights.items():
        run.sights[name] = [sight for sight in stream if not since < sight.t < until]


def twice(run: Run) -> None:
    run.met = [run.met[0], *run.met]


def diverged(run: Run) -> None:
    run.made = run.made | {"0.shift": [*run.made["0.shift"][:-1], [*run.made["0.shift"][-1], 1]]}


def banished(run: Run) -> None:
    """No layout lists a worker again once it has been evicted."""
    for n, sight in enumerate(run.news["layout"]):
        out = {evicted.event["worker"] for evicted in run.between("evicted", 0, sight.t)}
        workers = [worker for worker in sight.event["workers"] if worker[0] not in out]
        run.news["layout"][n] = replace(sight, event=sight.event | {"workers": workers})


def barely_late(run: Run) -> None:
    late(run, "evicted", min(due - told for _, _, told, due in liveness.waits(run)) + 0.02)


TAMPERINGS: list[tuple[str, Callable[[Run], None]]] = [
    ("complete", lambda run: log(run, "answer", "status", status=0, said={"relays": ["one"]})),
    ("same_bits", lambda run: events(run, "step", count=1)),
    ("same_weights", diverged),
    ("once_an_epoch", twice),
    ("whole_saves", lambda run: log(run, "save", weights={})),
    ("whole_saves", lambda run: late(run, "saved", -3)),
    ("room_for_four", lambda run: log(run, "listing", files=[[step, 1] for step in range(5)])),
    ("never_older", lambda run: events(run, "restored", step=5)),
    ("no_gaps", lambda run: deaf(run, 40, 45)),
    ("readers", lambda run: log(run, "answer", "verify", status=1)),
    ("readers", lambda run: log(run, "answer", "export", status=0, said={})),
    ("exit_statuses", lambda run: log(run, "exit", status=1)),
    ("exit_statuses", lambda run: log(run, "answer", "wrong token", status=0)),
    ("stop_saves", lambda run: late(run, "saved", 30)),
    ("evictions", barely_late),
    ("innocents", lambda run: events(run, "evicted", worker="healthy-0-0-0")),
    ("progress", lambda run: deaf(run, 300, 420)),
    ("goes_round", lambda run: run.news["step"].clear()),
    ("restores", lambda run: run.news["restored"].clear()),
    ("restores", lambda run: run.news["restored"].append(replace(run.news["restored"][0], t=45.0))),
    ("pauses", lambda run: run.news["paused"].clear()),
    ("returns", banished),
    ("saves_go_on", lambda run: run.news["saved"].clear()),
]


@pytest.mark.parametrize(("name", "tamper"), TAMPERINGS, ids=[name for name, _ in TAMPERINGS])
def test_a_check_can_fail(record: dict[str, dict], name: str, tamper: Callable[[Run], None]) -> None:
    checks = {check.__name__: check for check in CHECKS}
    assert set(checks) == {name for name, _ in TAMPERINGS}
    run = Run(**record["direct"])
    known = set(checks[name](Run(**record["direct"])))
    tamper(run)
    assert any(finding not in known for finding in checks[name](run))


def test_the_known_finding_is_only_that_the_warning_came_late(record: dict[str, dict]) -> None:
    (check,) = (check for check in CHECKS if check.__name__ == "saves_go_on")
    run = Run(**record["direct"])
    run.news["warning"][:] = [replace(warning, t=warning.t - 1) for warning in run.news["warning"]]
    assert list(check(run)) == []
    run.news["warning"].clear()
    assert list(check(run)) == ["494.02: no warning of a full store"]
