"""Checks of the fourth promise, as to time: training goes on, and a fault costs no more than documented."""

from collections import defaultdict
from collections.abc import Iterator
from itertools import pairwise
from math import inf
from statistics import median

from ..history import DOWN, SILENCING, Fault, History, Kind, hosts_of
from .membership import etcd_outage, hosts_hit
from .rules import RECOVERY, REJOIN, SLACK, Findings, check


def longest_gap(times: list[float]) -> float:
    return max((b - a for a, b in pairwise(times)), default=0)


def too_few_left(h: History, since: float, until: float) -> bool:
    return len(h.hosts - h.hosts_down(since, until)) < h.min_stages


def stall_limit(h: History, since: float, until: float) -> float:
    """When the next step is due, after a step at `since` that was followed by none before `until`."""
    limits, faults = [since + h.deadline + RECOVERY], h.faults(*DOWN, since=since, until=until)
    stops = h.faults(Kind.TERM, Kind.INTERRUPT, since=since - h.deadline, until=since)
    faults += [f for f in stops if h.launch_at(f.machine, since).t <= f.t]  # A stopping host completes its step first.
    if any(too_few_left(h, fault.t, fault.t + 1) for fault in faults):
        limits += [fault.end + REJOIN for fault in faults]
    if h.faults(Kind.LOSSY, since=since, until=until):
        limits.append(since + 2 * h.deadline)
    needed = h.faults(Kind.FORGE, since=since, until=until, on=[h.config["observer"]])
    if any(map(h.hits_coordinator, faults)):  # An election needs etcd.
        needed += etcd_outage(h, since, until)
    if h.events("restored", since, until):  # A restore needs the store.
        needed += h.store_faults(Kind.THROTTLE, Kind.SLOW_LINK, since=since, until=until)
    limits += [fault.end + 3 * h.deadline for fault in needed]
    finished = [launch.end for launch in h.launches if launch.status == 0 and since <= launch.end <= until]
    if len(finished) == len(h.hosts):  # The run had finished, and was resumed with more steps.
        limits += [launch.t + REJOIN for launch in h.launches if max(finished) < launch.t < until]
    return max(limits)


@check
def training_goes_on(h: History) -> Findings:
    """The first step comes within 15 deadlines, and each later one within a deadline and 3 s: see stall_limit."""
    times = [event["t"] for event in h.events("step")]
    if not times or times[0] > 15 * h.deadline:
        yield "the first step came late or never"
    for before, after in pairwise(times):
        if after - before > h.deadline + RECOVERY and after > stall_limit(h, before, after):
            yield f"no step for {after - before:.1f} s from {before:.2f}"


@check
def both_sides_of_a_split_train(h: History) -> Findings:
    """A side with enough hosts, and with the coordinator or most of etcd, makes a step every two deadlines."""
    for cuts in h.splits():
        t, end, etcd = max(cut.t for cut in cuts), min(cut.end for cut in cuts), set(h.config["etcd"])
        far = set(cuts[0].peers)
        for side in far, (h.hosts | etcd) - far:
            can_coordinate = h.layout_at(t)["coordinator"]["host"] in side or len(side & etcd) > len(etcd) / 2
            gap = longest_gap([t, *(e["t"] for e in h.printed("step", t, end) if e["machine"] in side), end])
            if can_coordinate and len(side & h.hosts) >= h.min_stages and gap > 2 * h.deadline:
                yield f"the side of {min(side & h.hosts)} made no step for {gap:.1f} s in the split at {t:.2f}"


@check
def training_resumes_after_a_big_loss(h: History) -> Findings:
    """After the loss of a layer, of most hosts or of all power, a step comes within 15 s of the hosts' return."""
    for group in h.groups(Kind.KILL, Kind.POWER):
        together = [f for f in h.faults(Kind.KILL, Kind.POWER) if abs(f.t - group[0].t) < 1]
        back, layout = max(fault.end for fault in together), h.layout_at(min(fault.t for fault in together))
        big = h.loses_a_layer(layout, together) or too_few_left(h, group[0].t, group[0].t + 1)
        obstacles = h.store_faults(Kind.THROTTLE, since=group[0].t, until=back)
        obstacles += h.faults(*DOWN, since=back, until=back + 15) if h.single_host else []
        back = max([back, *(fault.end for fault in obstacles)])
        if big and not h.events("step", back, back + 15):
            yield f"no step within 15 s of the hosts' return at {back:.2f}"


