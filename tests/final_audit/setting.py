"""What a machine is told through its environment, and the tape on which it writes what it sees."""

import json
import os
import sys
import time
from dataclasses import dataclass
from pathlib import Path

JOB = str(Path(__file__).with_name("job.py"))
UNBROKEN = (sys.executable, "-m", "unbroken")
DEADLINE, STOP_TIMEOUT = 5.0, 20.0


@dataclass(frozen=True)
class Setting:
    name: str
    hosts: tuple[str, ...]
    etcd: tuple[str, ...]
    store: str
    seed: int
    episodes: int  # A rehearsal plays only so many.
    steps: int
    flags: tuple[str, ...]
    out: Path
    disk: Path
    origin: float  # The common start, on this machine's monotonic clock, which no jump of the date moves.

    @property
    def role(self) -> str:
        groups = {"host": self.hosts, "etcd": self.etcd, "store": (self.store,)}
        return next((role for role, names in groups.items() if self.name in names), "alone")

    @property
    def directory(self) -> str:
        return str(self.disk / "own/run") if self.role == "alone" else "s3://runs/audit"

    def train(self, *more: str) -> list[str]:
        """The line that trains. Later flags win."""
        members = ",".join(f"{member}:2379" for member in self.etcd)
        own = f"join --etcd {members} --workers 1 --stages 4 --max-stages 4 --ports 9000-9050"
        own = "run --workers 3 --stages 2" if self.role == "alone" else own
        shared = f"--dir {self.directory} --set steps={self.steps} --save-every 5 --stop-timeout {STOP_TIMEOUT} --json"
        return [*own.split(), JOB, *shared.split(), *self.flags, *more]

    def now(self) -> float:
        return time.monotonic() - self.origin

    def wait(self, until: float) -> None:
        time.sleep(max(0.0, until - self.now()))

    def write(self, kind: str, **fields: object) -> None:
        with open(self.out / "tape", "a") as tape:
            tape.write(json.dumps({"kind": kind, "t": round(self.now(), 2), **fields}) + "\n")


def from_environment() -> Setting:
    def get(name: str, default: str = "") -> str:
        return os.environ.get(f"AUDIT_{name}", default)

    return Setting(
        name=get("NAME"),
        hosts=tuple(get("HOSTS").split()),
        etcd=tuple(get("ETCD").split()),
        store=get("STORE"),
        seed=int(get("SEED")),
        episodes=int(get("EPISODES", "99")),
        steps=int(get("STEPS", "1500")),
        flags=tuple(get("FLAGS").split()),
        out=Path(get("OUT")),
        disk=Path(get("DISK")),
        origin=time.monotonic() + float(get("START")) - time.time(),
    )
