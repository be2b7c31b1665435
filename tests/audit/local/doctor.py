"""Shows that the checker can fail. Each way of doctoring a record must bring a new finding of the right promise.

It also adds what a correct system may do, and that must bring none.
"""

import json
from pathlib import Path
from typing import Any

from .checker import Check
from .checker.record import STARVED, Reference, job_logs, load


def events(lines: list[dict], kind: str) -> list[dict]:
    return [line for line in lines if line["kind"] == "event" and line["event"]["event"] == kind]


def of(lines: list[dict], kind: str, **fields: Any) -> list[dict]:
    return [
        line
        for line in lines
        if line["kind"] == kind and all(line.get(name) == value for name, value in fields.items())
    ]


def middle(items: list) -> Any:
    return items[len(items) // 2]


def add(lines: list[dict], like: dict, **event: Any) -> None:
    lines.append(like | {"event": {"time": like["t"], **event}})


def calm(lines: list[dict]) -> dict:
    """A step event of the first leg, before any fault."""
    return next(line for line in events(lines, "step") if line["event"]["step"] == 60)


def whole(lines: list[dict], kind: str) -> list[dict]:
    return [line for line in of(lines, kind) if "digests" in line]


def drop(lines: list[dict], unwanted: list[dict]) -> None:
    unwanted[0]  # There must be something to drop.
    ids = set(map(id, unwanted))
    lines[:] = [line for line in lines if id(line) not in ids]


def first_worker(lines: list[dict]) -> dict:
    return events(lines, "layout")[0]["event"]["workers"][0]


def strike(lines: list[dict], how: str, nodes: list[str], start: float, end: float, **fields: Any) -> None:
    fault = {
        "id": -len(lines),
        "how": how,
        "nodes": nodes,
        "pids": None,
        "began": start,
        "silenced": [],
        "leader": False,
        "pairs": [],
    } | fields
    lines += [fault | {"kind": "fault", "t": start}, {"kind": "heal", "t": end, "id": fault["id"]}]


def witness(lines: list[dict]) -> dict:
    """Adds a host that no fault ever has.

    Returns a line of it, at the first step of the second leg, where there is room for a scene.
    """
    t = next(line["t"] for line in events(lines, "step") if line["event"]["time"] > of(lines, "leg")[1]["t"])
    like = {"t": t, "kind": "event", "pid": -1, "host": "witness"}
    add(lines, like | {"t": t - 1}, event="warning", message="")
    return like


def silence(lines: list[dict], evicted_after: float | None) -> float:
    """Adds a worker that is killed, and returns when.

    The real faults are dropped, so that they neither stop its clock nor bring findings like its own.
    """
    lines[:] = [line for line in lines if line["kind"] != "fault"]
    like = witness(lines)
    strike(lines, "kill", ["victim"], like["t"], like["t"] + 20, silenced=["victim-0"])
    if evicted_after:
        add(lines, like | {"t": like["t"] + evicted_after}, event="evicted", worker="victim-0", reason="silent")
    return like["t"]


def turn_away(lines: list[dict], words: str, **launch: Any) -> None:
    host = {"t": calm(lines)["t"], "host": "extra", "pid": -1}
    lines += [
        host | {"kind": "launch", "t": host["t"] - 0.1, "steps": 75} | launch,
        host | {"kind": "stderr", "line": words},
        host | {"kind": "exit", "status": 2},
    ]
    add(lines, host | {"kind": "event"}, event="failed", message=words, status=2)


def torn_save(lines: list[dict], logs: dict) -> None:
    first, *_, last = whole(lines, "save")
    last["digests"] = sorted(last["digests"][1::2] + first["digests"])


def shard_missing_at_saved(lines: list[dict], logs: dict) -> None:
    line = middle(whole(lines, "save"))
    line.update(broken="a shard: FileNotFoundError", kept=[line["step"]])


def save_vanishes(lines: list[dict], logs: dict) -> None:
    of(lines, "store")[-1]["kept"].pop()


def old_restore(lines: list[dict], logs: dict) -> None:
    add(lines, calm(lines), event="restored", step=0)


def replica_differs(lines: list[dict], logs: dict) -> None:
    pid = events(lines, "layout")[0]["event"]["workers"][0]["pid"]
    middle([line for line in logs[pid] if line[1] == "update"])[4] = "0" * 12


def one_bit_of_loss(lines: list[dict], logs: dict) -> None:
    middle(events(lines, "step"))["event"]["loss"] *= 1 + 2**-52


def example_learnt_twice(lines: list[dict], logs: dict) -> None:
    uses = middle(whole(lines, "save"))["uses"]
    uses[0], uses[1] = uses[0] + 2, uses[1] - 2


def history_names_unread_examples(lines: list[dict], logs: dict) -> None:
    step = next(event for call in of(lines, "call", what="history") for event in call["new"] if event.get("examples"))
    step["examples"] = step["examples"][::-1]


def evictions_late(lines: list[dict], logs: dict) -> None:
    for line in events(lines, "evicted"):
        line["t"] += lines[0]["deadline"] + 0.5


def evictions_missing(lines: list[dict], logs: dict) -> None:
    drop(lines, events(lines, "evicted"))


def layer_skips_update(lines: list[dict], logs: dict) -> None:
    for log in logs.values():
        log[:] = [line for line in log if line[1:4] != ["update", "3", "40"]]


def no_pause(lines: list[dict], logs: dict) -> None:
    lines.append(
        {
            "t": calm(lines)["t"],
            "kind": "expect",
            "promise": "P14",
            "what": "paused",
            "hosts": None,
            "since": calm(lines)["t"],
            "limit": 0.2,
        }
    )


def host_crashes(lines: list[dict], logs: dict) -> None:
    of(lines, "exit", status=0)[0]["status"] = 1


def traceback_printed(lines: list[dict], logs: dict) -> None:
    lines.append(calm(lines) | {"kind": "stderr", "line": "Traceback (most recent call last):"})


def never_resumes(lines: list[dict], logs: dict) -> None:
    since = middle(of(lines, "expect", what="step", hosts=None)[1:])["since"]
    drop(lines, [line for line in lines if line["kind"] in ("event", "gone") and line["t"] > since])
    of(lines, "close")[0]["t"] += 100


def stale_workers_train(lines: list[dict], logs: dict) -> None:
    for line in [line for line in events(lines, "step") if line["event"]["step"] < 8]:
        add(lines, calm(lines) | {"t": calm(lines)["t"] + 0.9}, **line["event"] | {"time": calm(lines)["t"] + 0.9})


def innocent_evicted(lines: list[dict], logs: dict) -> None:
    add(
        lines,
        calm(lines),
        event="evicted",
        worker=events(lines, "layout")[0]["event"]["workers"][0]["id"],
        reason="silent",
    )


def survivor_restarted(lines: list[dict], logs: dict) -> None:
    worker = events(lines, "layout")[0]["event"]["workers"][0]
    drop(lines, of(lines, "exit", host=worker["host"]) + of(lines, "gone", worker=worker["id"]))
    lines.append({"t": calm(lines)["t"], "kind": "gone", "worker": worker["id"]})


def wrong_final_hash(lines: list[dict], logs: dict) -> None:
    events(lines, "finished")[0]["event"]["hash"] = "0" * 32


def host_never_exits(lines: list[dict], logs: dict) -> None:
    pid = next(line for line in of(lines, "expect", what="exit", promise="P33") if line["pids"])["pids"][0]
    drop(lines, of(lines, "exit", pid=pid))


def stream_skips_a_step(lines: list[dict], logs: dict) -> None:
    drop(lines, [calm(lines)])


def layout_lacks_a_layer(lines: list[dict], logs: dict) -> None:
    for worker in events(lines, "layout")[0]["event"]["workers"]:
        worker["layers"] = [layer for layer in worker["layers"] if layer != 2]


def history_has_a_gap(lines: list[dict], logs: dict) -> None:
    of(lines, "call", what="history", status=0)[0]["missing"] = [7]


def status_has_another_loss(lines: list[dict], logs: dict) -> None:
    call = middle([call for call in of(lines, "call", what="status", status=0) if json.loads(call["stdout"])["step"]])
    call["stdout"] = json.dumps(json.loads(call["stdout"]) | {"loss": 0.5})


def verify_fails(lines: list[dict], logs: dict) -> None:
    of(lines, "call", what="verify", status=0)[0]["status"] = 1


def export_mixes_steps(lines: list[dict], logs: dict) -> None:
    first, *_, last = of(lines, "call", what="export", status=0)
    (name,) = (name for name in first["digests"] if name.endswith("3.linear.weight"))
    first["digests"][name] = last["digests"][name]


def wrong_evaluation(lines: list[dict], logs: dict) -> None:
    middle(events(lines, "evaluated"))["event"]["count"] += 1


def shard_missing_beside_a_newer_save(lines: list[dict], logs: dict) -> None:
    line = middle(whole(lines, "save"))
    line.update(broken="a shard: FileNotFoundError", kept=[line["step"], line["step"] + 2])


def silent_restore_in_a_split(lines: list[dict], logs: dict) -> None:
    t, log = calm(lines)["t"], logs[first_worker(lines)["pid"]]
    strike(lines, "split", [], t - 0.5, t + 0.5, pairs=[["h0", "h1"]])
    add(
        lines,
        calm(lines),
        **next(line["event"] for line in events(lines, "step") if line["event"]["step"] == 11) | {"time": t},
    )
    log += [[str(t), *line[1:]] for line in log if line[1] == "update" and line[3] == "11"]
    log.sort(key=lambda line: float(line[0]))


def stale_workers_train_after_a_cut(lines: list[dict], logs: dict) -> None:
    end = calm(lines)["t"] + 0.9 - 1.5 * lines[0]["deadline"]
    strike(lines, "partial cut", [], end - 0.1, end, pairs=[["h0", "h1"]])
    stale_workers_train(lines, logs)


def eviction_late_after_a_cut_of_etcd(lines: list[dict], logs: dict) -> None:
    t = silence(lines, lines[0]["deadline"] + 2)
    strike(lines, "kill", ["coordinator"], t, t + 1, leader=True)
    strike(lines, "cut from etcd", [], t, t + 1)


def killed_in_a_split_and_never_evicted(lines: list[dict], logs: dict) -> None:
    t = silence(lines, None)
    strike(lines, "split", [], t - 0.5, t + 0.5)


def only_old_steps_are_repeated(lines: list[dict], logs: dict) -> None:
    like = witness(lines)
    lines.append(
        {
            "t": like["t"],
            "kind": "expect",
            "promise": "P16",
            "what": "step",
            "hosts": ["witness"],
            "since": like["t"],
            "limit": 1,
        }
    )
    for event in {
        line["event"]["step"]: line["event"] for line in events(lines, "step") if 70 < line["event"]["step"] <= 75
    }.values():
        add(lines, like | {"t": like["t"] + 0.5}, **event | {"time": like["t"] + 0.5})


def starvation_hides_a_late_eviction(lines: list[dict], logs: dict) -> None:
    t = silence(lines, lines[0]["deadline"] + 2)
    lines.append({"t": t + 1, "kind": "lag", "seconds": 3})


def current_host_is_turned_away(lines: list[dict], logs: dict) -> None:
    turn_away(lines, "This host does not belong to the run.")


def unmounted_host_has_a_traceback(lines: list[dict], logs: dict) -> None:
    turn_away(lines, "  Traceback (most recent call last):", unmounted=True)


def machine_is_starved(lines: list[dict], logs: dict) -> None:
    lines.append({"t": calm(lines)["t"], "kind": "lag", "seconds": STARVED + 0.1})


def trap_never_springs(lines: list[dict], logs: dict) -> None:
    lines.append({"t": calm(lines)["t"], "kind": "arm", "host": "h0"})


def answer(lines: list[dict], what: str, stdout: str, *more: str) -> None:
    """Adds a command that succeeds just after step 60."""
    t = calm(lines)["t"]
    call = {"t": t + 0.02, "kind": "call", "what": what, "began": t + 1e-4, "more": more}
    lines.append(call | {"status": 0, "stdout": stdout, "stderr": ""})


def save_answers_an_old_step(lines: list[dict], logs: dict) -> None:
    answer(lines, "save", "saved the checkpoint of step 59")


def save_answers_before_it_has_saved(lines: list[dict], logs: dict) -> None:
    answer(lines, "save", "saved the checkpoint of step 100")


def kept_checkpoint_is_pruned(lines: list[dict], logs: dict) -> None:
    answer(lines, "save", "saved the checkpoint of step 60, which is kept for good", "--keep")
    of(lines, "store")[-1]["kept"] = [step for step in of(lines, "store")[-1]["kept"] if step != 60]


def stopped_run_trains_on(lines: list[dict], logs: dict) -> None:
    answer(lines, "stop", "stopped, with the checkpoint of step 60")


def drained_host_stays(lines: list[dict], logs: dict) -> None:
    answer(lines, "drain", "drained", first_worker(lines)["host"])
    t = calm(lines)["t"] + 0.1
    add(lines, calm(lines) | {"t": t}, **events(lines, "layout")[0]["event"] | {"time": t})


def drain_costs_a_restore(lines: list[dict], logs: dict) -> None:
    answer(lines, "drain", "drained", "extra")
    add(lines, calm(lines) | {"t": calm(lines)["t"] + 0.01}, event="restored", step=60)


def evaluate_has_another_loss(lines: list[dict], logs: dict) -> None:
    event = events(lines, "evaluated")[-1]["event"]
    answer(lines, "evaluate", json.dumps(event | {"loss": event["loss"] * (1 + 2**-52)}))


def evaluate_refuses_the_run_s_future(lines: list[dict], logs: dict) -> None:
    answer(lines, "evaluate", "")
    lines[-1].update(status=2, stderr="the sum of lr_scheduler's rates differs")
    lines.append({"t": of(lines, "leg")[0]["t"], "kind": "turn", "step": 0})


def replay_refuses_the_run_s_job(lines: list[dict], logs: dict) -> None:
    answer(lines, "replay", "")
    lines[-1] |= {"status": 2, "stderr": "Step 60 differs, but this is not the run's job"}


def edit_of_the_past_is_accepted(lines: list[dict], logs: dict) -> None:
    left = of(lines, "exit", status=0)[0]
    expected = {"kind": "expect", "promise": "P119", "what": "exit", "pids": [left["pid"]], "statuses": [2]}
    lines.append(expected | {"t": left["t"] - 1, "since": left["t"] - 1, "limit": 75})


def small_host_gets_every_layer(lines: list[dict], logs: dict) -> None:
    lines[0]["small"] = [first_worker(lines)["host"]]
    first_worker(lines)["layers"] = list(range(7))


def layer_stays_in_one_rack(lines: list[dict], logs: dict) -> None:
    lines[0]["racks"] = {"h0": "a", "h1": "b", "h2": "b"}
    workers = [{"host": f"h{n}", "layers": list(range(6 + bool(n)))} for n in range(3)]
    lines.append({"t": calm(lines)["t"], "kind": "racks", "workers": workers})


# What a correct system may do


def save_answers_the_present_step(lines: list[dict], logs: dict) -> None:
    answer(lines, "save", "saved the checkpoint of step 60")


def evaluate_has_the_reference_s_loss(lines: list[dict], logs: dict) -> None:
    answer(lines, "evaluate", json.dumps(events(lines, "evaluated")[-1]["event"]))


def unmounted_host_is_turned_away(lines: list[dict], logs: dict) -> None:
    turn_away(lines, "DIR is empty, but a run of that name exists. Is it mounted?", unmounted=True)


def host_of_an_earlier_leg_is_turned_away(lines: list[dict], logs: dict) -> None:
    turn_away(lines, "The run was started again since this host began.", t=of(lines, "leg")[0]["t"] - 1e-4)


def worker_without_the_store_is_evicted(lines: list[dict], logs: dict) -> None:
    strike(lines, "store", [first_worker(lines)["host"]], calm(lines)["t"] - 0.1, calm(lines)["t"] + 0.1)
    innocent_evicted(lines, logs)


def eviction_waits_for_etcd(lines: list[dict], logs: dict) -> None:
    t = silence(lines, lines[0]["deadline"] + 0.2)
    strike(lines, "kill", ["coordinator"], t, t + 1, leader=True)
    strike(lines, "cut from etcd", [], t, t + 1)


ALLOWED = {
    save_answers_the_present_step: "P115",
    evaluate_has_the_reference_s_loss: "P118",
    unmounted_host_is_turned_away: "P15",
    host_of_an_earlier_leg_is_turned_away: "P15",
    worker_without_the_store_is_evicted: "P21",
    eviction_waits_for_etcd: "P9 P10",
}
DOCTORS = {
    torn_save: "P1",
    shard_missing_at_saved: "P1",
    save_vanishes: "P3",
    old_restore: "P5",
    replica_differs: "P6",
    one_bit_of_loss: "P7",
    example_learnt_twice: "P8",
    history_names_unread_examples: "P8",
    evictions_late: "P9 P10",
    evictions_missing: "P9 P10",
    layer_skips_update: "P13",
    no_pause: "P14",
    host_crashes: "P15",
    traceback_printed: "P15",
    never_resumes: "P14 P15 P38",
    stale_workers_train: "P17",
    innocent_evicted: "P21",
    survivor_restarted: "P22",
    wrong_final_hash: "P33",
    host_never_exits: "P33",
    stream_skips_a_step: "P44",
    layout_lacks_a_layer: "P45",
    history_has_a_gap: "P46",
    status_has_another_loss: "P47",
    verify_fails: "P48",
    export_mixes_steps: "P50",
    wrong_evaluation: "P51",
    shard_missing_beside_a_newer_save: "P1",
    silent_restore_in_a_split: "P5",
    stale_workers_train_after_a_cut: "P17",
    eviction_late_after_a_cut_of_etcd: "P10",
    killed_in_a_split_and_never_evicted: "P9 P10",
    only_old_steps_are_repeated: "P16",
    starvation_hides_a_late_eviction: "P9 P10",
    current_host_is_turned_away: "P15",
    unmounted_host_has_a_traceback: "P15",
    save_answers_an_old_step: "P115",
    save_answers_before_it_has_saved: "P3",
    kept_checkpoint_is_pruned: "P115",
    stopped_run_trains_on: "P116",
    drained_host_stays: "P117",
    drain_costs_a_restore: "P117",
    evaluate_has_another_loss: "P118",
    evaluate_refuses_the_run_s_future: "P118",
    replay_refuses_the_run_s_job: "P52",
    edit_of_the_past_is_accepted: "P119",
    small_host_gets_every_layer: "P120",
    layer_stays_in_one_rack: "P121",
    machine_is_starved: "starved",
    trap_never_springs: "untested",
}


def verdicts(check: Check) -> list[dict]:
    """The findings, and the two things that the checker reports beside them."""
    found = check.findings + [
        {"promise": "untested", "what": f"the trap at {arm['t'] - check.zero:.2f} s"} for arm in check.unsprung()
    ]
    return found + [{"promise": "starved", "what": "exit status 2"}] * (check.status() == 2)


def report(folder: Path) -> int:
    """Prints how the checker judged each doctored record. Returns 1 if it got one wrong."""
    reference = Reference(folder / "reference")
    before = verdicts(Check(load(folder), job_logs(folder / "job"), reference).run())
    wrong = tried = 0
    for doctor, promises in (DOCTORS | ALLOWED).items():
        lines, logs = load(folder), job_logs(folder / "job")
        try:
            doctor(lines, logs)
        except (IndexError, StopIteration, ValueError):
            print(f"skipped  {doctor.__name__}: this record has nothing to doctor")
            continue
        lines.sort(key=lambda line: line["t"])
        found = [
            f
            for f in verdicts(Check(lines, logs, reference).run())
            if f not in before and f["promise"] in promises.split()
        ]
        word = ("FLAGGED" if found else "allowed") if doctor in ALLOWED else ("caught" if found else "MISSED")
        print(f"{word:8} {doctor.__name__}" + "".join(f": {f['promise']} {f['what'][:110]}" for f in found[:1]))
        wrong, tried = wrong + word.isupper(), tried + 1
    print(f"The checker was right about {tried - wrong} of {tried} doctored records.")
    return int(wrong > 0)
