"""The checker passes good histories, and each of its checks fails once a history is tampered with."""

import json
import re
import socket
import subprocess
import sys
import time
from collections.abc import Callable
from functools import cache
from math import inf
from pathlib import Path

import pytest

from . import scenarios
from .checker import findings
from .checker.rules import CHECKS
from .history import REFERENCE, History, Kind, Row, load, parse
from .recorder.config import Config
from .recorder.faults import Injector
from .recorder.plan import draw

Tamper = Callable[[list[Row]], list[Row]]
build = cache(scenarios.build)


def edit(
    name: str, rewrite: Callable[[Row], Row | None], since: float = -inf, until: float = inf, **where: object
) -> Tamper:
    """Overwrites fields of the matching rows of a kind, or events of a name. `rewrite` returns None to drop one."""

    def apply(row: Row) -> Row | None:
        event = parse(row["line"]) if row["kind"] == "stdout" else {}
        fields = row | event
        matches = event.get("event", row["kind"]) == name and where.items() <= fields.items()
        if not matches or row["machine"] == REFERENCE or not since <= row["t"] <= until:
            return row
        if (new := rewrite(fields)) is None:
            return None
        own = {key: value for key, value in new.items() if key not in ("t", "machine")}
        return row | new | ({"line": json.dumps(event | own)} if event else {})

    return lambda rows: list(filter(None, map(apply, rows)))


def change(name: str, fields: Row, **where: object) -> Tamper:
    return edit(name, lambda _: fields, **where)


def drop(name: str, since: float = -inf, until: float = inf, **where: object) -> Tamper:
    return edit(name, lambda _: None, since, until, **where)


def delay(name: str, seconds: float, since: float = -inf, **where: object) -> Tamper:
    return edit(name, lambda row: {"t": row["t"] + seconds}, since, **where)


def misreport(label: str, pattern: str, replacement: str) -> Tamper:
    return edit("answer", lambda row: {"out": re.sub(pattern, replacement, row["out"], count=1)}, label=label)


def metric(name: str, value: float) -> Tamper:
    return edit("metrics", lambda row: {"metrics": row["metrics"] | {name: value}})


def each_worker(rewrite: Callable[[Row], list[Row]], since: float = -inf) -> Tamper:
    return edit("layout", lambda row: {"workers": [new for worker in row["workers"] for new in rewrite(worker)]}, since)


def add(kind: str, t: float, machine: str = "h1", **fields: object) -> Tamper:
    return lambda rows: [*rows, {"kind": kind, "t": t, "machine": machine, **fields}]


def emit(event: str, t: float, machine: str = "h1", **fields: object) -> Tamper:
    return add("stdout", t, machine, line=json.dumps({"event": event, "time": t, **fields}))


def both(*tampers: Tamper) -> Tamper:
    return lambda rows: both(*tampers[1:])(tampers[0](rows)) if tampers else rows


def as_in_a_trial(rows: list[Row]) -> list[Row]:
    """A worker's update has checksums that the reference noted too, but before it trained."""
    real = next(row for row in reversed(rows) if row["kind"] == "update" and row["machine"] != REFERENCE)
    wrong = real | {"checksums": dict.fromkeys(real["checksums"], (1, 2))}
    return [*rows, wrong, wrong | {"machine": REFERENCE, "t": -1}]


