"""The settings of an audit. Every machine gets the same ones, and each field is a flag of `record`."""

from dataclasses import dataclass, field
from pathlib import Path


@dataclass(frozen=True)
class Config:
    start: float  # The common start, in Unix seconds.
    hosts: list[str]  # Host names of the machines that train. A single one uses `unbroken run` on its own disk.
    etcd: list[str] = field(default_factory=list)  # The machines that run etcd.
    store: str = ""  # The machine that runs SeaweedFS as the S3 store, if any.
    observer: str = ""  # The machine that reads the store, attacks, and runs the reference. Default: the store's.
    dir: str = "s3://runs/audit"  # The cluster's --dir.
    job: str = str(Path(__file__).parents[1] / "jobs/tagger.py")
    seed: int = 1  # For the job and for the plan of faults.
    steps: int = 1500  # A multiple of the job's eval_every.
    stages: int = 4
    deadline: float = 5
    stop_timeout: float = 20
    ports: list[int] = field(default_factory=lambda: [9000, 9015])  # The lowest and the highest.
    flags: list[str] = field(default_factory=list)  # More flags for `join` and `run`, such as --flags=--fan-in=10.
    job_flags: list[str] = field(default_factory=list)  # Flags that `reference` needs too.
    episodes: str = ""  # MODULE:FUNCTION that returns the episodes of faults. Default: see plan.py.
    only: list[str] = field(default_factory=list)  # Play only the episodes with these names.
    skip: list[str] = field(default_factory=list)  # Leave out the episodes with these kinds of fault.
    begin: float = 125  # Seconds before the first episode, which leave time for faults from outside.
    burn: float = 0  # Processor seconds that each layer call wastes.
    # The load provokes false evictions; how many more bugs it finds was not measured. It is off because the limits on
    # time assume a core for each host. Turn it on for a cluster of real machines (journal/final-audit.md).
    busy_loop: bool = False  # Run a busy loop on each host throughout.
    # A control: without fsync, two losses of power in two failed the audit (journal/audit.md). It is off because it
    # breaks a promise on purpose. Turn it on once for each new way of cutting the power.
    no_fsync: bool = False  # Disable fsync, to show that a loss of power then fails the audit.
