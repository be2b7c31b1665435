"""A backup that is put back stays the run, and a copy in another directory leaves the live original alone."""

import shutil
import signal
import threading
from collections.abc import Iterator
from contextlib import nullcontext
from functools import partial
from itertools import count
from pathlib import Path
from types import SimpleNamespace
from typing import Any

import pytest

from tests.agent.test_going_back import obeys, record_steps, standing_steps
from tests.checkpoint.test_timelines import current, newest, save, seq
from tests.simulation.store import Files
from tests.support.checkpoint_runs import assert_exact, last, run, start, step_on
from tests.support.harness import PATIENCE, Command
from tests.support.servers import EtcdCluster, eventually
from unbroken import events
from unbroken.agent import going_back
from unbroken.agent.copies import CopyCheck
from unbroken.agent.startup_checks import forgotten_timeline, register, require_one_cluster, require_registered_run
from unbroken.checkpoint.records.logs import Evidence, evidence_log, history_log, read_evidence, read_recorded_results
from unbroken.checkpoint.store import StoreError
from unbroken.comm.etcd import Etcd
from unbroken.comm.sockets import Keys
from unbroken.coordinator import pulse
from unbroken.coordinator.binding import Binding
from unbroken.coordinator.election import Claim, Election, directory_tag
from unbroken.coordinator.registration import Registered, Registration, Unsaved
from unbroken.errors import Refused
from unbroken.observe.status import status

STARTED = events.Started(0, "", 0, None, 10**6)
TOKEN = "the secret of a test"


@pytest.fixture
def etcd(tmp_path: Path) -> Iterator[Etcd]:
    with EtcdCluster(tmp_path / "etcd", size=1) as cluster:
        yield Etcd(cluster.endpoints, PATIENCE)


def stop(*hosts: Command) -> None:
    for host in hosts:
        host.process.send_signal(signal.SIGTERM)
    for host in hosts:
        host.wait(128 + signal.SIGTERM)


@pytest.mark.parametrize("has_last_checkpoint", [False, True])
def test_a_host_that_was_frozen_while_a_backup_was_put_back_rejoins_without_its_state(
    tmp_path: Path, etcd: Etcd, has_last_checkpoint: bool
) -> None:
    run(directory := tmp_path / "run", steps=2)
    backup = shutil.copytree(directory, tmp_path / "backup")
    registration, line = Registration(etcd, TOKEN, str(directory)), ("--etcd", etcd.endpoints, "--save-every", 50)
    with start(directory, *line, *["--save-every", "1h"] * has_last_checkpoint, command="join") as old:
        if has_last_checkpoint:
            eventually(lambda: (entry := registration.look()) and entry.unsaved, "a step to be registered")
        else:
            eventually(lambda: (entry := registration.look()) and entry.step >= 50, "a checkpoint to be registered")
        old.signal_all(signal.SIGSTOP)
        eventually(lambda: all("directories" in entry.key for entry in etcd.under("")), "the claim to expire")
        shutil.rmtree(directory)
        backup.rename(directory)
        forget = max(filter(None, (registration.look(), registration.noted())), key=lambda known: known.step).name
        with start(directory, *line, "--forget-run", forget, command="join") as new:
            assert new.wait_for("step")["step"] == 3
            old.signal_all(signal.SIGCONT)
            both = new.wait_for("layout", lambda event: len(event["workers"]) == 2)
            assert len(old.all("started")) == 2
            new.wait_for("saved", since=new.events.index(both))
            stop(old, new)
    assert sorted(new.bits()) == list(range(3, last(new, "step") + 1))
    assert_exact(directory, tmp_path, old, new)


def test_a_backup_goes_beyond_the_forgotten_timeline_once_and_spends_no_from_save() -> None:
    save(store := Files(), 0, 10, 20)
    for _ in range(2):
        going_back.resume_backup(store, STARTED, forgotten=2)
        assert current(store) == 3 and newest(store) == (20, 0)
    save(store, 3, 30)
    assert obeys(store, 20) and not obeys(store, 20)