# By check, ways to tamper that work on any history. They are tried on a built one and on a real one.
ANY_HISTORY: dict[str, list[Tamper]] = {
    "checkpoints_are_complete": [
        change("checkpoint", {"found": {}}),
        change("checkpoint", {"step": 1}),
        change("checkpoint", {"checksums": {}}),
        change("checkpoint", {"hashes": {}}),
        change("checkpoint", {"digest": "0"}),
    ],
    "reported_checkpoints_exist": [
        edit("saved", lambda event: {"step": event["step"] + 8}),
        change("listing", {"steps": []}),
        drop("saved"),
    ],
    "checkpoints_are_reported_in_order": [
        edit("saved", lambda event: {"step": 1000 - event["step"]}),
        misreport("final history", r"\s*\Z", '\n{"event":"restored","step":1}'),
    ],
    "room_for_five_is_enough": [change("listing", {"folders": 6})],
    "the_store_ends_tidy": [change("listing", {"steps": [1, 2, 3, 4]}), change("files", {"paths": ["saves/1/orphan"]})],
    "replicas_agree": [change("hashes", {"step": 1}), drop("hashes")],
    "updates_equal_the_reference": [
        edit("update", lambda row: {"checksums": {name: [w, 1] for name, (w, _) in row["checksums"].items()}}, step=7),
        as_in_a_trial,
        drop("update", step=2),
    ],
    "events_equal_the_reference": [
        edit("step", lambda event: {"loss": event["loss"] * (1 + 2**-52)}, step=7),
        change("step", {"count": 1}),
        change("finished", {"hash": "0"}),
        misreport("final history", r'"hash": ?"', '"hash":"0'),
        misreport("final history", r'("evaluated"[^}]*"loss": ?)', r"\g<1>1"),
    ],
    "stored_history_has_no_gap": [
        misreport("final history", r'"step": ?7, ?"loss"', '"step":6,"loss"'),
        misreport("final history", '"evaluated"', '"lost"'),
    ],
    "every_host_prints_every_step": [drop("step", step=7), delay("step", 1000, step=7)],
    "listed_examples_come_once_an_epoch": [
        misreport("final history", r'("step": ?1,[^}]*"examples": ?\[)', r"\g<1>5,"),
        misreport("final history", r'("step": ?1,[^}]*"examples": ?\[)(\d+), ?\d+', r"\1\2,\2"),
    ],
    "seen_examples_come_once_an_epoch": [
        edit("examples", lambda row: {"indices": [row["indices"][0]] * len(row["indices"])}),
        change("examples", {"checksum": -1}),
        misreport("final history", r'("step": ?1,[^}]*"examples": ?\[)\d+', r"\g<1>-1"),
    ],
    "exports_equal_the_reference": [
        change("answer", {"digest": "0"}, label="final export"),
        edit("answer", lambda row: {"weights": row["weights"] | {max(row["weights"]): 0}}, label="final export"),
    ],
    "events_are_well_formed": [change("step", {"event": "saved"}), lambda rows: [r | {"line": "?"} for r in rows]],
    "the_run_finishes_everywhere": [drop("finished"), change("exit", {"status": 1}), drop("saved")],
    "exit_statuses_are_as_documented": [
        change("exit", {"status": 1}),
        change("finished", {"event": "failed"}),
        change("answer", {"err": "Traceback (most recent call last):"}),
    ],
    "commands_succeed": [
        *(change("answer", {"status": 1}, label=label) for label in ("final verify", "replay", "rerun")),
        change("answer", {"out": "DIFFERS"}, label="replay"),
        drop("answer", label="replay"),
    ],
    "damage_is_named_and_refused": [
        change("answer", {"status": 0}, label="damaged"),
        change("answer", {"out": "", "err": "no"}, label="damaged"),
        misreport("damaged", "^", '{"event":"step"}\n'),
    ],
    "intruders_are_refused": [
        change("answer", {"status": 0}, label="wrong job"),
        each_worker(lambda worker: [worker | {"host": "stranger"}]),
    ],
    "secrets_do_not_leak": [add("leak", 5, secret="UNBROKEN_TOKEN", where="stdout")],
}

