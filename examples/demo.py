"""`make demo`: trains the GPT while its workers die, freeze and join, and then compares it with an undisturbed run.

It uses only the `unbroken` command, its JSON events, and signals.
"""

import json
import os
import secrets
import signal
import subprocess
import sys
import tempfile
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Any

from rich.console import Console
from rich.table import Table

Event = dict[str, Any]

UNBROKEN = [sys.executable, "-m", "unbroken"]
SIZES = {"blocks": 4, "width": 64, "sequence": 64, "batch": 24, "dropout": 0.1, "rate": 0.003}
GPT = [str(Path(__file__).with_name("gpt.py")), *(f"--set={name}={value}" for name, value in SIZES.items())]
# `steps` is huge, so that the run lasts until the demo stops it, however fast the machine is.
HOST = ["--set=steps=100000", "--stages=2", "--max-stages=2", "--deadline=2", "--save-every=20", "--max-restarts=0"]
STEPS_BETWEEN = 15


class Watcher:
    """Reads a run's events and prints what happens."""

    def __init__(self, process: "subprocess.Popen[str]", console: Console) -> None:
        assert process.stdout is not None
        self.events: Iterator[Event] = map(json.loads, process.stdout)
        self.steps: dict[int, Event] = {}
        self.workers: list[Event] = []
        self.notes: dict[int, str] = {}
        """For the first step after each fault or join: what had happened."""
        self._console, self._latest = console, ""

    def until(self, kind: str, where: Callable[[Event], bool] = lambda _: True) -> Event:
        for event in self.events:
            self.take(event)
            if event["event"] == kind and where(event):
                return event
        raise SystemExit("The run ended too soon.")

    def train_on(self, workers: int) -> None:
        self.until("layout", lambda layout: len(layout["workers"]) == workers)
        self.notes[len(self.steps) + 1] = self._latest
        goal = len(self.steps) + STEPS_BETWEEN
        self.until("step", lambda step: step["step"] >= goal)

    def announce(self, what: str, how: str) -> None:
        self._latest = what
        self._console.print(f"\n{what}: {how}", style="bold yellow")

    def spare_worker(self) -> int:
        """The process id of a worker that has a peer replica, so that losing it needs no checkpoint."""
        stage, _ = Counter(worker["stage"] for worker in self.workers).most_common(1)[0]
        return next(int(worker["pid"]) for worker in self.workers if worker["stage"] == stage)

    def take(self, event: Event) -> None:
        if event["event"] == "step":
            self.steps[event["step"]] = event
            if event["step"] % 10 == 0:
                self._console.print(f"  step {event['step']:<4} loss {event['loss']:.4f}", style="dim")
        elif event["event"] == "layout":
            self.workers = event["workers"]
            replicas = Counter(tuple(worker["layers"]) for worker in self.workers)
            stages = [f"[layers {' '.join(map(str, layers))}] x {count}" for layers, count in sorted(replicas.items())]
            self._console.print(f"  {len(self.workers)} workers: {' -> '.join(stages)}", style="cyan")
        elif event["event"] == "evicted":
            self._console.print(f"  evicted a worker: {event['reason']}", style="red")


@contextmanager
def started(*words: str, token: str = "") -> Iterator["subprocess.Popen[str]"]:
    environment = os.environ | {"UNBROKEN_TOKEN": token}
    output = subprocess.DEVNULL if words[0] == "join" else subprocess.PIPE
    with subprocess.Popen([*UNBROKEN, *words, "--json"], stdout=output, text=True, env=environment) as process:
        try:
            yield process
        finally:
            process.kill()


def train_through_faults(directory: str, console: Console) -> Watcher:
    token, words = secrets.token_hex(16), [*GPT, *HOST, f"--dir={directory}"]
    with ExitStack() as stack:
        console.print("Training a small GPT on 4 workers: 2 pipeline stages, each with 2 replicas", style="bold")
        run = stack.enter_context(started("run", *words, "--workers=4", token=token))
        watcher = Watcher(run, console)
        etcd = watcher.until("started")["etcd"]
        watcher.train_on(workers=4)

        watcher.announce("Kill a worker", f"kill -KILL {(killed := watcher.spare_worker())}")
        os.kill(killed, signal.SIGKILL)
        watcher.train_on(workers=3)

        watcher.announce("Freeze another", f"kill -STOP {(frozen := watcher.spare_worker())}")
        os.kill(frozen, signal.SIGSTOP)
        watcher.train_on(workers=2)

        watcher.announce("Add a new one", f"unbroken join gpt.py --etcd {etcd} ...")
        newcomer = stack.enter_context(started("join", *words, f"--etcd={etcd}", token=token))
        watcher.train_on(workers=3)

        watcher.announce("Wake the frozen one", f"kill -CONT {frozen}")
        os.kill(frozen, signal.SIGCONT)
        watcher.train_on(workers=4)

        for host in (run, newcomer):
            host.terminate()
        watcher.steps |= {event["step"]: event for event in watcher.events if event["event"] == "step"}
        newcomer.wait()
        run.wait()
    return watcher


def train_undisturbed(directory: str, steps: int, console: Console) -> dict[int, Event]:
    console.print(f"\nTraining the same {steps} steps in one process, with no faults", style="bold")
    with started("reference", *GPT, f"--set=steps={steps}", f"--dir={directory}") as process:
        return {event["step"]: event for event in Watcher(process, console).events if event["event"] == "step"}


def compare(faulty: Watcher, reference: dict[int, Event], console: Console) -> bool:
    same = {n for n, step in reference.items() if all(faulty.steps[n][key] == step[key] for key in ("loss", "hash"))}
    table = Table("step", "", "loss, with faults", "loss, undisturbed", "all weights", box=None)
    for number in sorted({1, len(reference), *faulty.notes}):
        losses = [repr(steps[number]["loss"]) for steps in (faulty.steps, reference)]
        table.add_row(str(number), faulty.notes.get(number), *losses, "identical" if number in same else "DIFFERENT")
    console.print("", table, "")
    exact = len(same) == len(faulty.steps)
    summary = f"{len(same)} of {len(faulty.steps)} steps have the same loss and weights, bit for bit."
    console.print(summary, style="bold green" if exact else "bold red")
    return exact


def main() -> int:
    console = Console(markup=False, highlight=False)
    with tempfile.TemporaryDirectory(prefix="unbroken-demo-") as scratch:
        faulty = train_through_faults(f"{scratch}/run", console)
        reference = train_undisturbed(f"{scratch}/reference", len(faulty.steps), console)
    return 0 if compare(faulty, reference, console) else 1


if __name__ == "__main__":
    sys.exit(main())
