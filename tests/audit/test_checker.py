"""The audit's checker judges a real record from 16 machines as the journal says, and rejects doctored ones.

To keep it small, the record keeps two printings of each step and layout, and some of the workers' hashes.
"""

import json
import re
from collections.abc import Callable
from pathlib import Path

import pytest

from tests.audit import check
from tests.audit.check import Findings, Line, Record

RECORDS = Path(__file__).parent / "records"
Check = Callable[[Record, Record], Findings]
Doctor = Callable[[list[Line]], list[Line]]


@pytest.fixture(scope="module")
def real() -> list[Line]:
    return check.load(RECORDS / "cluster.jsonl.xz")


@pytest.fixture(scope="module")
def reference() -> Record:
    return Record(check.load(RECORDS / "reference.jsonl.xz"))


def change(kind: str, **fields: object) -> Doctor:
    """Overwrites fields of every line of a kind."""
    return lambda lines: [line | fields if line["kind"] == kind else line for line in lines]


def reword(name: str, **fields: object) -> Doctor:
    """Overwrites fields of the last event of a name."""

    def doctor(lines: list[Line]) -> list[Line]:
        index = max(i for i, line in enumerate(lines) if is_event(line, name))
        text = json.dumps(json.loads(lines[index]["line"]) | fields)
        return [*lines[:index], lines[index] | {"line": text}, *lines[index + 1 :]]

    return doctor


def drop(name: str) -> Doctor:
    return lambda lines: [line for line in lines if not is_event(line, name)]


def delay(name: str, seconds: float) -> Doctor:
    return lambda lines: [line | {"at": line["at"] + seconds} if is_event(line, name) else line for line in lines]


def is_event(line: Line, name: str) -> bool:
    return line["kind"] == "out" and line["line"].startswith(f'{{"event":"{name}"')


def repeat_an_example(lines: list[Line]) -> list[Line]:
    history = Record(lines).answers("history")[-1]
    text = re.sub(r'"examples":\[(\d+),\d+,', r'"examples":[\1,\1,', history["out"], count=1)
    return [line | {"out": text} if line is history else line for line in lines]


def stall_a_join(lines: list[Line]) -> list[Line]:
    start = Record(lines).events("started")[-1]["at"]
    return [line for line in lines if not (is_event(line, "step") and start < line["at"] < start + 2)]


def misreport(old: str, new: str) -> Doctor:
    """Changes what the commands and the dashboard answered."""
    return lambda lines: [x | {"out": re.sub(old, new, x["out"])} if x["kind"] == "answer" else x for x in lines]


def hide_returns(lines: list[Line]) -> list[Line]:
    ends = [fault["until"] for fault in Record(lines).faults("hiccup")]
    return [x for x in lines if not (is_event(x, "layout") and any(end < x["at"] < end + 4 for end in ends))]


def evict_in_a_hiccup(lines: list[Line]) -> list[Line]:
    at = Record(lines).faults("hiccup")[0]["until"]
    return [line | {"at": at} if is_event(line, "evicted") else line for line in lines]


def repair_nothing(lines: list[Line]) -> list[Line]:
    old, new = '"repaired":true', '"repaired":false'
    return [line | {"line": line["line"].replace(old, new)} if line["kind"] == "out" else line for line in lines]


def stall_the_saves(lines: list[Line]) -> list[Line]:
    return change("fault", until=lines[-1]["at"])(drop("saved")(lines))


DOCTORED: list[tuple[Check, Doctor]] = [
    (check.saves_are_whole, change("save", found={})),
    (check.saves_are_whole, change("save", step=1)),
    (check.never_goes_back, reword("restored", step=10, time=1)),
    (check.never_goes_back, reword("started", from_step=10, time=1)),
    (check.store_is_tidy, change("files", sizes={"saves/step-000000001/lost.safetensors": 1})),
    (check.stops_save, drop("saved")),
    (check.replicas_agree, change("votes", step=1)),
    (check.steps_are_exact, reword("step", loss=0.1)),
    (check.ends_exact, reword("finished", hash="0")),
    (check.ends_exact, change("tensors", hashes={"0.basis.weight": "0"})),
    (check.history_is_whole, repeat_an_example),
    (check.evicts_in_time, delay("evicted", 2)),
    (check.training_goes_on, drop("step")),
    (check.goes_round_the_quiet, delay("layout", 2)),
    (check.hiccups_evict_nobody, evict_in_a_hiccup),
    (check.crashes_are_repaired, repair_nothing),
    (check.nobody_waits_for_newcomers, stall_a_join),
    (check.fails_over_in_time, delay("layout", 2)),
    (check.pauses, drop("paused")),
    (check.all_come_back, drop("layout")),
    (check.survivors_live, change("start", at=0)),
    (check.events_are_well_formed, reword("step", event="saved")),
    (check.hosts_hear_the_end, drop("finished")),
    (check.exits, change("exit", status=1)),
    (check.tools_tell_the_truth, change("answer", status=1)),
    (check.tools_tell_the_truth, change("answer", asked=0)),  # Then steps came while it said `dead`.
    (check.store_is_tidy, change("save", step=1)),
    (check.saves_come_in_order, reword("saved", step=10)),
    (check.saves_come_in_order, misreport(r'("restored"[^}]*"step":)\d+', r"\g<1>1")),
    (check.saves_go_round, stall_the_saves),
    (check.saves_go_round, drop("warning")),
    (check.evaluations_are_exact, reword("evaluated", loss=0.1)),
    (check.evaluations_are_exact, misreport('"evaluated"', '"lost"')),
    (check.replay_agrees, change("answer", status=1)),
    (check.work_changes_hands, change("shares", workers={"a": 8, "b": 8})),
    (check.hiccups_are_cheap, hide_returns),
    (check.fails_over_quickly, delay("layout", 2)),
    (check.dashboard_tells_the_truth, misreport("unbroken_loss 0", "unbroken_loss 1")),
    (check.dashboard_tells_the_truth, misreport('"stale"} 0', '"stale"} 1')),
    (check.no_secret_leaks, lambda lines: [*lines, {"kind": "leak", "where": "out", "on": "a"}]),
]


@pytest.mark.parametrize("promise", check.CHECKS)
def test_the_real_record_keeps_every_promise(real: list[Line], reference: Record, promise: Check) -> None:
    assert not list(promise(Record(real), reference))


@pytest.mark.parametrize(("promise", "doctor"), DOCTORED)
def test_a_doctored_record_fails(real: list[Line], reference: Record, promise: Check, doctor: Doctor) -> None:
    assert set(promise(Record(doctor(real)), reference)) - set(promise(Record(real), reference))


def test_a_loss_of_power_is_caught_without_fsync(reference: Record) -> None:
    assert not list(check.never_goes_back(Record(check.load(RECORDS / "power.jsonl.xz")), reference))
    assert list(check.never_goes_back(Record(check.load(RECORDS / "power-no-fsync.jsonl.xz")), reference))
