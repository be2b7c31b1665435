"""One host's part in training a model that no host can hold. Start it on every host, each with its own --index.

python benchmarks/oversize.py oversize --index 3 --hosts 24 --etcd store:2379 --dir s3://runs/large --out logs

The run trains, loses host 0, takes the last host but one in its place, saves, is killed everywhere, and resumes on
another layout. The last host trains nothing. It verifies and exports the run, and prints the figures as JSON.
"""

import json
import os
import signal
import subprocess
import sys
import tempfile
import threading
import time
from argparse import ArgumentParser, Namespace
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from typing import Any

import psutil
from machine import UNBROKEN, commit, family, peak_memory, processor
from oversize_report import OVERLAP, figures
from rack_host import Join
from settings import add_setting_flags, chosen_setting

from unbroken.saves.catalogue import saved_steps
from unbroken.saves.store import StoreError, open_store
from unbroken.wire.etcd import Etcd, EtcdAway

_PATIENCE = 1200.0
"""Seconds for which a host waits for any one thing."""
_FLUSH_SECONDS = 6.0
"""Within which workers write their traces."""
_TRACED = ",".join(map(str, range(1, 200)))


class Gauge:
    """The memory of this host's processes, in MiB."""

    def __init__(self) -> None:
        self.worker = self.host = 0
        threading.Thread(target=self._watch, daemon=True).start()

    def _watch(self) -> None:
        while True:
            with suppress(psutil.Error, ValueError):
                members = family(os.getpid())[1:]
                # The kernel keeps each process's peak, so that of the largest cannot fall between two looks.
                largest = max(members, key=lambda member: peak_memory(member.pid))
                peak = peak_memory(largest.pid)
                rest = sum(member.memory_full_info().pss for member in members if member is not largest)
                self.worker = max(self.worker, peak >> 20 if largest.name() == "ub-worker" else 0)
                self.host = max(self.host, (peak + rest) >> 20)
            time.sleep(0.5)


