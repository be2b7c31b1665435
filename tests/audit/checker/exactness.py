"""Checks of the second and third promises: replicas agree, and the run has the bits of the reference."""

from collections import Counter, defaultdict

from ..history import CORRUPTING, Fault, History, Kind, Row
from .rules import RECOVERY, SAYS_CORRUPT, SLACK, Findings, check

BITS = ("loss", "grad_norm", "count", "hash")
TRIAL_STEPS = 3  # The preflight tries the optimizer for this many steps, on gradients of its own.


def listed_workers(h: History) -> set[tuple[object, int]]:
    """The launch and process id of every worker in any layout. Ids come round again after a loss of power."""
    return {(h.launch_at(w["host"], e["t"]), w["pid"]) for e in h.events("layout") for w in e["workers"]}


def real_updates(h: History) -> list[Row]:
    """The job's `update` rows, without the preflight's trials: its first steps, and those on miniature tensors."""
    workers = listed_workers(h)
    sizes = {min(u["checksums"]): u["elements"] for u in h.reference.rows("update")}
    return [
        update
        for update in h.rows("update")
        if (h.launch_at(update["machine"], update["t"]), update["pid"]) in workers
        or (update["step"] > TRIAL_STEPS and update["elements"] == sizes.get(min(update["checksums"])))
    ]


def same_replica(fault: Fault, update: Row) -> bool:
    return (fault.machine, fault.pid, fault.layer) == (update["machine"], update["pid"], update["layer"])


def tied_vote(h: History, fault: Fault) -> list[Row]:
    """The two evictions and the restore that are allowed if corruption fell within an update of one of two replicas.

    Two replicas have no majority. The corruption spoilt the update, or came between the update and its hash.
    Either way, the run must never have reported that step. Returns nothing in every other case.
    """
    replicas = {w["id"] for w in h.layout_at(fault.t - SLACK)["workers"] if fault.layer in w["layers"]}
    updates = [update for update in h.rows("update", fault.t - 0.1, fault.t + 0.1) if same_replica(fault, update)]
    step = next((update["step"] for update in updates if not h.is_true(update)), fault.step)
    for restore in h.events("restored", fault.t - SLACK, fault.t + h.deadline)[:1]:
        evicted = h.events("evicted", max(fault.t - SLACK, restore["t"] - RECOVERY), restore["t"])
        both = [event for event in evicted if event["worker"] in replicas and SAYS_CORRUPT in event["reason"]]
        reported = any(event["step"] >= step for event in h.events("step", until=restore["t"])[-1:])
        if len(replicas) == len({event["worker"] for event in both}) == 2 and not reported:
            return [*both, restore]
    return []


def follows_tied_vote(h: History, event: Row) -> bool:
    return any(event in tied_vote(h, fault) for fault in h.faults(*CORRUPTING))


@check
def replicas_agree(h: History) -> Findings:
    """After every step, all the state hashes that the workers left in the store are the reference's."""
    if not h.rows("hashes"):
        yield "the store has no state hashes from workers"
    for row in h.rows("hashes"):
        for name, hashes in row["hashes"].items():
            if hashes != h.true_hashes.get(row["step"], {}).get(name):
                yield f"after step {row['step']} the workers held {hashes} for layer state {name}"


@check
def updates_equal_the_reference(h: History) -> Findings:
    """By the job's own checksums, every update on every worker is the reference's, and none is missing.

    Injected corruption may spoil one update, on the corrupted replica only, within a deadline.
    """
    used: list[Fault] = []
    made = defaultdict(set)
    for update in real_updates(h):
        if h.is_true(update):
            made[update["step"]].update(update["checksums"])
            continue
        near = [f for f in h.faults(*CORRUPTING) if update["t"] - h.deadline <= f.t <= update["t"] + 0.1]
        if cause := next((fault for fault in near if same_replica(fault, update) and fault not in used), None):
            used.append(cause)
        else:
            yield f"{update['machine']} made a wrong update of layer {update['layer']} at step {update['step']}"
    for step, checksums in h.true_checksums.items():
        if missing := set(checksums) - made[step]:
            yield f"no worker made the reference's update of {min(missing)} at step {step}"


@check
def a_wrong_update_is_outvoted_or_undone(h: History) -> Findings:
    """Within a deadline, two replicas restore a checkpoint. Any more evict the wrong one alone, and do not restore."""
    for fault in h.faults(Kind.WRONG_UPDATE):
        since, until = fault.t - SLACK, fault.t + h.deadline
        replicas = {w["id"]: w["host"] for w in h.layout_at(since)["workers"] if fault.layer in w["layers"]}
        evicted = {replicas.get(event["worker"]) for event in h.events("evicted", since, until)}
        restored = bool(h.events("restored", since, until))
        if not (restored if len(replicas) == 2 else evicted == {fault.machine} and not restored):
            yield f"after {fault}, one of {len(replicas)} replicas: evicted {evicted}, restored {restored}"


