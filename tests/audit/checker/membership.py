"""Checks of the fourth promise, as to who is in the run: evictions, pauses, restores, and hosts that come back."""

from collections import defaultdict
from collections.abc import Iterator
from itertools import product
from math import inf

from ..history import CORRUPTING, DOWN, SILENCING, Fault, History, Kind, Row, hosts_of
from .exactness import follows_tied_vote
from .rules import RECOVERY, REJOIN, SAYS_HUNG_CALL, SAYS_UNCONFIRMED, SLACK, Findings, check


def etcd_outage(h: History, since: float, until: float) -> list[Fault]:
    """The faults in the interval that stopped most members of etcd, so that no coordinator could be elected."""
    faults = [f for f in h.faults(*DOWN, since=since, until=until, on=h.config["etcd"]) if f.kind != Kind.CUT]
    return faults if len({fault.machine for fault in faults}) > len(h.config["etcd"]) / 2 else []


def hosts_hit(h: History, fault: Fault) -> set[str]:
    """The hosts with a process down or silent within a deadline after this fault began."""
    return {other.machine for other in h.faults(*DOWN, since=fault.t, until=fault.t + h.deadline)}


def eviction_due(h: History, fault: Fault) -> float:
    """When the fault's workers must have been evicted: a deadline after it, unless the coordinator was hit too."""
    since, extra = fault.t, 0.0
    for other in filter(h.hits_coordinator, h.faults(*DOWN, since=fault.t, until=fault.t + h.deadline)):
        if other.kind in (Kind.FREEZE, Kind.CUT):  # A coordinator that falls silent later must be noticed first.
            since = max(since, other.t)
        if outage := etcd_outage(h, other.t, other.t + h.deadline):
            since, extra = max(since, *(member.end for member in outage)), max(extra, 2)
        if len(h.hosts_down(fault.t, fault.t + 1)) > len(h.hosts) / 2:  # The usual candidates may all be gone.
            extra = max(extra, h.deadline * (1 if h.has_relays else 0 if fault.kind == Kind.KILL else 0.5))
    return since + h.deadline + extra + SLACK


def evictions(h: History) -> Iterator[tuple[Fault, str, float, float]]:
    """For each eviction that was due: the fault, the worker, when a healthy host reported it, and its limit."""
    for fault in h.faults(*SILENCING):
        due, layout = eviction_due(h, fault), h.layout_at(fault.t)
        heals_first = fault.kind in (Kind.FREEZE, Kind.CUT) and fault.end < due
        nobody_left = any(h.hosts_down(t, t + 1) == h.hosts for t in (fault.t, fault.t + 2, due - 1))
        already_gone = any(x.machine == fault.machine and layout["t"] < x.end < fault.t - SLACK for x in h.launches)
        if not (h.is_partial(fault) or heals_first or nobody_left or already_gone):
            unhealthy = set() if h.single_host else hosts_hit(h, fault)
            for worker in h.victims(fault):
                yield fault, worker["id"], evicted_at(h, worker, fault.t, unhealthy), due


def evicted_at(h: History, worker: Row, since: float, ignored_hosts: set[str]) -> float:
    events = [event for event in h.events("evicted", since - SLACK) if event["worker"] == worker["id"]]
    return min((t for event in events for host, t in event["seen"].items() if host not in ignored_hosts), default=inf)


@check
def silent_workers_are_evicted_in_time(h: History) -> Findings:
    """A crashed, frozen, hung or cut-off worker is evicted within the deadline: see eviction_due."""
    for fault, worker, told, due in evictions(h):
        if told > due:
            yield f"{worker} was evicted {told - fault.t:.2f} s after {fault}; the limit is {due - fault.t:.2f} s"


@check
def partitions_are_resolved_in_time(h: History) -> Findings:
    """After a cut between some hosts only, the hosts on the far side from the coordinator are evicted in a deadline.

    If the cut isolates one host from a few, evicting that host mends it, so no second worker may be evicted.
    """
    for cuts in (group for group in h.groups(Kind.CUT) if h.is_partial(group[0])):
        t, side = max(cut.t for cut in cuts), {cut.machine for cut in cuts}
        layout = h.layout_at(t)
        has_coordinator = layout["coordinator"]["host"] in side
        if len(cuts) == 1:
            evicted = {event["worker"] for event in h.events("evicted", t, cuts[0].end + RECOVERY)}
            if len(evicted) > 1:
                yield f"{cuts[0]} evicted {sorted(evicted)}"
        for worker in [] if len(cuts) == 1 and has_coordinator else layout["workers"]:
            delay = evicted_at(h, worker, t, set()) - t
            if (worker["host"] in side) != has_coordinator and delay > h.deadline + SLACK:
                yield f"{worker['id']} was evicted {delay:.2f} s after the partition at {t:.2f}"


