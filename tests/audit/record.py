"""Records what one machine's client sends and sees, as JSON lines in FOLDER/NAME.jsonl. See PROMISES.md.

record.py FOLDER NAME host COMMAND...        run a host: its output, and its exit status
record.py FOLDER NAME ask COMMAND...         run a short command: its output, and its exit status
record.py FOLDER NAME strike SIGNAL [leader] signal this machine's host (with `leader`, only if it coordinates)
record.py FOLDER NAME hiccup SECONDS         freeze this machine's host for less than the deadline
record.py FOLDER NAME drag SECONDS           slow this machine in short bursts, so that its work goes to others
record.py FOLDER NAME note KIND [TEXT]       log a fault that was made by other means
record.py FOLDER NAME probe PORT PEER...     log each silence of a peer, which times cuts and freezes
record.py FOLDER NAME watch DIR              read each save in full as soon as its manifest shows
record.py FOLDER NAME files DIR              list the store, and gather the workers' hashes from it
record.py FOLDER NAME tensors DIR            hash every tensor in a folder of safetensors files
"""

import contextlib
import hashlib
import json
import os
import random
import select
import signal
import socket
import subprocess
import sys
import threading
import time
from collections.abc import Iterable
from pathlib import Path
from typing import Any

import psutil
from obstore.store import LocalStore, from_url


class Log:
    """Times are Unix seconds by the clock as it was at the first call, so a clock jump does not bend the record."""

    def __init__(self, folder: Path, name: str) -> None:
        folder.mkdir(parents=True, exist_ok=True)
        self.name, self.path, anchor = name, folder / f"{name}.jsonl", folder / f"{name}.anchor"
        if not anchor.exists():
            draft = folder / f"{name}.{os.getpid()}"
            draft.write_text(repr(time.time() - time.monotonic()))
            draft.replace(anchor)
        self._anchor = float(anchor.read_text())
        self._file = os.open(self.path, os.O_WRONLY | os.O_APPEND | os.O_CREAT, 0o644)

    def now(self) -> float:
        return round(self._anchor + time.monotonic(), 3)

    def write(self, kind: str, **fields: Any) -> None:
        line = json.dumps({"at": self.now(), "on": self.name, "kind": kind, **fields})
        os.write(self._file, line.encode() + b"\n")

    def read(self) -> list[dict[str, Any]]:
        return [json.loads(line) for line in self.path.read_text().splitlines()]


def secrets() -> list[str]:
    return [os.environ[name] for name in ("UNBROKEN_TOKEN", "AWS_SECRET_ACCESS_KEY") if name in os.environ]


def host(log: Log, *command: str) -> None:
    process = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
    log.write("start", pid=process.pid, command=command, hostname=socket.gethostname())

    def copy(kind: str, lines: Iterable[str]) -> None:
        for line in lines:
            if any(secret in line for secret in secrets()):
                log.write("leak", where=kind)
            log.write(kind, pid=process.pid, line=line.rstrip("\n"))

    pairs = ("out", process.stdout), ("err", process.stderr)
    threads = [threading.Thread(target=copy, args=pair, daemon=True) for pair in pairs]
    for thread in threads:
        thread.start()
    status = process.wait()
    for thread in threads:
        thread.join(2)
    log.write("exit", pid=process.pid, status=status)


def ask(log: Log, *command: str) -> None:
    asked = log.now()
    done = subprocess.run(command, capture_output=True, text=True)
    log.write("answer", asked=asked, command=command, status=done.returncode, out=done.stdout, err=done.stderr)


def strike(log: Log, name: str, only: str = "") -> None:
    """SIGTERM goes to the command alone, as a scheduler sends it. Other signals go to all its processes."""
    lines = log.read()
    with contextlib.suppress(psutil.NoSuchProcess):
        top = psutil.Process([line["pid"] for line in lines if line["kind"] == "start"][-1])
        family = [top, *top.children(recursive=True)]
        layouts = [e for line in lines if line["kind"] == "out" and "coordinator" in (e := json.loads(line["line"]))]
        leader = layouts[-1]["coordinator"] if layouts else {}
        leads = leader.get("host") == socket.gethostname() and leader["pid"] in [p.pid for p in family]
        if only and not leads:
            return
        log.write("fault", fault=name, pid=top.pid, leader=leads)
        for process in [top] if name == "TERM" else family:
            with contextlib.suppress(psutil.NoSuchProcess):
                process.send_signal(signal.Signals[f"SIG{name}"])


def hiccup(log: Log, seconds: str) -> None:
    top = psutil.Process([line["pid"] for line in log.read() if line["kind"] == "start"][-1])
    family = [top, *top.children(recursive=True)]
    log.write("fault", fault="hiccup", victims=[log.name], until=log.now() + float(seconds))
    for process in family:
        process.suspend()
    time.sleep(float(seconds))
    for process in family:
        process.resume()


