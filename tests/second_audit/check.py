"""Holds a record against the promises in promises.md: python -m second_audit.check RECORD.json.xz

For each case that it looks at, a check yields whether the promise was kept, and the case.
"""

import json
import sys
import zlib
from collections import defaultdict
from collections.abc import Callable, Iterator
from itertools import pairwise
from pathlib import Path
from statistics import median

from .record import TRIAL_STEPS, Note, Run, host_of, read, runs
from .script import DEADLINE, PORTS, SCRIPT, STAGES

Cases = Iterator[tuple[bool, object]]
CHECKS: dict[str, Callable[[Run], Cases]] = {}
EXAMPLES, BATCH, LENGTH, LAYERS = 4099, 190, 6, 10  # As in job.py.
SLACK = 0.25  # For an event to be printed, and for the machines' clocks to differ.
RECOVERY = 3  # After an eviction, for a new layout and one step.
RETURN = 45  # For a host to start, measure the job and catch up.
SILENCING = ("kill", "freeze", "cut", "power", "hang")


def check(function: Callable[[Run], Cases]) -> Callable[[Run], Cases]:
    CHECKS[function.__name__] = function
    return function


def brief(note: Note) -> Note:
    return {key: value for key, value in note.items() if key not in ("seen", "examples", "workers", "run", "time")}


def at_once(run: Run, fault: Note) -> set[str]:
    """The hosts that are down or silent within the deadline after this fault."""
    return {f["host"] for f in run.during(fault["t"], fault["t"] + DEADLINE, *SILENCING, "term")} & run.hosts


def same_copy(flip: Note, update: Note) -> bool:
    """Whether this update is of the layer whose bit flipped, on that worker alone."""
    return update["times"] == 1 and all(flip[key] == update[key] for key in ("host", "pid", "layer"))


def tie(run: Run, flip: Note) -> list[Note]:
    """The two evictions and the restore, if the bit flipped within an update in a pool of two, which has no majority.

    It spoilt that update, or came between it and its hash. Either way the run never got to report that step.
    """
    pool = {w["id"] for w in run.layout_at(flip["t"] - SLACK)["workers"] if flip["layer"] in w["layers"]}
    updates = [u for u in run.between("run update", flip["t"] - 0.1, flip["t"] + 0.1) if same_copy(flip, u)]
    step = next((update["step"] for update in updates if not run.is_right(update)), flip["step"])
    for restore in run.between("restored", flip["t"] - SLACK, flip["t"] + DEADLINE)[:1]:
        evicted = run.between("evicted", max(flip["t"] - SLACK, restore["t"] - RECOVERY), restore["t"])
        both = [event for event in evicted if event["worker"] in pool and "corrupt" in event["reason"]]
        reported = any(event["step"] >= step for event in run.between("step", 0, restore["t"])[-1:])
        if len(pool) == len({event["worker"] for event in both}) == 2 and not reported:
            return [*both, restore]
    return []


def of_a_tie(run: Run, event: Note) -> bool:
    return any(event in tie(run, flip) for flip in run["flip"])


# Saves are whole


@check
def saves_hold_one_whole_step(run: Run) -> Cases:
    for save in run["save"]:
        if save["step"] > TRIAL_STEPS:
            yield save["sums"] == {str(n): run.sums[n, save["step"]][1] for n in range(LAYERS - 1)}, save


@check
def reported_saves_exist(run: Run) -> Cases:
    for look in run["look"]:
        yield max(look["steps"], default=0) >= run.saved_before(look["t"] - SLACK), look


@check
def recovery_is_never_older(run: Run) -> Cases:
    for event in run["restored"]:
        yield event["step"] >= run.saved_before(event["t"] - SLACK), brief(event)


@check
def room_for_four_is_enough(run: Run) -> Cases:
    for look in run["look"]:
        if not [f for f in run.during(look["t"] - DEADLINE, look["t"], "cut") if f["peers"] == "others"]:
            yield look["folders"] <= 4, look
    yield len(run["look"][-1]["steps"]) == 3, run["look"][-1]


