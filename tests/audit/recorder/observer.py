"""What a client sees of a run: the store, read without Unbroken's help, and the commands that read a run."""

import hashlib
import itertools
import json
import shutil
import socket
import subprocess
import threading
import time
import zlib
from collections import defaultdict
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any
from urllib.request import urlopen

from obstore.exceptions import BaseError
from obstore.store import LocalStore, ObjectStore, from_url

from ..history import REFERENCE, Row
from .machine import UNBROKEN, Machine


def open_store(location: str) -> ObjectStore:
    return from_url(location, client_options={"allow_http": True}) if "://" in location else LocalStore(location)


def read_tensors(data: bytes) -> dict[str, bytes]:
    """The bytes of each tensor in a safetensors file."""
    start = 8 + int.from_bytes(data[:8], "little")
    offsets = {name: entry["data_offsets"] for name, entry in json.loads(data[8:start]).items() if name[0] != "_"}
    if any(start + end > len(data) for _, end in offsets.values()):
        raise ValueError("The file is cut short.")
    return {name: data[start + begin : start + end] for name, (begin, end) in offsets.items()}


def digest(tensors: dict[str, bytes]) -> str:
    return hashlib.sha256(b"".join(name.encode() + tensors[name] for name in sorted(tensors))).hexdigest()


def checksums(tensors: dict[str, bytes]) -> dict[str, list[int]]:
    """For each parameter, the checksums of its weights and of its optimizer state, as jobs/witness.py computes them."""
    states = defaultdict(bytes)
    for name in sorted(name for name in tensors if name.startswith("@")):  # Named @PARAMETER.KEY.
        states[name[1:].rpartition(".")[0]] += tensors[name]
    return {name: [zlib.crc32(data), zlib.crc32(states[name])] for name, data in tensors.items() if name[0] != "@"}


def step_of(path: str) -> int:
    return int(path.split("/")[1].removeprefix("step-"))


def committed_manifests(read: Callable[[str], bytes]) -> dict[int, str]:
    """The manifests that the ledger commits, by step. `read` raises FileNotFoundError for a path that is absent."""
    state: dict[str, Any] = {}
    with suppress(FileNotFoundError):
        state = json.loads(read("ledger/snapshot.json"))["body"]
    counting, aside = ({s["step"]: s["manifest"] for s in state.get(key, [])} for key in ("checkpoints", "set_aside"))
    with suppress(FileNotFoundError):
        for number in itertools.count(state.get("head", [0])[0] + 1):
            for change in json.loads(read(f"ledger/{number:09}.json"))["body"]["changes"]:
                if change["change"] == "save":
                    counting[change["step"]] = change["manifest"]
                elif change["change"] == "prune":
                    counting = {step: path for step, path in counting.items() if step not in change["steps"]}
                elif change["change"] == "go back":
                    both, start = aside | counting, change["start"]["from_step"]
                    counting = {step: path for step, path in both.items() if step <= start}
                    aside = {step: path for step, path in both.items() if step > start}
                elif change["change"] == "reinstate":
                    counting = aside | counting
    return dict(sorted(counting.items()))


def committed_in(store: ObjectStore) -> dict[int, str]:
    return committed_manifests(lambda path: bytes(store.get(path).bytes()))