@check
def a_crash_is_noticed_at_once(h: History) -> Findings:
    """A crash on one host, not the coordinator's, is reported within 1 s."""
    for fault, worker, told, _ in evictions(h):
        alone = hosts_hit(h, fault) == {fault.machine} != {h.layout_at(fault.t)["coordinator"]["host"]}
        if fault.kind == Kind.KILL and alone and told - fault.t > 1:
            yield f"{worker} was evicted {told - fault.t:.2f} s after {fault}"


@check
def a_hung_call_is_named(h: History) -> Findings:
    for fault in h.faults(Kind.HANG):
        if not any(SAYS_HUNG_CALL in e["reason"] for e in h.events("evicted", fault.t, fault.t + 2 * h.deadline)):
            yield f"no eviction named the call after {fault}"


@check
def healthy_workers_are_not_evicted(h: History) -> Findings:
    """Every eviction follows a fault on that worker's host or a partition, or is only the view of cut-off hosts."""
    homes = {worker["id"]: worker["host"] for layout in h.events("layout") for worker in layout["workers"]}
    for event in h.events("evicted"):
        faults = h.faults(*DOWN, *CORRUPTING, since=event["t"] - h.deadline - RECOVERY, until=event["t"] + SLACK)
        hit = {fault.machine for fault in faults}
        cut_off = any(fault.kind == Kind.CUT and fault.machine == event["machine"] for fault in faults)
        home = homes.get(event["worker"], event["worker"].rsplit("-", 3)[0])
        excused = home in hit or any(map(h.is_partial, faults)) or (cut_off and event["seen"].keys() <= hit)
        if not excused and not follows_tied_vote(h, event):
            yield f"at {event['t']:.2f} {event['worker']} was evicted without a fault: {event['reason']}"
    for fault in h.faults(Kind.HICCUP):
        for event in h.events("evicted", fault.t, fault.t + h.deadline):
            yield f"{event['worker']} was evicted during {fault}: {event['reason']}"


@check
def surviving_workers_are_not_restarted(h: History) -> Findings:
    """A worker's process changes only after a fault that ends it, and once for each such fault."""
    pids, latest = defaultdict(set), dict[str, tuple[int, float]]()
    for layout in h.events("layout"):
        for worker in layout["workers"]:
            host, t = worker["host"], layout["t"]
            pid, since = latest.get(host, (worker["pid"], 0))
            causes = h.faults(Kind.KILL, Kind.POWER, Kind.TERM, Kind.HANG, since=since - h.deadline, until=t, on=[host])
            if pid != worker["pid"] and not causes and not h.single_host:
                yield f"at {t:.2f} the worker of {host} had been restarted without a fault"
            latest[host] = worker["pid"], t
            pids[h.launch_at(host, t)].add(worker["pid"])
    for launch in h.launches:
        faults = h.faults(Kind.KILL, Kind.HANG, Kind.FREEZE, since=launch.t, until=launch.end, on=[launch.machine])
        ended = {fault.pid for fault in faults if fault.kind != Kind.FREEZE or h.single_host} & pids[launch]
        if len(pids[launch]) > launch.workers + len(ended):
            yield f"{launch.machine}, started at {launch.t:.2f}, had the workers {sorted(pids[launch])}"


