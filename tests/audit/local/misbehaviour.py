"""Episodes with a bad store, a host that miscalculates or does not fit, and stops without a coordinator."""

import re

from .director import Director, episode
from .episodes import from_save
from .nodes import MEMBERS, Fault, now

TARGETS = (
    "PUT .*safetensors",
    "PUT .*manifest",
    "PUT .*ledger/0",
    "GET .*ledger",
    "PUT .*ledger/snapshot",
    "PUT .*history",
    "PUT .*status",
    "PUT .*evidence",
)
TARGETS += ("DELETE|POST", "list-type", "GET .*manifest", "GET .*run.json", "GET .*safetensors", "GET .*history")
S3_ONLY = ["hung_requests", "flaky_store", "full_store", "flaky_from_save"]


def second_fault(d: Director) -> None:
    c, roll = d.c, d.rng.random()
    if roll < 0.35:
        d.strike_leader()
    elif roll < 0.55:
        layer = d.rng.randrange(7)
        c.kill(sorted({w["host"] for w in c.workers if layer in w["layers"]}))
    elif roll < 0.7:
        d.strike_worker(d.follower(), d.how())


@episode(4)
def hung_requests(d: Director) -> str:
    """A few requests hang, lose their answer, or arrive long after."""
    c = d.c
    rules = [
        {"match": match, "how": d.rng.choice(("hang", "late", "late", "lost")), "count": 1, "seconds": 25}
        for match in d.rng.sample(TARGETS, 2)
    ]
    fault = c.spoil(c.hosts, *rules)
    c.sleep(d.rng.uniform(0.2, 1) * d.d)
    second_fault(d)
    c.sleep(d.d)
    c.heal(fault)
    d.recover("P18")
    d.expect("P18", "saved", limit=60)
    return "P18"


def flaky(d: Director, hosts: list[str]) -> Fault:
    chance = d.rng.choice((0.01, 0.03, 0.08))
    rules = [
        {"match": ".", "how": how, "chance": chance, "seconds": 0.5}
        for how in ("refuse", "lie", "reset", "slow", "cut")
    ]
    return d.c.spoil(hosts, *rules, {"match": "PUT|DELETE|POST", "how": "late", "chance": chance / 5, "seconds": 20})


@episode(4)
def flaky_store(d: Director) -> str:
    """Requests fail at random, before or after they took effect."""
    flaky(d, d.rng.choice((d.c.hosts, d.c.hosts, [d.c.leader])))
    d.c.sleep(d.d)
    second_fault(d)
    d.c.sleep(2 * d.d)
    d.recover("P18")
    d.expect("P18", "saved", limit=60)
    return "P18"


@episode(2)
def flaky_from_save(d: Director) -> str:
    d.c.spoil(
        d.c.hosts,
        *({"match": "PUT|DELETE|POST", "how": how, "chance": 0.05, "seconds": 12} for how in ("lie", "reset", "late")),
    )
    d.c.sleep(d.d)
    return from_save(d)


@episode(1.5)
def full_store(d: Director) -> str:
    d.c.spoil(
        d.c.hosts,
        {
            "match": d.rng.choice(("PUT", "PUT .*safetensors", "PUT .*(ledger|manifest)", "DELETE|POST")),
            "how": "full",
        },
    )
    d.c.sleep(d.d)
    d.expect("P18", "step")
    second_fault(d)
    d.c.sleep(1.5 * d.d)
    d.recover("P18")
    d.expect("P18", "saved", limit=60)
    return "P18"


@episode(6)
def wrong_host(d: Director, lasting: bool = False) -> str:
    """A host that has a replica on another host flips bits or makes wrong updates, once or again and again.

    The coordinator may fail too.
    """
    c = d.c
    checked = [
        h
        for h in c.hosts
        if all(
            len({w["host"] for w in c.workers if n in w["layers"]}) > 1
            for v in c.workers
            if v["host"] == h
            for n in v["layers"]
        )
    ]
    if not (checked := [h for h in checked if any(w["host"] == h for w in c.workers)]):
        return "P15"
    host, start = d.rng.choice(checked), now()
    c.sleep(d.rng.uniform(0, 0.5) * lasting)
    fault = c.miscompute(
        host,
        *(("update", 2000) if lasting else (d.rng.choice(("update", "update", "flip")), d.rng.choice((1, 1, 3, 200)))),
    )
    if not lasting and d.rng.random() < 0.6:
        c.wait(lambda: c.since(start, "evicted"), d.rng.choice((0.02, 0.05, 0.1, 1)))
        (c.kill if d.rng.random() < 0.6 else c.freeze)([c.leader], [c.layout["coordinator"]["pid"]])
    c.sleep(d.d)
    d.expect("P31", "step")
    c.heal(fault)
    c.sleep(1)
    c.heal(c.kill([host]))  # It is mended and restarted.
    return "P31"


@episode(2)
def lasting_wrong_host(d: Director) -> str:
    """Every update of one host is wrong, and there is no other fault."""
    return wrong_host(d, lasting=True)


