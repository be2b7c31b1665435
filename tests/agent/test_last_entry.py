"""No host launches from a directory that lacks the last entry which etcd or the host itself remembers."""

import os
import shutil
import socket
from contextlib import nullcontext
from pathlib import Path
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from tests.checkpoint.test_timelines import go_back, save, start
from tests.support.launches import RUN, TOKEN, enter, host_of, register
from tests.support.servers import EtcdCluster
from unbroken.agent.joining import mounts
from unbroken.agent.joining.last_entry import LastEntry, Memory
from unbroken.chaos import experiment
from unbroken.checkpoint import ledger
from unbroken.checkpoint.ledger import Ledger
from unbroken.checkpoint.ledger.changes import Launch
from unbroken.checkpoint.records.run import RunRecord, Status, write_status
from unbroken.checkpoint.store import Store, StoreError, open_store
from unbroken.comm.etcd import Etcd
from unbroken.comm.sockets import Keys
from unbroken.coordinator.election import Claim, Election
from unbroken.errors import Refused


@pytest.fixture
def store(run_dir: Path) -> Store:
    return open_store(str(run_dir))


@pytest.fixture
def memory(empty_etcd: Etcd) -> Memory:
    return Memory(empty_etcd, TOKEN, "/run")


def launch(store: Store, name: str, *saved: int, run: str = RUN) -> LastEntry:
    Ledger(store).append(Launch(name, 0, "etcd"))
    save(store, 0, *saved)
    return LastEntry.of(run, ledger.read(store))


def copy_of(run_dir: Path) -> Store:
    return open_store(str(shutil.copytree(run_dir, run_dir.with_name("copy"))))


def lead(etcd: Etcd, run: str) -> None:
    assert Election(etcd, run, Keys(TOKEN, run)).take(Claim(1, "address"), 0, 0)


def name_in(refusal: pytest.ExceptionInfo[StoreError]) -> str:
    return str(refusal.value).split()[-1].rstrip(".")


@pytest.mark.parametrize("lacks", ["the checkpoint of step 20", "entry"])
@pytest.mark.parametrize("path", ["/run", "/old"])
def test_a_backup_or_the_copy_that_a_move_left_behind_needs_the_flag(
    run_dir: Path, store: Store, empty_etcd: Etcd, memory: Memory, lacks: str, path: str
) -> None:
    Memory(empty_etcd, TOKEN, path).record_launch(launch(store, "first", 10))
    backup = copy_of(run_dir)
    memory.record_launch(launch(store, "second", *[20] * (lacks != "entry")))
    assert Memory(empty_etcd, TOKEN, path).check(store) is None
    with pytest.raises(StoreError, match=f"a copy from before {lacks}") as refusal:
        Memory(empty_etcd, TOKEN, path).reserve(backup, RUN)
    assert not Memory(empty_etcd, TOKEN, path, name_in(refusal)).reserve(backup, RUN).provisional


def test_the_flag_lets_in_one_backup_once_and_nothing_beside_a_live_run(
    run_dir: Path, store: Store, empty_etcd: Etcd, memory: Memory, tmp_path: Path
) -> None:
    backup = copy_of(run_dir)
    memory.record_launch(last := launch(store, "first", 10))
    told = Memory(empty_etcd, TOKEN, "/run", last.name_for(RUN))
    with pytest.raises(StoreError, match="holds no run"):
        told.check(open_store(str(tmp_path / "bare"), make=True))
    assert told.check(backup) == last
    memory.record_launch(launch(store, "second"))
    with pytest.raises(StoreError, match="a copy from before"):
        told.check(backup)
    memory.record_launch(last)
    lead(empty_etcd, RUN)
    with pytest.raises(StoreError, match="stop the hosts"):
        told.check(backup, may_join=True)


def test_a_lone_host_that_slept_through_a_backup_is_superseded_and_not_displaced(
    run_dir: Path, store: Store, empty_etcd: Etcd, memory: Memory
) -> None:
    """It may have frozen just after its look at the ledger. It must then start again, and not exit."""
    backup = copy_of(run_dir)
    memory.record_launch(replace(slept := launch(store, "slept"), provisional=True))
    told = Memory(empty_etcd, TOKEN, "/run", slept.name_for(RUN))
    displaced = told.reserve(backup, RUN).displaced
    told.record_launch(resumed := replace(launch(backup, "resumed"), displaced=displaced))
    memory.keep(slept, is_current=True)
    told.keep(resumed, is_current=True)
    assert memory.of_run(RUN) == resumed


