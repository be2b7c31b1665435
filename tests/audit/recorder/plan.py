"""The plan of faults. Every machine draws the same plan from the seed, and injects the faults that name it."""

import pkgutil
from collections.abc import Sequence
from dataclasses import dataclass, replace
from enum import StrEnum, auto
from random import Random

from ..history import Kind
from .config import Config


class Pick(StrEnum):
    """Which of a fault's machines are hit. Each machine decides for itself, from the latest layout that it printed."""

    ALL = auto()
    COORDINATOR = auto()
    WORKER = auto()  # The first that has a worker and does not coordinate.
    HOLDERS = auto()  # All that hold the layer numbered `amount`.
    OF_MANY = auto()  # One of the largest data-parallel group.
    OF_TWO = auto()  # One of a data-parallel group of two.
    RELAY = auto()  # One relay that does not coordinate. Without --fan-in, every fifth host stands in for a relay.
    RELAYS = auto()
    ETCD_LEADER = auto()
    HALF = auto()  # The coordinator and every second holder of each layer. A cut does not separate these.


@dataclass(frozen=True)
class Injection:
    """A fault to inject. Each field is also a flag of `inject`."""

    kind: Kind
    seconds: float = 0  # How long it lasts, or how long a stopped machine stays down.
    machines: Sequence[str] = ()
    pick: Pick = Pick.ALL
    at: float = 0  # Seconds into its episode, and in a drawn plan seconds after the start.
    process: str = ""  # Hit only the "worker" or the "coordinator", not all of the machine's processes.
    peers: Sequence[str] = ()  # The machines at the other end of a cut or a lossy link.
    direction: str = ""  # Cut only "in" or "out".
    amount: float = 0  # A clock's jump in seconds, the share of time that a throttled machine runs, or a layer.
    tensor: str = "weight"  # Or "moment": where a bit flips.
    disk: str = ""  # A stopped machine comes back with an "empty" or an "old" disk.
    flags: Sequence[str] = ()  # A stopped host comes back with these flags, until it is next stopped.
    id: str = ""


Episodes = dict[str, tuple[float, list[Injection]]]
"""By name: an episode's length in seconds, and its faults."""