@check
def leftovers_go_within_a_deadline(run: Run) -> Cases:
    """The weaker promise that took the place of the one above: one more for each failover since the last save."""
    tidy = 0.0
    for look in run["look"] if len(run.hosts) > 1 else []:
        since = max((event["t"] for event in run.between("saved", 0, look["t"])), default=0)
        layouts = [run.layout_at(since), *run.between("layout", since, look["t"])]
        if look["folders"] <= 3 + len({str(layout["coordinator"]) for layout in layouts}):
            tidy = look["t"]
        yield look["t"] - tidy <= DEADLINE + 1, look  # The store is listed twice a second.


@check
def a_stop_saves_first(run: Run) -> Cases:
    stops = [f["t"] for f in run.faults("term", "interrupt") if f.get("who", "hosts") == "hosts"]
    if stops:
        again = min(start["t"] for start in run["start"] if start["t"] > max(stops))
        reached = max(event["step"] for event in run.between("step", 0, again))
        yield run.saved_before(again) >= reached, reached


@check
def a_bad_store_only_delays_saves(run: Run) -> Cases:
    for fault in run.faults("fill store", "slow store"):
        begin, end = fault["t"], fault["t"] + fault["seconds"]
        yield bool(run.between("step", end - DEADLINE, end)), ("no steps", fault)
        yield bool(run.between("saved", end, end + RETURN)), ("no save afterwards", fault)
        if fault["what"] == "fill store":
            warnings = run.between("warning", fault.get("began", begin), end)  # Filling takes a moment.
            yield any("are delayed" in warning["message"] for warning in warnings), ("no warning", fault)


@check
def saves_go_round_a_blocked_host(run: Run) -> Cases:
    for fault in run.faults("block"):
        begin, end = fault["t"], fault["t"] + fault["seconds"]
        reached = max(event["step"] for event in run.between("step", 0, begin + 1))
        yield run.saved_before(end) > reached and bool(run.between("warning", begin, end)), fault


@check
def damage_is_named_and_refused(run: Run) -> Cases:
    for answer in run.answers("changed shard", "verify damage", "linked shard", "path outside", "lost manifest"):
        file = "manifest.json" if answer["label"] in ("path outside", "lost manifest") else run["damage"][0]["file"]
        said = answer["out"] + answer["err"]
        yield answer["status"] == 1 and file in said and '"event":"step"' not in said, answer


@check
def export_is_the_last_step(run: Run) -> Cases:
    wanted = {str(n): run.sums[n, run.last_step][0] for n in range(LAYERS - 1)}
    yield [(export["sums"], export["tied"]) for export in run["export"]] == [(wanted, True)], run["export"]


# Replicas agree, and the run is exact


@check
def every_update_is_the_references(run: Run) -> Cases:
    """A bit that flips after the vote spoils one update on that worker alone. It must not spoil a second."""
    spoilt: dict[float, int] = {}
    for update in run["run update"]:
        kept = run.is_right(update)
        for flip in run.between("flip", update["t"] - DEADLINE, update["t"] + 0.1) if not kept else []:
            if same_copy(flip, update):
                kept = spoilt.setdefault(flip["t"], update["step"]) == update["step"]
        yield kept, update


@check
def a_wrong_update_is_outvoted_or_undone(run: Run) -> Cases:
    for flip in (flip for flip in run["flip"] if "spoilt" in flip):
        begin, end = flip["t"] - SLACK, flip["t"] + DEADLINE
        pool = {w["id"]: w["host"] for w in run.layout_at(begin)["workers"] if flip["layer"] in w["layers"]}
        dropped = {pool.get(event["worker"]) for event in run.between("evicted", begin, end)}
        back = bool(run.between("restored", begin, end))
        yield (back if len(pool) == 2 else dropped == {flip["host"]} and not back), (flip, pool, dropped, back)


@check
def events_equal_the_reference(run: Run) -> Cases:
    for event in [*run["step"], *run["evaluated"], *run.history]:
        truth = run.truth.get((event["event"], event["step"]), {})
        yield all(event.get(key) == truth.get(key) for key in ("loss", "grad_norm", "count", "hash")), brief(event)