def drag(log: Log, seconds: str) -> None:
    dice, end = random.Random(log.name), time.monotonic() + float(seconds)
    log.write("drag", until=log.now() + float(seconds))
    while time.monotonic() < end:
        time.sleep(dice.uniform(0.5, 4))
        burst = time.monotonic() + dice.uniform(0.2, 2)
        while time.monotonic() < burst:
            pass


def note(log: Log, fault: str, text: str = "") -> None:
    log.write("fault", fault=fault, text=text)


def probe(log: Log, port: str, *peers: str) -> None:
    addresses = [(socket.gethostbyname(peer), int(port)) for peer in peers]
    wire = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    wire.bind(("", int(port)))
    heard: dict[str, float] = {}
    while True:
        for address in addresses:
            with contextlib.suppress(OSError):
                wire.sendto(log.name.encode(), address)
        end = time.monotonic() + 0.1
        while select.select([wire], [], [], max(0, end - time.monotonic()))[0]:
            peer, now = wire.recv(100).decode(), log.now()
            if now - heard.get(peer, now) > 2:
                log.write("silence", peer=peer, since=heard[peer])
            heard[peer] = now


def digest(data: bytes) -> dict[str, str]:
    """A hash of each tensor in a safetensors file, read with no help from the system under audit."""
    start = 8 + int.from_bytes(data[:8], "little")
    header = json.loads(data[8:start])
    spans = {name: entry["data_offsets"] for name, entry in header.items() if name != "__metadata__"}
    return {name: hashlib.sha256(data[start + a : start + b]).hexdigest()[:16] for name, (a, b) in spans.items()}


def tensors(log: Log, folder: str) -> None:
    paths = Path(folder).glob("*.safetensors")
    log.write("tensors", folder=folder, hashes={k: v for path in paths for k, v in digest(path.read_bytes()).items()})


def open_store(location: str) -> Any:
    remote = location.startswith("s3://")
    return from_url(location, client_options={"allow_http": True}) if remote else LocalStore(location, mkdir=True)


def files(log: Log, location: str) -> None:
    """The listing, every save, and each worker's hashes: one line for all that give a part the same at a step.

    Also how many micro-batches each worker of the last stage took, which shows work that changed hands.
    """
    store = open_store(location)
    sizes = {file["path"]: file["size"] for file in store.list().collect()}
    log.write("files", sizes=sizes)
    votes: dict[int, dict[str, dict[str, int]]] = {}
    shares: dict[tuple[int, int], dict[str, int]] = {}
    for path in sizes:
        data = bytes(store.get(path).bytes())
        if any(secret.encode() in data for secret in secrets()):
            log.write("leak", where=path)
        if path.endswith("/manifest.json"):
            log.write("save", path=path, kept=0, **read_save(store, path))
        for line in map(json.loads, data.splitlines() if path.startswith("evidence/") else []):
            if line.get("losses"):
                shares.setdefault((line["step"], line["generation"]), {})[line["worker"]] = len(line["losses"])
            for part, pair in line["after"].items():
                tally = votes.setdefault(line["step"], {}).setdefault(part, {})
                tally[key] = tally.get(key := pair[0][:6] + pair[1][:6], 0) + 1
    for step, parts in sorted(votes.items()):
        log.write("votes", step=step, parts=parts)
    for (step, generation), workers in sorted(shares.items()):
        log.write("shares", step=step, generation=generation, workers=workers)


def watch(log: Log, location: str) -> None:
    store = open_store(location)
    seen: set[tuple[str, str]] = set()
    while True:
        time.sleep(0.3)
        try:
            listing = store.list("saves").collect()
            manifests = [file for file in listing if file["path"].endswith("/manifest.json")]
            for file in manifests:
                if (key := (file["path"], file["e_tag"])) not in seen:
                    seen.add(key)
                    log.write("save", path=file["path"], kept=len(manifests), **read_save(store, file["path"]))
        except Exception as error:  # The store may be under a fault too.
            log.write("unreadable", error=repr(error)[:300])


def read_save(store: Any, path: str) -> dict[str, Any]:
    manifest = json.loads(bytes(store.get(path).bytes()))
    named, found, hashes = {}, {}, {}
    for shard in manifest["shards"]:
        name = shard["path"]
        named[name] = shard["size"]
        with contextlib.suppress(FileNotFoundError):
            data = bytes(store.get(name).bytes())
            found[name] = len(data)
            hashes |= digest(data)
    whole = hashlib.sha256(json.dumps(hashes, sort_keys=True).encode()).hexdigest()[:16]
    facts = {"step": manifest["step"], "parts": manifest["parts"], "tensors": len(hashes), "digest": whole}
    return facts | {"named": named, "found": found}


if __name__ == "__main__":
    verbs = {verb.__name__: verb for verb in (host, ask, strike, hiccup, drag, note, probe, watch, files, tensors)}
    verbs[sys.argv[3]](Log(Path(sys.argv[1]), sys.argv[2]), *sys.argv[4:])
