"""One machine's record, and the means to run a command and to read a store for it."""

import json
import os
import re
import subprocess
import sys
import threading
import time
import zlib
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Any

import obstore
import psutil
from safetensors.numpy import load

JOB = str(Path(__file__).with_name("job.py"))
UNBROKEN = [sys.executable, "-m", "unbroken"]
SECRETS = ("UNBROKEN_TOKEN", "AWS_SECRET_ACCESS_KEY", "AWS_ACCESS_KEY_ID")


def spawn(work: Callable[..., object], *arguments: Any) -> threading.Thread:
    thread = threading.Thread(target=work, args=arguments, daemon=True)
    thread.start()
    return thread


def family_of(process: subprocess.Popen) -> list[psutil.Process]:
    head = psutil.Process(process.pid)
    return [head, *head.children(recursive=True)]


def read(path: Path) -> bytes:
    return path.read_bytes() if path.exists() else b""


def secrets_in(data: bytes) -> list[str]:
    return [name for name in SECRETS if os.environ[name].encode() in data]


def checksums(tensors: dict[str, Any], moments: bool) -> dict[str, int | None]:
    """For each layer, what the job's optimizer would note, or None if a tensor is missing."""
    sums: dict[str, int | None] = {}
    for layer in range(9):
        names = sorted(name for name in tensors if name.startswith(f"{layer}."))
        if moments:
            names = [key for name in names for key in (name, f"@{name}.exp_avg", f"@{name}.exp_avg_sq")]
        whole = all(name in tensors for name in names)
        sums[str(layer)] = zlib.crc32(b"".join(tensors[name].tobytes() for name in names)) if whole else None
    return sums