@check
def history_has_no_gap(run: Run) -> Cases:
    steps = [[event["step"] for event in run.history if event["event"] == kind] for kind in ("step", "evaluated")]
    for found, wanted in zip(steps, [range(1, run.last_step + 1), range(0, run.last_step + 1, 40)], strict=True):
        yield not set(wanted) - set(found), sorted(set(wanted) - set(found))


@check
def examples_come_once_an_epoch(run: Run) -> Cases:
    steps = {event["step"]: event for event in run.history if event["event"] == "step"}
    order = [index for step in sorted(steps) for index in steps[step]["examples"]]
    for begin in range(0, len(order), EXAMPLES):
        epoch = order[begin : begin + EXAMPLES]
        yield len(set(epoch) & set(range(EXAMPLES))) == len(epoch), f"epoch {begin // EXAMPLES}"
    for event in steps.values():
        targets = sum(1 + zlib.crc32(b"%d" % index) % LENGTH for index in event["examples"])
        yield (len(event["examples"]), targets) == (BATCH, event["count"]), brief(event)


@check
def every_host_prints_every_step(run: Run) -> Cases:
    printed = defaultdict(set)
    for event in run["step"]:
        for process in event["seen"]:
            printed[process].add(event["step"])
    for process, steps in printed.items():
        missing = sorted(set(range(min(steps), max(steps))) - steps)
        yield not missing, (process, missing)


@check
def the_run_finishes_everywhere(run: Run) -> Cases:
    end = (run.last_step, run.truth["step", run.last_step]["hash"])
    told = {host_of(p) for event in run["finished"] if (event["step"], event["hash"]) == end for p in event["seen"]}
    for host in run.hosts:
        exits = [note["status"] for note in run["exit"] if (note["host"], note["label"]) == (host, "run")]
        yield host in told and exits[-1:] == [0], (host, exits)
    yield run.last_step in run["look"][-1]["steps"], "the last step is not saved"


@check
def the_commands_agree(run: Run) -> Cases:
    yield [answer["status"] for answer in run.answers("verify", "history", "export")] == [0] * 3, run.answers("verify")
    for answer in run.answers("replay", "finished already"):
        yield answer["status"] == 0, answer
    for answer in run.answers("status", "stopped", "final status"):
        if answer["status"] == 0 or answer["began"] > run["step"][0]["t"]:
            status = json.loads(answer["out"] or '{"step": -1, "loss": 0}')
            yield (
                not status["step"] or status["loss"] == run.truth.get(("step", status["step"]), {}).get("loss"),
                answer,
            )
    status = json.loads(run.answers("final status")[0]["out"])
    yield (status["state"], status["step"], status["saved"]) == ("finished", run.last_step, run.last_step), status


# Nobody waits for the dead


def evictions(run: Run) -> Iterator[tuple[Note, float, float]]:
    """For each worker that a fault silenced: the fault, when a healthy host printed its eviction, and the limit."""
    for fault in run.faults(*SILENCING):
        down, layout = at_once(run, fault), run.layout_at(fault["t"])
        no_etcd = [f for f in run.during(fault["t"], fault["t"], "kill") if f["who"] == "etcd"]
        if fault.get("peers", "hosts") not in ("everyone", "hosts") or down == run.hosts:
            continue
        if no_etcd and layout["coordinator"]["host"] in down:
            continue
        limit = DEADLINE * (2 if len(down) > len(run.hosts) / 2 else 1)  # It may have taken all who hold elections.
        for worker in (w["id"] for w in layout["workers"] if w["host"] == fault["host"]):
            told = [e["seen"] for e in run.between("evicted", fault["t"] - SLACK, 1e9) if e["worker"] == worker]
            times = [moment for seen in told for process, moment in seen.items() if host_of(process) not in down]
            yield fault, round(min(times, default=1e9) - fault["t"], 2), limit


@check
def the_silent_are_evicted_in_time(run: Run) -> Cases:
    for fault, seconds, limit in evictions(run):
        yield seconds <= limit + SLACK, (seconds, fault)


@check
def a_crash_is_noticed_at_once(run: Run) -> Cases:
    """Of one host, while the coordinator lives."""
    for fault, seconds, _ in evictions(run):
        alone = at_once(run, fault) == {fault["host"]} != {run.layout_at(fault["t"])["coordinator"]["host"]}
        if fault["what"].startswith("kill") and alone:
            yield seconds <= 1, (seconds, fault)


