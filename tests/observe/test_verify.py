"""`verify` passes an honest record and catches each kind of tampering. `export` and `status` read the same record."""

import json
import math
import os
import re
import shutil
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any
from unittest.mock import Mock

import msgspec
import pytest
import safetensors.torch
import torch

from tests.checkpoint.test_ledger import undo_last_entry
from tests.checkpoint.test_timelines import current, go_back
from tests.jobs import keepsake
from tests.support.checkpoint_runs import JOB, run
from tests.support.harness import JOBS, sets, unbroken
from unbroken import events
from unbroken.checkpoint import attempts, ledger
from unbroken.checkpoint.catalog import read_manifest, read_shard, saved_steps
from unbroken.checkpoint.ledger.entries import SNAPSHOT, entry_path, seal
from unbroken.checkpoint.manifest import Manifest
from unbroken.checkpoint.records.logs import Evidence, read_evidence, read_terms
from unbroken.checkpoint.shards import encode, join, write_shard
from unbroken.checkpoint.store import Store, StoreError, open_store
from unbroken.checkpoint.store.base import OverQuota
from unbroken.comm.messages import SequenceNumber
from unbroken.device.host import tensor_digest
from unbroken.errors import Damaged, Refused
from unbroken.events import HASHES_DIFFER, Evicted, LaidOut, Restored
from unbroken.numerics.digests import combine, digest
from unbroken.observe import export
from unbroken.observe.evidence_checks import EvidenceCheck
from unbroken.observe.history import open_run
from unbroken.observe.history_checks import check_no_rollback, first_reports
from unbroken.observe.promises import Promise
from unbroken.observe.verify import verify

Lines = list[dict[str, Any]]
STEPS = 16


