"""What the command line says about a run, as every process of a host is told it."""

from typing import Literal

import msgspec

from unbroken.exact.arithmetic import JobFile
from unbroken.plan.wishes import Wishes

Transport = Literal["zeromq", "torch", "torch-grid"]
KEPT = 3
"""The fewest saves that are kept."""
DOUBT_STEPS = 100
"""A spot check that fails puts so many steps in doubt. One of the checkpoints that are kept is from before them."""
FAN_IN = 64
"""Connections for each relay. Every host and every worker has one."""


class Cadence(msgspec.Struct, frozen=True):
    """`--save-every`. One of the two is set."""

    steps: int | None = None
    seconds: float | None = None


class Settings(msgspec.Struct, frozen=True):
    job: JobFile
    directory: str
    workers: int
    wishes: Wishes
    memory: int
    """Of each worker."""
    deadline: float
    cadence: Cadence
    exchange: Transport
    from_save: int | None = None
    max_restarts: int | None = None
    etcd: str = ""
    """Empty for `run`, until it has started its own."""
    bind: str = ""
    advertise: str = ""
    """Empty until the host has found an address."""
    ports: tuple[int, int] | None = None
    stop_timeout: float = 60.0
    trace: tuple[int, ...] = ()
    repair: bool = True
    """Whether workers keep what it takes to repair a step after a fault, memory allowing."""
    folder: str = ""
    """Private to this host's processes, for the sockets between its own workers."""
    keep_saves: int = KEPT
    fan_in: int = FAN_IN
    call_timeout: float | None = None
    """Seconds. None for the deadline, or more where the measured times need it."""


class Membership(msgspec.Struct, frozen=True):
    """What lets a process take part in a run. It travels only over a host's private sockets."""

    run: str
    token: str

    def __repr__(self) -> str:
        return f"Membership(run={self.run!r})"
