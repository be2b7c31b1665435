"""`status` never shows a step without its loss, and does not call a run dead while its workers train."""

import itertools
import socket
from contextlib import ExitStack
from pathlib import Path

import psutil
import pytest
from msgspec.structs import replace

from tests.checkpoint.test_ledger import undo_last_entry
from tests.support.checkpoint_runs import run, start
from tests.support.harness import PATIENCE
from tests.support.servers import eventually
from unbroken.agent.etcd_server import EtcdServer
from unbroken.agent.host import retry_until_available
from unbroken.checkpoint.records.logs import evidence_log, read_evidence
from unbroken.checkpoint.records.run import read_status, stored_run, write_status
from unbroken.checkpoint.store import open_store
from unbroken.comm.etcd import Etcd
from unbroken.comm.sockets import Keys
from unbroken.coordinator.election import Claim, Election
from unbroken.observe.status import status


def test_a_step_always_comes_with_its_loss(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    bits, store = run(tmp_path, steps=6).bits(), open_store(str(tmp_path))
    written = read_status(store)
    assert written is not None

    def shown(step: int, saved: int, live: bool = True) -> tuple[int, float | None]:
        """Imitates a live run by rewriting the status while `status` waits."""
        now = replace(written, state="recovering", step=step, saved=saved, loss=None)
        write_status(store, now)
        with monkeypatch.context() as patch:
            if live:
                patch.setattr("time.sleep", lambda _: write_status(store, replace(now, time=now.time + 1)))
            report = status(str(tmp_path))
        assert report.live == live
        return report.step, report.loss

    assert shown(6, 4) == shown(7, 4) == (6, bits[6][0]), "a failover or a pause, before and after an update"
    assert shown(14, 4) == (6, bits[6][0]), "the last coordinator could not write its history"
    assert shown(4, 4) == (4, bits[4][0]), "a restore or a resume"
    assert shown(0, 0) == (6, bits[6][0]), "a resume whose coordinator has not read the store yet"
    assert shown(2, 4) == (2, bits[2][0]), "another coordinator has saved a later step"
    for path in store.list("history"):
        store.delete(path)
    assert shown(3, 0) == shown(3, 0, live=False) == (0, None), "no coordinator has written a step yet"


def test_a_run_is_live_if_only_its_coordinator_cannot_write(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    run(tmp_path, steps=2)
    store = open_store(str(tmp_path))
    written = read_status(store)
    assert written is not None and written.layout is not None
    write_status(store, replace(written, state="training", steps=3, host="the coordinator's own host"))
    monkeypatch.setattr("unbroken.observe.status._WAIT_SECONDS", 0.2)
    monkeypatch.setattr("unbroken.observe.status._EVIDENCE_WAIT_SECONDS", 1.0)
    assert status(str(tmp_path)).state == "dead"

    record, log = next(read_evidence(store)), evidence_log(store, written.layout.workers[-1].id)
    steps = itertools.count(3)

    def train(_: float) -> None:
        """Imitates a worker that writes evidence while `status` waits."""
        log.append(replace(record, step=next(steps)))
        log.flush()

    monkeypatch.setattr("time.sleep", train)
    report = status(str(tmp_path))
    assert (report.state, report.live) == ("training", True) and "out of date" in report.detail


def test_a_run_that_trains_without_its_store_is_not_called_dead(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """Its last status names a coordinator that still listens."""
    run(tmp_path, steps=2)
    written = read_status(store := open_store(str(tmp_path)))
    assert written is not None
    monkeypatch.setattr("unbroken.observe.status._WAIT_SECONDS", 0.2)
    with socket.create_server(("127.0.0.1", 0)) as coordinator:
        address = f"127.0.0.1:{coordinator.getsockname()[1]}"
        write_status(store, replace(written, state="training", coordinator=address))
        if status(str(tmp_path)).state == "dead":
            pytest.fail("It is called dead.")
        assert (report := status(str(tmp_path))).state == "unknown" and "cannot reach the store" in report.detail


def test_a_successor_that_never_reached_the_store_is_found_in_etcd(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    run(tmp_path, steps=2)
    written, run_id = read_status(store := open_store(str(tmp_path))), stored_run(store)
    assert written is not None and run_id is not None
    monkeypatch.setattr("unbroken.observe.status._WAIT_SECONDS", 0.2)
    with ExitStack() as stack:
        stack.callback((server := EtcdServer()).stop)
        write_status(store, replace(written, state="training", steps=3, coordinator="", etcd=server.endpoint))
        election = Election(etcd := Etcd(server.endpoint, PATIENCE), run_id, Keys("token", run_id))
        lease = retry_until_available(lambda: etcd.grant(600), PATIENCE, print)
        assert status(str(tmp_path)).state == "dead"
        assert election.take(Claim(1, "elsewhere:1"), 0, lease)
        eventually(lambda: status(str(tmp_path)).state == "unknown", "etcd's answer")
        etcd.revoke(lease)
        assert status(str(tmp_path)).state == "dead"


@pytest.mark.parametrize("seen", ["in etcd", "on this machine"])
def test_another_run_on_the_same_port_is_no_sign_of_life(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, seen: str
) -> None:
    run(tmp_path, steps=2)
    written = read_status(store := open_store(str(tmp_path)))
    assert written is not None
    monkeypatch.setattr("unbroken.observe.status._WAIT_SECONDS", 0.2)
    with ExitStack() as stack:
        address = f"127.0.0.1:{stack.enter_context(socket.create_server(('127.0.0.1', 0))).getsockname()[1]}"
        written = replace(written, state="training", steps=3, coordinator=address)
        if seen == "in etcd":
            stack.callback((server := EtcdServer()).stop)
            election = Election(Etcd(server.endpoint, PATIENCE), "other", Keys("token", "other"))
            assert retry_until_available(lambda: election.take(Claim(1, address), 0, 0), PATIENCE, print)
            write_status(store, replace(written, etcd=server.endpoint))
        else:
            undo_last_entry(store)  # Its ending would be the later status.
            write_status(store, replace(written, time=psutil.Process().create_time() - 5))
        eventually(lambda: status(str(tmp_path)).state == "dead", "the state", 30)


def test_a_run_that_was_killed_before_its_last_status_is_finished_all_the_same(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    run(tmp_path, steps=2)
    if written := read_status(store := open_store(str(tmp_path))):
        undo_last_entry(store)
        write_status(store, replace(written, state="training", coordinator="", etcd=""))
    monkeypatch.setattr("unbroken.observe.status._WAIT_SECONDS", 0.2)
    assert status(str(tmp_path)).state == "finished"


def test_a_dead_run_shows_no_step_of_a_detour_that_it_has_returned_from(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    run(tmp_path, "--save-every", 100, steps=9)
    run(tmp_path, "--from-save", 0, steps=2)
    with start(tmp_path, "--from-save", 9, "--stages", 2, "--workers", 1, steps=20) as returned:
        returned.wait_for("paused")
        eventually(lambda: (found := read_status(open_store(str(tmp_path)))) and found.live, "a status")
    monkeypatch.setattr("unbroken.observe.status._WAIT_SECONDS", 0.2)
    assert status(str(tmp_path)).step == 9