@pytest.fixture(scope="module")
def honest(tmp_path_factory: pytest.TempPathFactory) -> Path:
    """A history with two coordinators: a run of 8 steps that was resumed for 8 more."""
    folder = tmp_path_factory.mktemp("honest")
    for steps in (STEPS // 2, STEPS):
        run(folder / "run", "--workers", 4, "--stages", 2, "--max-stages", 2, "--save-every", 4, steps=steps)
    unbroken("reference", JOB, "--dir", folder / "reference", *sets(steps=STEPS))
    return folder


def rewrite(path: Path, change: Callable[[Lines], object]) -> None:
    lines = [json.loads(line) for line in path.read_text().splitlines()]
    change(lines)
    path.write_text("".join(json.dumps(line) + "\n" for line in lines))


def history(change: Callable[[Lines], object]) -> Callable[[Path], None]:
    return lambda directory: rewrite(max(directory.glob("history/*")), change)


def evidence(change: Callable[[dict[str, Any]], object], field: str = "examples") -> Callable[[Path], None]:
    """Changes one worker's record of its second step."""

    def tamper(directory: Path) -> None:
        files = [path for path in directory.glob("evidence/*") if json.loads(path.read_text().split("\n")[1])[field]]
        rewrite(files[0], lambda lines: change(lines[1]))

    return tamper


def event(lines: Lines, kind: str, step: int | None = None) -> dict[str, Any]:
    return next(line for line in lines if line["event"] == kind and step in (None, line.get("step")))


def first_value(mapping: dict[str, Any]) -> Any:
    return next(iter(mapping.values()))


def forge_checkpoint(directory: Path, depth: int) -> None:
    """Changes a weight, and fixes the file's checksum. With `depth` 2, also the hashes of the tensor and its layer."""
    store = open_store(str(directory))
    manifest = read_manifest(store, STEPS)
    old = next(shard for shard in manifest.shards if "4.bias" in shard.tensors.get("4", {}))
    tensors = safetensors.torch.load(read_shard(store, old))
    tensors["4.bias"] += 1
    parts, contents = encode({owner: {name: tensors[name] for name in names} for owner, names in old.tensors.items()})
    new = write_shard(store, old.path, join(parts), contents)
    layer_states = dict(manifest.layer_states)
    new = new if depth == 2 else msgspec.structs.replace(new, tensors=old.tensors)
    shards = tuple(new if shard is old else shard for shard in manifest.shards)
    state = combine({name: hashed for shard in shards for name, hashed in shard.tensors.get("4", {}).items()})
    layer_states["4"] = msgspec.structs.replace(layer_states["4"], state=state)
    forge_manifest(store, msgspec.structs.replace(manifest, shards=shards, layer_states=layer_states))


def forge_manifest(store: Store, manifest: Manifest) -> None:
    """Also fixes the newest checkpoint's checksum in the ledger's snapshot, which is what readers go by."""
    store.put(manifest.path, manifest.encode())
    *older, newest = (state := ledger.read(store)).checkpoints
    newest = msgspec.structs.replace(newest, checksum=digest(manifest.encode()))
    store.put(SNAPSHOT, seal(msgspec.structs.replace(state, checkpoints=(*older, newest)))[1])


def reinterpret(directory: Path, change: Callable[[torch.Tensor], torch.Tensor]) -> None:
    """Changes a weight's type or shape, but none of its bytes, and fixes the file's checksum."""
    store = open_store(str(directory))
    manifest = read_manifest(store, STEPS)
    old = next(shard for shard in manifest.shards if "4.bias" in shard.tensors.get("4", {}))
    tensors = safetensors.torch.load(read_shard(store, old))
    tensors["4.bias"] = change(tensors["4.bias"])
    parts, contents = encode({owner: {name: tensors[name] for name in names} for owner, names in old.tensors.items()})
    new = write_shard(store, old.path, join(parts), contents)
    shards = tuple(new if shard is old else shard for shard in manifest.shards)
    forge_manifest(store, msgspec.structs.replace(manifest, shards=shards))


def lose_newest_checkpoint(directory: Path) -> None:
    shutil.rmtree(max(directory.glob("saves/*")))
    while STEPS in saved_steps(store := open_store(str(directory))):
        undo_last_entry(store)


def cut_short(path: Path) -> None:
    path.write_bytes(path.read_bytes()[:-20])


CHECKPOINTS, REPLICAS, EXACT, MEMBERSHIP = Promise
TAMPERING: list[tuple[Callable[[Path], object], Promise, str]] = [
    (history(lambda h: h.remove(event(h, "step", 10))), EXACT, "lacks step 10"),
    (history(lambda h: h.remove(event(h, "step", STEPS))), EXACT, f"lacks step {STEPS}"),
    (lambda d: min(d.glob("history/*")).unlink(), EXACT, "lacks steps 1 to 8"),
    (history(lambda h: event(h, "step", 10).update(loss=1.0)), EXACT, "not what the workers computed"),
    (history(lambda h: event(h, "step", 10).update(hash="0")), REPLICAS, "does not match the workers' weights"),
    (history(lambda h: h.append(event(h, "step", 10) | {"grad_norm": 1.0})), EXACT, "reported in two ways"),
    (history(lambda h: event(h, "step", 10)["examples"].reverse()), EXACT, "the job's order"),
    (history(lambda h: event(h, "step", 10).update(examples=[3] * 8)), EXACT, "is repeated in epoch"),
    (history(lambda h: event(h, "finished").update(hash="0")), EXACT, "finished with a hash"),
    (
        history(lambda h: event(h, "restored").update(step=4)),
        CHECKPOINTS,
        "restored step 4 after it had reported step 8",
    ),
    (history(lambda h: event(h, "started").update(from_step=4)), CHECKPOINTS, "resumed from step 4"),
    (history(lambda h: h.append(event(h, "saved") | {"step": 9})), CHECKPOINTS, "saved step 9 after"),
    (history(lambda h: event(h, "layout")["workers"].pop()), MEMBERSHIP, "without being in the layout"),
    (history(lambda h: event(h, "layout")["workers"][0]["layers"].append(4)), MEMBERSHIP, "did not update all"),
    (history(lambda h: event(h, "layout").update(workers=[])), MEMBERSHIP, "no worker for layer 0"),
    (evidence(lambda e: first_value(e["after"]).reverse()), REPLICAS, "differs from another replica"),
    (evidence(lambda e: e.update(before=e["after"])), MEMBERSHIP, "updated a stale copy"),
    (evidence(lambda e: first_value(e["examples"]).reverse()), EXACT, "loaded other examples"),
    (evidence(lambda e: first_value(e["losses"]).reverse(), "losses"), EXACT, "not what the workers computed"),
    (lambda d: cut_short(min(d.glob("evidence/*"))), REPLICAS, "cannot be read"),
    (lambda d: cut_short(min(d.glob("saves/*/*.safetensors"))), CHECKPOINTS, "bytes instead of"),
    (lambda d: shutil.rmtree(min(d.glob("saves/*"))), CHECKPOINTS, "manifest.json is missing"),
    (lambda d: forge_checkpoint(d, depth=1), CHECKPOINTS, "tensors that the replicas agreed on"),
    (lambda d: forge_checkpoint(d, depth=2), CHECKPOINTS, "layer state 4 in"),
    (lambda d: reinterpret(d, lambda t: t.view(torch.int32)), CHECKPOINTS, "holds 4.bias as torch.int32"),
    (lambda d: reinterpret(d, lambda t: t.view(1, -1)), CHECKPOINTS, "holds 4.bias as torch.float32[1, "),
    (lambda d: cut_short(d / "arithmetic.json"), CHECKPOINTS, "arithmetic.json"),
    (lambda d: (d / "arithmetic.json").unlink(), CHECKPOINTS, "arithmetic.json is missing"),
    *(
        (lambda d, name=name: (d / name).write_text("["), CHECKPOINTS, f"{name} cannot be read")
        for name in ("fingerprints/rates.json", "fingerprints/hashing.json", "pins/0/start.json", "pins/0/1-0.jsonl")
    ),
    (lambda d: (d / entry_path(2)).unlink(), CHECKPOINTS, f"{entry_path(2)} is missing"),
    (lambda d: cut_short(d / entry_path(2)), CHECKPOINTS, f"{entry_path(2)} does not match"),
    (lambda d: max(d.glob("ledger/0*")).unlink(), CHECKPOINTS, "The run's ledger is damaged"),
    (lambda d: shutil.rmtree(d / "ledger"), CHECKPOINTS, "The run's ledger is missing"),
    (lose_newest_checkpoint, CHECKPOINTS, f"step {STEPS} was reported as saved"),
]


def test_everything_that_reads_a_record(honest: Path, tmp_path: Path) -> None:
    """One test, so that the record is made once however the tests are spread over processes."""
    passes_honest_records(honest)
    catches_tampering(honest, tmp_path)
    counts_lost_evidence_and_compares_runs(honest, tmp_path)
    export_loads_strictly(honest, tmp_path / "out")
    a_copy_is_no_comparison(honest, tmp_path)
    export_spares_other_models(honest, tmp_path / "other")
    export_is_durable_before_it_deletes(honest, tmp_path / "durable")
    export_refuses_a_changed_type_and_an_empty_manifest(honest, tmp_path)
    status_describes_the_end(honest)
    a_checkpoint_that_a_lasting_quota_cost_is_no_damage(honest, tmp_path / "quota")
    stray_files_and_omitted_examples_change_nothing(honest, tmp_path / "stray")
    export_gives_up_on_a_run_that_outpaces_it(honest, tmp_path / "outpaced")
    a_going_back_meanwhile_is_no_loss(honest, tmp_path / "back")


def a_checkpoint_that_a_lasting_quota_cost_is_no_damage(honest: Path, copy: Path) -> None:
    store = open_store(str(shutil.copytree(honest / "run", copy)))
    store.put = store.create = Mock(side_effect=OverQuota("The quota is used up."))
    before = saved_steps(store)
    with pytest.raises(OverQuota):
        attempts.clean_up(ledger.Ledger(store), SequenceNumber(0, 0), attempts.Retention(at_most=2))
    assert saved_steps(store) == before and not store.list(f"saves/step-{before[0]:09}")
    assert (result := verify(str(copy))).ok and f"step {before[0]} was deleted to make room" in str(result)


def passes_honest_records(honest: Path) -> None:
    for directory in ("run", "reference"):
        output = unbroken("verify", honest / directory, "--against", honest / "reference").output
        assert f"{STEPS} of {STEPS} steps have full evidence" in output and "FAIL" not in output
    assert "There is no run" in unbroken("verify", honest, status=2).errors


def catches_tampering(honest: Path, tmp_path: Path) -> None:
    for number, (tamper, promise, words) in enumerate(TAMPERING):
        copy = shutil.copytree(honest / "run", tmp_path / str(number))
        tamper(copy)
        result = verify(str(copy))
        assert any(words in finding for finding in result.findings[promise]), f"{number}: {words}\n{result}"
    assert "FAIL  Checkpoints are whole" in unbroken("verify", copy, status=1).output


def counts_lost_evidence_and_compares_runs(honest: Path, tmp_path: Path) -> None:
    copy = shutil.copytree(honest / "run", tmp_path / "copy")
    for path in copy.glob("evidence/*"):
        rewrite(path, list.pop)
    result = verify(str(copy))
    assert result.ok and result.witnessed == STEPS - 2
    history(lambda h: event(h, "step", 10).update(grad_norm=1.0))(copy)
    assert "step 10 differs" in str(verify(str(copy), str(honest / "reference")).findings[EXACT])


def export_loads_strictly(honest: Path, out: Path) -> None:
    def loaded() -> dict[str, str]:
        files = [safetensors.torch.load_file(path) for path in out.glob("*.safetensors")]
        model = torch.nn.Sequential(*(layer() for layer in keepsake.job().layers))
        model.load_state_dict({name: tensor for file in files for name, tensor in file.items()}, strict=True)
        return {name: tensor_digest(tensor) for name, tensor in model.state_dict().items()}

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(export, "FILE_BYTES", 600)
        export.export(str(honest / "run"), str(out))
    pieces, index = loaded(), json.loads((out / "model.safetensors.index.json").read_text())["weight_map"]
    assert index.keys() == pieces.keys() and {*index.values()} == {path.name for path in out.glob("*.safetensors")}
    unbroken("export", honest / "reference", out)
    assert [path.name for path in out.iterdir()] == ["model.safetensors"] and loaded() == pieces
    store = open_store(str(honest / "run"))
    saved = {
        n: h
        for s in read_manifest(store, saved_steps(store)[-1]).shards
        for t in s.tensors.values()
        for n, h in t.items()
    }
    assert pieces["4.weight"] == saved["0.weight"] and pieces["2.again.offset"] == saved["2.mix.offset"]


def a_copy_is_no_comparison(honest: Path, tmp_path: Path) -> None:
    assert "The run is exact" in str(verify(str(honest / "run"), str(honest / "reference")))
    for same in (honest / "run", shutil.copytree(honest / "run", tmp_path / "backup")):
        assert "ok    The record is consistent" in str(verify(str(honest / "run"), str(same)))


def export_spares_other_models(honest: Path, out: Path) -> None:
    out.mkdir()
    for name in ("model.safetensors", "model-00001-of-00002.safetensors", "model.safetensors.index.json"):
        (out / name).write_bytes(theirs := safetensors.torch.save({"w": torch.ones(4)}, {"format": "pt"}))
        with pytest.raises(Refused, match="is not from an earlier export"):
            export.export(str(honest / "run"), str(out))
        assert {path.name: path.read_bytes() for path in out.iterdir()} == {name: theirs}
        (out / name).unlink()
    export.export(str(honest / "run"), str(out))
    (out / "model.safetensors.index.json").write_text(json.dumps({"weight_map": {"w": "weights-1.safetensors"}}))
    with pytest.raises(Refused, match=r"index\.json is not from an earlier export"):
        export.export(str(honest / "run"), str(out))


def export_is_durable_before_it_deletes(honest: Path, out: Path) -> None:
    export.export(str(honest / "run"), str(out))
    synced: list[tuple[int, set[str]]] = []  # Each inode, with the files that `out` had then.
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(export, "FILE_BYTES", 600)
        patch.setattr(os, "fsync", lambda fd: synced.append((os.fstat(fd).st_ino, {p.name for p in out.glob("m*")})))
        export.export(str(honest / "run"), str(out))
    assert all((path.stat().st_ino, {"model.safetensors"}) in synced for path in out.iterdir())
    assert synced[-1] == (out.stat().st_ino, {path.name for path in out.iterdir()})


def export_refuses_a_changed_type_and_an_empty_manifest(honest: Path, tmp_path: Path) -> None:
    reinterpret(copy := shutil.copytree(honest / "run", tmp_path / "forged"), lambda t: t.view(torch.int32))
    with pytest.raises(Damaged, match=r"as torch\.int32"):
        export.export(str(copy), str(tmp_path / "nothing"))
    empty = msgspec.structs.replace(read_manifest(store := open_store(str(copy)), STEPS), layer_states={}, shards=())
    forge_manifest(store, empty)
    with pytest.raises(Damaged):
        export.export(str(copy), str(tmp_path / "nothing"))


def export_gives_up_on_a_run_that_outpaces_it(honest: Path, out: Path) -> None:
    warnings: list[str] = []
    with pytest.MonkeyPatch.context() as patch, pytest.raises(Refused, match="--keep-saves"):
        patch.setattr(export, "read_checked", Mock(side_effect=[Damaged("The shard is missing.")] * 100))
        patch.setattr(export, "is_kept", lambda *_: False)
        export.export(str(honest / "run"), str(out), warn=warnings.append)
    assert len(warnings) == 4


def a_going_back_meanwhile_is_no_loss(honest: Path, copy: Path) -> None:
    def read_late(store: Store) -> Iterator[Evidence]:
        if not current(store):
            go_back(store, events.Started(time.time(), "", 0, None, STEPS, True, timeline=1))
        return read_evidence(store)

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr("unbroken.observe.verify.read_evidence", read_late)
        assert (result := verify(str(shutil.copytree(honest / "run", copy)))).ok, str(result)


def stray_files_and_omitted_examples_change_nothing(honest: Path, copy: Path) -> None:
    history(lambda h: event(h, "step", 10).pop("examples"))(shutil.copytree(honest / "run", copy))
    for name in (".DS_Store", "._00000000000000000001-000000.jsonl", "notes-1.jsonl~"):
        for folder in ("history", "evidence"):
            (copy / folder / name).write_bytes(b"\0\1")
    assert (result := verify(str(copy), str(honest / "reference"))).ok, str(result)
    assert unbroken("history", copy, "--examples").output == unbroken("history", honest / "run", "--examples").output


def status_describes_the_end(honest: Path) -> None:
    for directory in ("run", "reference"):
        report = json.loads(unbroken("status", honest / directory, "--json").output)
        assert (report["state"], report["live"], report["step"], report["saved"]) == ("finished", False, STEPS, STEPS)
    assert "stage 1" in unbroken("status", honest / "run").output


@pytest.mark.parametrize(
    ("host", "delay", "caught"), [("a", -0.1, False), ("a", 0.1, True), ("b", 3, False), ("b", 6, True)]
)
def test_a_restore_may_be_older_than_a_rival_s_checkpoint_only_by_the_skew_of_their_clocks(
    host: str, delay: float, caught: bool
) -> None:
    first = [
        events.LaidOut(0, 1, events.Process("a", 1), (), "1f1b"),
        events.Saved(10, 60, ""),
        events.Paused(99, 1, 2),
    ]
    second = [events.LaidOut(1, 2, events.Process(host, 2), (), "1f1b"), events.Restored(10 + delay, 40)]
    assert bool(list(check_no_rollback([first, second]))) == caught


@pytest.mark.parametrize("restored", [False, True])
def test_a_state_for_which_only_a_rejected_update_vouches_fails(honest: Path, restored: bool) -> None:
    """All workers tied after step 8, yet the run went on. That is right only if it computed the step again."""
    store, record = open_run(str(honest / "run"))
    first, second = read_terms(store)
    workers = next(e for e in reversed(first) if isinstance(e, LaidOut)).workers
    tie = [Evicted(0, worker.id, f"corrupt: {HASHES_DIFFER}") for worker in workers]
    resumed = [e for e in second if restored or not isinstance(e, Restored)]
    check = EvidenceCheck(record, [*first, *tie, *resumed], first_reports([first, second]))
    findings = [text for _, text in check.check(read_evidence(store))]
    assert bool(findings) != restored and all("after step 8, only an update" in text for text in findings)


def test_a_changed_digit_in_the_record_of_the_arithmetic_fails(honest: Path, tmp_path: Path) -> None:
    record = shutil.copytree(honest / "run", tmp_path / "copy") / "arithmetic.json"
    record.write_text(record.read_text().replace(torch.__version__[:4], "2.03"))
    assert not verify(str(record.parent)).ok


def test_a_changed_digit_in_any_record_of_the_job_fails(honest: Path, tmp_path: Path) -> None:
    copy = shutil.copytree(honest / "run", tmp_path / "copy")
    records = [copy / "run.json", copy / "fingerprints" / "rates.json", copy / "pins" / "0" / "start.json"]
    for record in records:
        sound = record.read_text()
        record.write_text(re.sub("[2-9]", "1", sound, count=1))
        assert "does not match its checksum" in str(verify(str(copy)).findings)
        record.write_text(sound)
    assert verify(str(copy)).ok


def test_a_flipped_bit_in_a_step_s_numbers_is_found(honest: Path, tmp_path: Path) -> None:
    segment = max(shutil.copytree(honest / "run", copy := tmp_path / "run").glob("history/*"))
    data = bytearray(segment.read_bytes())
    data[data.index(b".", data.index(b'"grad_norm":')) + 1] ^= 1
    segment.write_bytes(data)
    assert not (result := verify(str(copy))).ok and "checksum" in str(result)
    assert segment.name in unbroken("history", copy, status=1).errors


@pytest.mark.parametrize("refusals", [4, math.inf])
def test_a_store_that_throttles_breaks_no_promise(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, refusals: float
) -> None:
    unbroken("reference", JOBS / "entries.py", "--dir", tmp_path)
    store, refused = open_store(str(tmp_path)), []

    def throttled(path: str, *arguments: Any, get: Callable[..., Any] = store.get) -> Any:
        if path.endswith(".safetensors") and len(refused) < refusals:
            refused.append(path)
            raise StoreError("503 SlowDown")
        return get(path, *arguments)

    monkeypatch.setattr(store, "get", throttled)
    monkeypatch.setattr("unbroken.observe.history.open_store", lambda _: store)
    if refusals < math.inf:
        assert verify("s3://bucket/run").ok and len(refused) == refusals
        return
    monkeypatch.setattr("unbroken.observe.history._PATIENCE_SECONDS", 0.0)
    with pytest.raises(Refused, match="cannot be checked now"):
        verify("s3://bucket/run")