@check
def a_hang_is_named(run: Run) -> Cases:
    for fault in run.faults("hang"):
        reasons = [event["reason"] for event in run.between("evicted", fault["t"], fault["t"] + 2 * DEADLINE)]
        yield any("layer" in reason for reason in reasons), reasons


@check
def a_cut_between_workers_evicts_one(run: Run) -> Cases:
    """One host loses several, so its own eviction mends every cut."""
    for fault in (fault for fault in run.faults("cut") if fault["peers"][0].isdigit()):
        evicted = {e["worker"] for e in run.between("evicted", fault["t"], fault["t"] + fault["seconds"] + RECOVERY)}
        yield len(evicted) <= 1, evicted


@check
def only_the_struck_are_evicted(run: Run) -> Cases:
    """A cut between some hosts has no one victim. What only the struck print is their side's view."""
    homes = {worker["id"]: worker["host"] for layout in run["layout"] for worker in layout["workers"]}
    for event in run["evicted"]:
        faults = run.during(event["t"] - DEADLINE - RECOVERY, event["t"] + 1, *SILENCING, "term", "flip", "interrupt")
        struck = {fault["host"] for fault in faults}
        partial = any(fault.get("peers", "hosts") not in ("everyone", "hosts") for fault in faults)
        unseen = {host_of(process) for process in event["seen"]} <= struck
        home = homes.get(event["worker"], event["worker"].split("-")[0])
        yield home in struck or partial or unseen or of_a_tie(run, event), brief(event)


@check
def training_goes_on(run: Run) -> Cases:
    """Unless too few hosts are up, or etcd is forged, or the network itself makes steps long."""
    for before, after in pairwise(event["t"] for event in run["step"]):
        kept = after - before <= DEADLINE + RECOVERY
        if not kept:
            faults = run.during(before, after, *SILENCING, "term", "interrupt")
            few = len(run.hosts - {fault["host"] for fault in faults}) < min(STAGES, len(run.hosts))
            excuses = faults if few else run.during(before, after, "forge", "lossy")
            kept = any(after <= f["t"] + f["seconds"] + RETURN or f["what"] == "interrupt" for f in excuses)
        yield kept, (before, after)


@check
def one_fault_costs_no_more_than_its_target(run: Run) -> Cases:
    """The project's targets for the worst case, against the longest step near a fault of one host."""
    gaps = list(pairwise(event["t"] for event in run["step"]))
    for fault in run.faults(*SILENCING, "term") if len(run.hosts) > 1 else []:
        if at_once(run, fault) == {fault["host"]}:
            step = median([end - begin for begin, end in gaps if end < fault["t"]][-9:])
            lost = max(end - begin for begin, end in gaps if fault["t"] < end and begin < fault["t"] + DEADLINE) - step
            limit = {"kill": step + 1, "term": step / 2}.get(fault["what"].split()[0], DEADLINE + step + 1)
            if run.layout_at(fault["t"])["coordinator"]["host"] == fault["host"]:
                limit = DEADLINE + step
            yield lost <= limit, (round(lost, 2), round(limit, 2), fault)


@check
def training_moves_within_15_s_of_a_return(run: Run) -> Cases:
    """After the loss of a stage, of most hosts or of all power."""
    losses = [
        f for f in run.faults("kill", "power") if f.get("who") in ("holders", "most") or at_once(run, f) == run.hosts
    ]
    for fault in losses:
        back = max(f["t"] + f["seconds"] for f in losses if abs(f["t"] - fault["t"]) < 1)
        yield bool(run.between("step", back, back + 15)), fault


@check
def too_few_pause_and_resume(run: Run) -> Cases:
    for fault in [f for f in run.faults("kill") if f["who"] == "most"][:1]:
        yield bool(run.between("paused", fault["t"], fault["t"] + 2 * DEADLINE + RECOVERY)), fault
    for pause in run["paused"]:
        yield pause["have"] < pause["need"] and run["layout"][-1]["t"] > pause["t"], brief(pause)
    for layout in run["layout"]:
        layers, stages = {n for w in layout["workers"] for n in w["layers"]}, {w["stage"] for w in layout["workers"]}
        yield layers == set(range(LAYERS)) and len(stages) >= (STAGES if len(run.hosts) > 1 else 1), brief(layout)


