"""deploy/slurm.sh on a real Slurm of three nodes. `make slurm` runs this, in namespaces that have only loopback."""

import json
import os
import signal
import socket
import subprocess
from collections.abc import Iterator
from contextlib import ExitStack
from pathlib import Path

import psutil
import pytest

from tests.support.checkpoint_runs import JOB
from tests.support.harness import ROOT, Event, bits_of, sets, unbroken
from tests.support.servers import eventually

CONFIGURATION = """
ClusterName=test
SlurmctldHost=localhost
SlurmUser=root
# A job that is put back in the queue waits until its old credentials have expired, by default for two minutes.
AuthInfo=socket={folder}/munge,cred_expire=10
StateSaveLocation={folder}
SlurmdSpoolDir={folder}/%n
SlurmctldPidFile={folder}/slurmctld.pid
SlurmdPidFile={folder}/%n.pid
ProctrackType=proctrack/linuxproc
MpiDefault=none
SelectType=select/cons_tres
SlurmdParameters=config_overrides
PreemptType=preempt/partition_prio
PreemptMode=REQUEUE
SchedulerParameters=sched_interval=1
NodeName=a,b,c NodeHostname=localhost Port=[7001-7003] CPUs=1 RealMemory=1000
PartitionName=usual Nodes=ALL Default=YES PriorityTier=1 GraceTime=120
PartitionName=urgent Nodes=ALL PriorityTier=2
"""


FAILS_ON_REQUEST = """
import dataclasses, os, runpy

def job():
    sound = runpy.run_path({job!r})["job"]()

    def loss(output, target):
        assert not os.path.exists({request!r})
        return sound.loss(output, target)

    return dataclasses.replace(sound, loss=loss)
"""


def ask(*words: object) -> str:
    return subprocess.run(list(map(str, words)), check=True, stdout=subprocess.PIPE, text=True).stdout.strip()


@pytest.fixture(scope="module", autouse=True)
def slurm(tmp_path_factory: pytest.TempPathFactory) -> Iterator[None]:
    assert [name for _, name in socket.if_nameindex() if psutil.net_if_stats()[name].isup] == ["lo"], "use `make slurm`"
    folder = tmp_path_factory.mktemp("slurm")
    (folder / "slurm.conf").write_text(CONFIGURATION.format(folder=folder))
    ask("mungekey", "--keyfile", folder / "key")
    files = [f"--{name}={folder}/{name}" for name in ("log-file", "pid-file", "seed-file")]
    with pytest.MonkeyPatch.context() as patch, ExitStack() as held:
        patch.setenv("SLURM_CONF", str(folder / "slurm.conf"))
        patch.setenv("KEEPSAKE_SECONDS", "0.003")

        def start(*words: str) -> None:
            held.callback(held.enter_context(subprocess.Popen(words, cwd=folder)).kill)

        start("munged", "--foreground", "--force", f"--socket={folder}/munge", f"--key-file={folder}/key", *files)
        eventually((folder / "munge").exists, "munged")
        start("slurmctld", "-D")
        for node in "abc":
            start("slurmd", "-D", "-N", node)
        eventually(lambda: ask("sinfo", "--noheader", "--partition=usual", "--format=%D %t") == "3 idle", "the nodes")
        yield


class Batch:
    def __init__(self, folder: Path, *flags: str, job: Path = JOB) -> None:
        self.log = folder / "log"
        self.log.touch()
        script = (ROOT / "deploy/slurm.sh", job, "--dir", folder / "run", "--stages", 2, "--save-every", "1h")
        self.id = ask("sbatch", "--parsable", "--nodes=3", f"--output={self.log}", *script, "--json", *flags)

    def all(self, kind: str) -> list[Event]:
        lines = self.log.read_text().split("\n")[:-1]
        return [json.loads(line) for line in lines if line.startswith(f'{{"event":"{kind}"')]

    def last(self, kind: str) -> int:
        return max((event["step"] for event in self.all(kind)), default=0)

    def train_on_all(self, without: int = 0) -> list[int]:
        """Waits for steps on three workers, and gives their processes."""

        def workers() -> list[int]:
            pids = [worker["pid"] for layout in self.all("layout")[-1:] for worker in layout["workers"]]
            return pids if len(pids) == 3 and without not in pids else []

        pids = eventually(workers, "three workers")
        goal = self.last("step") + 3
        eventually(lambda: self.last("step") >= goal, "steps")
        return pids

    def await_state(self, state: str) -> None:
        eventually(lambda: f"JobState={state} " in ask("scontrol", "show", "job", self.id), f"the job to be {state}")


def test_a_killed_task_and_a_preemption_change_no_bit(tmp_path: Path) -> None:
    steps = sets(steps=600)
    batch = Batch(tmp_path, *steps)
    worker = batch.train_on_all()[0]
    os.kill(psutil.Process(worker).ppid(), signal.SIGKILL)
    batch.train_on_all(without=worker)
    assert batch.all("evicted") and len(batch.all("started")) == 4, "only that task starts again"

    ask("sbatch", "--partition=urgent", "--nodes=3", "--output=/dev/null", "--wrap", f"touch {tmp_path}/urgent")
    batch.await_state("PENDING")
    stopped_at = batch.last("step")
    assert batch.last("saved") == stopped_at < 600
    eventually((tmp_path / "urgent").exists, "the urgent job")
    eventually(lambda: batch.all("finished"), "the end", seconds=400)
    batch.await_state("COMPLETED")

    assert batch.last("restored") == stopped_at
    reference = unbroken(
        "reference", JOB, "--dir", tmp_path / "reference", "--json", *steps, env={"KEEPSAKE_SECONDS": "0"}
    )
    assert bits_of(batch.all("step")) == reference.bits()
    unbroken("verify", tmp_path / "run", "--against", tmp_path / "reference")


def test_a_cancelled_job_checkpoints_and_stays_cancelled(tmp_path: Path) -> None:
    batch = Batch(tmp_path)
    batch.train_on_all()
    ask("scancel", batch.id)
    batch.await_state("CANCELLED")
    assert batch.last("saved") == batch.last("step") and ask("squeue", "--noheader") == ""


def lose_a_node(batch: Batch) -> None:
    """Its `srun` then exits with 0. The node returns to service, but not to this job."""
    batch.train_on_all()
    ask("scontrol", "update", "nodename=c", "state=down", "reason=broken")
    goal = batch.last("step") + 10
    eventually(lambda: batch.all("evicted") and batch.last("step") >= goal, "steps without the node")
    ask("scontrol", "update", "nodename=c", "state=resume")


@pytest.mark.parametrize("notice", ["TERM", "USR1"])
def test_a_job_that_lost_a_node_is_still_requeued_at_its_time_limit(notice: str, tmp_path: Path) -> None:
    batch = Batch(tmp_path)
    lose_a_node(batch)
    ask("scancel", f"--signal={notice}", batch.id)  # This reaches the job steps and not the script, as --signal does.
    batch.await_state("PENDING")
    assert batch.last("saved") == batch.last("step")
    ask("scancel", batch.id)


def test_a_job_that_lost_a_node_and_then_fails_is_not_called_completed(tmp_path: Path) -> None:
    job = tmp_path / "job.py"
    job.write_text(FAILS_ON_REQUEST.format(job=str(JOB), request=str(tmp_path / "fail")))
    batch = Batch(tmp_path, job=job)
    lose_a_node(batch)
    (tmp_path / "fail").touch()
    batch.await_state("FAILED")