def cluster_episodes(config: Config, random: Random) -> Episodes:
    hosts, etcd, store, observer = config.hosts, config.etcd, [config.store] if config.store else [], [config.observer]
    everyone, half = hosts + etcd + store, len(hosts) // 2
    kill, term, freeze, cut = Kind.KILL, Kind.TERM, Kind.FREEZE, Kind.CUT

    def some(kind: Kind, seconds: float, count: int = max(1, min(3, len(hosts) // 8)), **more: object) -> Injection:
        return Injection(kind, seconds, random.sample(hosts, count), **more)

    def one(pick: Pick, kind: Kind, seconds: float = 0, **more: object) -> Injection:
        return some(kind, seconds, len(hosts), pick=pick, **more)

    def worker(kind: Kind, seconds: float = 0, **more: object) -> Injection:
        return one(Pick.WORKER, kind, seconds, **more)

    def coordinator(kind: Kind, seconds: float = 0, **more: object) -> Injection:
        return one(Pick.COORDINATOR, kind, seconds, **more)

    def split(count: int, members: int) -> Injection:
        side = random.sample(hosts, count) + etcd[:members]
        return Injection(cut, 18, side, peers=[name for name in hosts + etcd if name not in side])

    def lose_a_layer(at: float) -> Injection:
        return one(Pick.HOLDERS, kill, 2, at=at, amount=random.randrange(4))

    episodes: Episodes = {
        "old-disk": (9, [some(kill, 1, disk="old")]),
        "empty-disk": (9, [some(kill, 1, disk="empty")]),
        "kill-host": (11, [worker(kill, 7)]),
        "kill-worker": (11, [worker(kill, process="worker")]),
        "kill-coordinator": (8, [coordinator(kill, process="coordinator")]),
        "freeze-worker": (11, [worker(freeze, 8, process="worker")]),
        "freeze-hosts": (11, [some(freeze, 8)]),
        "hiccups": (22, [worker(Kind.HICCUP, 0.7), worker(Kind.HICCUP, 2.5, at=6), worker(freeze, 7, at=12)]),
        "hang": (14, [one(Pick.OF_MANY, Kind.HANG, 10)]),
        "slow-hosts": (24, [worker(Kind.THROTTLE, 20, amount=0.5), some(Kind.BUSY, 20)]),
        "leave": (10, [worker(term, 6)]),
        "several-leave": (8, [some(term, 1)]),
        "flips": (16, [worker(Kind.BIT_FLIP), worker(Kind.BIT_FLIP, at=5, tensor="moment")]),
        "many-flips": (8, [some(Kind.BIT_FLIP, 0), coordinator(Kind.BIT_FLIP)]),
        "wrong-update": (8, [one(Pick.OF_MANY, Kind.WRONG_UPDATE)]),
        "wrong-update-of-two": (
            40,
            [
                Injection(term, 20, hosts[2 * config.stages :]),
                one(Pick.OF_TWO, Kind.WRONG_UPDATE, at=12),
            ],
        ),
        "coordinator-cut-from-hosts": (14, [coordinator(cut, 9, peers=hosts, direction="out")]),
        "coordinator-and-etcd-leader": (
            16,
            [
                coordinator(cut, 10, peers=everyone),
                Injection(cut, 10, etcd, Pick.ETCD_LEADER, peers=everyone),
            ],
        ),
        "partial-cut": (13, [worker(cut, 9, peers=random.sample(hosts, half), direction="out")]),
        "even-split": (28, [split(half, 1)]),
        "uneven-split": (28, [split(max(2, half // 2), 2)]),
        "split-of-two-pipelines": (  # Each side holds every layer, and the coordinator's side loses most of etcd.
            28,
            [one(Pick.HALF, cut, 18, peers=hosts + etcd[1:]), Injection(cut, 18, etcd[:1], peers=etcd[1:])],
        ),
        "two-freezes": (15, [worker(freeze, 11), coordinator(freeze, 8, at=random.uniform(1, 3))]),
        "cut-then-kill": (13, [worker(cut, 9, peers=everyone), coordinator(kill, 1, at=random.uniform(1, 3))]),
        "kill-relay": (11, [one(Pick.RELAY, kill, 7)]),
        "freeze-relay": (12, [one(Pick.RELAY, freeze, 8)]),
        "freeze-relays": (13, [one(Pick.RELAYS, freeze, 8)]),
        "kill-relay-and-coordinator": (14, [one(Pick.RELAY, kill, 7), coordinator(kill, 7)]),
        "cut-relay-and-coordinator": (14, [one(p, cut, 8, peers=everyone) for p in (Pick.RELAY, Pick.COORDINATOR)]),
        "lost-layer": (20, [lose_a_layer(0)]),
        "lost-layer-slow-store": (26, [Injection(Kind.THROTTLE, 18, store, amount=0.05), lose_a_layer(6)]),
        "too-few": (42, [some(kill, 14, len(hosts) - config.stages + 1)]),
        "kill-all": (35, [Injection(kill, 3, hosts)]),
        "gloo": (
            110,
            [
                Injection(term, 12, hosts, flags=["--exchange=torch-insecure"]),
                worker(freeze, 9, at=35),
                worker(cut, 9, at=47, peers=everyone, direction="in"),
                worker(Kind.BIT_FLIP, at=59),
                worker(kill, process="worker", at=65),
                coordinator(kill, process="coordinator", at=72),
                Injection(term, 12, hosts, at=80),
            ],
        ),
        "clocks": (
            22,
            [
                some(Kind.CLOCK, 18, amount=7200),
                coordinator(Kind.CLOCK, 18, amount=-86400),
                Injection(Kind.CLOCK, 18, etcd, amount=600),
                worker(freeze, 8, at=4),
            ],
        ),
        "full-store": (28, [Injection(Kind.FULL_DISK, 20, store), worker(kill, 1, at=8)]),
        "store-quota": (28, [Injection(Kind.QUOTA, 20, store), worker(kill, 7, at=6)]),
        "full-disks": (18, [some(Kind.FULL_DISK, 14, half), worker(kill, at=5, process="worker")]),
        "slow-store": (20, [Injection(Kind.THROTTLE, 16, store, amount=0.05), coordinator(kill, 1, at=5)]),
        "store-cut": (27, [some(Kind.STORE_CUT, 24, peers=store), coordinator(Kind.STORE_CUT, 24, peers=store)]),
        "lossy": (24, [Injection(Kind.LOSSY, 18, hosts, peers=everyone), worker(kill, 1, at=8)]),
        "lossy-freeze": (26, [Injection(Kind.LOSSY, 25, hosts, peers=everyone), worker(freeze, 9, at=10)]),
        "empty-etcd": (18, [Injection(kill, 10, etcd, disk="empty"), worker(freeze, 8, at=1)]),
        "old-etcd": (20, [Injection(kill, 7, etcd, disk="old"), coordinator(kill, 1, at=2)]),
        "spies": (8, [some(Kind.SNIFF, 4), worker(Kind.BROWSE, at=1)]),
        "junk": (18, [Injection(Kind.INTRUDE, 0, observer), Injection(Kind.JUNK, 12, observer, at=3)]),
        "forged-etcd": (18, [Injection(Kind.FORGE, 6, observer)]),
    }
    for kind in kill, term, freeze:
        episodes[f"{kind}-coordinator-host"] = 12, [coordinator(kind, 8 if kind == freeze else 1)]
    for way in "", "in", "out":
        episodes[f"cut{way}-coordinator"] = 13, [coordinator(cut, 8, peers=everyone, direction=way)]
        episodes[f"cut{way}-hosts"] = 12, [some(cut, 9, peers=everyone, direction=way)]
        episodes[f"cut{way}-relay"] = 12, [one(Pick.RELAY, cut, 8, peers=everyone, direction=way)]
    for number, kind in enumerate([kill, term] * 3):
        faults = [worker(freeze, 9), coordinator(kind, 1, at=random.uniform(1, 3))]
        episodes[f"freeze-then-{kind}-{number}"] = 13, faults
    return episodes


def single_host_episodes(config: Config, _: Random) -> Episodes:
    episodes: Episodes = {}
    for number in 1, 2:
        for kind in Kind.FULL_DISK, Kind.KILL, Kind.TERM, Kind.INTERRUPT:
            episodes[f"{kind}-{number}"] = 40, [Injection(kind, 20 if kind == Kind.FULL_DISK else 1, config.hosts)]
        for kind in Kind.KILL, Kind.FREEZE:
            for process in "worker", "coordinator":
                episodes[f"{kind}-{process}-{number}"] = 20, [Injection(kind, 8, config.hosts, process=process)]
    return episodes


def draw(config: Config) -> tuple[list[Injection], float]:
    """The faults of the chosen episodes in the seed's order, and the time at which the last episode ends."""
    random = Random(config.seed)
    default = single_host_episodes if len(config.hosts) == 1 else cluster_episodes
    episodes = list((pkgutil.resolve_name(config.episodes) if config.episodes else default)(config, random).items())
    random.shuffle(episodes)
    plan, t = [], config.begin
    for name, (seconds, faults) in episodes:
        if (name in config.only or not config.only) and not any(fault.kind in config.skip for fault in faults):
            numbered = enumerate(fault for fault in faults if fault.machines)
            plan += [replace(fault, at=t + fault.at, id=f"{name}/{number}") for number, fault in numbered]
            t += seconds
    return plan, t