def resumes(run: Run, event: Note) -> bool:
    """Whether this is the first restore since all hosts started anew, and comes before any step of theirs."""
    starts = {start["host"]: start["t"] for start in run.between("start", 0, event["t"]) if start["label"] == "run"}
    first = min(starts.values())
    since = [*run.between("step", first, event["t"]), *run.between("restored", first, event["t"])]
    return since == [event] and event["t"] - first <= RETURN


def catches_up(run: Run, event: Note) -> bool:
    """Whether one side of a split loads the other's save, of a step that it has not reached itself.

    It prints the steps that it skips, so a step counts for the side that printed it first.
    """
    cuts = [fault for fault in run.during(event["t"], event["t"], "cut") if fault["peers"] == "others"]
    near, began = {fault["host"] for fault in cuts}, min((fault["t"] for fault in cuts), default=event["t"])

    def side(note: Note) -> bool:
        return host_of(min(note["seen"], key=note["seen"].get)) in near

    def theirs(note: Note) -> bool:
        return note["t"] > began and side(note) != side(event)

    ours = [step for step in run.between("step", 0, event["t"]) if not theirs(step)]
    trained = any(step["seen"].get(process, 1e9) < began for step in ours for process in event["seen"])
    saved = [save["step"] for save in run.between("saved", began, event["t"] + SLACK) if theirs(save)]
    # Nor may it have got that far by an earlier restore.
    printed = [e for e in run["step"] if any(e["seen"].get(p, 1e9) < event["t"] - SLACK for p in event["seen"])]
    return trained and event["step"] in saved and event["step"] > max(step["step"] for step in ours + printed)


@check
def only_a_lost_layer_restores(run: Run) -> Cases:
    for event in run["restored"]:
        faults = run.during(event["t"] - RETURN, event["t"] + 1, *SILENCING, "term", "flip", "interrupt")
        struck, layouts = {f["host"] for f in faults}, [run.layout_at(f["t"])["workers"] for f in faults]
        spared = [{n for w in workers if w["host"] not in struck for n in w["layers"]} for workers in layouts]
        lost = struck >= run.hosts or any(len(held) < LAYERS for held in spared)
        allowed = resumes(run, event) or catches_up(run, event) or of_a_tie(run, event)
        yield not event["step"] or lost or allowed, brief(event)


@check
def the_struck_come_back(run: Run) -> Cases:
    """The time for which a later fault holds the same host down does not count."""
    for fault in run.faults(*SILENCING, "flip", "term"):
        if fault["host"] in run.hosts:
            end = fault["t"] + fault["seconds"]
            ends = run.faults("kill", "power", "term")
            later = [f for f in ends if f["host"] == fault["host"] and 0 < f["t"] - end < RETURN]
            limit = end + RETURN + sum(f["seconds"] for f in later)
            layouts = [run.layout_at(limit), *run.between("layout", end, limit)]
            yield any(w["host"] == fault["host"] for layout in layouts for w in layout["workers"]), fault


@check
def no_survivor_is_restarted(run: Run) -> Cases:
    last: dict[str, tuple[int, float]] = {}
    for layout in run["layout"] if len(run.hosts) > 1 else []:
        for worker in layout["workers"]:
            pid, since = last.get(worker["host"], (worker["pid"], 0))
            if pid != worker["pid"]:
                faults = run.during(since - DEADLINE, layout["t"], "kill", "power", "term", "hang")
                yield any(fault["host"] == worker["host"] for fault in faults), (layout["t"], worker)
            last[worker["host"]] = worker["pid"], layout["t"]