@episode(3)
def wrong_gradients(d: Director) -> str:
    """A host computes wrongly from a sound state.

    The run must stop, refuse a plain resume, and be right after the --from-save that it advises.
    """
    c, host, start = d.c, d.follower(), now()
    if c.steps - c.step < 70:
        return "P15"
    c.note("failing")
    c.note("doubt")
    fault = c.miscompute(host, "gradient", 20000)
    if d.rng.random() < 0.6:
        c.sleep(d.rng.uniform(0, 1))
        (c.kill if d.rng.random() < 0.6 else c.freeze)([c.leader], [c.layout["coordinator"]["pid"]])
    if not c.since(start, "failed"):
        d.expect("P61", "failed", limit=90)
    d.await_exits("P61", [1, 2], c.hosts)
    c.heal(fault)
    d.heal()
    advice = [
        found
        for event in c.since(start, "failed")
        if (found := re.search(r"resume with (--.*from-save (\d+))\.", event["message"]))
    ]
    c.ended = None
    if advice:
        advice = min(advice, key=lambda found: int(found[2]))
        c.start_host("late", empty=True, misfit=True)
        d.await_exits("P61", [2], ["late"])
        c.note("rewind", step=int(advice[2]))
        d.rewinds.add(int(advice[2]))
        c.saved = c.top = int(advice[2])
        start = now()
        d.launch(*advice[1].split())
        c.wait(lambda: c.since(start, "started"), 60)
    c.note("mended")
    c.note("cleared")
    if advice:
        d.expect("P61", "saved", limit=60)
        c.heal(c.kill(c.hosts))
    return "P38"


@episode(2)
def damaged_save(d: Director) -> str:
    """After a blackout a shard of the newest checkpoint has a flipped bit.

    Every host must exit 1. Then the file is put back.
    """
    c = d.c
    c.heal(c.kill(c.hosts))
    c.sleep(1)
    if not (kept := c.store.manifests()):
        return "P38"
    path = d.rng.choice(re.findall(r'"([^"]+\.safetensors)"', c.store.read(kept[max(kept)]).decode()))
    write = (lambda data: c.store.s3.put(path, data)) if c.s3 else (c.store.folder / path).write_bytes
    c.note("failing")
    c.note("doubt")
    write((data := c.store.read(path))[:-1] + bytes([data[-1] ^ 1]))
    d.launch()
    d.expect("P41", "failed", limit=60)
    d.await_exits("P41", [1], c.hosts)
    write(data)
    c.ended = None
    c.note("mended")
    c.note("cleared")
    return "P38"


@episode(4)
def misfit_newcomer(d: Director) -> str:
    """A new host has other flags, another model, other data or another token, or reaches no other host.

    Often the coordinator dies as it arrives.
    """
    c, start = d.c, now()
    flags, env = d.rng.choice(
        (
            (["--stages", str(c.stages + 1), "--max-stages", "6"], {}),
            (["--set", "width=32"], {}),
            (["--set", f"steps={c.steps + 25}"], {}),
            (["--deadline", "7"], {}),
            (["--save-every", "7"], {}),
            ([], {"UNBROKEN_TOKEN": "f" * 64}),
            ([], {"AUDIT_STALE": "17"}),
            ([], {}),
            ([], {}),
        )
    )
    if not flags and not env:
        c.cut(["late"], c.hosts, d.rng.choice(("both", "in", "out")), how="cut from hosts")
    c.start_host("late", *flags, empty=True, env=env, misfit=True)
    if d.rng.random() < 0.7:  # It is likeliest to win if the others cannot reach etcd for a moment.
        away = c.cut(c.hosts, MEMBERS, how="cut from etcd", blamed=[])
        c.kill([c.leader], [c.layout["coordinator"]["pid"]])
        c.wait(lambda: c.since(start, "started", ["late"]) or not c.up("late"), 20)
        c.sleep(d.rng.uniform(0, 1.5))
        c.heal(away)
    else:
        c.wait(lambda: c.since(start, "started", ["late"]) or not c.up("late"), 20)
    d.expect("P26", "step", c.hosts)
    c.heal(c.kill(["late"]))
    return "P42"


@episode(2)
def stop_without_etcd(d: Director) -> str:
    """Every host is stopped while etcd is away, and often the coordinator is gone too."""
    c = d.c
    c.note("expect", promise="P36", what="save", step=c.step, since=now(), limit=62)
    (c.kill if d.rng.random() < 0.5 else c.freeze)(MEMBERS)
    c.sleep(d.rng.uniform(0, 1) * d.d)
    if d.rng.random() < 0.6:
        c.kill([c.leader], [c.layout["coordinator"]["pid"]])
        c.sleep(d.rng.uniform(0, 1) * d.d)
    c.term(c.hosts)
    d.await_exits("P36", [143, 0], c.hosts, limit=66)
    c.heal(c.kill(c.hosts))
    c.look_at_store()
    return "P38"


@episode(2)
def stop_in_a_failover(d: Director) -> str:
    """The coordinator's process dies or freezes just before or after every host is told to stop."""
    c, leader, pid = d.c, d.c.leader, d.c.layout["coordinator"]["pid"]
    c.note("expect", promise="P36", what="save", step=c.step, since=now(), limit=62)
    acts = [lambda: c.term(c.hosts), lambda: d.rng.choice((c.kill, c.freeze))([leader], [pid])]
    for act in d.rng.sample(acts, 2):
        act()
        c.sleep(d.rng.choice((0, 0.02, 0.1)))
    d.await_exits("P36", [143, 0], c.hosts, limit=66)
    c.heal(c.kill(c.hosts))
    c.look_at_store()
    return "P38"
