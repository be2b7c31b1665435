"""One audited machine: its clock, its file of the history, and the commands that it runs and records."""

import json
import os
import subprocess
import sys
import threading
import time
import traceback
from collections.abc import Callable, Iterable
from contextlib import suppress
from pathlib import Path

import psutil

from ..history import Kind, Row, parse
from .config import Config

UNBROKEN = [sys.executable, "-m", "unbroken"]
SECRETS = ("UNBROKEN_TOKEN", "AWS_SECRET_ACCESS_KEY", "AWS_ACCESS_KEY_ID")


class Machine:
    """`out` holds the history and must survive a loss of power. `disk` is the disk that suffers the faults."""

    def __init__(self, config: Config, name: str, out: Path, disk: Path) -> None:
        self.config, self.name, self.out, self.disk, self.home = config, name, out, disk, disk / "home"
        self.single_host = len(config.hosts) == 1
        self.dir = str(self.home / "run") if self.single_host else config.dir
        self.home.mkdir(parents=True, exist_ok=True)
        out.mkdir(parents=True, exist_ok=True)
        # The start is converted to the monotonic clock once for each boot, so that no jump of the date moves it.
        origin = out / f"origin-{Path('/proc/sys/kernel/random/boot_id').read_text().strip()}"
        if not origin.exists():
            origin.write_text(repr(config.start - time.time() + time.monotonic()))
        self.origin = float(origin.read_text())
        self._path = out / "machine.audit.jsonl"
        self._path.touch()
        self._lock, self._offset, self._latest = threading.Lock(), 0, dict[str, Row]()

    def now(self) -> float:
        return round(time.monotonic() - self.origin, 3)

    def sleep_until(self, t: float) -> None:
        time.sleep(max(0, t - self.now()))

    def write(self, kind: str, **fields: object) -> None:
        with open(self._path, "ab", buffering=0) as file:
            file.write(json.dumps({"kind": kind, "t": self.now(), "machine": self.name, **fields}).encode() + b"\n")

    def latest(self, name: str) -> Row:
        """The latest row of this kind, event of this name or fault of this kind, or {}.

        It is read from the file, so that a fault injected by a separate command works like a planned one.
        """
        with self._lock, open(self._path, "rb") as file:
            file.seek(self._offset)
            for line in file.read().split(b"\n")[:-1]:
                self._offset += len(line) + 1
                row = json.loads(line)
                if row["kind"] == "stdout":
                    row = parse(row["line"])
                elif row["kind"] == "start":
                    self._latest.pop("layout", None)
                elif row.get("fault") in (Kind.KILL, Kind.TERM, Kind.INTERRUPT) and not row.get("pid"):
                    self._latest["shutdown"] = row
                self._latest[row.get("event") or row.get("fault") or row.get("kind")] = row
            return self._latest.get(name, {})

    def background(self, work: Callable[..., object], *arguments: object) -> threading.Thread:
        """Runs `work` in a thread. An exception goes into the history, where it fails the audit."""

        def guarded() -> None:
            try:
                work(*arguments)
            except Exception:
                self.write("error", message=traceback.format_exc()[-600:])

        thread = threading.Thread(target=guarded, daemon=True)
        thread.start()
        return thread

    def look_for_secrets(self, data: bytes, where: str, names: Iterable[str] = SECRETS) -> None:
        for name in names:
            if name in os.environ and os.environ[name].encode() in data:
                self.write("leak", secret=name, where=where)

    def spawn(self, command: list[str], env: dict[str, str] | None = None, **options: object) -> subprocess.Popen:
        """Starts a process at the ordinary priority, though the recorder may run at a higher one."""
        nice = ["nice", "-n", str(max(0, -os.nice(0)))]
        return subprocess.Popen([*nice, *command], env=os.environ | (env or {}), **options)

    def job_arguments(self, steps: int) -> list[str]:
        config = self.config
        return [config.job, "--json", f"--set=seed={config.seed}", f"--set=steps={steps}", *config.job_flags]

    def training_command(self, steps: int, workers: int = 1, stages: int = 1) -> list[str]:
        """The arguments of `unbroken` that train. The number of stages is the caller's choice only on a single host."""
        config = self.config
        shared = [*self.job_arguments(steps), f"--dir={self.dir}", f"--workers={workers}"]
        shared += [f"--deadline={config.deadline}", f"--stop-timeout={config.stop_timeout}"]
        if self.single_host:
            return ["run", *shared, f"--stages={stages}", "--save-every=2", *config.flags]
        etcd, (low, high) = ",".join(f"{member}:2379" for member in config.etcd), config.ports
        shared += [f"--stages={config.stages}", f"--max-stages={config.stages}", "--save-every=5"]
        return ["join", *shared, f"--etcd={etcd}", f"--ports={low}-{high}", *config.flags]

    def train(self, command: list[str], steps: int, workers: int = 1) -> int:
        """Runs `unbroken` to its end, and records its start, every line that it prints, and its exit status."""
        env = {"HOME": self.home, "TMPDIR": self.home, "AUDIT_OUT": self.out, "AUDIT_MACHINE": self.name}
        env |= {"AUDIT_ORIGIN": self.origin, "AUDIT_BURN": 0 if command[0] == "reference" else self.config.burn}
        if self.config.no_fsync:
            env["PYTHONPATH"] = f"{Path(__file__).parents[1] / 'no_fsync'}:{os.environ.get('PYTHONPATH', '')}"
        pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE}
        process = self.spawn([*UNBROKEN, *command], {name: str(value) for name, value in env.items()}, **pipes)
        self.write("start", pid=process.pid, command=command, steps=steps, workers=workers)

        def copy(stream: str) -> None:
            for line in getattr(process, stream):
                self.write(stream, line=line.decode(errors="replace").rstrip("\n"))
                self.look_for_secrets(line, stream)

        readers = [self.background(copy, stream) for stream in pipes]
        status, ended = process.wait(), self.now()
        for reader in readers:
            reader.join(2)
        self.write("exit", t=ended, status=status)
        return status

    def ask(self, *arguments: str, **env: str) -> Row:
        """Runs a short `unbroken` command, and returns the fields of its `answer` row."""
        t = self.now()
        command = ["timeout", "--signal=KILL", "300", *UNBROKEN, *arguments]
        process = self.spawn(command, env, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
        out, err = process.communicate()
        self.look_for_secrets((out + err).encode(), f"the output of `{arguments[0]}`")
        return {"t": t, "end": self.now(), "status": process.returncode, "out": out, "err": err}

    def processes(self) -> list[psutil.Process]:
        """The program that this machine is there for, followed by its descendants."""
        with suppress(psutil.Error, KeyError):
            head = psutil.Process((self.latest("start") or self.latest("server"))["pid"])
            return [head, *head.children(recursive=True)]
        return []


def send(processes: list[psutil.Process], signal: int) -> None:
    for process in processes:
        with suppress(psutil.Error):
            process.send_signal(signal)
