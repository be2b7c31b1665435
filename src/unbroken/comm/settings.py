"""A run's command-line settings, in the form that every process of a host receives."""

from typing import Literal

import msgspec

from unbroken.numerics.job_file import JobFile
from unbroken.plan.layout import LayoutConfig

LOAD_TIMEOUT = 3600.0
BackendName = Literal["zeromq", "torch", "torch-insecure"]
Checks = Literal["sampled", "all"]
KEPT, FEWEST_KEPT = 4, 3
"""How many checkpoints a run keeps by default, and at least. See checkpoint/retention.py."""
DOUBT_STEPS = 100
"""After a failed spot check, this many steps may be wrong. One of the kept checkpoints is from before them."""
CHECK_LAG, CHECK_PERIOD = 16, 32
"""Steps by which training may run ahead of a spot check on the same host, and of one on another host."""
CHECK_SECONDS = 20.0
"""How long a run waits for the answer to a spot check. After that it goes on, and the check is late."""
FAN_IN = 64
"""Connections for each relay. Every host and every worker has one."""


class Cadence(msgspec.Struct, frozen=True):
    """`--save-every`. One of the two is set."""

    steps: int | None = None
    seconds: float | None = None


Choices = tuple[tuple[str, str], ...]
"""The items `KEY=CHOICE` of a flag. The key is empty for a `CHOICE` by itself, which is for all the rest."""


class InitFrom(msgspec.Struct, frozen=True):
    """`--init-from`, and the flags that go with it."""

    directory: str
    step: int | None = None
    """None for the newest checkpoint."""
    changed_layers: bool = False
    skip_examples: int = 0
    weights_only: bool = False
    buffers: Choices = ()
    sources: Choices = ()

    @property
    def choices(self) -> str:
        """`--buffers` and `--sources`, as on a command line."""
        flags = {"--buffers": self.buffers, "--sources": self.sources}
        texts = {flag: ",".join("=".join(filter(None, item)) for item in items) for flag, items in flags.items()}
        return " ".join(f"{flag} {text}" for flag, text in texts.items() if text)

    def __str__(self) -> str:
        return self.directory if self.step is None else f"{self.directory}@{self.step}"


class Settings(msgspec.Struct, frozen=True):
    job: JobFile
    directory: str
    workers: int
    layout_config: LayoutConfig
    memory: int
    """Bytes that each worker may use, of its GPU if it has one."""
    deadline: float
    cadence: Cadence
    exchange: BackendName
    init_from: InitFrom | None = None
    from_save: int | None = None
    timeline: int | None = None
    """The number of the timeline that `from_save` is to begin."""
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
    """Whether workers keep what is needed to repair an interrupted step, if they have the memory."""
    checks: Checks = "sampled"
    folder: str = ""
    """A folder that is private to this host's processes, for their Unix sockets."""
    keep_saves: int | None = None
    keep_every: int | None = None
    fan_in: int = FAN_IN
    call_timeout: float | None = None
    """Seconds. None for the deadline, or more where the measured times need it."""
    retract: bool = False
    """Whether `from_save` also discards the results of all later steps, which then need not be reproduced."""
    retracts_to: int | None = None
    """With `retract`, the step that `from_save` names until it has been obeyed."""
    accept_doubt: bool = False
    """Whether `from_save` may be a checkpoint that a spot check has put in doubt."""
    forget_run: str | None = None
    """The id of a run that was deleted from the directory on purpose. It names one run, so it is safe to leave on."""
    gpus: int = 0
    """How many this host's processes take turns on."""
    host_memory: int = 0
    """With GPUs, the bytes of the host's memory that each worker may use. To the worker, those that are spare."""
    machine: str = ""
    """Empty if the host name is the machine's name."""
    load_timeout: float = LOAD_TIMEOUT
    """Seconds for which the first load of the job may be idle."""
    rack: str = ""
    site: str = ""


class Credentials(msgspec.Struct, frozen=True):
    """The run's id and secret token. They travel only over a host's private sockets."""

    run: str
    token: str
    launch: str = ""
    """The id of the launch that this host is part of (agent/joining/launching.py)."""

    def __repr__(self) -> str:
        return f"Credentials(run={self.run!r})"
