"""Exports a checkpoint for `from_pretrained` or peft, without holding the entire model in memory."""

import json
from collections.abc import Mapping
from contextlib import suppress
from pathlib import Path
from typing import Any

import torch
from msgspec.structs import replace
from transformers import GenerationConfig
from transformers.core_model_loading import revert_weight_conversion

from unbroken.checkpoint.origin import Origin
from unbroken.checkpoint.records.model_record import read_definitions, read_model_record
from unbroken.checkpoint.records.run import RunRecord
from unbroken.errors import Damaged, Refused, UnbrokenError
from unbroken.integrations.huggingface.model import new_skeleton
from unbroken.integrations.huggingface.record import IDLE_SETTINGS, ModelRecord, parse_config
from unbroken.integrations.huggingface.source import CONFIG, Source, companion_files, find_folder, read_config
from unbroken.numerics.state import State
from unbroken.observe import export as safetensors_export
from unbroken.observe.history import open_run

_ADAPTER_CONFIG, _GENERATION_CONFIG = "adapter_config.json", "generation_config.json"
_WEIGHT = "the weight "
"""Begins a weight's key in `JobIdentity.settings`."""


def export(
    directory: str,
    out: str,
    source: Source = None,
    *,
    step: int | None = None,
    dtype: torch.dtype | None = None,
    changed_layers: bool = False,
) -> int:
    """Exports a `CausalLM` job with the configuration and the tokenizer that its run recorded. Returns the step.

    A `source` must have that configuration. If it is a folder, it adds the tokenizer's files that the run lacks.
    Without `changed_layers`, it refuses a job that has changed the code or the settings of the model's layers.
    """
    store, run = open_run(directory)
    if (stored := read_model_record(store)) is None:
        raise Refused(
            f"The run in {directory} has no record of a Hugging Face configuration. If its job uses CausalLM, an "
            "earlier version began it: repeat its `run` or `reference` command, which checks the job against the "
            "run and records it, even if the run has finished. Otherwise export without --huggingface."
        )
    record = ModelRecord.decode(stored)
    if record.whole and run.origin and not all(_has_same_base(record, one) for one in run.origin.lineage()):
        record = replace(record.whole, files=record.files)
    form = _Form(record, run, dtype)
    changed = [index for index, layer in enumerate(read_definitions(store)) if not layer.is_library_s]
    if changed and not changed_layers:
        raise Refused(
            f"The job has changed the code, the hooks or the settings of layer {changed[0]}, so transformers may "
            "compute something else from these weights. If the change does not matter, add --changed-layers."
        )
    if source is not None:
        form.add_files_of(source)
    return safetensors_export.export(directory, out, form, step=step, dtype=dtype)


def _has_same_base(record: ModelRecord, ancestor: Origin) -> bool:
    """Whether a fork's job names the model that an ancestor began with, and the ancestor has not trained that."""

    def base(one: ModelRecord) -> list[object]:
        settings = json.loads(one.adapter_config or b"{}")
        return [settings.get("base_model_name_or_path"), settings.get("revision")]

    with suppress(UnbrokenError):  # That run may be gone.
        store, run = open_run(ancestor.directory)
        if run.id == ancestor.run and (stored := read_model_record(store)):
            earlier = ModelRecord.decode(stored)
            return base(earlier) == base(record) and record.left_out <= earlier.left_out
    return False


class _Form(safetensors_export.Form):
    def __init__(self, record: ModelRecord, run: RunRecord, dtype: torch.dtype | None) -> None:
        self._record, self._files = record, dict(record.files)
        types = {key.removeprefix(_WEIGHT): text for key, text in run.job.settings.items() if key.startswith(_WEIGHT)}
        _check_weights(record, types)
        if record.names and (lacking := record.shapes.keys() - record.names.keys() - record.adapter_names.keys()):
            raise Damaged(
                f"The run's record of its model has no name for the weight {min(lacking)}. Delete "
                "library/model.record, and start the run again: that records it anew."
            )
        for name in record.files:
            if Path(name).is_absolute() or ".." in Path(name).parts:
                raise Damaged(f"The run's record of its model names the file {name}, which is outside the export.")
        self._config = parse_config(record.files[CONFIG])
        trained_as = getattr(torch, next(iter(types.values())).partition("[")[0])
        self._skeleton = new_skeleton(self._config, dtype or trained_as)

    def add_files_of(self, source: Source) -> None:
        folder = find_folder(source, weights=False)
        given = new_skeleton(read_config(source, folder, {}), torch.float32).config
        if folder and getattr(given, "tie_word_embeddings", False):  # The folder's weights may have untied the head.
            given.tie_word_embeddings = self._config.tie_word_embeddings
        for name, in_run, here in _differences(self._skeleton.config.to_dict(), given.to_dict()):
            raise Refused(
                f"This is not the run's configuration: {name} is {in_run!r} in the run and {here!r} here. Give "
                "--huggingface no argument, and the export has the configuration that the run recorded."
            )
        self._files = companion_files(folder) | self._files

    def weights(self, tensors: State) -> State:
        names = self._record.names
        renamed = {names[name]: tensor for name, tensor in tensors.items() if name in names}
        # As `save_pretrained` does: for example, a block's experts get a weight each again.
        converted: State = revert_weight_conversion(self._skeleton, dict(renamed))
        for name, tensor in converted.items():
            if tensor is not renamed.get(name):  # It may be a view, which safetensors does not take.
                converted[name] = tensor.clone(memory_format=torch.contiguous_format)
        return converted

    def adapters(self, tensors: State) -> State:
        names = self._record.adapter_names
        return {names[name]: tensor for name, tensor in tensors.items() if name in names}

    def other_files(self) -> Mapping[str, bytes]:
        files = {_GENERATION_CONFIG: GenerationConfig.from_model_config(self._config).to_json_string().encode()}
        files |= self._files | {CONFIG: self._skeleton.config.to_json_string().encode()}
        if self._record.adapter_config:
            files[_ADAPTER_CONFIG] = self._record.adapter_config
        if not self._record.names:  # With a configuration beside them, transformers would look for the weights too.
            del files[CONFIG]
        return files


def _check_weights(record: ModelRecord, types: Mapping[str, str]) -> None:
    """The job may have changed the layers that `CausalLM` gave it. `types` has the run's weights, as recorded."""
    advice = "The job has changed its model's layers, so export it without --huggingface."
    for name in sorted(types.keys() ^ record.shapes.keys()):
        raise Refused(f"Only one of the run and its configuration has the weight {name}. {advice}")
    for name, text in types.items():
        if f"{record.shapes[name]}" not in text:
            raise Refused(f"The run's weight {name} is {text}, which does not fit its configuration. {advice}")
        if name in record.left_out and not text.endswith(" frozen"):
            raise Refused(f"The run has trained {name}, which is not an adapter. {advice}")


def _differences(in_run: Mapping[str, Any], here: Mapping[str, Any], prefix: str = "") -> list[tuple[str, Any, Any]]:
    found = []
    for name in sorted((in_run.keys() | here.keys()) - IDLE_SETTINGS, key=str):
        one, other = in_run.get(name), here.get(name)
        if isinstance(one, Mapping) and isinstance(other, Mapping):
            found += _differences(one, other, f"{prefix}{name}.")
        elif json.dumps(one, default=str) != json.dumps(other, default=str) and one != other:
            found.append((f"{prefix}{name}", one, other))
    return found
