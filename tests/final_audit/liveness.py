"""Checks of time and membership. The limits and their exceptions are the documents': promises.md quotes them."""

from collections import Counter, defaultdict
from collections.abc import Iterator
from itertools import pairwise

from .record import OUT, Blow, Run
from .setting import DEADLINE

SLACK = 0.25  # 0.1 s for scheduling, as `chaos` allows, and 0.15 s for two recorders' clocks and a pipe.
STALL, START = 3 * DEADLINE, 12 * DEADLINE


def victims(run: Run, blow: Blow) -> list[list]:
    layout = run.layout(blow.t)
    workers = layout.event["workers"] if layout else []
    return [worker for worker in workers if worker[1] == blow.machine and blow.pid in (None, worker[2])]


def hits_coordinator(run: Run, blow: Blow) -> bool:
    layout = run.layout(blow.t)
    chief = layout.event["coordinator"] if layout else {}
    parted = blow.what in OUT and (blow.what != "cut" or run.reach(blow) > 0)
    return parted and chief.get("host") == blow.machine and blow.pid in (None, chief["pid"])


def hosts_out(run: Run, t: float) -> set[str]:
    return {blow.machine for blow in run.during(t, t + 1, *OUT) if run.takes_out(blow) and not blow.process}


def limit(run: Run, blow: Blow) -> float:
    """When the blow's workers must be out."""
    since, extra = blow.t, 0.0
    chiefs = [b for b in run.during(blow.t, blow.t + DEADLINE, *OUT) if hits_coordinator(run, b)]
    for chief in chiefs:
        if chief.what in ("freeze", "cut"):
            since = max(since, chief.t)
        etcd = run.during(chief.t, chief.t + DEADLINE, *OUT, among=run.named("etcd"))
        if len(etcd) > 1 and etcd[0].what != "cut":
            since = max(since, *(member.end for member in etcd))
        if etcd:
            extra = max(extra, 2.0)
    if chiefs and len(hosts_out(run, blow.t)) > len(run.hosts) / 2:
        extra = DEADLINE * (1.5 if run.rows("boot")[0]["flags"] else 0.5)
    return since + DEADLINE + extra + SLACK


def waits(run: Run) -> Iterator[tuple[Blow, str, float, float]]:
    """For each worker that had to be evicted: the blow, its id, when a host first said so, and the limit."""
    for blow in run.blows:
        if not run.takes_out(blow) or blow.what == "term":
            continue
        due = limit(run, blow)
        passing = blow.what in ("freeze", "cut") and blow.end < due
        unwatched = any(len(hosts_out(run, t)) == len(run.hosts) for t in (blow.t, blow.t + 2, due - 1))
        for worker in [] if passing or unwatched else victims(run, blow):
            if any(name == worker[1] and run.layout(blow.t).t < t < blow.t for name, _, t, _ in run.lives):
                continue  # The layout was of a run that had already gone down.
            told = [
                s.t for s in run.between("evicted", run.layout(blow.t).t, due + 60) if s.event["worker"] == worker[0]
            ]
            yield blow, worker[0], min(told, default=float("inf")), due


def evictions(run: Run) -> Iterator[str]:
    for blow, worker, told, due in waits(run):
        if told > due:
            yield f"{blow.t}: {blow.what} of {worker}: evicted after {told - blow.t:.2f} s, limit {due - blow.t:.2f}"
    for end in {blow.end for blow in run.blows if run.is_split(blow) and not blow.only}:
        side = {blow.machine: blow for blow in run.blows if blow.end == end and blow.machine in run.hosts}
        t = max(blow.t for blow in side.values())
        layout = run.layout(t)
        out = {sight.event["worker"] for sight in run.between("evicted", layout.t, t + DEADLINE + 2 + SLACK)}
        if len({worker[1] in side for worker in layout.event["workers"] if worker[0] not in out}) == 2:
            yield f"{t}: the network split, and neither side was evicted in time"


