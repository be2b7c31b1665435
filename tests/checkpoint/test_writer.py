"""The writer's thread shares each attempt with the training thread."""

from pathlib import Path
from unittest.mock import MagicMock

import pytest
import torch

from unbroken.checkpoint.held_shards import Group, HeldShards
from unbroken.checkpoint.records.logs import Evidence, read_evidence
from unbroken.checkpoint.store import StoreError, open_store
from unbroken.checkpoint.writer import Writer
from unbroken.comm.messages import SequenceNumber, StateHashes


def test_an_update_may_begin_just_as_an_upload_ends(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    """The test makes the upload itself, since an error on the writer's own thread would end the process."""
    writer = Writer(open_store(str(tmp_path)), "worker", MagicMock(), 60.0)
    writer.close(60.0)
    writer.save(SequenceNumber(1, 1), StateHashes(1, {}), [Group({"0": {"0.weight": torch.ones(4)}})], room=1 << 20)
    monkeypatch.setattr(HeldShards, "has_own_left", property(lambda _: bool(writer.stop_copying())))
    writer._upload(attempt := writer._latest, ("0", 0))
    assert [shard for shard, _ in attempt.written] == [("0", 0)] and attempt.unchanged_since is None


def test_an_outage_leaves_no_more_evidence_waiting_than_the_store_keeps(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("unbroken.checkpoint.writer.KEPT_STEPS", 5)
    writer = Writer(store := open_store(str(tmp_path)), "worker", MagicMock(), 60.0)
    writer.close(60.0)
    with monkeypatch.context() as outage:
        outage.setattr(store, "put", MagicMock(side_effect=StoreError("It is away.")))
        for step in range(1, 21):
            writer.record_evidence(Evidence("worker", step, 1, {}, {}, {}, {}))
            with pytest.raises(StoreError):
                writer._flush_evidence()
    writer._flush_evidence()
    assert [record.step for record in read_evidence(store)] == [1, *range(16, 21)]