@check
def faulty_hosts_rejoin(h: History) -> Findings:
    """A host is in a layout within 45 s of a fault's end, not counting the time that a later fault keeps it down.

    A worker that was frozen or cut off is back within 60 s as the same process, unless that process was ended.
    """
    for fault in h.faults(*DOWN, *CORRUPTING, Kind.HICCUP, Kind.STORE_CUT):
        later = h.faults(Kind.KILL, Kind.POWER, Kind.TERM, on=[fault.machine])
        due = fault.end + REJOIN + sum(f.end - f.t for f in later if 0 < f.t - fault.end < REJOIN)
        layouts = [h.layout_at(due), *h.events("layout", fault.end, due)]
        if fault.kind in DOWN and fault.pid is None:  # The layout from before the fault proves nothing.
            layouts = [layout for layout in layouts if layout["t"] > fault.t]
        starts = [event for event in h.printed("started", fault.end, due) if event["machine"] == fault.machine]
        too_late = any(h.saved_at(event["t"]) == h.steps for event in starts[:1])  # The run had finished by then.
        if not any(fault.machine in hosts_of(layout) for layout in layouts) and not too_late:
            yield f"the host was in no layout {due - fault.end:.0f} s after the end of {fault}"
    for fault in (fault for fault in h.faults(Kind.FREEZE, Kind.CUT) if not h.is_partial(fault)):
        due = fault.end + 60
        layouts = [h.layout_at(due), *h.events("layout", fault.end, due)]
        listed = {(worker["host"], worker["pid"]) for layout in layouts for worker in layout["workers"]}
        killed = h.faults(Kind.KILL, since=fault.end, until=due, on=[fault.machine])
        for worker in [] if killed or h.launch_at(fault.machine, fault.t).end <= due else h.victims(fault):
            if (worker["host"], worker["pid"]) not in listed:
                yield f"{worker['id']} was not back 60 s after the end of {fault}"


@check
def too_few_workers_pause(h: History) -> Findings:
    """With fewer hosts than stages the run reports `paused` when their evictions are due, waits, and goes on later."""
    for fault in (group[-1] for group in h.groups(Kind.KILL, Kind.POWER)):
        if 0 < len(h.hosts - h.hosts_down(fault.t, fault.t + 1)) < h.min_stages:
            paused = h.events("paused", fault.t - 1, eviction_due(h, fault))
            if not any(event["have"] < event["need"] == h.min_stages for event in paused):
                yield f"no `paused` in time after {fault}"
            if h.events("step", fault.t + h.deadline, fault.end) or not h.events("step", fault.end):
                yield f"training did not wait and then go on after {fault}"
    for event in h.events("paused"):
        if event["have"] >= event["need"] or not h.events("layout", event["t"]):
            yield f"the pause at {event['t']:.2f}, with {event['have']} of {event['need']}, was needless or endless"
    for layout in h.events("layout"):
        layers = {layer for worker in layout["workers"] for layer in worker["layers"]}
        if layers != set(range(h.job["layers"])) or len({w["stage"] for w in layout["workers"]}) < h.min_stages:
            yield f"the layout at {layout['t']:.2f} lacks a layer or has too few stages"


def is_resume(h: History, restore: Row) -> bool:
    """Whether this is the first restore since all hosts started again, and comes before any step of theirs."""
    first = min(launch.t for host in h.hosts if (launch := h.launch_at(host, restore["t"])))
    since = h.events("step", first, restore["t"]) + h.events("restored", first, restore["t"])
    return since == [restore] and restore["t"] - first <= REJOIN


def catches_up_in_split(h: History, restore: Row) -> bool:
    """Whether one side of a split loads the other side's checkpoint, of a step that it has not reached itself.

    That side also prints the steps that it skips, so a step counts for the side that printed it first.
    """
    cuts = [cut for split in h.splits(restore["t"], restore["t"]) for cut in split]
    side, began = {cut.machine for cut in cuts}, min((cut.t for cut in cuts), default=restore["t"])

    def from_other_side(event: Row) -> bool:
        return event["t"] > began and (event["machine"] in side) != (restore["machine"] in side)

    def printed_here_before(step: Row, t: float) -> bool:
        return any(h.launch_at(host, restore["t"]).t <= step["seen"].get(host, inf) < t for host in restore["seen"])

    own = [step for step in h.events("step", until=restore["t"]) if not from_other_side(step)]
    reached = own + [step for step in h.events("step") if printed_here_before(step, restore["t"] - SLACK)]
    offered = [event["step"] for event in h.events("saved", began, restore["t"] + SLACK) if from_other_side(event)]
    had_trained = any(printed_here_before(step, began) for step in own)
    return had_trained and restore["step"] in offered and restore["step"] > max(step["step"] for step in reached)