def innocents(run: Run) -> Iterator[str]:
    """Nobody is evicted or restarted for another's fault, or for a hiccup, unless the network itself is at fault."""
    pids = defaultdict(set)
    for sight in run.news["layout"]:
        for _, host, pid, _, _ in sight.event["workers"]:
            pids[host].add(pid)
    lives = Counter(name for name, *_ in run.lives)
    for host in run.hosts:
        own = sum(blow.machine == host and blow.process == "worker" for blow in run.blows)
        if len(pids[host]) > lives[host] * (3 if run.named("alone") else 1) + own:
            yield f"{host} had {len(pids[host])} workers in {lives[host]} starts"
    for sight in run.news["evicted"]:
        host = sight.event["worker"].rsplit("-", 3)[0]
        blows = run.during(sight.t - 3 * DEADLINE, sight.t + SLACK, *OUT, "lossy", among=run.hosts)
        parted = [blow for blow in blows if blow.what != "cut" or run.reach(blow)]
        struck = any(b.machine == host and not (b.what == "freeze" and b.end - b.t < 2) for b in parted)
        network = any(b.what == "lossy" or run.is_split(b) for b in parted)
        deaf = any(b.machine == sight.machine and b.what == "cut" for b in parted)
        stopping = any(name == host and abs(ended - sight.t) < DEADLINE for name, _, ended, _ in run.lives)
        if not (struck or network or deaf or stopping):
            yield f"{sight.t}: {sight.machine} printed {sight.event}"


def progress(run: Run) -> Iterator[str]:
    """Steps go on. A step that is computed again counts, so this looks at every host's own stream."""
    times = sorted(s.t for stream in run.sights.values() for s in stream if s.event["event"] == "step")
    need = 1 if run.named("alone") else 4
    for before, after in pairwise([0.0, *times]):
        if after - before <= STALL:
            continue
        ends = [before, *([START] if before == 0 else [])]
        for blow in run.during(before - DEADLINE, after, *OUT, "lossy", "slow", "full"):
            if run.takes_out(blow) and len(run.hosts) - len(hosts_out(run, blow.t)) < need:
                ends.append(blow.end + START)
            elif blow.what == "lossy" or (blow.machine not in run.hosts and needs(run, blow, before, after)):
                ends.append(blow.end)
        if after > max(ends) + STALL:
            yield f"{before}: no step for {after - before:.1f} s"


def needs(run: Run, blow: Blow, since: float, until: float) -> bool:
    """Whether training had to wait for the struck machine: etcd for an election, the store for a restore."""
    if blow.machine in run.named("etcd"):
        return any(hits_coordinator(run, other) for other in run.during(since, until, *OUT))
    return bool(run.between("restored", since, until))


def goes_round(run: Run) -> Iterator[str]:
    """A worker that freezes alone, in a pool of three or more, holds nobody up until its eviction."""
    for blow in run.blows:
        alone = run.during(blow.t - 2, blow.t + DEADLINE, *OUT, "lossy") == [blow]
        if blow.what == "freeze" and alone and not hits_coordinator(run, blow):
            for worker in victims(run, blow):
                pool = [other for other in run.layout(blow.t).event["workers"] if other[3] == worker[3]]
                if len(pool) > 2 and not run.between("step", blow.t + 1, blow.t + DEADLINE - 1):
                    yield f"{blow.t}: the run waited for {worker[0]}"


def lost_stage(run: Run, since: float, until: float) -> bool:
    """Whether, in some layout of that time, all holders of a stage were struck."""
    blows = [b for b in run.during(since, until, *OUT, "lossy", among=run.hosts) if b.what != "cut" or run.reach(b)]
    if any(blow.what == "lossy" or run.is_split(blow) for blow in blows):
        return True
    for layout in filter(None, [run.layout(since), *run.between("layout", since, until)]):
        workers = layout.event["workers"]
        left = {w[3] for w in workers if not any(b.machine == w[1] and b.pid in (None, w[2]) for b in blows)}
        if left != {worker[3] for worker in workers}:
            return True
    return False


