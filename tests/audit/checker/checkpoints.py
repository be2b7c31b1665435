"""Checks of the first promise: checkpoints are complete and durable, and recovery never goes behind one."""

from itertools import pairwise
from math import inf

from ..history import DOWN, History, Kind
from .rules import REJOIN, SAYS_DELAYED, Findings, check


@check
def checkpoints_are_complete(h: History) -> Findings:
    """As soon as the ledger has it, a checkpoint has all its shards and the reference's state at that step."""
    for checkpoint in h.rows("checkpoint"):
        step = checkpoint["step"]
        if checkpoint["found"] != checkpoint["shards"]:
            yield f"the manifest of step {step} names shards that are missing or of another size"
        if checkpoint["checksums"] != h.true_checksums.get(step):
            yield f"the weights or optimizer state in the checkpoint of step {step} are not the reference's"
        if checkpoint["hashes"] != h.true_hashes.get(step):
            yield f"the state hashes in the manifest of step {step} are not the reference's"
    digests = {checkpoint["digest"] for checkpoint in h.rows("checkpoint") if checkpoint["step"] == h.steps}
    if digests != {h.reference.rows("checkpoint")[-1]["digest"]}:
        yield "the last checkpoint is not the reference's, tensor for tensor"


@check
def reported_checkpoints_exist(h: History) -> Findings:
    """A listing that begins 0.1 s after `saved` has that checkpoint or a newer one, even after a loss of power."""
    for listing in h.rows("listing"):
        if max(listing["steps"], default=0) < (saved := h.saved_at(listing["t"] - 0.1)):
            yield f"at {listing['t']:.2f} the store had {listing['steps']}, but step {saved} was reported as saved"
    in_ledger = {step for row in h.rows("files") for step in row.get("saves", ())}
    unread = {event["step"] for event in h.events("saved")} - {row["step"] for row in h.rows("checkpoint")}
    for step in [] if h.single_host else unread:  # A single host replaces checkpoints faster than they are listed.
        if step not in in_ledger:
            yield f"step {step} was reported as saved, but it was never read back and has no entry in the ledger"
    if h.saved_at(inf) != h.steps:
        yield "the last step was not reported as saved"


@check
def recovery_is_never_older(h: History) -> Findings:
    """No restore or resume is older than a checkpoint that any host has reported."""
    for event in h.printed("restored"):
        if event["step"] < (saved := h.saved_at(event["t"])):
            yield f"at {event['t']:.2f} {event['machine']} restored step {event['step']}, after step {saved} was saved"
    for launch in h.launches:
        for event in launch.events("started"):
            # A host that joins a run in progress reads the store while the others go on saving.
            joins = any(other.t < event["t"] - 60 and event["t"] < other.end for other in h.launches)
            saved = h.saved_at(launch.t if joins else max(launch.t, event["t"] - h.deadline))
            if event["from_step"] < saved:
                yield f"{launch.machine} started from step {event['from_step']}, after step {saved} was saved"


@check
def checkpoints_are_reported_in_order(h: History) -> Findings:
    """In each host's output and in `unbroken history`, no `saved` or `restored` is older than an earlier `saved`."""
    streams = {host: [e for launch in h.launches if launch.machine == host for e in launch.printed] for host in h.hosts}
    for name, events in (streams | {"`unbroken history`": h.stored_events}).items():
        saved = 0
        for event in (event for event in events if event.get("event") in ("saved", "restored")):
            if event["step"] < saved:
                yield f"{name} reports {event['event']} {event['step']} after saved {saved}"
            if event["event"] == "saved":
                saved = max(saved, event["step"])


@check
def room_for_five_is_enough(h: History) -> Findings:
    """The store never holds more than five checkpoint folders, except during a split and for a deadline after it."""
    for listing in h.rows("listing"):
        if listing["folders"] > 5 and not h.splits(listing["t"] - h.deadline, listing["t"]):
            yield f"at {listing['t']:.2f} the store held {listing['folders']} checkpoint folders"


