"""The trainers that can be compared, and one run of each with no faults."""

import json
import shlex
import sys
import tempfile
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from pathlib import Path

from goodput import Trial, run_unbroken
from machine import commit, log_file
from peers.commands import ENVIRONMENT, Peer, brief, commands
from settings import ROOT
from timing import Timing, Watched, timing, watch
from trees import source_tree


@dataclass(frozen=True)
class Variant:
    """Unbroken, from some source tree and with some flags."""

    name: str
    tree: Path = ROOT
    flags: tuple[str, ...] = ()
    variables: Mapping[str, str] = field(default_factory=dict)


Contender = Variant | Peer


def variant(text: str) -> Variant:
    """From "NAME=FLAGS" or "NAME=TREE FLAGS", where TREE is a folder or a git revision. Any KEY=VALUE is exported."""
    name, _, rest = text.partition("=")
    variables = dict(word.split("=", 1) for word in shlex.split(rest) if _is_variable(word))
    words = [word for word in shlex.split(rest) if not _is_variable(word)]
    tree = source_tree(words.pop(0)) if words and not words[0].startswith("-") else ROOT
    return Variant(name, tree, tuple(words), variables)


def _is_variable(word: str) -> bool:
    return "=" in word and word[0].isupper()


def describe(contender: Contender) -> str:
    if isinstance(contender, Variant):
        return " ".join([commit(contender.tree), *contender.flags, *map("=".join, contender.variables.items())])
    return "no stages" if contender.name == "torchft-flat" else contender.schedule


def time_once(contender: Contender, trial: Trial, layer_seconds: Sequence[float], ideal: float | None) -> Timing | None:
    """None if the run does not count."""
    if isinstance(contender, Variant):
        watched, sound = run_unbroken(trial, contender.tree, contender.flags, contender.variables)
    else:
        watched = _run_peer(contender, trial, layer_seconds)
        sound = any(event.get("step") == trial.last_step for event in watched.events)
    if watched.status or not sound:
        print(f"{contender.name} ({describe(contender)}) failed. The peers' logs are in build/logs.", flush=True)
        return None
    timed = timing(watched, trial.timed, ideal, trial.setting.workers, trial.slowdown)
    if timed.trained < trial.setting.workers:
        print(f"Warning: only {timed.trained} of {contender.name}'s {trial.setting.workers} workers trained.")
    return timed


def _run_peer(peer: Peer, trial: Trial, layer_seconds: Sequence[float]) -> Watched:
    setting, name = trial.setting.having(f"steps={trial.last_step}"), f"{peer.name}-{peer.schedule}"
    environment = ENVIRONMENT | {"GLOO_SOCKET_IFNAME": "lo", "MASTER_ADDR": "127.0.0.1"}
    with tempfile.TemporaryDirectory(prefix="unbroken-bench-") as directory, log_file(f"{name}.log") as errors:
        lines = commands(peer, brief(peer, setting, layer_seconds, directory), setting.workers, "127.0.0.1", False)
        words = [sys.executable, "-m", "peers.together", json.dumps(lines.services + lines.hosts)]
        watched = watch(words, trial.cores, environment, trial.slowdown, trial.pinned, errors)
    with log_file(f"{name}.jsonl") as log:
        log.writelines(f"{json.dumps(event)}\n" for event in watched.events)
    return watched
