"""The checker finds in the last audit's record what the journal says, and each check fails on a doctored one."""

from collections.abc import Callable
from pathlib import Path
from typing import Any

import pytest

from tests.harness import unbroken

from .check import CHECKS, catches_up
from .record import TRIAL_STEPS, Note, Run, lines, read, runs
from .tape import JOB

# The one leave that cost more than half a step. See journal/second-audit.md.
OPEN_FINDINGS = {("without relays", "one_fault_costs_no_more_than_its_target"): 1}

Notes = list[Note]
Doctor = Callable[[Notes], Notes]


def matches(note: Note, kind: str, where: dict[str, Any]) -> bool:
    return kind == (note["event"] if note["kind"] == "event" else note["kind"]) and where.items() <= note.items()


def change(kind: str, changes: Note | Callable[[Note], Note], **where: Any) -> Doctor:
    """Changes the middle one of the notes that match."""

    def doctor(notes: Notes) -> Notes:
        found = [note for note in notes if matches(note, kind, where)]
        chosen = found[len(found) // 2]
        return [note | (changes(note) if callable(changes) else changes) if note is chosen else note for note in notes]

    return doctor


def drop(kind: str, begin: float = 0, end: float = 1e9, **where: Any) -> Doctor:
    return lambda notes: [note for note in notes if not (matches(note, kind, where) and begin <= note["t"] <= end)]


def edit_history(old: str, new: str) -> Doctor:
    return change("answer", lambda note: {"out": note["out"].replace(old, new, 1)}, label="history")


def late(notes: Notes) -> Notes:
    """Every eviction is printed 1.5 s later."""
    return [n | {"seen": {p: t + 1.5 for p, t in n["seen"].items()}} if matches(n, "evicted", {}) else n for n in notes]


def as_in_a_trial(notes: Notes) -> Notes:
    """A worker's update has a checksum that the reference noted too, but before it trained."""
    real = next(note for note in notes if note["kind"] == "run update")
    return [*notes, real | {"sums": [1, 2]}, real | {"sums": [1, 2], "kind": "reference update", "t": 0}]


def without(host: str) -> Doctor:
    def doctor(notes: Notes) -> Notes:
        after = [n["t"] > 45 and matches(n, "layout", {}) for n in notes]
        return [
            note | {"workers": [w for w in note["workers"] if not w["host"].endswith(host)]} if gone else note
            for note, gone in zip(notes, after, strict=True)
        ]

    return doctor


def first_worker(**changes: Any) -> Callable[[Note], Note]:
    return lambda layout: {"workers": [layout["workers"][0] | changes, *layout["workers"][1:]]}


DOCTORED: list[tuple[str, Doctor]] = [
    ("saves_hold_one_whole_step", change("save", lambda save: {"sums": save["sums"] | {"4": None}})),
    ("saves_hold_one_whole_step", change("save", {"step": 8})),
    ("reported_saves_exist", change("saved", lambda event: {"step": event["step"] + 8})),
    ("recovery_is_never_older", change("restored", lambda event: {"step": event["step"] - 8})),
    ("room_for_four_is_enough", change("look", {"folders": 5}, folders=3)),
    ("leftovers_go_within_a_deadline", change("look", {"folders": 6, "t": 2000}, folders=3)),
    ("a_stop_saves_first", drop("saved", 679, 692)),
    ("a_bad_store_only_delays_saves", drop("warning", 270, 300)),
    (
        "a_bad_store_only_delays_saves",
        lambda notes: [n | {"message": "Hello."} if "message" in n else n for n in notes],
    ),
    ("a_bad_store_only_delays_saves", drop("step", 400, 415)),
    ("damage_is_named_and_refused", change("answer", {"status": 0}, label="changed shard")),
    ("damage_is_named_and_refused", change("answer", {"out": "", "err": "no"}, label="lost manifest")),
    ("export_is_the_last_step", change("export", lambda export: {"sums": export["sums"] | {"2": 1}})),
    ("every_update_is_the_references", change("run update", lambda update: {"sums": [update["sums"][0], 1]})),
    ("every_update_is_the_references", as_in_a_trial),
    ("events_equal_the_reference", change("step", lambda event: {"loss": event["loss"] * (1 + 2**-52)})),
    ("events_equal_the_reference", change("evaluated", {"count": 1})),
    ("events_equal_the_reference", edit_history('"hash":"', '"hash":"0')),
    ("history_has_no_gap", edit_history('"step":7,"loss"', '"step":6,"loss"')),
    ("examples_come_once_an_epoch", edit_history('"examples":[', '"examples":[5,')),
    ("examples_come_once_an_epoch", edit_history('"step":7,"loss"', '"step":50000,"loss"')),
    ("every_host_prints_every_step", change("step", lambda e: {"seen": dict(list(e["seen"].items())[1:])}, step=30)),
    ("the_run_finishes_everywhere", change("finished", {"hash": "0"})),
    ("the_commands_agree", change("answer", {"status": 1}, label="verify")),
    ("the_commands_agree", change("answer", {"out": '{"step": 5, "loss": 1}'}, label="status")),
    ("the_silent_are_evicted_in_time", late),
    ("the_silent_are_evicted_in_time", drop("evicted", 137, 145)),
    ("only_the_struck_are_evicted", change("evicted", {"t": 25})),
    ("a_crash_is_noticed_at_once", late),
    ("a_cut_between_workers_evicts_one", change("evicted", {"t": 110})),
    ("one_fault_costs_no_more_than_its_target", drop("step", 42, 45)),
    ("training_moves_within_15_s_of_a_return", drop("step", 575, 600)),
    ("the_script_was_played", drop("fault", what="forge")),
    ("saves_go_round_a_blocked_host", drop("saved", 742, 773)),
    ("a_wrong_update_is_outvoted_or_undone", drop("evicted", 719, 727)),
    ("a_wrong_update_is_outvoted_or_undone", drop("restored", 815)),
    ("a_hang_is_named", drop("evicted", 728, 742)),
    ("training_goes_on", drop("step", 150, 160)),
    ("too_few_pause_and_resume", drop("paused")),
    ("too_few_pause_and_resume", change("layout", lambda layout: {"workers": layout["workers"][:1]})),
    ("only_a_lost_layer_restores", change("restored", {"t": 25})),
    ("the_struck_come_back", without("3")),
    ("no_survivor_is_restarted", drop("fault", what="kill worker")),
    ("exits_are_as_documented", change("exit", {"status": 1}, status=143)),
    ("exits_are_as_documented", change("answer", {"err": "Traceback (most recent call last):"})),
    ("strangers_are_refused", change("answer", {"status": 137}, label="wrong token")),
    ("strangers_are_refused", change("layout", first_worker(host="stranger"))),
    ("junk_disturbs_nobody", change("evicted", {"t": 340})),
    ("secrets_are_nowhere", change("scan", {"secrets": ["UNBROKEN_TOKEN"]})),
    ("tensors_are_not_in_the_clear", change("sniff", {"marks": 1})),
    ("ports_are_as_documented", change("survey", {"listens": [["0.0.0.0", 9001]]})),
    ("relays_were_there_to_strike", drop("fault", who="relay")),
    ("gloo_is_warned_of", lambda notes: drop("warning")(drop("stderr")(notes))),
    ("the_dashboard_gives_nothing_away", change("browse", {"told": True})),
]


@pytest.fixture(scope="module")
def record() -> dict[str, Run]:
    return dict(runs(read(Path(__file__).with_name("record.json.xz"))))


def failures(name: str, run: Run) -> int:
    return sum(not kept for kept, _ in CHECKS[name](run))


def test_the_record_fails_only_what_the_journal_reports(record: dict[str, Run]) -> None:
    found = {(title, name): failures(name, run) for title, run in record.items() for name in CHECKS}
    assert {key: count for key, count in found.items() if count} == OPEN_FINDINGS


def test_each_check_fails_on_a_doctored_record(record: dict[str, Run]) -> None:
    assert {name for name, _ in DOCTORED} == set(CHECKS)
    for number, (name, doctor) in enumerate(DOCTORED):
        run = record["alone" if name == "damage_is_named_and_refused" else "cluster"]
        assert failures(name, Run(doctor(run.notes))) > failures(name, run), (number, name)


@pytest.mark.parametrize("name", ["only_the_struck_are_evicted", "only_a_lost_layer_restores"])
def test_a_flip_may_cost_a_pool_of_two_only_within_its_update(record: dict[str, Run], name: str) -> None:
    flip = record["cluster"]["flip"][-1]
    moment, step = flip["t"], flip["step"]
    spoilt = drop("fault", moment - 60, moment - 1)(record["cluster"].notes)  # They would excuse a restore too.
    before_its_hash = drop("run update", moment - 0.1, moment + 0.1, times=1)(spoilt)
    after_its_hash = change("step", {"t": moment + 0.001, "step": step}, step=step - 1)(before_its_hash)
    long_before = change("flip", {"t": moment - 0.5, "step": step - 1}, t=moment)(spoilt)
    long_before = change("step", {"t": moment - 0.6}, step=step - 1)(long_before)
    found = [failures(name, Run(notes)) for notes in (spoilt, before_its_hash, after_its_hash, long_before)]
    assert [count - found[0] for count in found] == [0, 0, 1, 1]
    (restore,) = Run(spoilt).between("restored", moment, moment + 1)
    slow = change("restored", {"t": moment + 4.5}, t=restore["t"])(drop("step", moment, moment + 5)(spoilt))
    assert failures(name, Run(slow)) > found[0]


def printed(event: str, step: int, **hosts: float) -> Note:
    return {"kind": "event", "event": event, "step": step, "t": min(hosts.values()), "seen": hosts}


@pytest.mark.parametrize(
    ("doctor", "excused"),
    [
        (list, True),
        (drop("fault"), False),
        (drop("saved"), False),
        (change("saved", {"seen": {"far": 12}}), False),
        (change("step", {"seen": {"near": 9}}, step=7), False),
        (lambda notes: [*notes, printed("step", 9, far=13.9)], False),
        (change("step", {"seen": {"near": 11, "far": 13}}, step=8), False),
    ],
    ids=["behind", "no split", "no such save", "its own save", "it had not trained", "just ahead", "a second time"],
)
def test_a_side_of_a_split_may_load_only_the_others_newer_save(doctor: Doctor, excused: bool) -> None:
    cut = {"kind": "fault", "t": 10, "what": "cut", "seconds": 18, "host": "near", "peers": "others"}
    steps = [printed("step", 7, near=9, far=9), printed("step", 8, near=11, far=13.99)]
    restore = printed("restored", 8, far=14)
    assert catches_up(Run(doctor([cut, *steps, printed("saved", 8, near=12), restore])), restore) == excused


def test_the_job_tells_the_models_updates_from_the_optimizers_trial(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("AUDIT_NOTES", str(notes := tmp_path / "updates"))
    unbroken("reference", JOB, "--dir", tmp_path / "run", "--set", "steps=5")
    noted = sorted((layer, step) for _, _, layer, step, *_ in lines(notes) if step > TRIAL_STEPS)
    assert noted == [(layer, step) for layer in range(9) for step in (4, 5)]