def test_the_logs_that_a_woken_host_writes_into_a_backup_do_not_count() -> None:
    save(store := Files(), 0, 20)
    record_steps(store, range(1, 23))
    going_back.resume_backup(store, STARTED, forgotten=0)
    record_steps(woken := Files(), range(1, 90))
    store.data |= woken.data
    assert standing_steps(store) == list(range(1, 23))
    assert max(read_recorded_results(store, 20, pytest.fail).steps) == 22
    kept, discarded = (Evidence("worker", step, 1, {}, {}, {}, {}) for step in (22, 23))
    anew = Evidence("worker", 23, seq(1, 0).generation, {}, {}, {}, {})
    log = evidence_log(store, "worker")
    for record in (kept, discarded, anew):
        log.append(record)
    log.flush()
    assert list(read_evidence(store)) == [kept, anew]


def test_the_name_of_a_forgotten_checkpoint_lets_in_nothing_but_a_backup_of_that_run(
    etcd: Etcd, monkeypatch: pytest.MonkeyPatch
) -> None:
    (registration := Registration(etcd, TOKEN, "/run")).register(Registered("run", 0, 60))
    settings: Any = SimpleNamespace(directory="/run", forget_run="run-0-60")
    with pytest.raises(StoreError, match="holds no run"):
        require_registered_run(store := Files(), registration, settings)
    monkeypatch.setattr("unbroken.agent.startup_checks.stored_run", lambda _: "run")
    save(store := Files(), 0, 20)
    assert forgotten_timeline(store, registration, settings) == 0
    save(store, 0, 60)
    assert forgotten_timeline(store, registration, settings) is None


@pytest.mark.parametrize("backed_up", [20, 25], ids=["while stopped", "while live"])
def test_a_backup_that_has_the_last_checkpoint_begins_a_timeline_too(
    etcd: Etcd, monkeypatch: pytest.MonkeyPatch, backed_up: int
) -> None:
    save(store := Files(), 0, 20)
    log, backup, registration = history_log(store, 1), Files(), Registration(etcd, TOKEN, "/run")
    for step in range(21, 31):
        backup.data = dict(store.data) if step == backed_up + 1 else backup.data
        log.append(events.Stepped(0, step, 1.0, 1.0, 1, "hash", 1.0))
        log.flush()
        assert log.end
        registration.renew(Registered("run", 0, 20, unsaved=Unsaved((0, 20), log.end)), lambda: "run")
    monkeypatch.setattr("unbroken.agent.startup_checks.stored_run", lambda _: "run")
    settings: Any = SimpleNamespace(directory="/run", forget_run=None)
    require_registered_run(store, registration, settings)
    with pytest.raises(StoreError, match=r"its latest steps.*--forget-run run-0-20"):
        require_registered_run(backup, registration, settings)
    settings.forget_run = "run-0-20"
    assert [forgotten_timeline(files, registration, settings) for files in (store, backup)] == [None, 0]
    going_back.resume_backup(backup, STARTED, forgotten=0)
    assert forgotten_timeline(backup, registration, settings) is None


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/backup-that-nobody-recognises.md")
def test_so_does_one_that_lacks_nothing_that_etcd_knows_of(etcd: Etcd, monkeypatch: pytest.MonkeyPatch) -> None:
    (registration := Registration(etcd, TOKEN, "/run")).register(Registered("run", 0, 20))
    save(backup := Files(), 0, 20)
    monkeypatch.setattr("unbroken.agent.startup_checks.stored_run", lambda _: "run")
    settings: Any = SimpleNamespace(directory="/run", forget_run=None)
    assert forgotten_timeline(backup, registration, settings) == 0


