"""What the recorder looks at by itself: the store, the workers' processes, and the commands that read a run."""

import json
import os
import shutil
import subprocess
import threading
import time

from ..recorder.observer import read_tensors
from .nodes import JOB, Nodes, job_flags, now
from .store import digest


class WatchedNodes(Nodes):
    def set_up(self) -> None:
        super().set_up()
        for loop in (self.watch_workers, self.watch_store, self.probe, self.watch_lag):
            threading.Thread(target=loop, daemon=True).start()

    def look_at_store(self) -> None:
        began = now()
        try:
            for _ in range(5):  # A listing is not atomic, so only what two in a row show counts.
                kept = self.store.manifests()
                found = self.store.inspect(kept[max(kept)]) if kept else {}
                if kept == self.store.manifests():
                    return self.note("store", began=began, kept=sorted(kept), **found)
        except Exception as error:
            self.note("unseen", what="store", error=str(error)[:100])

    def watch_store(self) -> None:
        while not self.closing:
            self.look_at_store()
            time.sleep(0.5)

    def watch_workers(self) -> None:
        gone = set()
        while not self.closing:
            with self.lock:
                watched = [worker for pid, worker in self.watched.items() if pid not in gone]
            for worker in watched:
                if not os.path.exists(f"/proc/{worker['pid']}/ns/net"):
                    gone.add(worker["pid"])
                    self.note("gone", worker=worker["id"], host=worker["host"], pid=worker["pid"])
            time.sleep(0.2)

    def watch_lag(self) -> None:
        """Notes when a thread of ordinary priority is kept from the processor, so that a starved machine shows in the
        record.
        """
        os.nice(-os.nice(0))
        while not self.closing:
            before = time.monotonic()
            time.sleep(0.02)
            if (late := time.monotonic() - before - 0.02) > 0.05:
                self.note("lag", seconds=late)

    def call(self, what: str, *more: str) -> dict:
        job = job_flags(self.config, self.steps, self.turns)
        out = self.folder / f"export-{threading.get_ident()}"
        flags = {
            "status": ["--json"],
            "history": ["--examples"],
            "verify": [],
            "export": [str(out)],
            "replay": ["--job", JOB, *job, "--step", str(max(self.saved, 1))],
            "evaluate": [*job, "--json"],
        }.get(what, [])
        place = [JOB] * (what == "evaluate") + [self.outside_dir]
        began, result = now(), {}
        try:
            done = subprocess.run(
                ["unbroken", what, *place, *flags, *more],
                capture_output=True,
                text=True,
                env=self.env | dict.fromkeys(("AUDIT_TRAPS", "AUDIT_LOG"), str(self.folder / "commands")),
                timeout=120,
            )
            status, stdout, stderr = done.returncode, done.stdout, done.stderr
        except subprocess.TimeoutExpired:
            status, stdout, stderr = "timeout", "", ""
        if what == "export":
            result["digests"] = {
                name: digest(data)
                for file in out.glob("*.safetensors")
                for name, data in read_tensors(file.read_bytes()).items()
            }
            shutil.rmtree(out, ignore_errors=True)
        if what == "replay":
            stdout = "\n".join(line for line in stdout.splitlines() if not line.endswith("as recorded"))
        if what == "history":  # Each distinct line is kept once, or the record would grow with the square of the run.
            lines = stdout.splitlines()
            events = [json.loads(line) for line in lines]
            steps = [event["step"] for event in events if event["event"] == "step"]
            result = {
                "new": [event for line, event in zip(lines, events, strict=False) if line not in self.inspected],
                "last": max(steps, default=0),
            }
            result["missing"] = sorted(set(range(1, result["last"] + 1)) - set(steps))
            result["evaluated"] = sorted({event["step"] for event in events if event["event"] == "evaluated"})
            self.inspected.update(lines)
            stdout = ""
        result |= {"what": what, "more": more, "began": began, "status": status, "stdout": stdout[-6000:]}
        self.note("call", stderr=stderr[-2000:], **result)
        return result

    def probe(self) -> None:
        os.nice(-os.nice(0))
        self.wait(lambda: self.saved, 1e9, ever=True)
        evaluate = ("evaluate",) * ("orders" in self.config["features"])
        while not self.closing:
            for what in ("status", "history", "status", "verify") * 2 + ("export", *evaluate, "replay"):
                if not self.closing:
                    self.call(what)
                    time.sleep(0.4)