def test_a_host_s_note_counts_if_etcd_missed_a_checkpoint_but_not_once_it_was_forgotten(
    run_dir: Path, store: Store, memory: Memory
) -> None:
    memory.record_launch(launch(store, "first", 10))
    backup = copy_of(run_dir)
    save(store, 0, 40)
    memory.note(LastEntry.of(RUN, ledger.read(store)), mounts.mount_of("/run"))
    with pytest.raises(StoreError, match="step 40"):
        memory.check(backup)
    memory.record_launch(launch(backup, "another host was given the flag"))
    assert memory.check(backup) is None


def test_an_entry_cannot_be_forged_and_belongs_to_one_token_and_one_path(
    empty_etcd: Etcd, memory: Memory, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    bare = open_store(str(tmp_path))
    monkeypatch.chdir("/")
    Memory(empty_etcd, TOKEN, "run").record_launch(LastEntry("a"))
    with pytest.raises(StoreError, match="keeps run a"):
        memory.check(bare)
    monkeypatch.chdir(tmp_path)
    assert Memory(empty_etcd, "other", "/run").check(bare) is Memory(empty_etcd, TOKEN, "run").check(bare) is None
    for entry in empty_etcd.under(""):
        assert empty_etcd.swap(entry.key, entry.revision, entry.value.replace(b'"a"', b'"c"'))
    assert memory.check(bare) is memory.of_run("a") is None
    memory.keep(LastEntry("a", "launch"), is_current=False)
    assert memory.of_run("a") == LastEntry("a", "launch")


def test_of_two_new_runs_at_one_path_only_the_first_launches(
    store: Store, memory: Memory, run_record: RunRecord, tmp_path: Path
) -> None:
    assert memory.reserve(store, RUN).provisional
    with pytest.raises(StoreError, match="holds run other"):
        memory.reserve(register(open_store(str(tmp_path)), run_record, "other"), "other")


@pytest.mark.parametrize(
    ("machine", "etcd_of_run", "forget", "was_joined", "gives_way"),
    [
        ("this", "another:1", None, False, False),
        ("this", "ours", None, False, True),
        ("another", "another:1", None, False, True),
        ("another", "ours", RUN, False, False),
        ("another", "ours", None, True, False),
    ],
)
def test_a_run_of_one_host_gives_way_only_to_one_that_this_etcd_or_other_machines_have_trained(
    store: Store, empty_etcd: Etcd, machine: str, etcd_of_run: str, forget: str, was_joined: bool, gives_way: bool
) -> None:
    earlier, host = launch(store, "earlier", 10), socket.gethostname() if machine == "this" else machine
    etcd_of_run = empty_etcd.endpoints if etcd_of_run == "ours" else etcd_of_run
    write_status(store, Status(0, "stopped", "", 10, 99, None, 10, None, {}, {}, host, "", etcd_of_run))
    memory, lone = Memory(empty_etcd, TOKEN, "/run", forget), LastEntry("sound", "lone", step=900)
    memory.record_launch(replace(lone, provisional=True))
    lead(empty_etcd, "sound")
    if was_joined:
        memory.record_second_host(lone)
    with nullcontext() if gives_way else pytest.raises(StoreError):
        memory.record_launch(replace(earlier, displaced=memory.reserve(store, RUN).displaced))
    with pytest.raises(Refused, match="began a new run") if gives_way else nullcontext():
        memory.keep(lone, is_current=True)


def test_a_live_run_takes_its_path_back_from_a_lone_host_or_an_old_snapshot_but_not_from_a_live_cluster(
    empty_etcd: Etcd, memory: Memory, tmp_path: Path
) -> None:
    def assert_path_keeps(run: str) -> None:
        with pytest.raises(StoreError, match=f"keeps run {run}"):
            memory.check(open_store(str(tmp_path)))

    old, new, later = (LastEntry(name, name) for name in ("old", "new", "later"))
    memory.record_launch(replace(new, provisional=True))
    memory.keep(old, is_current=False)  # Its directory may have been replaced.
    assert_path_keeps("new")
    memory.keep(old, is_current=True)
    with pytest.raises(Refused, match="the earlier run old"):
        memory.keep(new, is_current=True)
    memory.keep(later, is_current=True)
    lead(empty_etcd, "later")
    memory.keep(old, is_current=True)
    assert_path_keeps("later")


def test_a_full_etcd_lets_no_host_launch(run_dir: Path, store: Store, tmp_path: Path) -> None:
    with EtcdCluster(tmp_path / "etcd", size=1) as cluster:
        cluster.fill()
        with pytest.raises(Refused, match="is full"):
            enter(host_of(run_dir, cluster.endpoints, "--deadline", 0.1))
    assert ledger.read(store).launch is None


@pytest.mark.parametrize("configured_in", ["fstab", "systemd"])
def test_a_new_host_waits_for_its_mount_even_if_etcd_was_emptied(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, configured_in: str
) -> None:
    (point := tmp_path / "my store").mkdir()
    (tmp_path / "link").symlink_to(point)
    (tmp_path / "a.target.wants").mkdir()
    lines = [
        "# server:/x / nfs",
        "/dev/a / ext4",
        "/dev/b none swap",
        "proc /proc proc",
        f"/dev/c {tmp_path}/my ext4",
        "",
    ]
    if configured_in == "fstab":
        lines.append(f"server:/export\t{tmp_path}/my\\040store/ nfs nofail 0 0")
    else:
        (tmp_path / "a.target.wants" / "store.mount").write_text(f"[Mount]\nWhat=server:/export\nWhere={point}\n")
    (tmp_path / "fstab").write_text(os.linesep.join(lines))
    monkeypatch.setattr(mounts, "_FSTAB", tmp_path / "fstab")
    monkeypatch.setattr(mounts, "_SYSTEMD_UNITS", tmp_path)
    for directory in (point, point / "runs" / "a", tmp_path / "link" / "a"):
        with pytest.raises(StoreError, match=r"is in .* but not mounted"):
            mounts.require_configured_mounts(str(directory))
    for directory in (tmp_path / "elsewhere", "/proc/run", "s3://bucket/run"):
        mounts.require_configured_mounts(str(directory))


def test_so_it_does_if_a_script_makes_the_mount(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    elsewhere = "192.0.2.1:2379"  # It is only compared with this machine's addresses.
    (point := tmp_path / "shared").mkdir()
    monkeypatch.setattr(mounts, "_ROOT", tmp_path)
    mounts.refuse_a_bare_mount_point(str(point), elsewhere)
    monkeypatch.setattr(mounts, "_TEMPORARY", ())
    monkeypatch.setattr(mounts.tempfile, "gettempdir", lambda: "/nowhere")
    for directory in (point, point / "runs" / "a"):
        with pytest.raises(StoreError, match="check that the store is mounted"):
            mounts.refuse_a_bare_mount_point(str(directory), elsewhere)
    mounts.refuse_a_bare_mount_point(str(point), "localhost:2379,127.0.0.1:2380")
    with pytest.raises(StoreError, match="check that the store is mounted"):
        mounts.refuse_a_bare_mount_point(str(point / "a"), f"{elsewhere},localhost:2379")
    monkeypatch.setattr(mounts, "_EXPORTS", exports := tmp_path / "etab")
    exports.write_text(f"{point}/runs\t*(rw)\n")
    mounts.refuse_a_bare_mount_point(str(point / "runs" / "a"), elsewhere)
    (point / "chaos").mkdir()  # `unbroken chaos` begins its log there, before it starts its hosts.
    mounts.refuse_a_bare_mount_point(str(point), elsewhere)
    (point / "chaos").rmdir()
    (point / ".not-a-mount").touch()
    mounts.refuse_a_bare_mount_point(str(point / "run"), elsewhere)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="journal/bugs/late-mount-and-an-emptied-etcd.md")
def test_so_it_does_if_etcd_is_on_its_own_machine(tmp_path: Path, empty_etcd: Etcd) -> None:
    with pytest.raises(StoreError):
        mounts.require_configured_mounts(str(tmp_path))
        mounts.refuse_a_bare_mount_point(str(tmp_path), empty_etcd.endpoints)
        Memory(empty_etcd, TOKEN, str(tmp_path)).check(open_store(str(tmp_path)))


@pytest.mark.parametrize("remembers", ["etcd", "the host"])
@pytest.mark.parametrize(("token", "path"), [("another token", "/run"), ("another token", "/old"), (TOKEN, "/old")])
def test_an_old_copy_is_refused_with_any_token_and_at_any_path(
    run_dir: Path, store: Store, empty_etcd: Etcd, memory: Memory, remembers: str, token: str, path: str
) -> None:
    launch(store, "first", 10)
    old_copy, last = copy_of(run_dir), launch(store, "second", 20)
    memory.record_launch(last) if remembers == "etcd" else memory.note(last, mounts.mount_of("/run"), has_left=True)
    assert Memory(empty_etcd, token, path).check(store) is None
    with pytest.raises(StoreError, match="a copy from before the checkpoint of step 20") as refusal:
        Memory(empty_etcd, token, path).check(old_copy)
    assert Memory(empty_etcd, token, path, name_in(refusal)).check(old_copy) == last


def test_an_old_copy_does_not_displace_a_lone_host_that_has_gone_back(
    run_dir: Path, store: Store, memory: Memory
) -> None:
    launch(store, "first", 10, 20)
    old_copy = copy_of(run_dir)
    go_back(store, start(1, 10))
    memory.record_launch(replace(launch(store, "second"), provisional=True))
    with pytest.raises(StoreError, match="a copy from before"):
        memory.check(old_copy)


def test_the_flag_is_spent_once_the_run_that_it_names_has_gone_on(
    store: Store, empty_etcd: Etcd, tmp_path: Path
) -> None:
    (told := Memory(empty_etcd, TOKEN, "/run", RUN)).record_launch(launch(store, "restored", 10))
    with pytest.raises(StoreError, match="holds no run") as refusal:
        told.check(bare := open_store(str(tmp_path / "bare"), make=True))
    assert Memory(empty_etcd, TOKEN, "/run", name_in(refusal)).check(bare)


@pytest.mark.parametrize("next_cluster", ["slurm", "another"])
def test_a_named_cluster_remembers_a_moved_run_with_another_etcd_and_other_hosts(
    run_dir: Path, store: Store, empty_etcd: Etcd, next_cluster: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    launch(store, "first", 10)
    old_copy, last = copy_of(run_dir), launch(store, "second", 20)
    monkeypatch.setenv("UNBROKEN_CLUSTER", "slurm")
    with monkeypatch.context() as earlier_job:
        earlier_job.setattr(empty_etcd, "endpoints", "token://earlier-node:20001")
        earlier_job.setattr(socket, "gethostname", lambda: "earlier-node")
        Memory(empty_etcd, TOKEN, "/new").note(last, mounts.mount_of("/new"), has_left=True)
    monkeypatch.setenv("UNBROKEN_CLUSTER", next_cluster)
    assert Memory(empty_etcd, TOKEN, "/new").check(store) is None
    refusal = pytest.raises(StoreError, match=r"step 20.*another UNBROKEN_CLUSTER")
    with refusal if next_cluster == "slurm" else nullcontext():
        Memory(empty_etcd, TOKEN, "/old").check(old_copy)


_ENTRY_OF_0_2 = (
    "/unbroken/directories/5b3bd851e4c257ca41ecff7d7ecd7728",
    b'38dfc46557710d97c7a7521829ec07e642186cf1382f909fbf3d7514ade84ac9["run",0,20,false,"",false,null]',
)
"""As that version wrote it for `RUN` at "/run", after the checkpoint of step 20."""


def test_what_etcd_remembered_before_an_upgrade_counts_until_the_first_launch(
    run_dir: Path, store: Store, empty_etcd: Etcd, memory: Memory, tmp_path: Path
) -> None:
    assert empty_etcd.swap(_ENTRY_OF_0_2[0], 0, _ENTRY_OF_0_2[1])
    save(store, 0, 10)
    backup = copy_of(run_dir)
    save(store, 0, 20)
    assert memory.check(store) is None
    with pytest.raises(StoreError, match="holds no run"):
        memory.check(open_store(str(tmp_path / "bare"), make=True))
    with pytest.raises(StoreError, match="a copy from before the checkpoint of step 20") as refusal:
        memory.check(backup)
    (told := Memory(empty_etcd, TOKEN, "/run", name_in(refusal))).reserve(backup, RUN)
    told.record_launch(launch(backup, "first"))
    assert memory.check(backup) is None


def test_chaos_leaves_its_hosts_no_empty_folder(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    """They would wait for a mount, since each has a network of its own."""

    def start_fleet(*_: object) -> None:
        raise InterruptedError(len(list(directory.rglob("*.jsonl"))))

    directory = tmp_path / "run"
    monkeypatch.setattr(experiment, "Fleet", start_fleet)
    config = Mock(hosts=2, settings=Mock(directory=str(directory), deadline=5.0), seed=0, gap=1.0)
    with pytest.raises(InterruptedError, match="1"):
        experiment._train(config, [], False, print)