class Tape:
    """AUDIT_OUT outlives a loss of power, and AUDIT_DISK is the disk that suffers it."""

    def __init__(self, run: str) -> None:
        self.out, self.disk = Path(os.environ["AUDIT_OUT"]), Path(os.environ["AUDIT_DISK"])
        self.run, self.name, self.inspected = run, os.uname().nodename, set[str]()
        zero = self.out / "zero"  # Time is monotonic from the common start, so jumps of the clock do not move it.
        if not zero.exists():
            zero.write_text(str(float(os.environ["AUDIT_START"]) - time.time() + time.monotonic()))
        self.zero = float(zero.read_text())
        self.file = os.open(self.out / "tape.jsonl", os.O_WRONLY | os.O_APPEND | os.O_CREAT)

    def now(self) -> float:
        return round(time.monotonic() - self.zero, 3)

    def until(self, moment: float) -> None:
        time.sleep(max(0, moment - self.now()))

    def note(self, kind: str, **fields: Any) -> None:
        note = {"kind": kind, "t": self.now(), "run": self.run, "host": self.name, **fields}
        os.write(self.file, json.dumps(note).encode() + b"\n")

    def keep_time(self) -> bool:
        """Ticks on both disks. The last tick dates a loss of power, and the gap shows that writes were lost."""
        kept, frail = self.out / "ticks", self.disk / "ticks"
        if again := kept.exists():
            last, safe = (max(map(float, re.findall(rb"\d+\.\d+", b"0.0 " + read(path)))) for path in (kept, frail))
            self.note("fault", t=last, what="power", seconds=self.now() - last, lost=round(last - safe, 1))
        files = [os.open(path, os.O_WRONLY | os.O_CREAT | os.O_TRUNC) for path in (kept, frail)]

        def tick() -> None:
            while True:
                for file in files:
                    if os.fstatvfs(file).f_bavail > 1000:
                        os.write(file, b"%.3f\n" % max(0, self.now()))
                time.sleep(0.05)

        spawn(tick)
        return again

    def start(self, label: str, command: list[str], hear: Callable[[Any], None] = id, **env: str) -> subprocess.Popen:
        """Starts a command, and notes each line that it prints and how it ends."""
        homes = {name: str(self.disk) for name in ("HOME", "TMPDIR")}
        env = {**os.environ, **homes, "AUDIT_NOTES": str(self.out / f"{label}.updates"), **env}
        process = subprocess.Popen(command, env=env, cwd=self.disk, stdout=-1, stderr=-1, start_new_session=True)
        self.note("start", label=label, pid=process.pid, command=command[3:])

        def copy(stream: str, lines: Iterable[bytes]) -> None:
            for line in lines:
                text = line.decode(errors="replace").rstrip()
                self.note(stream, label=label, pid=process.pid, line=text, secrets=secrets_in(line))
                if text.startswith('{"event"') and line.endswith(b"\n"):
                    hear(json.loads(text))

        spawn(copy, "stdout", process.stdout)
        spawn(copy, "stderr", process.stderr)
        spawn(lambda: self.note("exit", label=label, pid=process.pid, status=process.wait()))
        return process

    def ask(self, label: str, *arguments: str, **env: str) -> str:
        began = self.now()
        command = ["timeout", "-sKILL", "100", *UNBROKEN, *arguments]
        done = subprocess.run(command, capture_output=True, text=True, env={**os.environ, **env})
        said = {"out": done.stdout, "err": done.stderr, "secrets": secrets_in((done.stdout + done.stderr).encode())}
        self.note("answer", label=label, began=began, status=done.returncode, **said)
        return done.stdout

    def survey(self, process: subprocess.Popen) -> None:
        """What any user of the machine can see of a command and its children."""
        family = family_of(process)
        listens = [list(c.laddr) for p in family for c in p.net_connections("tcp") if c.status == "LISTEN"]
        sockets = {Path(c.laddr).parent for p in family for c in p.net_connections("unix") if c.laddr[:1] == "/"}
        modes = [folder.stat().st_mode & 0o777 for folder in sockets]
        secrets = secrets_in(" ".join(word for p in family for word in p.cmdline()).encode())
        resent = int(Path("/proc/net/snmp").read_text().split("Tcp:")[2].split()[11])
        self.note("survey", listens=listens, modes=modes, secrets=secrets, resent=resent)

    def look(self, store: Any) -> None:
        """Lists the saves, and reads each new one with no help from Unbroken."""
        began, files = self.now(), {f["path"]: f for f in obstore.list(store, "saves").collect()}
        manifests = sorted(path for path in files if path.endswith("/manifest.json"))
        steps = [int(path.split("/")[1][5:]) for path in manifests]
        self.note("look", t=began, steps=steps, folders=len({path.split("/")[1] for path in files}))
        for step, path in zip(steps, manifests, strict=True):
            if (version := f"{path} {files[path]['e_tag']}") in self.inspected:
                continue
            tensors = {}
            try:
                for shard in json.loads(bytes(obstore.get(store, path).bytes()))["shards"]:
                    tensors |= load(bytes(obstore.get(store, shard["path"]).bytes()))
            except Exception as error:
                if path not in {f["path"] for f in obstore.list(store, "saves").collect()}:
                    continue  # It was cleaned up as we read it.
                self.note("trouble", error=repr(error))
            self.inspected.add(version)
            self.note("save", step=step, sums=checksums(tensors, moments=True))

    def conclude(self, directory: str, store: Any, reference: str) -> None:
        """Everything that a user can ask of a finished run."""
        self.look(store)
        self.ask("final status", "status", directory, "--json")
        self.ask("history", "history", directory, "--examples")
        self.ask("verify", "verify", directory, "--against", reference)
        self.ask("export", "export", directory, str(self.disk / "export"))
        tensors = {k: v for f in (self.disk / "export").glob("*.safetensors") for k, v in load(f.read_bytes()).items()}
        tied = bool(tensors) and tensors["0.table"].tobytes() == tensors["9.table"].tobytes()
        self.note("export", sums=checksums(tensors, moments=False), tied=tied)
        paths = [f["path"] for f in obstore.list(store).collect()]
        found = [name for path in paths for name in secrets_in(bytes(obstore.get(store, path).bytes()))]
        self.note("scan", place="store", items=len(paths), secrets=found)
        self.note("done")
