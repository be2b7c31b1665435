"""Episodes that kill, freeze and cut off. Each strikes, says what it expects, and leaves the healing to `recover`."""

from .director import WAYS, Director, episode
from .nodes import MEMBERS, now


@episode(2)
def worker(d: Director) -> None:
    d.strike_worker(d.follower(), d.how())
    d.hold()


@episode(1.5)
def hiccups(d: Director) -> None:
    """Short silences, around the times at which the run decides to go on without a worker or to evict it."""
    for _ in range(3):
        fault = d.strike_worker(d.rng.choice(d.c.hosts), d.rng.choice(("freeze", "cut")))
        d.c.sleep(d.rng.choice((0.06, 0.1, 0.2, 0.35, 0.5, 0.9)) * d.d * d.rng.uniform(0.8, 1.1))
        d.c.heal(fault)
        d.c.sleep(d.rng.uniform(0, 0.7))


@episode(1.5)
def mid_update(d: Director) -> None:
    """A worker dies or freezes as it updates a layer, or hangs in one."""
    place, how = d.rng.choice((("update", "kill"), ("update", "freeze"), ("update", "freeze"), ("forward", "hang")))
    d.c.trap(d.follower(), place, how)
    if how != "hang" and d.rng.random() < 0.4:
        d.strike_leader("kill")
    d.hold()


@episode(2)
def coordinator(d: Director) -> None:
    d.strike_leader()
    d.hold("P26")


@episode(3)
def worker_and_coordinator(d: Director) -> None:
    host, gap = (
        d.follower(),
        d.rng.choice((0, d.rng.uniform(0.55, 0.8), d.rng.uniform(0, 0.2), d.rng.uniform(0, 0.95))) * d.d,
    )
    strikes = [lambda: d.strike_worker(host, d.how()), d.strike_leader]
    first, second = strikes if d.rng.random() < 0.7 else strikes[::-1]
    first()
    d.c.sleep(gap)
    second()
    d.hold()


@episode(1)
def coordinator_and_etcd_leader(d: Director) -> None:
    nodes, how = [d.c.leader, d.c.etcd_leader()], d.how()
    d.c.isolate(nodes) if how == "cut" else (d.c.kill if how == "kill" else d.c.freeze)(nodes)
    d.hold("P26")


@episode(1.5)
def stalled_newcomer(d: Director) -> None:
    c, host = d.c, d.follower()
    mine = [w["pid"] for w in c.workers if w["host"] == host]
    if mine and (fault := c.trap(host, "build", "freeze", first=lambda: c.heal(c.kill([host], mine[:1])))):
        if d.rng.random() < 0.75:
            c.sleep(d.rng.choice((0, d.rng.uniform(0, 0.9))) * d.d)
            d.strike_leader()
        c.wait(lambda: any(e["worker"].startswith(host) for e in c.since(fault.start, "evicted")), 3 * d.d)
        d.hold()


@episode(2)
def coordinator_without_workers(d: Director) -> None:
    """The coordinator reaches etcd and the store, but no other host.

    Sometimes the cut is there before it is elected.
    """
    c = d.c
    if d.rng.random() < 0.6:
        c.cut([c.leader], d.others(c.leader), d.rng.choice(WAYS), how="cut from hosts")
    else:
        host = d.follower()
        c.cut([host], d.others(host), d.rng.choice(WAYS), how="cut from hosts")
        rest = c.cut(d.others(host), MEMBERS, how="cut from etcd", blamed=[])
        c.kill([c.leader], [c.layout["coordinator"]["pid"]])
        c.sleep(d.rng.uniform(0.2, 0.8) * d.d)
        c.heal(rest)
    d.hold("P26")


