"""Trains a job on a cluster under seeded faults, and records all that can be seen from outside."""

import argparse
import ctypes
import os
import random
import shutil
import signal
import subprocess
import sys
import threading
import traceback
from collections.abc import Callable
from pathlib import Path

from . import endings, operating  # noqa: F401 (they register themselves)
from .cluster import Cluster
from .director import ENDINGS, EPISODES, Director, Episode
from .misbehaviour import S3_ONLY
from .nodes import JOB, MEMBERS, NotSetUp, job_flags, now


def configure(arguments: argparse.Namespace, seed: int, store: str) -> dict:
    """What the seed chooses for the run, unless a flag overrides it."""
    rng = random.Random(seed)
    config = {
        "seed": seed,
        "hosts": arguments.hosts,
        "stages": rng.choice((2, 2, 1, 3)),
        "deadline": rng.choice((5, 5, 5, 2)),
    }
    config |= {
        "store": rng.choice(("dir", "dir", "s3")),
        "pace": rng.choice((0, 0, 0.002, 0.006)),
        "save_every": rng.choice((2, 5, 10)),
    }
    config["workers"] = rng.choice(({}, {}, {}, {"h0": 0, "h1": 2}))
    flags = [
        "--save-every",
        str(config["save_every"]),
        "--schedule",
        rng.choice(("auto", "auto", "1f1b", "gpipe", "interleaved", "zb-v", "two-way")),
    ]
    flags += rng.choice(([], [], [], ["--no-repair"])) + rng.choice(
        ([], [], ["--max-stages", str(arguments.stages or config["stages"])])
    )
    flags += rng.choice(([], [], [], [], ["--exchange", "torch-insecure"]))
    flags += rng.choice(([], [], [], [], [], ["--fan-in", "2"]))
    config["flags"] = flags if arguments.flags is None else flags[:2] + arguments.flags.split()
    config |= {"features": arguments.features, "racks": {}, "small": []}
    if "cuda" in arguments.features:
        config["flags"] += ["--device", "cuda"]
    if "unequal" in arguments.features:
        config["flags"] += ["--schedule", "auto"]  # Under others, a small host may have room for no layer.
        config["racks"] = {f"h{n}": f"rack{n // 2}" for n in range(arguments.hosts)}
        config["small"] = sorted(rng.sample(list(config["racks"])[2:], arguments.hosts // 2))
    config |= {"slow": arguments.slow, "store": store}  # The store was drawn above only so that old seeds repeat.
    return config | {
        name: value for name in ("deadline", "pace", "stages") if (value := getattr(arguments, name)) is not None
    }


def choose(rng: random.Random, table: dict, only: list[str], done: list[str]) -> Episode:
    """Each use of an episode makes it less likely, so that a long audit has every kind."""
    names = [name for name in table if name in only] or list(table)
    done += rng.choices(
        names, [table[name][1] / 8 ** (done.count(name) - min(map(done.count, names))) for name in names]
    )
    return table[done[-1]][0]


def finish(d: Director, ending: Episode) -> bool:
    """Lets the run reach its last step, strikes there, and waits until every host has left."""
    c = d.c
    if not c.ended:
        last = c.steps - d.rng.choice((0, 0, 1, 1, 2))
        while not c.wait(lambda: c.step >= last, 5) and not c.ended:
            if not d.expect("P15", "step", limit=60) and not c.ended:
                return False
        c.note("episode", name=ending.__name__)
        ending(d)
        if not d.expect("P33", "finished", limit=90) and not c.ended:
            return False
    struck = {host for fault in c.faults for host in fault.hosts}
    d.await_exits("P33", [0], [host for host in [*c.hosts, "late"] if host not in struck] or ["none"])
    if struck and d.rng.random() < 0.4:  # The hosts that missed the end find etcd gone.
        etcd = c.kill(MEMBERS)
        c.heal(*[fault for fault in c.faults if fault is not etcd])
        d.await_exits("P33", [0])
    d.heal()
    d.await_exits("P33", [0])
    if c.ended == "finished" and d.rng.random() < 0.4:
        c.start_host("late", empty=True)
        d.await_exits("P33", [0])
    for what in ("status", "history", "verify", "export"):
        c.call(what)
    return True


def play(c: Cluster, seconds: float, only: list[str]) -> None:
    """The run is made of legs. Each ends with the job's last step, and the next raises `steps`."""
    d, seed, end, rate, number = Director(c), c.config["seed"], now() + seconds, 0.0, 0
    done: list[str] = []
    episodes = {name: entry for name, entry in EPISODES.items() if c.s3 or name not in S3_ONLY}
    episodes = {name: entry for name, entry in episodes.items() if operating.is_possible(name, c.config["features"])}
    while True:
        c.steps += 25 * (1 + int(rate * min(end - now(), 120) * 0.7) // 25) if rate else 75
        c.ended = None
        c.note("leg", steps=c.steps)
        alive = d.recover("P38")
        while alive and not c.ended and rate and now() < end and c.steps - c.step > rate * 1.5 * c.deadline:
            d.rng = random.Random(f"{seed} {(number := number + 1)}")
            episode = choose(d.rng, episodes, only, done)
            c.note("episode", name=episode.__name__)
            d.moment()
            promise = episode(d)
            if c.ended == "failed":  # The checker reports that. The audit goes on, as a user would.
                c.heal(c.kill(c.hosts))
                c.ended = None
                c.note("resumed")
            if not c.ended:
                alive = d.recover(promise or "P15")
        d.rng = random.Random(f"{seed} {(number := number + 1)}")
        if not alive or not finish(d, choose(d.rng, ENDINGS, only, done)):
            return
        times = sorted(event["seconds"] for _, _, event in c.events if event["event"] == "step")
        rate = 1 / max(times[len(times) // 2], 0.01) if times else 0
        if now() > end - 15 or c.ended == "failed":
            return


def reference(folder: Path, record: list[dict]) -> None:
    """An uninterrupted run in one process, of the record's last job. One that is long enough is used as it is."""
    config, steps = record[0], max(line["steps"] for line in record if line["kind"] == "leg")
    flags = job_flags(config, steps, [line["step"] for line in record if line["kind"] == "turn"])
    flags += ["--device", "cuda"] * ("cuda" in config["features"])
    flags += ["--set", "eval_every=1"] * ("orders" in config["features"])  # `evaluate` may be given any step.
    if (folder / "steps").exists() and int((folder / "steps").read_text()) >= steps:
        return
    for name in ("job", "run"):
        shutil.rmtree(folder / name, ignore_errors=True)
    (folder / "job").mkdir()
    env = os.environ | {"AUDIT_LOG": str(folder / "job"), "PYTHONDONTWRITEBYTECODE": "1"}
    with (folder / "events.jsonl").open("w") as events:
        command = ["unbroken", "reference", JOB, "--dir", str(folder / "run"), "--json", *flags]
        if subprocess.run(command, stdout=events, env=env).returncode:
            raise NotSetUp("the reference failed")
    (folder / "steps").write_text(str(steps))


def search_for_secrets(c: Cluster) -> None:
    secrets = [c.env[name].encode() for name in ("UNBROKEN_TOKEN", "AWS_SECRET_ACCESS_KEY") if name in c.env]
    files = [c.folder / "record.jsonl", *(c.folder / "store").rglob("*"), *(c.folder / "disks").glob("e?/**/*")]
    c.note(
        "secrets",
        files=[
            str(f.relative_to(c.folder)) for f in files if f.is_file() and any(s in f.read_bytes() for s in secrets)
        ],
    )


def isolated(work: Callable[[], None]) -> int:
    """Runs `work` with a network, mounts and process ids of its own. All of them end with it."""
    libc = ctypes.CDLL(None, use_errno=True)
    if (middle := os.fork()) == 0:
        libc.prctl(1, signal.SIGKILL)
        if libc.unshare(0x20000 | 0x40000000 | 0x20000000):
            print("The audit needs root.", file=sys.stderr)
            os._exit(2)
        if (first := os.fork()) == 0:
            libc.prctl(1, signal.SIGKILL)
            os.makedirs("/run/netns", exist_ok=True)
            if (
                libc.mount(None, b"/", None, 0x44000, None)
                or libc.mount(b"proc", b"/proc", b"proc", 0, None)
                or libc.mount(b"tmpfs", b"/run/netns", b"tmpfs", 0, None)
            ):
                os._exit(2)
            if (recorder := os.fork()) == 0:
                try:
                    work()
                    os._exit(0)
                except BaseException:
                    traceback.print_exc()
                    os._exit(2)
            while (ended := os.wait())[0] != recorder:
                pass
            os._exit(os.waitstatus_to_exitcode(ended[1]))
        os._exit(os.waitstatus_to_exitcode(os.waitpid(first, 0)[1]))
    return os.waitstatus_to_exitcode(os.waitpid(middle, 0)[1])


def record(folder: Path, config: dict, seconds: float, only: list[str]) -> None:
    """Makes one record in `folder`. To be run under `isolated`."""
    os.nice(-10)  # The recorder's times must not depend on the load.
    cluster = Cluster(folder, config)

    def note_failure(failure: threading.ExceptHookArgs) -> None:
        """A thread that has died looks at nothing more, and that must not pass for a clean record."""
        if not cluster.closing:
            cluster.note("error", what="".join(traceback.format_exception(failure.exc_value)))

    threading.excepthook = note_failure
    cluster.note("config", **config)
    cluster.set_up()
    play(cluster, seconds, only)
    cluster.look_at_store()
    cluster.close()
    search_for_secrets(cluster)