def loses_a_witness(h: History, restore: Row, faults: list[Fault]) -> bool:
    """Whether the faults left a layer on one of three or more machines, and the run gave up an unconfirmed update.

    With two machines the run must undo that update, since the audit's disks have room for the copies.
    Within one machine, the same goes for workers, and it takes a fault of the coordinator too.
    The job must have seen an update that was not reported, unless the report may have been lost with its coordinator.
    """
    since = min((fault.t for fault in faults), default=inf) - SLACK
    warnings = [event for event in h.events("warning", since, restore["t"]) if SAYS_UNCONFIRMED in event["message"]]
    if not warnings:
        return False
    has_failed_over = any(map(h.hits_coordinator, faults))
    reported = next((event["step"] for event in reversed(h.events("step", until=restore["t"]))), 0)
    has_update = any(row["step"] > reported for row in h.rows("update", since - h.deadline, restore["t"]))
    if not (has_update or has_failed_over or h.splits(since, restore["t"])):
        return False
    # The update was made in the last layout before the warning. In a split, that may be the other side's.
    times = [fault.t for fault in faults] if h.splits(since, restore["t"]) else [warnings[-1]["t"]]
    for t, layer in product(times, range(h.job["layers"])):
        holders = [worker for worker in h.layout_at(t)["workers"] if layer in worker["layers"]]
        spared = [worker for worker in holders if not any(one.hits(worker) for one in faults)]
        party = "id" if has_failed_over and len({worker["host"] for worker in holders}) == 1 else "host"
        if len({worker[party] for worker in spared}) == 1 and len({worker[party] for worker in holders}) > 2:
            return True
    return False


@check
def only_a_lost_layer_restores(h: History) -> Findings:
    """A restore needs recent faults on all holders of a layer, a resume, a tied vote, a lost witness or a split."""
    for restore in h.events("restored"):
        t, steps = restore["t"], h.events("step", until=restore["t"] - 1)
        since = max(t - REJOIN, steps[-1]["t"] - h.deadline if steps else 0)
        faults = h.faults(*DOWN, *CORRUPTING, since=since, until=t)
        # A split is logged on one side only. If that side restores, what it has lost is the other side.
        own_cuts = [f for f in faults if h.is_partial(f) and f.machine == restore["machine"]]
        far_side = [Fault(f.kind, peer, f.t, f.end, f.id) for f in own_cuts for peer in f.peers]
        views = [faults, *([far_side] if h.splits(since, t) else [])]
        lost = any(h.loses_a_layer(h.layout_at(fault.t), view) for fault in faults for view in views)
        if not h.splits(since, t):  # Nor may a new holder have taken the layer over since an early fault.
            lost &= any(h.loses_a_layer(h.layout_at(max(since, fault.t)), faults) for fault in faults)
        lost |= any(loses_a_witness(h, restore, view) for view in views)
        at_start = not steps and not restore["step"]
        excuses = is_resume, catches_up_in_split, follows_tied_vote
        if not (lost or at_start or any(excuse(h, restore) for excuse in excuses)):
            yield f"at {t:.2f} step {restore['step']} was restored, though every layer had a holder"


def had_unlisted_copy(h: History, t: float) -> bool:
    """Whether a joining worker or an unfinished layout change can have held the lost layers, and no step was redone."""
    before, after = h.layout_at(t), h.events("layout", t, t + 60)
    if not after:
        return False
    joining = {event["machine"] for event in h.events("started", t - 60, t)} - h.hosts_down(t, t + 1) - hosts_of(before)
    changing = after[0]["generation"] > before["generation"] + 1
    last = max(event["step"] for event in h.printed("step", until=t))
    later = [event["step"] for event in h.printed("step", after[0]["t"], t + 3 * h.deadline)]
    # Just after a checkpoint, a silent restore would redo no step either.
    return bool(joining or changing) and min(later, default=0) > last > h.saved_at(after[0]["t"])


@check
def a_lost_layer_is_restored(h: History) -> Findings:
    """If all holders of a layer are killed together, `restored` follows within 60 s."""
    for kills in h.groups(Kind.KILL):
        t, layout = kills[0].t, h.layout_at(kills[0].t)
        lost = layout["workers"] and h.loses_a_layer(layout, kills)
        if lost and not h.events("restored", t, t + 60) and not had_unlisted_copy(h, t):
            yield f"a layer was lost in {kills[0]}, and no host reported `restored`"
