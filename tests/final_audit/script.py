"""The seeded faults. Every machine draws the same list, and does to itself those that name it."""

from dataclasses import dataclass, replace
from random import Random

from .setting import Setting

BEGIN = 125.0  # Before this, the operator cuts the power: see promises.md.


@dataclass(frozen=True)
class Fault:
    kind: str  # kill, term, freeze, cut, lossy, slow, full or clock
    seconds: float
    names: tuple[str, ...]
    at: float = 0.0
    only: str = ""  # Of the names, the "coordinator", the first mere "worker", etcd's "leader", or a "stage".
    process: str = ""  # Only the "coordinator" or a "worker", not all of the machine's processes.
    peers: tuple[str, ...] = ()
    how: str = ""  # A cut's direction, a jump's seconds, a stage's number, or the disk that a killed machine gets.


def cluster(setting: Setting, random: Random) -> list[tuple[float, list[Fault]]]:
    """Episodes: how long each takes, and its faults."""
    hosts, etcd, store = setting.hosts, setting.etcd, (setting.store,)
    everyone = hosts + etcd + store

    def some(kind: str, seconds: float, count: int = 3, **more: object) -> Fault:
        return Fault(kind, seconds, tuple(random.sample(hosts, count)), **more)

    def worker(kind: str, seconds: float, **more: object) -> Fault:
        return some(kind, seconds, len(hosts), only="worker", **more)

    def chief(kind: str, seconds: float, **more: object) -> Fault:
        return Fault(kind, seconds, hosts, only="coordinator", **more)

    def split(count: int, members: int) -> Fault:
        side = (*random.sample(hosts, count), *etcd[:members])
        return Fault("cut", 13, side, peers=tuple(name for name in hosts + etcd if name not in side))

    def stage(at: float) -> Fault:
        return Fault("kill", 2, hosts, at, only="stage", how=str(random.randrange(4)))

    half, ways = len(hosts) // 2, ("", "in", "out")
    return [
        *[(9, [some("kill", 1, how=disk)]) for disk in ("old", "empty")],
        *[(11, [worker(kind, 8, process="worker")]) for kind in ("kill", "freeze")],
        (11, [some("freeze", 8)]),
        (12, [worker("freeze", 1.5), worker("freeze", 7, at=4)]),
        (8, [some("term", 1)]),
        (8, [chief("kill", 1, process="coordinator")]),
        *[(12, [chief(kind, 8 if kind == "freeze" else 1)]) for kind in ("kill", "term", "freeze")],
        *[(13, [chief("cut", 8, peers=everyone, how=way)]) for way in ways],
        (14, [chief("cut", 9, peers=hosts)]),
        (16, [chief("cut", 10, peers=everyone), Fault("cut", 10, etcd, only="leader", peers=everyone)]),
        *[(11, [some("cut", 8, 2, peers=everyone, how=way)]) for way in ways[1:]],
        (13, [worker("cut", 9, peers=tuple(random.sample(hosts, half)), how="out")]),
        (23, [split(half, 1)]),
        (23, [split(half // 2, 2)]),
        *[(13, [worker("freeze", 9), chief(kind, 1, at=random.uniform(1, 3))]) for kind in ("kill", "term") * 3],
        (15, [worker("freeze", 11), chief("freeze", 8, at=random.uniform(1, 3))]),
        (13, [worker("cut", 9, peers=everyone), chief("kill", 1, at=random.uniform(1, 3))]),
        (20, [stage(0)]),
        (26, [Fault("slow", 18, store), stage(6)]),
        (42, [some("kill", 14, len(hosts) - 3)]),
        (38, [Fault("term", 6, hosts)]),
        (22, [some("clock", 18, how="3600"), chief("clock", 18, how="-7200"), Fault("clock", 18, etcd, how="600")]),
        (28, [Fault("full", 20, store), worker("kill", 1, at=8)]),
        (16, [some("full", 14, half), worker("kill", 1, at=5, process="worker")]),
        (20, [Fault("slow", 16, store), chief("kill", 1, at=5)]),
        (23, [some("cut", 20, peers=store), chief("cut", 20, peers=store)]),
        (24, [Fault("lossy", 18, hosts, peers=everyone), worker("kill", 1, at=8)]),
        (18, [Fault("kill", 10, etcd, how="empty"), worker("freeze", 8, at=1)]),
        (20, [Fault("kill", 7, etcd, how="old"), chief("kill", 1, at=2)]),
    ]


def alone(setting: Setting) -> list[tuple[float, list[Fault]]]:
    me = (setting.name,)
    whole = [(40, [Fault(kind, 20 if kind == "full" else 1, me)]) for kind in ("full", "kill", "term")]
    single = [(20, [Fault(k, 8, me, process=p)]) for k in ("kill", "freeze") for p in ("worker", "coordinator")]
    return (whole + single) * 2


def draw(setting: Setting) -> tuple[list[Fault], float]:
    """The faults in order, and when the last episode ends."""
    random = Random(setting.seed)
    episodes = alone(setting) if setting.role == "alone" else cluster(setting, random)
    random.shuffle(episodes)
    faults, now = [], BEGIN
    for seconds, episode in episodes[: setting.episodes]:
        faults += [replace(fault, at=now + fault.at) for fault in episode]
        now += seconds
    return faults, now