def restores(run: Run) -> Iterator[str]:
    for sight in run.news["restored"]:
        stepped = run.between("step", 0, sight.t - 1)
        if stepped and not lost_stage(run, stepped[-1].t - DEADLINE, sight.t):
            yield f"{sight.t}: {sight.event}, though every stage had a holder"
    for end in {blow.end for blow in run.blows if blow.only == "stage"}:
        blows = [blow for blow in run.blows if blow.end == end and blow.only == "stage"]
        workers = run.layout(blows[0].t).event["workers"]
        left = {worker[3] for worker in workers if worker[1] not in {blow.machine for blow in blows}}
        t = blows[0].t
        if len(left) < 4 and not run.between("restored", t, t + START) and not held_unlisted(run, t):
            yield f"{t}: a stage was lost, and nobody said `restored`"


def held_unlisted(run: Run, t: float) -> bool:
    """Whether a newcomer or an unfinished change of layout can have had a copy, and no step was computed again."""
    before, after = run.layout(t), run.between("layout", t, t + START)
    listed = {worker[1] for worker in before.event["workers"]}
    ready = {sight.machine for sight in run.between("started", t - START, t)} - hosts_out(run, t)
    moving = bool(after) and after[0].event["generation"] > before.event["generation"] + 1
    seen = [s for stream in run.sights.values() for s in stream if s.event["event"] == "step" and s.t < t + STALL]
    last = max(sight.event["step"] for sight in seen if sight.t <= t)
    later = [sight.event["step"] for sight in seen if after and sight.t > after[0].t]
    # Just after a save, a restore would compute nothing again either.
    return bool(moving or ready - listed) and min(later, default=0) > last > run.saved(after[0].t)


def pauses(run: Run) -> Iterator[str]:
    for blow in {blow.end: blow for blow in run.blows if blow.what == "kill" and run.takes_out(blow)}.values():
        if run.named("host") and 0 < len(run.hosts) - len(hosts_out(run, blow.t)) < 4:
            said = [sight.event for sight in run.between("paused", blow.t - 1, limit(run, blow))]
            if not any(event["have"] < event["need"] == 4 for event in said):
                yield f"{blow.t}: too few were left, and nobody said `paused` in time"
            if run.between("step", blow.t + DEADLINE, blow.end):
                yield f"{blow.t}: steps went on with too few workers"


def returns(run: Run) -> Iterator[str]:
    """A worker that was frozen or cut off is in a later layout, the same process, unless its host ends first."""
    for blow in run.blows:
        if blow.what in ("freeze", "cut") and run.takes_out(blow):
            ended = min((t for name, _, t, _ in run.lives if name == blow.machine and t > blow.t), default=0)
            layouts = [run.layout(blow.end + START), *run.between("layout", blow.end, blow.end + START)]
            listed = {(worker[1], worker[2]) for layout in layouts for worker in layout.event["workers"]}
            killed = any(b.pid for b in run.during(blow.end, blow.end + START, "kill", among=[blow.machine]))
            for worker in victims(run, blow) if ended > blow.end + START and not killed else []:
                if (worker[1], worker[2]) not in listed:
                    yield f"{blow.t}: {worker[0]} was not back a minute after its {blow.what}"


def saves_go_on(run: Run) -> Iterator[str]:
    """Hosts that lose the store hold no save up. A full store is warned of. Saves come back when it does."""
    for blow in {(blow.what, blow.end): blow for blow in run.blows}.values():
        host, store = blow.machine in run.named("host"), blow.machine in run.named("store", "alone")
        if host and (blow.what in ("clock", "full") or (blow.what == "cut" and not run.reach(blow))):
            if not run.between("saved", blow.t + 2, blow.end):
                yield f"{blow.t}: no save while some hosts had the fault '{blow.what}'"
        elif store and blow.what in ("full", "slow") and not run.during(blow.t - START, blow.end + START, "power"):
            if blow.what == "full" and not run.between("warning", blow.t, blow.end):
                yield f"{blow.t}: no warning of a full store"
            if not run.between("saved", blow.end, blow.end + 2 * START):
                yield f"{blow.end}: the store came back, and saves did not"
