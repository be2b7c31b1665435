"""Episodes that need a feature of `--with`: orders to a live run, a resume with another future, and a lost rack."""

import threading

from .checker.record import job_logs, layers_in_one_rack
from .director import Director, episode

NEEDS = {
    "ordered_save": "orders",
    "ordered_stop": "orders",
    "ordered_drain": "orders",
    "other_future": "future",
    "rack_lost": "unequal",
}


def is_possible(name: str, features: list[str]) -> bool:
    return name not in NEEDS or NEEDS[name] in features


def order(d: Director, what: str, *more: str, spared: str = "") -> dict:
    """Runs the command. Often the coordinator, a worker or the store fails just before it, or while it waits."""
    c, answer, roll = d.c, {}, d.rng.random()
    command = threading.Thread(target=lambda: answer.update(c.call(what, *more)))
    command.start()
    c.sleep(d.rng.uniform(0, 1.5))
    if roll < 0.3:
        d.rng.choice((c.kill, c.freeze))([c.leader], [c.layout["coordinator"]["pid"]])
    elif roll < 0.55:
        d.strike_worker(d.follower(spared), d.how())
    elif roll < 0.7:
        fault = c.lose_store(d.rng.choice((c.hosts, [c.leader])), "both")
        c.sleep(d.d)
        c.heal(fault)
    command.join()
    return answer


@episode(14)
def ordered_save(d: Director) -> str:
    """Often every host is killed as soon as `save` has answered."""
    order(d, "save", *["--keep"] * (d.rng.random() < 0.5))
    if d.rng.random() < 0.4:
        d.c.kill(d.c.hosts)
    d.c.look_at_store()
    return "P38"


@episode(14)
def ordered_stop(d: Director) -> str:
    c = d.c
    c.begin("term", c.hosts, lambda: None, silences=False)
    if order(d, "stop")["status"] == 0:
        struck = [host for fault in c.faults if fault.how != "term" for host in fault.hosts]
        d.await_exits("P116", [143, 0], d.others(*struck), limit=66)
    c.heal(c.kill(c.hosts))
    c.look_at_store()
    return "P38"


@episode(14)
def ordered_drain(d: Director) -> None:
    c = d.c
    host = c.leader if d.rng.random() < 0.4 else d.follower()
    c.begin("term", [host], lambda: None, silences=False)
    if order(d, "drain", host, spared=host)["status"] == 0:
        d.await_exits("P117", [143, 0], [host], limit=62)
    d.hold("P117")


@episode(14)
def other_future(d: Director) -> str:
    """After a stop or a blackout, the rate changes from the first step that no worker has applied.

    Before that, an edit of a trained step must be refused. After it, so must a host with the old job.
    """
    c = d.c
    if d.rng.random() < 0.5:
        c.term(c.hosts)
        d.await_exits("P36", [143, 0], c.hosts, limit=62)
    c.heal(c.kill(c.hosts))
    if c.ended or not (saved := max(c.store.manifests(), default=0)):
        return "P38"
    old, roll = tuple(c.turns), d.rng.random()
    if roll < 0.4:
        c.start_host("late", "--set", f"turns={(*old, saved - 1)}", empty=True, misfit=True)
        d.await_exits("P119", [2], ["late"])
    logs = job_logs(c.folder / "job").values()
    c.turns.append(max(int(line[3]) for log in logs for line in log if line[1] == "update"))
    c.note("turn", step=c.turns[-1])
    if roll > 0.5 and d.recover("P119") and c.steps - c.step > 25:
        c.start_host("late", "--set", f"turns={old}", empty=True, misfit=True)
        d.await_exits("P119", [2], ["late"])
    return "P119"


@episode(14)
def rack_lost(d: Director) -> None:
    """Every layer must come to have holders in two racks. Then one rack fails, which must cost no restore."""
    c, racks = d.c, d.c.config["racks"]
    c.wait(lambda: not layers_in_one_rack(c.workers, racks), d.limit)
    if not c.ended:
        c.note("racks", workers=c.workers)
        c.note("episode", name="rack_lost")  # Only the layouts from now on count for P23.
        rack, how = d.rng.choice(sorted(set(racks.values()))), d.how()
        hosts = [host for host in c.hosts if racks[host] == rack]
        c.isolate(hosts) if how == "cut" else (c.kill if how == "kill" else c.freeze)(hosts)
        d.hold()
