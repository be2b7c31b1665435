"""Says whether the model that an adapter's export would name is the one on which the adapter was trained."""

import json
from contextlib import suppress
from pathlib import Path
from typing import Any

from unbroken.checkpoint.manifest import Manifest
from unbroken.checkpoint.origin import Origin
from unbroken.checkpoint.records.model_record import read_model_record
from unbroken.checkpoint.records.run import RunRecord
from unbroken.device.host import hash_like
from unbroken.errors import Refused, UnbrokenError
from unbroken.integrations.huggingface.model import loaded_type, new_skeleton
from unbroken.integrations.huggingface.record import ModelRecord, other_settings
from unbroken.integrations.huggingface.source import ADAPTER_CONFIG, Source, find_folder, read_config
from unbroken.integrations.huggingface.weights import Weights
from unbroken.observe.history import open_run


def names_its_base(record: ModelRecord, run: RunRecord, manifest: Manifest, skeleton: Any) -> bool:
    """For a record of only adapters. The job may have edited a frozen weight, and a folder may hold another model."""
    if run.origin and not all(_has_same_base(record, ancestor) for ancestor in run.origin.lineage()):
        return False
    source, commit = _base_of(record)
    with suppress(Refused):
        folder = find_folder(source, weights=True, revision=commit) if commit else None
        return _holds_the_base(folder or Path(source), record, manifest, skeleton)
    return False


def settings_unlike_the_run_s(source: Source, folder: Path | None, skeleton: Any) -> list[tuple[str, Any, Any]]:
    """Each with its value in the run, and in `source`."""
    given = new_skeleton(read_config(source, folder, {}), skeleton.dtype).config
    if folder and getattr(given, "tie_word_embeddings", False):  # The folder's weights may have untied the head.
        given.tie_word_embeddings = skeleton.config.tie_word_embeddings
    return other_settings(skeleton.config.to_dict(), given.to_dict())


def _base_of(record: ModelRecord) -> tuple[str, str | None]:
    settings = json.loads(record.adapter_config or b"{}")
    return settings.get("base_model_name_or_path"), settings.get("revision")


def _holds_the_base(folder: Path, record: ModelRecord, manifest: Manifest, skeleton: Any) -> bool:
    assert record.whole
    if (folder / ADAPTER_CONFIG).exists() or settings_unlike_the_run_s(folder, folder, skeleton):
        return False
    hashes = {name: one for shard in manifest.shards for state in shard.tensors.values() for name, one in state.items()}
    frozen = (hashes.keys() & record.whole.names.keys()) - record.adapter_names.keys()
    expected, types = {record.whole.names[name]: hashes[name] for name in frozen}, skeleton.state_dict()
    stored = Weights(folder, skeleton).read(sorted(expected))
    return all(
        hash_like(tensor.to(loaded_type(skeleton, name, types[name])), expected[name]) == expected[name]
        for name, tensor in stored
    )


def _has_same_base(record: ModelRecord, ancestor: Origin) -> bool:
    """Whether a fork's job names the model that an ancestor began with, and the ancestor has not trained that."""
    with suppress(UnbrokenError):  # That run may be gone.
        store, run = open_run(ancestor.directory)
        if run.id == ancestor.run and (stored := read_model_record(store)):
            earlier = ModelRecord.decode(stored)
            return _base_of(earlier) == _base_of(record) and record.left_out <= earlier.left_out
    return False