@check
def one_fault_costs_no_more_than_its_target(h: History) -> Findings:
    """A crash costs at most a step and 1 s, and silence a deadline more. A host that leaves costs half a step.

    On the coordinator's host, any of them costs at most a deadline and a step. While packets are being lost, news of
    a crash or of leaving may be lost too, so both get the limit for silence.
    """
    gaps = list(pairwise(event["t"] for event in h.events("step")))
    for fault in [] if h.single_host else h.faults(*DOWN):
        recent = [after - before for before, after in gaps if after < fault.t][-9:]
        span = {"since": fault.t, "until": fault.t + h.deadline}
        no_election = h.hits_coordinator(fault) and etcd_outage(h, **span)
        if recent and hosts_hit(h, fault) == {fault.machine} and not no_election:
            step = median(recent)
            near = [after - before for before, after in gaps if fault.t < after and before < fault.t + h.deadline]
            announced = {} if h.faults(Kind.LOSSY, **span) else {Kind.KILL: step + 1, Kind.TERM: step / 2}
            limit = announced.get(fault.kind, h.deadline + step + 1)
            if h.layout_at(fault.t)["coordinator"]["host"] == fault.machine:
                limit = h.deadline + step
            if (cost := max(near, default=inf) - step) > limit:
                yield f"{fault} cost {cost:.2f} s; the limit is {limit:.2f} s"


@check
def silent_workers_are_bypassed(h: History) -> Findings:
    """If others hold a silent worker's layers, a layout without it comes within 0.3 deadlines, before its eviction.

    With two or more peer replicas left, a step also completes between 1 s after a freeze and 1 s before the deadline.
    """
    for group in h.groups(Kind.FREEZE, Kind.HICCUP, Kind.CUT):
        fault, hosts = max(group, key=lambda fault: fault.t), {fault.machine for fault in group}
        layout, limit = h.layout_at(fault.t), 0.3 * h.deadline
        silent = fault.end - fault.t > limit and not h.is_partial(fault)
        replaceable = hosts <= hosts_of(layout) - {layout["coordinator"]["host"]} and not h.loses_a_layer(layout, group)
        together = [f for f in h.faults(fault.kind) if abs(f.t - fault.t) < SLACK and not h.is_partial(f)]
        failover = any(map(h.hits_coordinator, together))
        # Several silent relays can silence most workers, and then the coordinator waits on purpose.
        if silent and replaceable and not failover and not (h.has_relays and len(hosts) > 1):
            without = [event["t"] for event in h.events("layout", fault.t) if not hosts & hosts_of(event)]
            if (delay := min(without, default=inf) - fault.t) > limit:
                yield f"the first layout without the host came {delay:.2f} s after {fault}"
    for fault in h.faults(Kind.FREEZE, Kind.HICCUP):
        alone = h.faults(*DOWN, Kind.LOSSY, since=fault.t - 2, until=fault.t + h.deadline) in ([], [fault])
        for worker in h.victims(fault) if alone and not h.hits_coordinator(fault) else []:
            replicas = [other for other in h.layout_at(fault.t)["workers"] if other["stage"] == worker["stage"]]
            if len(replicas) > 2 and not h.events("step", fault.t + 1, fault.t + h.deadline - 1):
                yield f"the run waited for {worker['id']} during {fault}"


@check
def hiccups_are_cheap(h: History) -> Findings:
    """A worker that missed one step at most is back in a layout within two more."""
    for fault in h.faults(Kind.HICCUP):
        layouts = [h.layout_at(fault.end), *h.events("layout", fault.end)]
        back = min((layout["t"] for layout in layouts if fault.machine in hosts_of(layout)), default=inf)
        missed, late = (
            {e["step"] for e in h.printed("step", *span)} for span in [(fault.t, fault.end), (fault.end, back)]
        )
        if h.victims(fault) and len(missed) <= 1 and len(late) > 2:
            yield f"the worker missed {len(missed)} steps in {fault}, but was back only after {len(late)} more"