# By check, a scenario and a way to tamper with it. Most delays are just over the check's limit.
BUILT_HISTORY: dict[str, list[tuple[str, Tamper]]] = {
    "reported_checkpoints_exist": [("calm", delay("saved", -0.65)), ("calm", drop("checkpoint", step=8))],
    "recovery_is_never_older": [
        ("lost_layer", edit("restored", lambda event: {"step": event["step"] - 4})),
        ("power_loss", change("started", {"from_step": 0})),  # As a loss of power does without fsync.
    ],
    "abandoned_attempts_are_removed": [("calm", change("listing", {"folders": 6}, since=20, until=26))],
    "a_stop_saves_first": [("stop_and_resume_with_gloo", drop("saved", 20, 26))],
    "one_host_cannot_hold_up_checkpoints": [
        ("store_cut", drop("saved", 20, 44)),
        ("store_cut", drop("saved", 24, 38.5)),
        ("store_cut", drop("warning")),
    ],
    "a_bad_store_only_delays_checkpoints": [
        ("full_store", delay("warning", 1.5)),
        ("full_store", change("warning", {"message": "Hello."})),
        ("full_store", drop("step", 35, 40)),
        ("full_store", drop("saved", 40)),
    ],
    "updates_equal_the_reference": [
        ("wrong_update", change("fault", {"layer": 2})),
        ("wrong_update", add("update", 21, "h5", pid=1, layer=1, step=40, elements=9, checksums={"1.w": [0, 0]})),
    ],
    "a_wrong_update_is_outvoted_or_undone": [
        ("wrong_update", drop("evicted")),
        ("tied_wrong_update", drop("restored")),
    ],
    "stored_history_has_no_gap": [("calm", change("answer", {"distinct_steps": 1}, label="history"))],
    "exports_equal_the_reference": [("calm", change("answer", {"weights": {}}, label="export"))],
    "silent_workers_are_evicted_in_time": [
        *((name, delay("evicted", 1.27)) for name in ("freeze", "external_cut", "hang", "coordinator_freezes")),
        ("coordinator_dies_without_etcd", delay("evicted", 4.27, worker="h0-1-0-0")),
        ("too_few", drop("evicted", worker="h7-1-0-0")),
        ("freeze", change("evicted", {"machine": "h5"})),  # Only the frozen host itself says so.
    ],
    "partitions_are_resolved_in_time": [
        ("split", delay("evicted", 1.27)),
        ("partial_cut", delay("evicted", 1.27)),
        ("partial_cut", emit("evicted", 24, worker="h4-1-0-0", reason="")),
    ],
    "a_crash_is_noticed_at_once": [("crash", delay("evicted", 0.92))],
    "a_hung_call_is_named": [("hang", change("evicted", {"reason": "silent"}))],
    "healthy_workers_are_not_evicted": [
        ("freeze", change("evicted", {"worker": "h6-1-0-0"})),
        ("freeze", change("evicted", {"t": 37.1})),
        ("hiccup", emit("evicted", 21, worker="h5-1-0-0", reason="")),
        ("tied_vote", emit("step", 20.25, step=39)),  # The update had its hash before the bit flipped.
    ],
    "surviving_workers_are_not_restarted": [
        ("crash", drop("fault")),
        ("crash", drop("start", 20)),
        ("freeze", each_worker(lambda worker: [worker | {"pid": 7}], since=25)),
    ],
    "faulty_hosts_rejoin": [
        ("crash", drop("layout", 20)),
        ("crash", delay("layout", 41.8, since=25)),
        ("freeze", each_worker(lambda worker: [worker] * (worker["host"] != "h5"), since=20)),
        ("freeze", each_worker(lambda worker: [worker | {"pid": 7}], since=25)),
    ],
    "too_few_workers_pause": [
        ("too_few", delay("paused", 5.2)),
        ("too_few", emit("step", 30, step=39)),
        ("calm", emit("paused", 20, have=4, need=4)),
        ("calm", each_worker(lambda worker: [worker] * (worker["stage"] != 2))),
    ],
    "only_a_lost_layer_restores": [
        ("crash", emit("restored", 21, step=36)),
        ("calm", emit("restored", 39, step=76)),
        ("lost_witness", drop("warning")),
        ("lost_witness", each_worker(lambda worker: [worker] * (worker["host"] != "h9"))),  # It had only one witness.
        ("lost_witness", drop("update", 19.9, 20.1)),  # The holders were lost between two updates.
        (
            "crash",
            both(emit("warning", 20.5, message="left to confirm"), emit("restored", 21, step=36)),
        ),  # Two are left.
        ("tied_vote", emit("step", 20.25, step=39)),
        ("tied_vote", both(delay("restored", 4.5), drop("step", 20.1, 26))),
        ("tied_vote", change("fault", {"t": 19.4, "end": 19.4, "step": 37})),  # Long before the wrong update.
        ("split", drop("fault")),
        ("split", drop("saved", 33)),  # There was no such checkpoint.
        ("split", change("saved", {"machine": "h8"}, since=33, until=34)),  # It was that side's own.
        ("split", both(*(drop("step", until=20, machine=f"h{n}") for n in range(8, 12)))),  # It had never trained.
        ("split", emit("step", 33.55, "h8", step=65)),  # It was ahead already.
        (
            "split",
            change("step", {"t": 33}, since=33.6, until=33.6, step=64),
        ),  # It had that step from a restore before.
    ],
    "a_lost_layer_is_restored": [("lost_layer", drop("restored"))],
    "training_goes_on": [
        ("freeze", drop("step", 20.1, 28)),
        ("calm", drop("step")),
        ("too_few", delay("step", 39, since=30)),
        ("coordinator_dies_without_etcd", delay("step", 11.6, since=25)),
    ],
    "both_sides_of_a_split_train": [("split", drop("step", 26, 26))],
    "training_resumes_after_a_big_loss": [
        ("power_loss", delay("step", 10.5, since=25)),
        ("lost_layer", delay("step", 13.5, since=22)),
    ],
    "one_fault_costs_no_more_than_its_target": [
        ("crash", drop("step", 20.1, 22)),
        ("leave", drop("step", 20.1, 21)),
        ("freeze", drop("step", 20.1, 27)),
        ("coordinator_freezes", drop("step", 20.1, 26)),
    ],
    "silent_workers_are_bypassed": [("freeze", delay("layout", 1.02, since=20)), ("freeze", drop("step", 21, 24))],
    "hiccups_are_cheap": [("hiccup", delay("layout", 1, since=20.9))],
    "interrupted_steps_are_repaired": [("crash", change("layout", {"repaired": False}))],
    "joining_does_not_stall_training": [("crash", drop("step", 27.5, 28.9))],
    "the_coordinator_is_replaced_in_time": [
        ("coordinator_freezes", delay("layout", 0.52, since=20)),
        ("split", delay("layout", 2.27, since=22)),
    ],
    "work_moves_between_replicas": [("calm", change("shares", {"workers": {"h3": 2, "h7": 2}}))],
    "exit_statuses_are_as_documented": [
        ("leave", change("exit", {"status": 1}, status=143)),
        ("leave", both(change("config", {"stop_timeout": 2}), delay("exit", 3, status=143))),
    ],
    "commands_succeed": [("calm", change("answer", {"status": 1}, label="verify"))],
    "status_is_truthful": [
        ("calm", change("answer", {"status": 1}, label="status")),
        ("calm", misreport("status", r'"loss": [\d.]+', '"loss": null')),
        ("calm", misreport("status", "training", "dead")),
        ("calm", delay("answer", 11.1, label="status")),
        ("calm", misreport("final status", "finished", "training")),
    ],
    "the_dashboard_is_truthful": [
        *(("calm", metric(name, 3)) for name in ("loss", "eval_loss", "saved_step", 'state{state="stale"}')),
        ("calm", metric("step", 0)),
        ("calm", metric('state{state="finished"}', 0)),
    ],
    "intruders_are_refused": [("calm", change("answer", {"status": 137}, label="wrong token"))],
    "junk_disturbs_nobody": [
        ("calm", emit("evicted", 26, worker="h5-1-0-0", reason="")),
        ("calm", change("junk", {"connections": 12})),
    ],
    "tensors_are_encrypted_or_warned_of": [
        ("calm", change("sniff", {"markers": 1})),
        ("calm", change("sniff", {"control_seen": False})),
        ("stop_and_resume_with_gloo", drop("warning")),
    ],
    "ports_are_as_documented": [
        ("calm", change("sockets", {"listening": [["0.0.0.0", 9001]]})),
        ("calm", change("sockets", {"listening": [["10.0.0.1", 9016]]})),
        ("calm", change("sockets", {"modes": [0o755]})),
    ],
    "the_dashboard_gives_nothing_away": [
        ("calm", change("browse", {"has_token": True})),
        ("calm", change("browse", {"foreign_host": 200})),
    ],
    "the_audit_was_complete": [
        ("calm", add("error", 5, message="")),
        ("calm", drop("done", machine="h3")),
        ("calm", drop("fault", fault=Kind.JUNK)),
        ("calm", delay("fault", 100)),
        ("calm", drop("checkpoint", 10)),
        ("calm", misreport("status", r"\[\]", '["a relay"]')),
        ("leave", change("config", {"flags": ["--fan-in=2"], "plan": [{"id": "x", "at": 20, "relay": True}]})),
    ],
}