@episode(2)
def partial_cuts(d: Director) -> None:
    c = d.c
    for _ in range(d.rng.choice((1, 1, 2, 3))):
        a, *peers = d.rng.sample(c.hosts, d.rng.choice((2, 2, 3)))
        c.cut([a], peers, d.rng.choice(WAYS), how="partial cut", blamed=[a, *peers])
    c.sleep(1.3 * d.d)
    cuts = {frozenset(pair) for fault in c.faults for pair in fault.pairs}
    groups = ([host for n, host in enumerate(c.hosts) if bits >> n & 1] for bits in range(1 << len(c.hosts)))
    if any(c.leader in group and d.enough(group) and not any(cut <= set(group) for cut in cuts) for group in groups):
        d.expect("P25", "step")


@episode(2.5)
def split(d: Director) -> None:
    """Two equal sides. Each has some of etcd, or both have all of it. Both reach the store."""
    c, hosts = d.c, d.rng.sample(d.c.hosts, len(d.c.hosts))
    left, right = hosts[: len(hosts) // 2], hosts[len(hosts) // 2 :]
    members = d.rng.sample(MEMBERS, 3) if d.rng.random() < 0.7 else []
    c.cut(left + members[:2], right + members[2:], d.rng.choice(WAYS), how="split", blamed=[])
    c.sleep(d.rng.uniform(0.5, 2.5) * d.d)
    if d.enough(left) and d.enough(right):
        d.expect("P28", "step")
    if d.rng.random() < 0.3:
        c.kill(d.rng.choice((left, right)))
        c.sleep(d.rng.uniform(0, 1) * d.d)


@episode(1.5)
def etcd_members(d: Director) -> None:
    c = d.c
    members, how = d.rng.sample(MEMBERS, d.rng.choice((1, 2, 2, 3))), d.how()
    fault = c.isolate(members) if how == "cut" else (c.kill if how == "kill" else c.freeze)(members)
    c.sleep(d.rng.uniform(0, 1) * d.d)
    if d.rng.random() < 0.3:
        d.strike_leader()
        c.sleep(d.rng.uniform(0.3, 1.5) * d.d)
        if len(members) > 1 and how != "kill":
            c.heal(fault)
        if len(members) == 1 or how != "kill":
            d.hold("P26")
    else:
        d.strike_worker(d.follower(), d.how())
        d.hold("P27")
    if how == "kill" and len(members) == 1 and not d.snapshot:
        c.replace_member(members[0])
        c.note("disks", nodes=members, disks="empty")


@episode(2)
def etcd_disks(d: Director) -> None:
    """etcd comes back empty, or with disks that still name an earlier coordinator.

    Sometimes an election is under way.
    """
    c, disks = d.c, d.rng.choice(("empty", "old"))
    if disks == "old":
        d.copy_etcd()
        c.heal(d.strike_leader("kill"))
        d.expect("P26", "step")
    if d.rng.random() < 0.5:
        d.strike_leader()
        c.sleep(d.rng.uniform(0, 0.5) * d.d)
    fault = d.new_etcd(disks)
    d.snapshot = False
    c.sleep(d.rng.uniform(0, 1))
    for name in MEMBERS:
        c.start_etcd(name)
    c.await_etcd()
    c.heal(fault)
    if len(c.faults) == 0 and d.rng.random() < 0.6:
        d.strike_leader()
    d.hold("P27")


@episode(1.5)
def blackout(d: Director) -> str:
    """Every host is killed at once, and all return at once. A fault may follow while they recover."""
    c = d.c
    c.kill(c.hosts)
    if d.rng.random() < 0.4:
        d.new_etcd("empty")
    c.look_at_store()
    if d.rng.random() < 0.5:
        d.heal()
        d.launch()
        start = now()
        c.wait(lambda: c.since(start, "started") or c.since(start, "restored"), 60)
        c.sleep(d.rng.uniform(0, 0.3))
        for host in d.rng.sample(c.hosts, d.rng.choice((1, 2))):
            d.strike(host, d.how())
        d.hold()
    return "P38"


@episode(1.5)
def whole_run_frozen(d: Director) -> None:
    c = d.c
    if d.rng.random() < 0.5:
        c.freeze(c.hosts + (MEMBERS if d.rng.random() < 0.5 else []))
        c.sleep(d.rng.uniform(0.5, 2.5) * d.d)
    else:
        faults = [c.freeze([host]) for host in d.rng.sample(c.hosts, len(c.hosts))]
        c.sleep(d.rng.uniform(0.5, 2.5) * d.d)
        for fault in faults:
            c.heal(fault)
            c.sleep(d.rng.uniform(0, 0.2) * d.d)


@episode(1.5)
def many_return(d: Director) -> None:
    """Most hosts are lost, and are evicted. Then they return in the same instant."""
    for host in d.rng.sample(d.others(d.c.leader), len(d.c.hosts) - 2):
        d.strike(host, d.how())
    d.hold()


@episode(1.5)
def too_few(d: Director) -> str:
    c = d.c
    kept = [c.leader] if d.rng.random() < 0.5 else [d.follower()]
    if d.enough(kept):
        return "P15"
    start, how = now(), d.how()
    for host in d.others(*kept):
        c.isolate([host]) if how == "cut" else d.strike(host, how)
    c.note("expect", promise="P14", what="paused", hosts=kept, since=start, limit=d.limit)
    if c.wait(lambda: c.since(start, "paused", kept), d.limit + 0.2):
        c.note("expect", promise="P14", what="no step", hosts=kept, since=now(), limit=2)
        c.sleep(2.1)
    return "P14"


@episode(2)
def stage_lost(d: Director) -> None:
    """All holders of a layer are lost. Another fault may follow while the run goes back to the checkpoint."""
    c, layer, how = d.c, d.rng.randrange(7), d.how()
    holders = sorted({w["host"] for w in c.workers if layer in w["layers"]})
    start = now()
    for host in holders:
        d.strike(host, how)
    if d.rng.random() < 0.5 and d.enough(d.others(*holders)):
        c.wait(lambda: c.since(start, "restored") or c.since(start, "evicted"), 2 * d.d)
        d.strike(d.rng.choice(d.others(*holders)), d.how())
    d.hold()


@episode(2)
def stale_return(d: Director) -> None:
    """Half of the hosts sleep while the others train and save. Then the others die, and the sleepers wake alone."""
    c, hosts = d.c, d.rng.sample(d.c.hosts, len(d.c.hosts))
    stale, rest = hosts[: len(hosts) // 2], hosts[len(hosts) // 2 :]
    if not (d.enough(stale) and d.enough(rest)):
        return
    fault = c.freeze(stale)
    d.hold()
    top = c.top
    c.wait(lambda: c.saved > top + 2 * c.config["save_every"], d.limit)
    c.kill(rest)
    if d.rng.random() < 0.3:
        etcd = d.new_etcd("empty")
        for name in MEMBERS:
            c.start_etcd(name)
        c.await_etcd()
        c.heal(etcd)
    c.heal(fault)
    d.expect("P17", "step", stale, limit=60)
    c.sleep(1)


@episode(2.5)
def store(d: Director) -> None:
    c, who = d.c, d.rng.choice(("worker", "coordinator", "all", "server" if d.c.s3 else "all"))
    if who == "server":
        c.freeze(["s3"])
    else:
        hosts = {"worker": [d.follower()], "coordinator": [c.leader], "all": c.hosts}[who]
        lone = any(all(w["host"] in hosts for w in c.workers if layer in w["layers"]) for layer in range(7))
        c.lose_store(hosts, d.rng.choice(WAYS))
    c.sleep(1.3 * d.d)
    d.expect("P18", "step")
    if who in ("worker", "coordinator") and not lone:
        d.expect("P29", "saved", limit=max(8 * d.d, 30))
    if d.rng.random() < 0.4:
        d.strike_leader() if d.rng.random() < 0.6 else d.strike_worker(d.follower(), d.how())
        c.sleep(d.rng.uniform(0.5, 1.5) * d.d)
    d.recover()
    d.expect("P18", "saved", limit=60)


@episode(1.5)
def restore_without_store(d: Director) -> None:
    """The run must go back to a checkpoint while one host, often the coordinator's, cannot read the store."""
    c, layer = d.c, d.rng.randrange(7)
    holders = sorted({w["host"] for w in c.workers if layer in w["layers"]})
    if len(rest := d.others(*holders)) < 2:
        return
    host = c.leader if c.leader in rest and d.rng.random() < 0.6 else d.rng.choice(rest)
    c.lose_store([host], "both")
    c.sleep(d.rng.choice((0, d.rng.uniform(0, 1))) * d.d)
    c.kill(holders)
    if d.enough([other for other in rest if other != host]):
        d.expect("P30", "step", rest, limit=60)
    else:
        c.sleep(2 * d.d)


@episode(0.7)
def mount_missing(d: Director) -> str:
    """A host returns before its mount does, so its DIR is empty.

    Sometimes it is the first to return after a blackout.
    """
    c, host = d.c, d.follower()
    if c.s3:
        return "P15"
    c.kill(c.hosts if d.rng.random() < 0.5 else [host])
    c.sleep(d.rng.uniform(0, 1) * d.d)
    start = now()
    c.start_host(host, empty=True, mounted=False)
    c.wait(lambda: c.since(start, "started", [host]) or not c.up(host), 10)
    c.sleep(1)
    c.heal(c.kill([host]))
    return "P38"


@episode(1.5)
def sigterm_one(d: Director) -> None:
    hosts = d.rng.sample(d.c.hosts, d.rng.choice((1, 1, 2))) if d.rng.random() < 0.6 else [d.c.leader]
    d.c.term(hosts)
    if d.rng.random() < 0.3:
        d.strike(d.rng.choice(d.others(*hosts)), d.how())
    d.await_exits("P37", [143, 0], hosts, limit=62)
    d.hold()


@episode(1.5)
def sigterm_all(d: Director) -> str:
    """Sometimes one worker is lost at that moment, although never the last holder of a layer."""
    c, host, hosts = d.c, d.follower(), d.c.hosts
    c.note("expect", promise="P36", what="save", step=c.step, since=now(), limit=62)
    if d.rng.random() < 0.5 and {n for w in c.workers if w["host"] != host for n in w["layers"]} == set(range(7)):
        host = (
            c.leader
            if d.rng.random() < 0.5 and len({n for w in c.workers if w["host"] != c.leader for n in w["layers"]}) == 7
            else host
        )
        d.strike(host, d.how())
        hosts = d.others(host)
    if d.rng.random() < 0.5:
        c.term(hosts)
    else:  # A scheduler's signals do not all come at once.
        for host in d.rng.sample(hosts, len(hosts)):
            c.term([host])
            c.sleep(d.rng.uniform(0, 0.3))
    d.await_exits("P36", [143, 0], hosts, limit=62)
    c.heal(c.kill(c.hosts))
    c.look_at_store()
    return "P38"


@episode(1.5)
def from_save(d: Director) -> str:
    """The run is started again with --from-save, sometimes while the old coordinator's host is only frozen."""
    c, leader = d.c, d.c.leader
    frozen = c.freeze([leader]) if d.rng.random() < 0.7 else None
    hosts = d.others(leader) if frozen else c.hosts
    c.heal(c.kill(hosts))
    fresh = [
        step for step in sorted(c.store.manifests())[:-1] if step not in d.rewinds
    ]  # The same flag is obeyed only once.
    if not fresh or c.ended:
        return "P38"
    step, start = d.rng.choice(fresh), now()
    d.rewinds.add(step)
    c.note("rewind", step=step)
    c.saved = c.top = step
    d.launch("--from-save", str(step), hosts=hosts)
    if d.rng.random() < 0.5:
        c.wait(lambda: c.since(start, "restored", hosts), 60)
    else:
        d.expect("P39", "step", hosts, limit=60)
        c.sleep(d.rng.uniform(0, 1))
    if frozen:
        c.heal(frozen)
    d.expect("P39", "saved", hosts, limit=60)
    if d.rng.random() < 0.6:  # The next coordinator has the flag too, and must not go back again.
        d.strike_leader("kill")
        d.hold("P39")
    c.heal(c.kill(c.hosts))  # "Leave the flag off next time."
    c.look_at_store()
    return "P38"


@episode(1)
def job_fails(d: Director) -> str:
    """A layer raises on every host. One host may miss that, since it is frozen, cut off or still starting."""
    c, host, how = d.c, d.follower(), d.rng.choice(("freeze", "cut", "starting", None))
    if how == "starting":
        c.heal(c.kill([host]))
        d.launch()
    fault = d.strike(host, how) if how in ("freeze", "cut") else None
    c.note("failing")
    traps = [c.folder / "traps" / f"{name}.forward" for name in c.hosts]
    for trap in traps:
        (draft := trap.with_name("draft")).write_text("raise")
        draft.rename(trap)
    d.expect("P32", "failed", limit=60)
    if c.ended != "finished":
        d.await_exits("P32", [1], d.others(host) if how else None)
        if fault:
            c.heal(fault)
        d.await_exits("P32", [1], limit=40, hosts=[host])
        c.ended = None
    for trap in traps:
        trap.unlink()
    c.note("mended")
    return "P38"


@episode(1.5)
def bad_links(d: Director) -> None:
    """Connections are reset, or a host loses 15% of its packets. Either end may be evicted for it."""
    c = d.c
    for _ in range(d.rng.choice((1, 2, 3))):
        host, how = d.rng.choice((c.leader, d.follower())), d.rng.choice(("resets", "resets", "lossy"))
        peers = d.others(host) if d.rng.random() < 0.5 else d.rng.sample(d.others(host), 1)
        fault = c.cut(
            [host], peers + d.rng.choice(([], [*MEMBERS, "s3"])), d.rng.choice(WAYS), how=how, blamed=[host, *peers]
        )
        c.sleep(d.rng.choice((0.02, 0.1, 0.5, 1.2) if how == "resets" else (0.6, 1.2)) * d.d)
        c.heal(fault)
        c.sleep(d.rng.uniform(0, 0.5))


@episode(2)
def coordinators_in_turn(d: Director) -> None:
    """Each new coordinator is struck as soon as it shows itself. The earlier ones then return together."""
    c = d.c
    for _ in range(d.rng.choice((2, 3))):
        old = c.layout["coordinator"]
        d.strike_leader()
        if not c.wait(lambda: c.layout["coordinator"] != old, 2 * d.d):  # noqa: B023
            break
        c.sleep(d.rng.choice((0, 0, 0.05, 0.3)))
    if d.rng.random() < 0.6:
        d.hold("P26")


@episode(1)
def rolling_restart(d: Director) -> None:
    """SIGTERM to one host after another, each started again at once. The last may leave before the first is back."""
    c = d.c
    for host in d.rng.sample(c.hosts, len(c.hosts)):
        fault = c.term([host])
        d.await_exits("P37", [143, 0], [host], limit=62)
        c.heal(fault)
        if c.ended:
            return
        d.launch(hosts=[host])
        c.sleep(d.rng.uniform(0, 1))


@episode(2.5)
def mayhem(d: Director) -> None:
    """Faults of every kind that overlap, so that most come during the recovery from another."""
    c = d.c
    for _ in range(d.rng.randint(4, 9)):
        free = [host for host in c.hosts if c.up(host) and not any(host in fault.hosts for fault in c.faults)]
        roll = d.rng.random()
        if (roll < 0.3 and c.faults) or len(free) < 2:
            if c.faults:
                c.heal(fault := d.rng.choice(c.faults))
                if fault.how == "kill" and not c.ended:
                    d.launch(hosts=fault.hosts)
        elif roll < 0.5 and c.leader in free:
            d.strike_leader()
        elif roll < 0.6:
            pair = d.rng.sample(free, 2)
            c.cut(pair[:1], pair[1:], d.rng.choice(WAYS), how="partial cut", blamed=pair)
        elif roll < 0.67:
            c.lose_store([d.rng.choice(free)], d.rng.choice(WAYS))
        else:
            d.strike_worker(d.rng.choice(free), d.how())
        c.sleep(d.rng.choice((0.01, 0.05, 0.1, 0.3, 0.6)) * d.d * d.rng.random())