class Observer:
    def __init__(self, machine: Machine, directory: str) -> None:
        self.machine, self.dir, self._read = machine, directory, set[str]()

    @contextmanager
    def watching(self) -> Iterator[None]:
        """Meanwhile lists the store twice a second, runs the commands that read a run, and scrapes a dashboard."""
        stop = threading.Event()

        def repeat(work: Callable[[], object], pause: float) -> None:
            while not stop.wait(pause):
                work()

        with socket.create_server(("127.0.0.1", 0)) as unused:
            port = unused.getsockname()[1]
        dashboard = self.machine.spawn(
            [*UNBROKEN, "dashboard", self.dir, f"--dashboard={port}"], stdout=subprocess.DEVNULL
        )
        loops = (self.list_checkpoints, 0.4), (self.read_run, 3), (lambda: self.scrape(port), 3)
        threads = [self.machine.background(repeat, *loop) for loop in loops]
        try:
            yield
            give_up = self.machine.now() + 2 * self.machine.config.deadline + 20
            while not self.scrape(port).get('state{state="finished"}') and self.machine.now() < give_up:
                time.sleep(0.3)
        finally:
            stop.set()
            for thread in threads:
                thread.join()
            dashboard.terminate()
            dashboard.wait()

    def list_checkpoints(self) -> None:
        """Records a listing, and reads each checkpoint back as soon as the ledger has it."""
        t = self.machine.now()
        with suppress(OSError, BaseError):  # The store is away or not there yet, or a folder went during the listing.
            store = open_store(self.dir)
            paths = [file["path"] for file in store.list("saves").collect()]
            folders = len({step_of(path) for path in paths if not path.endswith("/manifest.json")})
            manifests = committed_in(store)
            self.machine.write("listing", t=t, steps=list(manifests), folders=folders)
            for path in manifests.values():
                if path not in self._read:  # No path is used for two manifests.
                    self.read_checkpoint(store, path)
                    self._read.add(path)

    def read_checkpoint(self, store: ObjectStore, path: str) -> None:
        shards, found, tensors, hashes = {}, {}, {}, None
        with suppress(FileNotFoundError, ValueError):  # What cannot be read is missing from the row, and fails a check.
            manifest = json.loads(bytes(store.get(path).bytes()))
            shards = {shard["path"]: shard["size"] for shard in manifest["shards"]}
            hashes = {name: ["".join(pair)] for name, pair in manifest["parts"].items()}
            for shard in shards:
                found[shard] = len(data := bytes(store.get(shard).bytes()))
                tensors |= read_tensors(data)
        if (found != shards or hashes is None) and path not in committed_in(store).values():
            return  # The checkpoint was pruned while it was being read.
        contents = {"hashes": hashes, "checksums": checksums(tensors), "digest": digest(tensors)}
        self.machine.write("checkpoint", step=step_of(path), path=path, shards=shards, found=found, **contents)

    def read_files(self) -> None:
        """Records the store's files, the workers' state hashes, and how many micro-batches each last stage took."""
        store = open_store(self.dir)
        paths = [file["path"] for file in store.list().collect()]
        entries = (json.loads(bytes(store.get(path).bytes())) for path in paths if path.startswith("ledger/0"))
        changes = (change for entry in entries for change in entry["body"]["changes"])
        self.machine.write("files", paths=paths, saves=[c["step"] for c in changes if c["change"] == "save"])
        hashes, shares = defaultdict(lambda: defaultdict(set)), defaultdict(dict)
        for path in paths:
            self.machine.look_for_secrets(data := bytes(store.get(path).bytes()), path)
            for row in map(json.loads, data.splitlines() if path.startswith("evidence/") else []):
                if row.get("losses"):
                    shares[row["step"], row["generation"]][row["worker"]] = len(row["losses"])
                for name, pair in row["after"].items():
                    hashes[row["step"]][name].add("".join(pair))
        for step, states in sorted(hashes.items()):
            self.machine.write("hashes", step=step, hashes={name: sorted(seen) for name, seen in states.items()})
        for (step, generation), workers in sorted(shares.items()):
            self.machine.write("shares", step=step, generation=generation, workers=workers)

    def scrape(self, port: int) -> dict[str, float]:
        t, metrics = self.machine.now(), {}
        with suppress(OSError):
            lines = urlopen(f"http://127.0.0.1:{port}/metrics", timeout=10).read().decode().splitlines()
            pairs = (line.removeprefix("unbroken_").rsplit(" ", 1) for line in lines if line.startswith("unbroken_"))
            metrics = {name: float(value) for name, value in pairs}
            self.machine.write("metrics", t=t, end=self.machine.now(), metrics=metrics)
        return metrics

    def ask(self, label: str, *arguments: str, **more: object) -> Row:
        self.machine.write("answer", label=label, **(answer := self.machine.ask(*arguments)), **more)
        return answer

    def export(self, label: str) -> None:
        folder = self.machine.out / "export"
        answer = self.machine.ask("export", self.dir, str(folder))
        tensors = {k: v for path in folder.glob("*.safetensors") for k, v in read_tensors(path.read_bytes()).items()}
        weights = {name: zlib.crc32(data) for name, data in tensors.items()}
        self.machine.write("answer", label=label, **answer, weights=weights, digest=digest(tensors))
        shutil.rmtree(folder, ignore_errors=True)

    def read_run(self) -> None:
        self.ask("status", "status", self.dir, "--json")
        self.ask("verify", "verify", self.dir)
        answer = self.machine.ask("history", self.dir)
        steps = {event["step"] for event in map(json.loads, answer["out"].splitlines()) if event["event"] == "step"}
        summary = {"out": "", "distinct_steps": len(steps), "last_step": max(steps, default=0)}
        self.machine.write("answer", label="history", **answer | summary)
        self.export("export")

    def wait_for_finish(self, give_up: float) -> None:
        while self.machine.now() < give_up:
            with suppress(OSError, BaseError):
                if json.loads(bytes(open_store(self.dir).get("status.json").bytes()))["state"] in (
                    "finished",
                    "failed",
                ):
                    return
            time.sleep(0.5)

    def damage_a_checkpoint(self) -> None:
        """Damages the newest checkpoint of a directory in several ways, tries to go on from it, and mends it."""
        manifest = Path(self.dir, max(committed_in(open_store(self.dir)).values()))
        shard_path = json.loads(text := manifest.read_bytes())["shards"][0]["path"]
        shard, outside = Path(self.dir, shard_path), Path(self.dir).with_name("outside")
        outside.write_bytes(data := shard.read_bytes())
        resume, verify = self.machine.training_command(self.machine.config.steps), ["verify", self.dir]
        for damage, file, content, commands in [
            ("a flipped bit", shard, data[:-9] + bytes([data[-9] ^ 1]) + data[-8:], [resume, verify]),
            ("a short shard", shard, data[:-9], [resume, verify]),
            ("a link for a shard", shard, outside, [resume]),
            ("a path that leaves the store", manifest, text.replace(shard_path.encode(), b"../outside"), [resume]),
            ("a lost manifest", manifest, None, [resume]),
        ]:
            intact = file.rename(outside.with_name("intact"))
            if content:
                file.symlink_to(content) if isinstance(content, Path) else file.write_bytes(content)
            for command in commands:
                self.ask("damaged", *command, damage=damage, file=file.name)
            intact.replace(file)

    def run_reference(self) -> None:
        """Trains the reference and reads its store, under the machine name that the checker knows it by."""
        out, steps = self.machine.out / REFERENCE, self.machine.config.steps
        machine = Machine(self.machine.config, REFERENCE, out, self.machine.disk / REFERENCE)
        reference = Observer(machine, str(machine.disk / "run"))
        machine.train(["reference", *machine.job_arguments(steps), f"--dir={reference.dir}"], steps)
        reference.list_checkpoints()
        reference.read_files()
        reference.export("final export")

    def conclude(self) -> None:
        """Asks a finished run everything that a user can. The reference must have finished too."""
        machine, steps = self.machine, self.machine.config.steps
        self._read.clear()  # The checkpoints that were kept are read once more.
        self.list_checkpoints()
        job = [word for word in machine.job_arguments(steps) if word.startswith("--set")]
        questions = [
            ("final status", "status", self.dir, "--json"),
            ("final history", "history", self.dir, "--examples"),
            ("final verify", "verify", self.dir, "--against", str(machine.disk / REFERENCE / "run")),
            ("replay", "replay", self.dir, f"--step={steps}", f"--job={machine.config.job}", *job),
        ]
        threads = [machine.background(self.ask, *question) for question in questions]
        self.export("final export")
        for thread in threads:
            thread.join()
        self.read_files()
        self.ask("rerun", *machine.training_command(steps))
