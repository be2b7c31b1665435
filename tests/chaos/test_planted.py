"""A coordinator that evicts late, or evicts a healthy worker, fails `chaos`, the storm and the run of 1,000 workers."""

import json
import os
import subprocess
import sys
from pathlib import Path

import pytest

from tests.support.harness import ROOT

_PLANTED = """
import sys
if any(name in " ".join(sys.orig_argv) for name in ("agent.processes.fork_server", "chaos.launcher")):
    from unbroken.agent.following import watcher
    from unbroken.coordinator import liveness, membership, rendezvous
    real, done = membership.Membership.stalled, []

    def stalled(self, unread=0.0):
        found = {w: e for w, e in real(self, unread).items() if self.now - self.last_heard(w) > 1.5 * self._deadline}
        if not done and len(self.live) > 2 and all(report.state_hashes.step > 1 for report in self.live.values()):
            done.append(max(self.live))
            found[done[0]] = liveness.Eviction(liveness.Reason.STUCK, "a planted bug")
        return found

    membership.Membership.stalled, rendezvous.SILENCE, watcher.TURNS = stalled, 1.5, (1.5,) * 3
"""
_JOB = """
import dataclasses, os, sys, time
sys.path.insert(0, {folder!r})
import experts

class Paced(list):
    def __getitem__(self, index):
        time.sleep(0.04 if open("/proc/self/comm").read().strip() == "ub-worker" else 0)
        return super().__getitem__(index)

def job(steps=60):
    plain = experts.job(steps=steps)
    return dataclasses.replace(plain, dataset=Paced(plain.dataset[i] for i in range(len(plain.dataset))))
"""
_SCRIPT = """
import sys
from pathlib import Path
import storm
from harness.local import scale

job, faults, scratch, *arguments = sys.argv[1:]
scale._JOB, scale._write_faults = Path(job), lambda *_: faults
storm.JOBS = {name: [job] for name in storm.JOBS}
storm.CHAOS = [*storm.CHAOS, "--workers=4", "--deadline=2", f"--faults={faults}"]
sys.argv[1:] = [f"--scratch={scratch}", *arguments]
sys.exit(storm.main())
"""
_STORM = ["--faults=1", "--seeds=1", "--parallel=1", "--relayed=0", "--two-way=0"]
_SCALE = ["scale", "--workers=4", "--per-host=1", "--deadline=2", "--steps=60", "--flag=--stages=1"]


@pytest.mark.parametrize("arguments", [_STORM, _SCALE], ids=["storm", "scale"])
def test_a_late_and_a_false_eviction_each_fail_the_long_tests(arguments: list[str], tmp_path: Path) -> None:
    """Both run `unbroken chaos`, and show its verdict. A successor is late too, since the coordinator may freeze."""
    (tmp_path / "sitecustomize.py").write_text(_PLANTED)
    (job := tmp_path / "paced.py").write_text(_JOB.format(folder=str(ROOT / "benchmarks" / "jobs")))
    freezes = [{"at": 2 + 3 * host, "kind": "freeze", "hosts": [host], "seconds": 2.8} for host in (0, 1)]
    (faults := tmp_path / "faults").write_text("".join(json.dumps(fault) + "\n" for fault in freezes))
    path = os.pathsep.join([str(tmp_path), str(ROOT / "benchmarks")])
    command = [sys.executable, "-c", _SCRIPT, job, faults, tmp_path, *arguments]
    done = subprocess.run(command, env=os.environ | {"PYTHONPATH": path}, capture_output=True, text=True, timeout=600)
    assert done.returncode == 1, done.stdout + done.stderr[-2000:]
    assert "over the limit of 2.10 s" in done.stdout and "which was evicted: stuck in a planted bug" in done.stdout