def test_the_last_checkpoint_is_registered_and_noted_however_soon_the_run_ends(
    tmp_path: Path, etcd: Etcd, monkeypatch: pytest.MonkeyPatch
) -> None:
    hook = "import unbroken.coordinator.registration as r\nr._UPDATE_SECONDS = 1000\n"
    (tmp_path / "sitecustomize.py").write_text(hook)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path))
    run(tmp_path / "run", "--etcd", etcd.endpoints, command="join", steps=4)
    registration = Registration(etcd, TOKEN, str(tmp_path / "run"))
    assert [known and known.step for known in (registration.look(), registration.noted())] == [4, 4]


def test_a_host_s_note_counts_if_etcd_missed_a_checkpoint_but_not_against_a_live_run(
    etcd: Etcd, monkeypatch: pytest.MonkeyPatch
) -> None:
    (registration := Registration(etcd, TOKEN, "/run")).register(Registered("run", 0, 10))
    registration.note(Registered("run", 0, 40))
    save(store := Files(), 0, 10)
    monkeypatch.setattr("unbroken.agent.startup_checks.stored_run", lambda _: "run")
    settings: Any = SimpleNamespace(directory="/run", forget_run=None)
    with pytest.raises(StoreError, match="--forget-run run-0-40"):
        require_registered_run(store, registration, settings)
    assert Election(etcd, "run", Keys(TOKEN, "run")).take(Claim(1, "address"), 0, 0)
    require_registered_run(store, registration, settings)


def test_a_copy_that_goes_back_with_the_same_etcd_is_refused(tmp_path: Path, etcd: Etcd) -> None:
    run(tmp_path / "run", steps=2)
    copy, line = shutil.copytree(tmp_path / "run", tmp_path / "copy"), ("--etcd", etcd.endpoints)
    with start(tmp_path / "run", *line, command="join") as original:
        original.wait_for("step")
        assert "another etcd" in run(copy, *line, "--from-save", 2, command="join", status=2).errors
        step_on(original)
        assert len(original.all("started")) == 1 and not list(copy.glob("*.1.json"))


def copy_check(etcd: Etcd, store: Files, directory: str) -> CopyCheck:
    election, binding = Election(etcd, "run", keys := Keys(TOKEN, "run")), Binding(etcd, "run", keys)
    return CopyCheck(store, election, Registration(etcd, TOKEN, directory), binding, directory, last_written=0)


def check_beside(etcd: Etcd, monkeypatch: pytest.MonkeyPatch, *files: str) -> CopyCheck:
    """For a host at another path than the live run's. Its store has the checkpoint of step 10, and `files`."""
    monkeypatch.setattr("unbroken.agent.copies._POLL_SECONDS", 0)
    save(store := Files(), 0, 10)
    if "log" in files:
        history_log(store, 1).flush(always=True)
    return copy_check(etcd, store, "/other")


def go_live(etcd: Etcd, saved: int, has_log: bool = True) -> None:
    Registration(etcd, TOKEN, "/run").register(Registered("run", 0, saved))
    claim = Claim(1, "address", directory=directory_tag("/run"), has_log=has_log)
    assert Election(etcd, "run", Keys(TOKEN, "run")).take(claim, 0, 0)


@pytest.mark.parametrize(
    ("files", "saved", "has_log", "is_copy"),
    [("log", 10, True, False), ("", 10, False, False), ("", 10, True, True), ("log", 20, True, True)],
)
def test_a_copy_is_known_by_a_file_that_it_lacks_even_if_its_host_started_first(
    etcd: Etcd, monkeypatch: pytest.MonkeyPatch, files: str, saved: int, has_log: bool, is_copy: bool
) -> None:
    (check := check_beside(etcd, monkeypatch, files)).refuse_a_copy()
    go_live(etcd, saved, has_log)
    monkeypatch.setattr("unbroken.agent.copies._WATCH", 2)
    check.watch((refusals := list[Refused]()).append)
    assert bool(refusals) == is_copy