# Histories that one of the three former checkers rejected, and that the first merged checker passed.
LOSSY_NETWORK = add("fault", 10, fault=Kind.LOSSY, end=35, id="lossy", peers=scenarios.HOSTS)
FORMERLY_MISSED: list[tuple[str, str, Tamper]] = [
    ("one_fault_costs_no_more_than_its_target", "freeze", both(LOSSY_NETWORK, drop("step", 20.1, 27))),
    (
        "silent_workers_are_evicted_in_time",
        "too_few",
        both(
            add("fault", 20.9, "h0", fault=Kind.KILL, end=34, id="late"),
            delay("evicted", 5.2),
            emit("evicted", 22, worker="h0-1-0-0"),
        ),
    ),
    # The hosts have started again and made a step, so the stop no longer explains a stall.
    ("training_goes_on", "stop_and_resume_with_gloo", delay("step", 9, since=31)),
    (
        "joining_does_not_stall_training",
        "crash",
        both(emit("restored", 27.4, step=36), drop("step", 28, 29.9)),  # The stall comes after training has resumed.
    ),
    (
        "joining_does_not_stall_training",
        "calm",
        both(
            *(add("fault", 12, host, fault=Kind.FREEZE, end=18, id="earlier") for host in scenarios.HOSTS[4:]),
            edit("layout", lambda row: {"workers": row["workers"][:1] + row["workers"][4:7]}),
            emit("started", 22),
            emit("layout", 26, workers=[{"host": "h1"}]),
            drop("step", 22.1, 25),
        ),
    ),
    (
        "joining_does_not_stall_training",
        "crash",
        both(add("fault", 28, fault=Kind.BUSY, end=40, id="busy"), drop("step", 27.5, 28.9)),
    ),
    (
        "silent_workers_are_bypassed",
        "freeze",
        both(add("fault", 20, "h0", fault=Kind.CUT, end=29, id="partial", peers=["h7"]), delay("layout", 2, since=20)),
    ),
    ("silent_workers_are_bypassed", "hiccup", drop("step", 21, 24)),
    (
        "only_a_lost_layer_restores",
        "calm",
        both(  # The side that restores holds every layer. Only the other side lacks some.
            *(add("fault", 25, h, fault=Kind.CUT, end=35, id="split", peers=scenarios.HOSTS[2:]) for h in ("h0", "h1")),
            emit("restored", 30, "h5", step=56),
        ),
    ),
    (
        "a_bad_store_only_delays_checkpoints",
        "full_store",
        both(
            *(add("fault", 21, host, fault=Kind.KILL, end=23, id="layer") for host in ("h1", "h5", "h9")),
            drop("step", 35, 40),
        ),
    ),
    ("events_are_well_formed", "calm", misreport("final history", "^", "not JSON\n")),
]
CASES = [(check, "calm", tamper) for check, tampers in ANY_HISTORY.items() for tamper in tampers]
CASES += [(check, name, tamper) for check, cases in BUILT_HISTORY.items() for name, tamper in cases]
CASES += FORMERLY_MISSED


