"""What a checkpoint costs in requests and in messages, as its shards become many."""

from pathlib import Path

import pytest
from msgspec.structs import replace
from obstore.store import S3Store as Client

from tests.checkpoint.test_timelines import save, seq
from tests.simulation.store import Files
from tests.support.open_bugs import open_bug
from tests.support.servers import S3Server
from unbroken.checkpoint import attempts
from unbroken.checkpoint.ledger import Ledger
from unbroken.checkpoint.manifest import manifest_path, shard_prefix
from unbroken.checkpoint.store import Store, open_store
from unbroken.checkpoint.store.borrowed import BorrowedStore, serve
from unbroken.checkpoint.store.s3 import S3Store
from unbroken.comm.messages import GENERATIONS, Holding, Peer, Shard, StateHashes, Writing
from unbroken.comm.system import REAL_SYSTEM
from unbroken.coordinator.uploads import Uploads
from unbroken.errors import Damaged, Superseded
from unbroken.numerics.digests import Digests
from unbroken.worker.protocol import Outcome, Snapshot, WorkerProtocol

SHARDS = 50
WRITTEN = tuple((("0", index), Shard(f"{index}.safetensors", 1, "", {})) for index in range(SHARDS))


def _with_a_dead_attempt(shards: int) -> Files:
    save(files := Files(), 0, 10, 20)
    files.data |= {f"{shard_prefix(15, seq(0, 15))}w-{index}.safetensors": b"" for index in range(shards)}
    return files


def test_a_clean_up_makes_one_call_for_many_files() -> None:
    files, calls = _with_a_dead_attempt(36_000), list[int]()
    files.delete = lambda *paths: (calls.append(len(paths)), Files.delete(files, *paths))
    attempts.clean_up(Ledger(files), seq(0, 21), system=REAL_SYSTEM)
    assert sum(calls) == 36_000 and len(calls) <= 360
    assert not files.list("saves/step-000000015") and files.list("saves/step-000000010")


def test_the_fence_ends_a_long_clean_up_once_a_backup_is_put_back() -> None:
    def delete(*paths: str) -> None:
        files.data = {path: data for path, data in files.data.copy().items() if not path.startswith("ledger/")}
        deleted.extend(paths)

    files, deleted = _with_a_dead_attempt(5000), list[str]()
    files.delete = delete
    with pytest.raises(Superseded):
        attempts.clean_up(Ledger(files), seq(0, 21), system=REAL_SYSTEM)
    assert 0 < len(deleted) < 1000


@open_bug("room-for-four-is-not-always-enough")
def test_an_aborted_attempt_leaves_no_manifest() -> None:
    save(files := Files(), 0, 10, 20)
    files.data |= {f"{shard_prefix(30, seq(0, 30))}w-0.safetensors": b"", manifest_path(30): b"{}"}
    attempts.clean_up(Ledger(files), seq(0, 31))
    if left := files.list("saves/step-000000030"):
        pytest.fail(f"{left} stays.")


def _borrowed(store: Store) -> Store:
    borrowed = BorrowedStore(Files(), lambda _, request: borrowed.take(serve(store, request)), 60.0)
    borrowed.turn_to("lender")
    return borrowed


def _delete_several(store: Store) -> None:
    for path in ("a/1", "a/2", "a/kept", "b/1"):
        store.put(path, b"x")
    with pytest.raises(Damaged):
        store.delete("a/kept", "a/../../outside")
    store.delete("a/absent", "a/1", "c/absent", "b/1", "a/2")
    assert store.list("") == ["a/kept"]


def test_a_directory_deletes_several_files_in_one_call(tmp_path: Path) -> None:
    _delete_several(open_store(str(tmp_path)))
    _delete_several(_borrowed(open_store(str(tmp_path))))


def test_s3_deletes_several_objects_even_if_it_calls_an_absent_one_an_error(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    def delete_strictly(client: Client, paths: list[str]) -> None:
        for path in paths:
            if "absent" in path:
                raise FileNotFoundError("<Code>NoSuchKey</Code>")
            delete(client, path)

    with S3Server(tmp_path) as s3:
        s3.use(monkeypatch)
        _delete_several(S3Store(s3.location("run")))
        delete = Client.delete
        monkeypatch.setattr(Client, "delete", delete_strictly)
        _delete_several(S3Store(s3.location("run")))


def _report(written: int, heard: int) -> Writing:
    holding = Holding("0", 0, SHARDS, bytes(written) + b"\1" * (SHARDS - written))
    return Writing(seq(0, 1), WRITTEN[:written], holdings=(holding,), heard=heard)


def test_a_report_has_only_the_new_shards_unless_it_goes_to_a_successor() -> None:
    uploads, generation = Uploads(), seq(0, 1).generation
    uploads.hear("a", _report(0, 0))
    for index in range(SHARDS):
        assert uploads.next_for("a") == ("0", index)
        report = _report(index + 1, uploads.heard["a"])
        assert report.as_told_to(generation + 1).written == WRITTEN[index : index + 1]
        assert report.as_told_to(generation + GENERATIONS) == report
        assert not uploads.hear("a", report.as_told_to(generation))
    assert uploads.is_done and uploads.written == dict(WRITTEN)


def test_shards_that_only_another_coordinator_has_confirmed_are_asked_for_again() -> None:
    uploads, report = Uploads(), _report(SHARDS, 30)
    uploads.hear("a", report.as_told_to(report.seq.generation))
    assert not uploads.is_done and uploads.heard["a"] == 0
    uploads.hear("a", replace(report, heard=0))
    assert uploads.is_done and uploads.written == dict(WRITTEN)


def test_witnesses_are_sought_anew_for_a_holder_that_comes_later() -> None:
    uploads = Uploads()
    uploads.hear("a", _report(SHARDS - 1, 0))
    assert not uploads.plan_witnesses()
    uploads.hear("b", Writing(seq(0, 1), holdings=(Holding("0", 0, 0, bytes(SHARDS)),)))
    assert uploads.plan_witnesses() == {"b": list(WRITTEN[:-1])}


def test_only_the_writer_says_that_a_worker_takes_part_in_an_attempt() -> None:
    """After an update that has raised, the worker holds the earlier state, and its snapshot does nothing."""
    protocol, earlier = WorkerProtocol(Peer("a", "host", 1, "a", 1)), StateHashes(3, {"0": Digests("weights", "state")})
    protocol.finished(Snapshot(seq(0, 4), ()), Outcome(earlier))
    assert protocol.report().writing is None