def test_so_is_one_that_was_made_since_the_last_checkpoint(tmp_path: Path, etcd: Etcd) -> None:
    line = ("--etcd", etcd.endpoints, "--save-every", "1h")
    with start(tmp_path / "run", *line, command="join") as original:
        original.wait_for("step")
        eventually(lambda: (tmp_path / "run" / "status.json").exists(), "the status")
        original.signal_all(signal.SIGSTOP)
        copy = shutil.copytree(tmp_path / "run", tmp_path / "copy")
        original.signal_all(signal.SIGCONT)
        with start(copy, *line, "--from-save", 0, command="join") as host:
            assert (report := status(str(copy))).state == "dead" and "is a copy" in report.detail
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


def test_it_still_does_while_that_run_fails_over(etcd: Etcd, monkeypatch: pytest.MonkeyPatch) -> None:
    times, seen = iter([1, 2]), set[str]()
    settings: Any = SimpleNamespace(etcd="own:1", directory="/run")
    monkeypatch.setattr("unbroken.agent.startup_checks._STATUS_SECONDS", 0)
    monkeypatch.setattr(
        "unbroken.agent.startup_checks.read_status",
        lambda _: SimpleNamespace(live=True, etcd="other:1", time=next(times, 2)),
    )
    for _ in range(2):
        with pytest.raises(StoreError, match="other:1"):
            require_one_cluster(Files(), Binding(etcd, "run", Keys(TOKEN, "run")), settings, seen)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="journal/bugs/two-clusters-start-at-once.md")
def test_nor_do_two_clusters_go_on_if_neither_saw_the_other_at_its_start(tmp_path: Path, etcd: Etcd) -> None:
    join = partial(start, tmp_path / "run", "--save-every", "1h", "--etcd", command="join")
    with EtcdCluster(tmp_path / "other", size=1) as other, join(etcd.endpoints) as first:
        first.wait_for("step")
        first.signal_all(signal.SIGSTOP)
        with join(other.endpoints) as second:
            second.wait_for("step")
            first.signal_all(signal.SIGCONT)
            for host in 3 * [first, second]:
                step_on(host)
            pytest.fail("both clusters train on")


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="journal/bugs/old-path-locks-out-the-moved-run.md")
def test_the_copy_that_a_move_left_behind_is_not_resumed(etcd: Etcd) -> None:
    for directory, step in (("/old", 10), ("/new", 20)):
        Registration(etcd, TOKEN, directory).register(Registered("run", 0, step))
    if (remembered := Registration(etcd, TOKEN, "/old").look()) and remembered.step != 20:
        pytest.fail("etcd does not tell a host at the old path that the run has gone on")


def keep_writing(etcd: Etcd, monkeypatch: pytest.MonkeyPatch) -> None:
    """The pulse of a coordinator that never stops writing its status."""
    monkeypatch.setattr(pulse, "_LEASE_SECONDS", 600)
    monkeypatch.setattr(pulse, "_WATCH_SECONDS", 0.1)
    pulse.keep(etcd, "run", written := threading.Event())
    written.set()
    eventually(lambda: etcd.under("/unbroken/pulses/"), "the pulse")