class Host:
    def __init__(self, flags: Namespace) -> None:
        self._flags, self._setting, self._etcd = flags, chosen_setting(flags), Etcd(flags.etcd)
        self._workers = flags.hosts - 2
        self._gauge = Gauge()
        self._calm: dict[str, Any] = {}
        flags.out.mkdir(parents=True, exist_ok=True)
        self._errors = (flags.out / f"errors-{flags.index}.txt").open("a")

    def train(self) -> None:
        index = self._flags.index
        first = self._join(10**6, self._setting.stages)
        try:
            if index == self._workers:
                self._replace(first)
            else:
                self._begin(first)
            saved = int(self._wait(lambda: self._read("saved"))) if index else 0
        finally:
            first.kill()
        if index:
            self._resume(saved)
        peaks = {"worker": self._gauge.worker, "host": self._gauge.host}
        self._note(f"hosts/{index}", {"index": index, "processor": processor(), **peaks, **self._calm})

    def _begin(self, join: Join) -> None:
        join.start()
        self._wait(lambda: join.layout and len(join.layout["workers"]) == self._workers, join)
        gathered = join.step
        self._wait(lambda: join.step >= gathered + 3, join)
        own = [worker for worker in (join.layout or {})["workers"] if join.owns(worker)]
        self._calm = {"calm_layers": own[0]["layers"], "calm_worker": self._gauge.worker} if own else {}
        if self._flags.index == 0:
            time.sleep(1)  # Into the step.
            join.kill()
            self._note("lost", time.time())

    def _replace(self, join: Join) -> None:
        """Ends the first half too, once it has trained, and the run is some steps past a save."""
        self._wait(lambda: self._read("lost"))
        self._note("replaced", time.time())
        join.start()
        self._wait(lambda: join.layout and any(map(join.owns, join.layout["workers"])), join)
        joined, store = join.step, open_store(self._flags.dir)
        self._wait(lambda: join.step > joined + 1 and any(join.step >= s + OVERLAP for s in saved_steps(store)[-1:]))
        time.sleep(_FLUSH_SECONDS)
        self._note("saved", saved_steps(store)[-1])

    def _resume(self, saved: int) -> None:
        time.sleep(2)  # Until all have been killed.
        self._note("resumed", time.time())
        join = self._join(saved + OVERLAP, self._setting.stages + 1)
        try:
            join.start()
            self._wait(lambda: not join.running)
        finally:
            join.kill()

    def record(self) -> dict[str, Any]:
        flags, setting = self._flags, self._setting
        pool = ["--workers", str(self._workers), "--hosts", str(self._workers), "--json"]
        plan = self._ask("plan", *setting.job_words(), *self._shape(setting.stages), *pool)
        self._wait(lambda: self._read("saved"))
        self._wait(lambda: len(self._etcd.under(self._key("hosts/"))) > self._workers)
        hosts = [json.loads(entry.value) for entry in self._etcd.under(self._key("hosts/"))]
        with tempfile.TemporaryDirectory(dir=flags.out if flags.export is None else flags.export) as folder:
            with ThreadPoolExecutor() as both:
                verify, export = both.map(
                    lambda w: self._ask(*w), [("verify", flags.dir), ("export", flags.dir, folder)]
                )
            export["mib"] = sum(file.stat().st_size for file in Path(folder).iterdir()) >> 20
        (flags.out / "history.jsonl").write_text(self._ask("history", flags.dir)["output"])
        moments = {name: self._read(name) for name in ("lost", "replaced", "resumed")}
        found = figures(flags.dir, json.loads(plan["output"]), hosts, moments)
        return {"commit": commit(), "set": setting.arguments, **found, "verify": verify, "export": export}

    def _ask(self, *words: str) -> dict[str, Any]:
        start = time.monotonic()
        command = subprocess.Popen([*UNBROKEN, *words], stdout=subprocess.PIPE, text=True)
        output = command.stdout.read()
        _, status, used = os.wait4(command.pid, 0)
        seconds = round(time.monotonic() - start, 1)
        return {"ok": status == 0, "seconds": seconds, "peak_mib": used.ru_maxrss >> 10, "output": output}

    def _join(self, steps: int, stages: int) -> Join:
        place = ["--dir", self._flags.dir, "--etcd", self._flags.etcd, "--json", "--trace", _TRACED]
        words = [*self._setting.having(f"steps={steps}").job_words(), *place, *self._shape(stages)]
        return Join([*UNBROKEN, "join", *words], os.environ, self._errors)

    def _shape(self, stages: int) -> list[str]:
        return [*self._setting.flags(), "--stages", str(stages), "--max-stages", str(stages), *self._flags.flag]

    def _wait(self, ask: Callable[[], Any], needed: Join | None = None) -> Any:
        end = time.monotonic() + _PATIENCE
        while time.monotonic() < end and (needed is None or needed.running):
            with suppress(EtcdAway, StoreError):
                if answer := ask():
                    return answer
            time.sleep(0.3)
        sys.exit(f"Host {self._flags.index} gives up. See {self._errors.name}, and `unbroken status`.")

    def _note(self, what: str, value: object) -> None:
        self._wait(lambda: [self._etcd.swap(self._key(what), 0, json.dumps(value).encode())])

    def _read(self, what: str) -> Any:
        entry = self._etcd.get(self._key(what))
        return entry and json.loads(entry.value)

    def _key(self, what: str) -> str:
        return f"/oversize/{self._flags.dir}/{what}"


def main() -> None:
    parser = ArgumentParser(description=__doc__.splitlines()[0])
    add_setting_flags(parser)
    add = parser.add_argument
    add("--index", type=int, required=True, help="this host's place, from 0")
    add("--hosts", type=int, required=True, help="how many there are, with the spare one and the one that records")
    add("--etcd", required=True, metavar="A:PORT")
    add("--dir", required=True, help="a new one for each run")
    add("--out", type=Path, required=True, help="a folder for this host's logs")
    add("--export", type=Path, help="a folder with room for the weights, which are removed again (default: --out)")
    add("--flag", action="append", default=[], metavar="=--NAME=VALUE", help="of `unbroken join` and `unbroken plan`")
    flags = parser.parse_args()
    signal.signal(signal.SIGTERM, lambda number, _: sys.exit(128 + number))
    if flags.index < flags.hosts - 1:
        Host(flags).train()
    else:
        print(json.dumps(Host(flags).record()))


if __name__ == "__main__":
    main()