@check
def interrupted_steps_are_repaired(h: History) -> Findings:
    """Some crash is followed by a repaired layout within 1 s. A single crash may have a reason that does not show."""
    kills = [fault for fault in h.faults(Kind.KILL) if h.hosts_down(fault.t - 3, fault.t + 3) != h.hosts]
    if kills and not any(event["repaired"] for fault in kills for event in h.events("layout", fault.t, fault.t + 1)):
        yield "no crash was repaired within its step"


@check
def joining_does_not_stall_training(h: History) -> Findings:
    """While a worker catches up, a step comes every 0.3 deadlines, unless a fault strikes or most hosts join.

    If the run must restore a checkpoint, the wait for its first step is left to training_resumes_after_a_big_loss.
    """
    for started in h.printed("started"):
        t, host = started["t"], started["machine"]
        joined = min((layout["t"] for layout in h.events("layout", t) if host in hosts_of(layout)), default=None)
        if joined is None or not h.printed("step", t - h.deadline, t):
            continue  # The run was not training.
        few = len(h.printed("started", t - 10, joined)) <= len(hosts_of(h.layout_at(t)))
        calm = not any(t - 1 < row["t"] < joined + 1 and row["fault"] != Kind.BUSY for row in h.rows("fault"))
        steps = [event["t"] for event in h.printed("step", t, joined) + h.printed("step", joined)[:1]]
        restores_first = h.events("restored", t, min([joined, *steps]))
        if few and calm and (gap := longest_gap(steps if restores_first else [t, *steps])) > 0.3 * h.deadline:
            yield f"no step for {gap:.2f} s while {host} joined at {t:.2f}"


def failovers(h: History) -> Iterator[tuple[Fault, bool]]:
    """The faults that call for a new coordinator, each with whether etcd was disturbed too."""
    for fault in h.faults(*SILENCING):
        if h.hits_coordinator(fault) and not h.is_partial(fault) and h.hosts_down(fault.t - 3, fault.t + 3) != h.hosts:
            yield fault, bool(h.faults(*DOWN, since=fault.t, until=fault.t + 1, on=h.config["etcd"]))
    for cuts in h.splits():
        fault, etcd = max(cuts, key=lambda cut: cut.t), set(h.config["etcd"])
        is_far = h.layout_at(fault.t)["coordinator"]["host"] in fault.peers
        if is_far != (len(etcd & set(fault.peers)) > len(etcd) / 2):  # The coordinator has lost most of etcd.
            yield fault, True


@check
def the_coordinator_is_replaced_in_time(h: History) -> Findings:
    """A new coordinator reports a layout or a pause within 0.6 deadlines.

    It has a whole deadline if etcd was hit too, or if it has to wait for missing workers.
    """
    for fault, etcd_disturbed in failovers(h):
        t, layout = fault.t, h.layout_at(fault.t)
        news = [e for e in h.events("layout", t) if e["coordinator"] != layout["coordinator"]] + h.events("paused", t)
        delay = min((event["t"] for event in news), default=inf) - t
        lost = h.loses_a_layer(layout, h.faults(*DOWN, since=t, until=t + 1))
        limit = h.deadline + SLACK if etcd_disturbed or lost or too_few_left(h, t, t + 1) else 0.6 * h.deadline
        blocked = etcd_outage(h, t, t + h.deadline) or (lost and h.store_faults(Kind.THROTTLE, since=t, until=t))
        if delay > limit and not blocked:
            yield f"the coordinator was replaced {delay:.2f} s after {fault}; the limit is {limit:.2f} s"


@check
def work_moves_between_replicas(h: History) -> Findings:
    """If hosts were slowed, then under some layout the same workers shared the micro-batches in different ways."""
    ways = defaultdict(set)
    for row in h.rows("shares"):
        workers, shares = zip(*sorted(row["workers"].items()), strict=True)
        ways[row["generation"], workers].add(shares)
    if h.faults(Kind.BUSY, Kind.THROTTLE) and not any(len(seen) > 1 for seen in ways.values()):
        yield "no micro-batch moved between replicas"
