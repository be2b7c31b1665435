"""A backup that is put back stays the run, and a copy in another directory leaves the live original alone."""

import itertools
import shutil
import signal
import threading
from collections.abc import Iterator
from contextlib import ExitStack
from functools import partial
from pathlib import Path
from queue import SimpleQueue

import pytest

from tests.agent.test_going_back import record_steps
from tests.checkpoint.test_timelines import save
from tests.simulation.store import Files
from tests.simulation.test_findings import CoordinatorHarness
from tests.support.checkpoint_runs import assert_exact, last, run, start, step_on
from tests.support.harness import PATIENCE, Command
from tests.support.servers import EtcdCluster, eventually
from unbroken.agent.joining.last_entry import Memory
from unbroken.checkpoint import ledger
from unbroken.checkpoint.ledger import FencedStore, Ledger
from unbroken.checkpoint.ledger.changes import Launch
from unbroken.checkpoint.ledger.entries import SNAPSHOT
from unbroken.checkpoint.records.run import stored_run
from unbroken.checkpoint.store import open_store
from unbroken.comm.etcd import Etcd
from unbroken.coordinator.effects import FindRival
from unbroken.coordinator.storage_thread import StorageThread
from unbroken.errors import Superseded
from unbroken.observe.status import status

TOKEN = "the secret of a test"
IMPATIENT = "--deadline", 0.5
"""A starting host waits twelve deadlines for a mount."""


@pytest.fixture
def etcd(tmp_path: Path) -> Iterator[Etcd]:
    with EtcdCluster(tmp_path / "etcd", size=1) as cluster:
        yield Etcd(cluster.endpoints, PATIENCE)


def stop(*hosts: Command) -> None:
    for host in hosts:
        host.process.send_signal(signal.SIGTERM)
    for host in hosts:
        host.wait(128 + signal.SIGTERM)


@pytest.mark.parametrize("lacks", ["a checkpoint", "the launch", "nothing that is remembered"])
def test_a_host_that_was_frozen_while_a_backup_was_put_back_rejoins_without_its_state(
    tmp_path: Path, etcd: Etcd, monkeypatch: pytest.MonkeyPatch, lacks: str
) -> None:
    run(directory := tmp_path / "run", steps=2)
    backup, run_id = shutil.copytree(directory, tmp_path / "backup"), stored_run(open_store(str(directory)))
    memory, line = Memory(etcd, TOKEN, str(directory)), ("--etcd", etcd.endpoints, "--save-every", 50)
    with start(directory, *line, *["--save-every", "1h"] * (lacks != "a checkpoint"), command="join") as old:
        old.wait_for("step")
        if lacks == "a checkpoint":
            eventually(lambda: (entry := memory.of_run(run_id)) and entry.step >= 50, "etcd to know a checkpoint")
        old.signal_all(signal.SIGSTOP)
        eventually(lambda: all("directories" in entry.key for entry in etcd.under("")), "the claim to expire")
        shutil.rmtree(directory)
        backup.rename(directory)
        if lacks == "nothing that is remembered":
            monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "another home"))
            for entry in etcd.under(""):
                etcd.delete(entry.key)
        else:
            line += ("--forget-run", memory._remembered(open_store(str(directory)))[0].name_for(run_id))
        with start(directory, *line, command="join") as new:
            assert new.wait_for("step")["step"] == 3
            old.signal_all(signal.SIGCONT)
            both = new.wait_for("layout", lambda event: len(event["workers"]) == 2)
            assert len(old.all("started")) == 2
            new.wait_for("saved", since=new.events.index(both))
            stop(old, new)
    assert sorted(new.bits()) == list(range(3, last(new, "step") + 1))
    assert_exact(directory, tmp_path, old, new)


def test_the_last_checkpoint_is_registered_and_noted_however_soon_the_run_ends(
    tmp_path: Path, etcd: Etcd, monkeypatch: pytest.MonkeyPatch
) -> None:
    hook = "import time, unbroken.agent.joining.launch_watch as w\nw.LaunchWatch.run = lambda _: time.sleep(1000)\n"
    (tmp_path / "sitecustomize.py").write_text(hook)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path))
    run(tmp_path / "run", "--etcd", etcd.endpoints, command="join", steps=4)
    memory, run_id = Memory(etcd, TOKEN, str(tmp_path / "run")), stored_run(open_store(str(tmp_path / "run")))
    assert [known and known.step for known in (memory.of_run(run_id), memory._noted(run_id))] == [4, 4]


def test_a_process_that_wakes_writes_no_log_into_a_backup() -> None:
    save(store := Files(), 0, 20)
    record_steps(store, range(1, 23))
    backup = dict(store.data)
    woken = Ledger(store, "frozen")
    Ledger(store).append(Launch("frozen", 0, "etcd"))
    woken.read()
    store.data = dict(backup)
    with pytest.raises(Superseded):
        record_steps(FencedStore(woken), range(1, 90))
    assert store.data == backup


@pytest.mark.parametrize("requests", range(8))
def test_a_backup_that_is_put_back_during_a_reading_is_not_taken_for_damage(
    requests: int, monkeypatch: pytest.MonkeyPatch
) -> None:
    save(store := Files(), 0, 20)
    (backup := Files()).data = dict(store.data)
    Ledger(store).append(Launch("frozen", 0, "etcd"))
    (woken := Ledger(store, "frozen")).read()
    for number in range(3):
        Ledger(store).append(Launch("frozen", number, "etcd"))
        Ledger(backup).append(Launch(f"new {number}", 0, "etcd"))
    counter, get = itertools.count(), store.get

    def get_and_freeze(*arguments: object) -> bytes | None:
        store.data = backup.data if next(counter) == requests else store.data
        return get(*arguments)

    monkeypatch.setattr(store, "get", get_and_freeze)
    with pytest.raises(Superseded):
        for _ in range(8):
            woken.read()