@check
def events_equal_the_reference(h: History) -> Findings:
    """Every step, evaluation and final hash is the reference's: on any host, repeated or not, and in the store."""
    for event in h.events("step") + h.events("evaluated") + h.events("finished") + h.stored_events:
        name = event.get("event")
        if name in ("step", "evaluated", "finished"):
            truth = h.true_events.get(("step" if name == "finished" else name, event["step"]))
            if not truth or any(event.get(key) != truth.get(key) for key in (["hash"] if name == "finished" else BITS)):
                yield f"`{name}` {event['step']} from {event.get('machine', 'the store')} is not the reference's"


@check
def stored_history_has_no_gap(h: History) -> Findings:
    """`unbroken history` misses no step and no evaluation, during the run or after it."""
    wanted = {*h.true_events, ("finished", h.steps)}
    wanted |= {("step", step) for step in range(1, h.steps + 1)}
    wanted |= {("evaluated", step) for step in range(0, h.steps + 1, h.job["eval_every"])}
    if missing := wanted - {(event.get("event"), event.get("step")) for event in h.stored_events}:
        yield f"the final history lacks {sorted(missing)[:5]}"
    for answer in h.answers("history"):
        if not answer["status"] and answer["distinct_steps"] != answer["last_step"]:
            yield f"at {answer['t']:.2f} the history had {answer['distinct_steps']} of {answer['last_step']} steps"


@check
def every_host_prints_every_step(h: History) -> Findings:
    """Each launch prints all steps between its lowest and its highest, and never skips ahead."""
    for launch in h.launches:
        steps = [event["step"] for event in launch.events("step")]
        if missing := set(range(min(steps, default=0), max(steps, default=0))) - set(steps):
            yield f"{launch.machine}, started at {launch.t:.2f}, never printed the steps {sorted(missing)[:5]}"
        highest = steps[0] if steps else 0
        for step in steps:
            if step > highest + 1:
                yield f"{launch.machine} printed step {step} after step {highest}"
            highest = max(highest, step)


def stored_steps(h: History) -> dict[int, Row]:
    return dict(sorted({event["step"]: event for event in h.stored_events if event.get("event") == "step"}.items()))


@check
def listed_examples_come_once_an_epoch(h: History) -> Findings:
    """By `history --examples`, each example is used once an epoch, and a step's `count` fits its examples."""
    counts, order = dict(enumerate(h.job["counts"])), []
    for step, event in stored_steps(h).items():
        order += (examples := event.get("examples") or [])
        if (len(examples), sum(counts.get(index, 0) for index in examples)) != (h.job["batch"], event["count"]):
            yield f"the examples of step {step} do not fit the batch size or the step's count"
    for epoch, start in enumerate(range(0, len(order), len(counts))):
        used = order[start : start + len(counts)]
        if len(counts.keys() & used) != len(used):
            yield f"epoch {epoch} uses an example twice, or one that does not exist"


@check
def seen_examples_come_once_an_epoch(h: History) -> Findings:
    """The same holds for the examples that the first layer saw, and those are the listed ones.

    The layer notes a checksum of one parameter with each micro-batch, and the checksum tells the step.
    """
    step_of = {h.job["initial_checksum"]: 1}
    step_of |= {checksums[h.job["marker"]][0]: step + 1 for step, checksums in h.true_checksums.items()}
    workers, batches = listed_workers(h), defaultdict(set)
    for row in h.rows("examples"):
        if (h.launch_at(row["machine"], row["t"]), row["pid"]) in workers:
            batches[step_of.get(row["checksum"])].add(tuple(row["indices"]))
    if batches[None]:
        yield f"{len(batches[None])} micro-batches went through weights that the reference never had"
    uses, listed = Counter(dict.fromkeys(range(len(h.job["counts"])), 0)), stored_steps(h)
    for step in range(1, h.steps + 1):
        seen = Counter(index for batch in batches[step] for index in batch)
        uses.update(seen)
        if seen.total() != h.job["batch"] or max(uses.values()) - min(uses.values()) > 1:
            yield f"step {step} saw {seen.total()} examples, or an example out of turn"
            return
        if Counter(listed.get(step, {}).get("examples")) - seen:
            yield f"the history lists examples for step {step} that the job did not see"


@check
def exports_equal_the_reference(h: History) -> Findings:
    """An export has the weights of a checkpoint no older than the last reported, with tied weights under each name."""

    def weights_at(step: int) -> dict[str, int]:
        weights = {name: checksums[0] for name, checksums in h.true_checksums.get(step, {}).items()}
        return weights | {alias: weights.get(name) for alias, name in h.job["tied"].items()}

    for answer in h.answers("export"):
        steps = range(max(h.saved_at(answer["t"] - 0.1), 1), h.saved_at(answer["end"] + 60) + 1)
        if not answer["status"] and not any(answer["weights"] == weights_at(step) for step in steps):
            yield f"the export at {answer['t']:.2f} is not a checkpoint from step {steps.start} on"
    wanted = weights_at(h.steps), h.reference.answers("final export")[-1].get("digest")
    if [(answer.get("weights"), answer.get("digest")) for answer in h.answers("final export")] != [wanted]:
        yield "the final export is not the reference's"
