"""The only workers with the unsaved steps are frozen and evicted, and the coordinator's host is then restarted."""

import signal
from contextlib import ExitStack
from pathlib import Path

import psutil
import pytest

from tests.support.harness import Command
from tests.support.servers import EtcdCluster, eventually
from tests.worker.test_full_workers import WITH_BALLAST, start
from unbroken.checkpoint.records.run import read_written_status
from unbroken.checkpoint.store import open_store


@pytest.mark.parametrize("ending", [signal.SIGTERM, signal.SIGKILL], ids=["stopped", "killed"])
def test_a_restarted_host_waits_for_them(tmp_path: Path, ending: signal.Signals) -> None:
    (job := tmp_path / "job.py").write_text(WITH_BALLAST)
    with EtcdCluster(tmp_path / "etcd", 1) as etcd, ExitStack() as hosts:

        def join(workers: int) -> Command:
            words = job, "--etcd", etcd.endpoints, "--workers", workers, "--deadline", 5
            return hosts.enter_context(start(tmp_path / "run", *words, command="join"))

        (head := join(0)).wait_for("started")
        (holder := join(1)).wait_for("step", lambda event: event["step"] >= 3)
        with ExitStack() as frozen:
            for process in (agent := psutil.Process(holder.process.pid), *agent.children()):
                process.suspend()
                frozen.callback(process.resume)
            store = open_store(str(tmp_path / "run"))
            eventually(lambda: (status := read_written_status(store)) and status.missing, "the eviction's status")
            launch = read_written_status(store).launch
            head.process.send_signal(ending)
            head.process.wait()
            head = join(0)
            eventually(lambda: head.all("started") or "may be frozen" in head.errors + str(head.events), "its decision")
        reached = holder.all("step")[-1]["step"]
        holder.wait_for("step", lambda event: event["step"] > reached + 3)
        head.wait_for("step")
        assert read_written_status(store).launch == launch