def fails(check: str, rows: list[Row]) -> bool:
    return bool(list(CHECKS[check](History.of(rows))))


@pytest.mark.parametrize("scenario", scenarios.SCENARIOS)
def test_a_flawless_history_passes_every_check(scenario: str) -> None:
    assert not {check: found for check, found in findings(History.of(build(scenario))).items() if found}


@pytest.mark.parametrize(("check", "scenario", "tamper"), CASES, ids=[f"{case[0]}-{case[1]}" for case in CASES])
def test_a_tampered_history_fails(check: str, scenario: str, tamper: Tamper) -> None:
    assert fails(check, tamper(build(scenario)))


def test_a_flip_between_an_update_and_its_hash_is_a_tied_vote_too() -> None:
    assert not any(findings(History.of(drop("update", 20.2, 20.2)(build("tied_vote")))).values())


def test_a_wrong_update_passes_as_the_recorder_logs_it() -> None:
    assert not any(findings(History.of(change("fault", {"peers": []})(build("tied_vote")))).values())


def test_every_check_is_listed_and_shown_to_fail() -> None:
    listed = re.findall(r"^\| `(\w+)`", Path(__file__).with_name("PROMISES.md").read_text(), re.MULTILINE)
    assert {case[0] for case in CASES} == set(CHECKS) == set(listed)


def test_the_checker_is_independent_of_unbroken() -> None:
    code = "import sys, tests.audit.checker; sys.exit(bool({'unbroken', 'torch'} & set(sys.modules)))"
    subprocess.run([sys.executable, "-c", code], cwd=Path(__file__).parents[2], check=True)


def test_the_default_plans_have_every_fault_that_a_machine_can_inject() -> None:
    configs = Config(0, scenarios.HOSTS, scenarios.ETCD, "store", "store"), Config(0, ["alone"])
    planned = {fault.kind for config in configs for fault in draw(config)[0]}
    assert planned == {kind for kind in Kind if hasattr(Injector, kind)} == set(Kind) - {Kind.POWER, Kind.SLOW_LINK}
    assert draw(configs[0]) == draw(configs[0])


def test_a_real_run_passes_until_it_is_tampered_with(tmp_path: Path) -> None:
    """Records `unbroken run` on loopback. Only checks without a time limit are applied."""
    flags = f"--start={time.time()} --hosts={socket.gethostname()} --steps=20 --deadline=60 --only=none --begin=0"
    command = [sys.executable, "-m", "tests.audit", "record", tmp_path / "out", "--disk", tmp_path / "disk"]
    subprocess.run([*command, *flags.split()], cwd=Path(__file__).parents[2], check=True)
    rows = load(tmp_path / "out")
    results = findings(History.of(rows))
    assert not [row for row in rows if row["kind"] == "error"]
    assert not {check: results[check] for check in [*ANY_HISTORY, "recovery_is_never_older"] if results[check]}
    for check, tampers in ANY_HISTORY.items():
        for number, tamper in enumerate(tampers):
            assert fails(check, tamper(rows)), (check, number)