def test_a_coordinator_that_has_lost_the_store_turns_no_host_away(etcd: Etcd, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(pulse, "_WATCH_SECONDS", PATIENCE)
    go_live(etcd, saved=10)
    pulse.keep(etcd, "run", written := threading.Event())
    written.set()
    eventually(lambda: etcd.under("/unbroken/pulses/"), "the pulse")
    check_beside(etcd, monkeypatch, "log").refuse_a_copy()


def test_nor_does_a_dead_one_whose_pulse_etcd_has_prolonged(etcd: Etcd, monkeypatch: pytest.MonkeyPatch) -> None:
    """So it is after a loss of power, if etcd has a long election timeout."""
    go_live(etcd, saved=10)
    etcd.swap(f"/unbroken/pulses/run/{(lease := etcd.grant(600))}", 0, b"", lease)
    check_beside(etcd, monkeypatch, "log").refuse_a_copy()


@pytest.mark.parametrize("lacking", ["checkpoint", "steps", "status"])
def test_a_gap_in_the_pulse_lets_no_snapshot_in_at_the_live_run_s_own_path(
    etcd: Etcd, monkeypatch: pytest.MonkeyPatch, lacking: str
) -> None:
    save(store := Files(), 0, 10)
    history_log(store, 1).flush(always=True)
    go_live(etcd, saved=20 if lacking == "checkpoint" else 10)
    if lacking == "steps":
        (log := history_log(Files(), 1)).append(events.Stepped(0, 11, 1.0, 1.0, 1, "hash", 1.0))
        log.flush()
        assert log.end
        Registration(etcd, TOKEN, "/run").register(Registered("run", 0, 10, unsaved=Unsaved((0, 10), log.end)))
    pulses, check = [True] * (lacking == "status"), copy_check(etcd, store, "/run")
    monkeypatch.setattr(pulse, "is_elsewhere", lambda *_: bool(pulses and pulses.pop()))
    for _ in range(2):
        with pytest.raises(StoreError, match="mounted"):
            check.refuse_a_copy()


def test_nor_does_an_election_but_the_end_of_the_run_does(etcd: Etcd, monkeypatch: pytest.MonkeyPatch) -> None:
    def end_the_claim() -> None:
        for entry in etcd.under(""):
            if "directories" not in entry.key:
                etcd.delete(entry.key)

    save(store := Files(), 0, 10)
    check, elections = copy_check(etcd, store, "/run"), [lambda: go_live(etcd, saved=20)]
    monkeypatch.setattr("unbroken.agent.copies.time", SimpleNamespace(sleep=lambda _: elections and elections.pop()()))
    go_live(etcd, saved=20)
    for _ in range(2):
        with pytest.raises(StoreError, match="mounted"):
            check.refuse_a_copy()
        end_the_claim()
    check.refuse_a_copy()


@pytest.mark.parametrize("path", ["/run", "/other"])
def test_a_cached_mount_of_the_live_directory_is_waited_for_and_is_no_backup(
    etcd: Etcd, monkeypatch: pytest.MonkeyPatch, path: str
) -> None:
    save(store := Files(), 0, 10)
    history_log(store, 1).flush(always=True)
    go_live(etcd, saved=10)
    (log := history_log(Files(), 1)).append(events.Stepped(0, 11, 1.0, 1.0, 1, "hash", 1.0))
    log.flush()
    assert log.end
    registration = Registration(etcd, TOKEN, path)
    registration.register(Registered("run", 0, 10, unsaved=Unsaved((0, 10), log.end)))
    monkeypatch.setattr(pulse, "is_elsewhere", lambda *_: True)
    monkeypatch.setattr("unbroken.agent.startup_checks.stored_run", lambda _: "run")
    settings: Any = SimpleNamespace(directory=path, forget_run=None)
    require_registered_run(store, registration, settings)
    with pytest.raises(StoreError, match="mounted"):
        (check := copy_check(etcd, store, path)).refuse_a_copy()
    assert not check.is_live()
    monkeypatch.setattr("unbroken.agent.copies.status_time", lambda _: 1.0)
    check.refuse_a_copy()
    register(store, registration, Registered("run"), settings, check.is_live())
    settings.forget_run = "run-0-10"
    assert forgotten_timeline(store, registration, settings, check.is_live()) is None


_TAKEN_FOR_A_COPY = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/cached-mount-of-an-early-host.md"
)


def test_a_copy_that_has_started_is_refused_at_the_first_doubt(etcd: Etcd, monkeypatch: pytest.MonkeyPatch) -> None:
    (check := check_beside(etcd, monkeypatch, "log")).refuse_a_copy()
    go_live(etcd, saved=10)
    looks = count()
    monkeypatch.setattr(pulse, "is_elsewhere", lambda *_: True)
    monkeypatch.setattr("unbroken.agent.copies.status_time", lambda _: 0 * next(looks))
    check.watch((refusals := list[Refused]()).append)
    assert refusals and next(looks) < 5