def test_a_coordinator_that_wakes_in_a_backup_does_not_fail_the_run(monkeypatch: pytest.MonkeyPatch) -> None:
    """It is frozen between the snapshot of the ledger and the entry that this names."""
    save(store := Files(), 0, 20)
    backup, get, outcomes = dict(store.data), store.get, SimpleQueue[object]()
    Ledger(store).append(Launch("frozen", 0, "etcd"))

    def get_and_freeze(path: str, *arguments: object) -> bytes | None:
        found = get(path, *arguments)
        store.data = backup if path == SNAPSHOT and is_due.is_set() else store.data
        return found

    is_due, machine = threading.Event(), CoordinatorHarness().machine
    monkeypatch.setattr(store, "get", get_and_freeze)
    monkeypatch.setattr(machine, "fail", outcomes.put)
    monkeypatch.setattr(machine, "went_back", partial(outcomes.put, "starts again"))
    storage = StorageThread(store, machine, lambda call: call(), "frozen")
    assert storage.flush().wait(PATIENCE)
    is_due.set()
    storage.find_rival(FindRival(0))
    assert outcomes.get(timeout=PATIENCE) == "starts again"
    storage.close(PATIENCE)


def test_a_copy_that_goes_back_with_the_same_etcd_is_refused(tmp_path: Path, etcd: Etcd) -> None:
    run(tmp_path / "run", steps=2)
    copy, line = shutil.copytree(tmp_path / "run", tmp_path / "copy"), ("--etcd", etcd.endpoints)
    with start(tmp_path / "run", *line, command="join") as original:
        original.wait_for("step")
        assert "another etcd" in run(copy, *line, "--from-save", 2, *IMPATIENT, command="join", status=2).errors
        step_on(original)
        assert len(original.all("started")) == 1 and ledger.read(open_store(str(copy))).timeline == 0


def test_so_is_one_that_was_made_since_the_last_checkpoint(tmp_path: Path, etcd: Etcd) -> None:
    line = ("--etcd", etcd.endpoints, "--save-every", "1h")
    with start(tmp_path / "run", *line, command="join") as original:
        original.wait_for("step")
        eventually(lambda: (tmp_path / "run" / "status.json").exists(), "the status")
        original.signal_all(signal.SIGSTOP)
        copy = shutil.copytree(tmp_path / "run", tmp_path / "copy")
        original.signal_all(signal.SIGCONT)
        with start(copy, *line, "--from-save", 0, *IMPATIENT, command="join") as host:
            assert "is a copy" in status(str(copy)).detail
            assert "another etcd" in host.wait(2).errors
        step_on(original)
        assert len(original.all("started")) == 1


def test_a_host_with_another_etcd_stays_out_of_a_live_run_s_directory(tmp_path: Path, etcd: Etcd) -> None:
    join = partial(start, tmp_path / "run", "--save-every", "1h", "--etcd", command="join")
    with EtcdCluster(tmp_path / "other", size=1) as other, join(etcd.endpoints) as original:
        original.wait_for("step")
        with join(other.endpoints) as host:
            assert "give this host that --etcd" in host.wait_for("warning")["message"] and not host.all("started")
        with join(etcd.endpoints.replace("127.0.0.1", "localhost")) as host:
            host.wait_for("started")
            step_on(original)


def test_nor_do_two_clusters_go_on_if_neither_saw_the_other_at_its_start(tmp_path: Path, etcd: Etcd) -> None:
    join = partial(start, tmp_path / "run", "--save-every", "1h", "--etcd", command="join")
    with EtcdCluster(tmp_path / "other", size=1) as other, join(etcd.endpoints) as first:
        first.wait_for("step")
        first.signal_all(signal.SIGSTOP)
        with join(other.endpoints) as second:
            second.wait_for("step")
            first.signal_all(signal.SIGCONT)
            first.wait_for("warning", lambda event: "give this host that --etcd" in event["message"])
            step_on(second)
            stop(second)
            first.process.kill()
    assert len(second.all("started")) == 1
    assert_exact(tmp_path / "run", tmp_path, first, second)


@pytest.mark.parametrize("same_etcd", [False, True])
def test_of_two_hosts_that_start_at_once_one_launches_and_the_other_joins_or_waits(
    tmp_path: Path, etcd: Etcd, same_etcd: bool
) -> None:
    run(directory := tmp_path / "run", steps=2)
    with EtcdCluster(tmp_path / "other", size=1) as other, ExitStack() as stack:
        etcds = etcd.endpoints, etcd.endpoints if same_etcd else other.endpoints
        hosts = [stack.enter_context(start(directory, "--etcd", endpoints, command="join")) for endpoints in etcds]
        for host in hosts:
            eventually(lambda host=host: host.all("step") or "that --etcd" in host.output, "a step or a refusal")
        assert sum(len(host.all("started")) for host in hosts) == 1 + same_etcd
        assert sum(b'"launch"' in path.read_bytes() for path in directory.glob("ledger/0*")) == 2
