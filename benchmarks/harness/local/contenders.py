"""The contenders (variants of Unbroken, and the peers), and one timed run of each without faults."""

import json
import shlex
import sys
import tempfile
from argparse import Namespace
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from pathlib import Path

from msgspec.structs import replace

from harness.machine import UNBROKEN, commit, log_file, started
from harness.settings import DEADLINE, ROOT, Setting
from harness.timing import RunLog, Slowdown, Timing, run_trainer, timing
from harness.trees import source_tree
from peers.commands import ENVIRONMENT, Peer, commands, peer_config

_COOL_DOWN = 2
"""Steps at the end that are not timed. What a run does once, such as its last spot checks, would skew a short run."""
_CALM_TIMEOUT = 60.0
"""Seconds, for the peers in a run without faults. With 5, torchft's 30 replicas may never finish connecting."""


@dataclass(frozen=True)
class Trial:
    """The conditions that every contender in a comparison gets."""

    setting: Setting
    cores: Sequence[int]
    warm_up: int
    steps: int
    """How many steps are timed, after the warm-up."""
    slowdown: Slowdown | None
    pinned: bool

    @property
    def timed(self) -> range:
        return range(self.warm_up + 1, self.warm_up + self.steps + 1)

    @property
    def last_step(self) -> int:
        return self.timed[-1] + _COOL_DOWN


@dataclass(frozen=True)
class Variant:
    """Unbroken from one source tree, with extra flags and environment variables."""

    name: str
    tree: Path = ROOT
    flags: tuple[str, ...] = ()
    variables: Mapping[str, str] = field(default_factory=dict)


Contender = Variant | Peer


def parse_variant(text: str) -> Variant:
    """Parses "NAME=[TREE] FLAGS". TREE is a folder or a git revision, and any KEY=VALUE goes into the environment."""
    name, _, rest = text.partition("=")
    variables = dict(word.split("=", 1) for word in shlex.split(rest) if _is_variable(word))
    argv = [word for word in shlex.split(rest) if not _is_variable(word)]
    tree = source_tree(argv.pop(0) if argv and not argv[0].startswith("-") else str(ROOT))
    return Variant(name, tree, tuple(argv), variables)


def _is_variable(word: str) -> bool:
    return "=" in word and word[0].isupper()


def chosen_contenders(flags: Namespace, schedule: str, timeout: float = DEADLINE) -> list[Contender]:
    """The contenders that local.py's flags name. `schedule` and `timeout` are as in `Peer`."""
    variants = [] if flags.no_unbroken else flags.unbroken or [Variant("unbroken")]
    return [*variants, *(Peer(name, schedule, timeout) for name in flags.peers)]


def describe(contender: Contender) -> str:
    if isinstance(contender, Variant):
        return " ".join([commit(contender.tree), *contender.flags, *map("=".join, contender.variables.items())])
    return "no stages" if contender.name == "torchft-flat" else contender.schedule


def time_once(contender: Contender, trial: Trial, layer_seconds: Sequence[float], ideal: float | None) -> Timing | None:
    """Runs a contender once without faults. Returns None if the run failed, and so does not count."""
    if isinstance(contender, Variant):
        with tempfile.TemporaryDirectory(prefix="unbroken-bench-") as directory:
            run_log, valid = run_unbroken(contender, trial, directory)
    else:
        run_log = _run_peer(contender, trial, layer_seconds)
        valid = any(event.get("step") == trial.last_step for event in run_log.events)
    if run_log.status or not valid:
        print(f"{contender.name} ({describe(contender)}) failed. The peers' logs are in build/logs.", flush=True)
        return None
    timed = timing(run_log, trial.timed, ideal, trial.setting.workers, trial.slowdown)
    if timed.trained < trial.setting.workers:
        print(f"Warning: only {timed.trained} of {contender.name}'s {trial.setting.workers} workers trained.")
    return timed


def run_unbroken(variant: Variant, trial: Trial, directory: str, *flags: str) -> tuple[RunLog, bool]:
    """Returns the run's log, and whether the run passed `unbroken verify`."""
    setting = trial.setting.with_arguments(f"steps={trial.last_step}")
    environment = {"PYTHONPATH": str(variant.tree / "src"), **variant.variables}
    argv = [*UNBROKEN, "run", *setting.job_args(), "--dir", directory, "--workers", str(setting.workers)]
    argv += [*setting.flags(), "--json", *flags, *variant.flags]
    run_log = run_trainer(argv, trial.cores, environment, trial.slowdown, trial.pinned)
    with started([*UNBROKEN, "verify", directory], trial.cores, environment) as verify:
        findings, _ = verify.communicate()
    if verify.returncode:
        print(findings, file=sys.stderr)
    return run_log, verify.returncode == 0


def _run_peer(peer: Peer, trial: Trial, layer_seconds: Sequence[float]) -> RunLog:
    setting, name = trial.setting.with_arguments(f"steps={trial.last_step}"), f"{peer.name}-{peer.schedule}"
    environment = ENVIRONMENT | {"GLOO_SOCKET_IFNAME": "lo", "MASTER_ADDR": "127.0.0.1"}
    with tempfile.TemporaryDirectory(prefix="unbroken-bench-") as directory, log_file(f"{name}.log") as errors:
        config = replace(peer_config(peer, setting, layer_seconds, directory), deadline=_CALM_TIMEOUT)
        lines = commands(peer, config, setting.workers, "127.0.0.1", separate_hosts=False)
        argv = [sys.executable, "-m", "peers.launcher", json.dumps(lines.services + lines.hosts)]
        run_log = run_trainer(argv, trial.cores, environment, trial.slowdown, trial.pinned, errors)
    with log_file(f"{name}.jsonl") as log:
        log.writelines(f"{json.dumps(event)}\n" for event in run_log.events)
    return run_log