@check
def exits_are_as_documented(run: Run) -> Cases:
    statuses = {"kill": -9, "kill and wipe": -9, "term": 143, "interrupt": 130}
    for end in (note for note in run["exit"] if note["label"] == "run"):
        faults = [f for f in run.between("fault", end["t"] - 60, end["t"] + 1) if f["host"] == end["host"]]
        finished = end["status"] == 0 and run.between("finished", 0, end["t"] + 1)
        yield bool(finished) or any(statuses.get(fault["what"]) == end["status"] for fault in faults), end
    for note in [*run["failed"], *run["stderr"], *run["answer"]]:
        yield note["kind"] != "event" and "Traceback" not in note.get("line", note.get("err")), brief(note)


@check
def relays_were_there_to_strike(run: Run) -> Cases:
    if any(word.startswith("--fan-in") for start in run["start"] for word in start["command"]):
        for act in (act for act in SCRIPT if "relay" in act.who):
            struck = {fault["host"] for fault in run.between("fault", act.at, act.at + 1) if fault["who"] == act.who}
            yield bool(struck - {run.layout_at(act.at)["coordinator"]["host"]}), act


@check
def the_script_was_played(run: Run) -> Cases:
    """So that no check passes for want of a fault."""
    yield not run["trouble"], run["trouble"]
    for act in SCRIPT if len(run.hosts) > 2 * STAGES else []:
        yield (
            any((f["what"], f.get("who")) == (act.what, act.who) for f in run.between("fault", act.at, act.at + 6)),
            act,
        )


# Security


@check
def strangers_are_refused(run: Run) -> Cases:
    for answer in run.answers("wrong token", "wrong data"):
        yield answer["status"] == 2 and '"event":"step"' not in answer["out"], answer
    for layout in run["layout"]:
        yield {who["host"] for who in [layout["coordinator"], *layout["workers"]]} <= run.hosts, brief(layout)


@check
def junk_disturbs_nobody(run: Run) -> Cases:
    for fault in run.faults("junk"):
        yield sum(note["sent"] for note in run["junk"]) > len(run.hosts), "no junk arrived"
        for kind in ("evicted", "exit", "restored"):
            yield not run.between(kind, fault["t"], fault["t"] + fault["seconds"] + 2), kind


@check
def secrets_are_nowhere(run: Run) -> Cases:
    for note in run.notes:
        if "secrets" in note:
            yield not note["secrets"], note


@check
def tensors_are_not_in_the_clear(run: Run) -> Cases:
    for sniff in run["sniff"]:
        yield sniff["control"] and not sniff["marks"], sniff


@check
def ports_are_as_documented(run: Run) -> Cases:
    for survey in run["survey"]:
        command = [start for start in run.between("start", 0, survey["t"]) if start["host"] == survey["host"]][-1][
            "command"
        ]
        outer = [(address, port) for address, port in survey["listens"] if address != "127.0.0.1"]
        ranged = all(address != "0.0.0.0" and port in PORTS for address, port in outer) or "--exchange=torch" in command
        yield (ranged if command[0] == "join" else not outer) and set(survey["modes"]) <= {0o700}, survey


@check
def gloo_is_warned_of(run: Run) -> Cases:
    starts = [start["t"] for start in run["start"] if "--exchange=torch" in start["command"]]
    if starts:
        said = [n.get("message", n.get("line")) for k in ("warning", "stderr") for n in run.between(k, starts[0], 1e9)]
        yield any("encrypt" in text for text in said), said[:3]


@check
def the_dashboard_gives_nothing_away(run: Run) -> Cases:
    for visit in run["browse"]:
        serves = visit["page"] == visit["metrics"] == 200 and visit["servers"] > 0
        yield serves and min(visit["rebound"], visit["file"]) >= 400 and not visit["told"], visit


def main() -> int:
    broken = 0
    for name, run in runs(read(Path(sys.argv[1]))):
        print(f"== {name}: {len(run.hosts)} hosts, {run.last_step} steps, {len(run['fault'])} faults on a machine")
        for title, function in CHECKS.items():
            cases = list(function(run))
            failures = [case for kept, case in cases if not kept]
            broken += bool(failures)
            print(
                "FAIL" if failures else "ok  " if cases else "-   ", title, f"{len(cases) - len(failures)}/{len(cases)}"
            )
            for case in failures[:6]:
                print("      ", str(case)[:400])
    return int(bool(broken))


if __name__ == "__main__":
    sys.exit(main())