@check
def abandoned_attempts_are_removed(h: History) -> Findings:
    """Beyond four checkpoints and one attempt for each coordinator since, a folder lasts a deadline and 1 s."""
    tidy = 0.0
    for listing in [] if h.single_host else h.rows("listing"):
        t = listing["t"]
        since = max((event["t"] for event in h.events("saved", until=t)), default=0)
        coordinators = {str(layout["coordinator"]) for layout in [h.layout_at(since), *h.events("layout", since, t)]}
        if listing["folders"] <= 4 + len(coordinators):
            tidy = t
        if t - tidy > h.deadline + 1:
            yield f"at {t:.2f} the store had held abandoned checkpoint attempts for {t - tidy:.1f} s"


@check
def the_store_ends_tidy(h: History) -> Findings:
    """At the end there are four checkpoints, the last step's among them, and no file that they do not name."""
    kept = h.rows("listing")[-1]["steps"]
    if len(kept) != 4 or h.steps not in kept:
        yield f"the store ends with the checkpoints {kept}"
    newest = {row["step"]: [row["path"], *row["shards"]] for row in h.rows("checkpoint") if row["step"] in kept}
    paths = {path for path in h.rows("files")[-1]["paths"] if path.startswith("saves/")}
    paths -= {f"saves/step-{step:09}/manifest.json" for step in kept}  # A copy, if the step had another manifest first.
    yield from (f"{path} belongs to no checkpoint" for path in sorted(paths.difference(*newest.values())))


@check
def a_stop_saves_first(h: History) -> Findings:
    """After SIGTERM or SIGINT to every host, the last reported step is saved before they exit or start again."""
    for stops in h.groups(Kind.TERM, Kind.INTERRUPT):
        t = max(stop.t for stop in stops)
        exited = max((launch.end for launch in h.launches if launch.t <= stops[0].t <= launch.end), default=t)
        if {stop.machine for stop in stops} == h.hosts and not h.faults(Kind.POWER, since=t - 20, until=exited):
            restarted = min((launch.t for launch in h.launches if launch.t > t), default=inf)
            reached = max((event["step"] for event in h.events("step", until=restarted)), default=0)
            if h.saved_at(min(exited + 1, restarted)) < reached:
                yield f"all hosts were stopped at {t:.2f}, and step {reached} was not saved"


@check
def one_host_cannot_hold_up_checkpoints(h: History) -> Findings:
    """Checkpoints go on while hosts have a wrong clock, a full disk or no route to the store."""
    for fault in [] if h.single_host else h.faults(Kind.STORE_CUT, Kind.CLOCK, Kind.FULL_DISK):
        if not h.events("saved", fault.t + 2, fault.end):
            yield f"nothing was saved during {fault}"
    for fault in h.faults(Kind.STORE_CUT):
        times = [fault.t, *(event["t"] for event in h.events("saved", fault.t, fault.end)), fault.end]
        if (gap := max(b - a for a, b in pairwise(times))) > 3 * h.deadline:
            yield f"nothing was saved for {gap:.1f} s during {fault}"
        if h.saved_at(fault.end) <= max((event["step"] for event in h.events("step", until=fault.t + 1)), default=0):
            yield f"no new step was saved during {fault}"
        if not h.events("warning", fault.t, fault.end):
            yield f"no warning during {fault}"


@check
def a_bad_store_only_delays_checkpoints(h: History) -> Findings:
    """With a full or slow store, training goes on and checkpoints come back. A full store is warned of meanwhile."""
    full = (Kind.FULL_DISK, Kind.QUOTA)
    for fault in h.store_faults(*full, Kind.SLOW_LINK, *([] if h.single_host else [Kind.THROTTLE])):
        others = h.faults(*DOWN, since=fault.t, until=fault.end)
        slow_restore = fault.kind not in full and any(h.loses_a_layer(h.layout_at(f.t), others) for f in others)
        if not slow_restore and not h.events("step", fault.end - h.deadline, fault.end):
            yield f"no step in the last deadline of {fault}"
        if not h.events("saved", fault.end, fault.end + REJOIN):
            yield f"nothing was saved within {REJOIN} s of the end of {fault}"
        if fault.kind in full and not any(
            SAYS_DELAYED in e["message"] for e in h.events("warning", fault.t, fault.end)
        ):
            yield f"no warning of delayed checkpoints during {fault}"