@pytest.mark.parametrize("is_copy", [pytest.param(False, marks=_TAKEN_FOR_A_COPY), True])
def test_so_it_is_if_its_host_started_first(etcd: Etcd, monkeypatch: pytest.MonkeyPatch, is_copy: bool) -> None:
    (check := check_beside(etcd, monkeypatch, "log")).refuse_a_copy()
    go_live(etcd, saved=10)
    looks = count()
    monkeypatch.setattr(pulse, "is_elsewhere", lambda *_: True)
    monkeypatch.setattr("unbroken.agent.copies.status_time", lambda _: next(looks) > 20 and not is_copy)
    check.watch((refusals := list[Refused]()).append)
    assert bool(refusals) == is_copy


def test_a_host_at_a_new_path_waits_for_the_end_of_an_election(etcd: Etcd, monkeypatch: pytest.MonkeyPatch) -> None:
    check, elections = check_beside(etcd, monkeypatch), [lambda: go_live(etcd, saved=10)]
    Binding(etcd, "run", Keys(TOKEN, "run")).renew("salt")
    monkeypatch.setattr("unbroken.agent.copies.time", SimpleNamespace(sleep=lambda _: elections and elections.pop()()))
    with pytest.raises(Refused):
        check.refuse_a_copy()


LIKE_A_LATE_MOUNT = pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="journal/bugs/fresh-copy-of-a-live-run.md"
)


@pytest.mark.parametrize(
    ("hosts", "saved"), [(0, 10), (1, 10), (2, 10), (2, 20), pytest.param(1, 20, marks=LIKE_A_LATE_MOUNT)]
)
def test_a_fresh_copy_at_the_live_run_s_own_path_is_known_by_its_status(
    etcd: Etcd, monkeypatch: pytest.MonkeyPatch, hosts: int, saved: int
) -> None:
    save(store := Files(), 0, saved)
    history_log(store, 1).flush(always=True)
    for _ in range(hosts):
        Registration(etcd, TOKEN, "/run").register(Registered("run", 0, 10, alone=True))
    claim = Claim(1, "address", directory=directory_tag("/run"), has_log=True)
    assert Election(etcd, "run", Keys(TOKEN, "run")).take(claim, 0, 0)
    keep_writing(etcd, monkeypatch)
    with pytest.raises(StoreError, match="mounted"):
        copy_check(etcd, store, "/run").refuse_a_copy()


@LIKE_A_LATE_MOUNT
def test_so_is_a_copy_whose_original_stays_without_a_coordinator(etcd: Etcd, monkeypatch: pytest.MonkeyPatch) -> None:
    Registration(etcd, TOKEN, "/run").register(Registered("run", 0, 10))
    Binding(etcd, "run", Keys(TOKEN, "run")).renew("salt")
    with pytest.raises(Refused):
        check_beside(etcd, monkeypatch, "log").refuse_a_copy()


@pytest.mark.parametrize(
    ("has", "waits"),
    [("nothing", True), ("log", False), ("status", False), ("later checkpoint", False), ("a lone coordinator", False)],
)
def test_a_copy_at_the_live_run_s_own_path_is_waited_for_like_a_late_mount(
    etcd: Etcd, monkeypatch: pytest.MonkeyPatch, has: str, waits: bool
) -> None:
    save(store := Files(), 0, 10, *[20] * (has == "later checkpoint"))
    (registration := Registration(etcd, TOKEN, "/run")).register(Registered("run", 0, 10, alone=True))
    if has != "a lone coordinator":
        registration.register(Registered("run", 0, 10))
    claim = Claim(1, "address", directory=directory_tag("/run"), has_log=True)
    election = Election(etcd, "run", Keys(TOKEN, "run"))
    assert election.take(claim, 0, 0)
    if has == "log":
        history_log(store, 1).flush(always=True)
    if has == "status":
        monkeypatch.setattr("unbroken.agent.copies.read_status", lambda _: SimpleNamespace(generation=1))
    with pytest.raises(StoreError, match="mounted") if waits else nullcontext():
        copy_check(etcd, store, "/run").refuse_a_copy()
