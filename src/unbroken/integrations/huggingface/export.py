"""Exports a checkpoint for `from_pretrained` or peft, without holding the entire model in memory."""

import copy
import json
from collections import Counter
from collections.abc import Iterable, Mapping
from typing import Any

import torch
from transformers import GenerationConfig
from transformers.conversion_mapping import get_model_conversion_mapping
from transformers.core_model_loading import WeightConverter, apply_converters, revert_weight_conversion

from unbroken.checkpoint.manifest import Manifest
from unbroken.checkpoint.records.model_record import read_definitions, read_model_record
from unbroken.checkpoint.records.run import RunRecord
from unbroken.errors import Damaged, Refused
from unbroken.integrations.huggingface.adapters import loadable_names
from unbroken.integrations.huggingface.base_model import names_its_base, settings_unlike_the_run_s
from unbroken.integrations.huggingface.model import new_skeleton
from unbroken.integrations.huggingface.record import (
    BALANCE_LOSS,
    SOURCE_FILES,
    ModelRecord,
    config_file,
    loadable,
    other_settings,
    parse_config,
)
from unbroken.integrations.huggingface.source import (
    ADAPTER_CONFIG,
    CONFIG,
    GENERATION_CONFIG,
    Source,
    find_folders,
    with_one_tokenizer,
)
from unbroken.integrations.huggingface.transformers_private import stays_float32
from unbroken.numerics.state import State
from unbroken.observe import export as safetensors_export
from unbroken.observe.export_folder import is_within_an_export
from unbroken.observe.history import open_run

_SAVED_COPY, _MAGNITUDE = ".modules_to_save.default.", ".lora_magnitude_vector"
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
    accept_doubt: bool = False,
) -> int:
    """Exports a `CausalLM` job with the configuration and the tokenizer that its run recorded. Returns the step.

    A `source` must have that configuration. If it is a folder, the export gets its tokenizer.
    Without `changed_layers`, it refuses a job that has changed the code or the settings of the model's layers.
    """
    store, run = open_run(directory)
    if (stored := read_model_record(store)) is None:
        raise Refused(
            f"The run in {directory} has no record of a Hugging Face configuration. If its job uses CausalLM, an "
            "earlier version began it: repeat its `run` or `reference` command, which checks the job against the "
            "run and records it, even if the run has finished. Otherwise export without --huggingface."
        )
    form = _Form(ModelRecord.decode(stored), run, dtype)
    changed = [index for index, layer in enumerate(read_definitions(store)) if not layer.is_library_s]
    if changed and not changed_layers:
        raise Refused(
            f"The job has changed the code, the hooks or the settings of layer {changed[0]}, so transformers may "
            "compute something else from these weights. If the change does not matter, add --changed-layers."
        )
    if not changed_layers:
        form.check_configuration()
    if source is not None:
        form.add_files_of(source)
    return safetensors_export.export(directory, out, form, step=step, dtype=dtype, accept_doubt=accept_doubt)


class _Form(safetensors_export.Form):
    def __init__(self, record: ModelRecord, run: RunRecord, dtype: torch.dtype | None) -> None:
        self._stored = self._record = record
        self._run, self._files = run, dict(record.files)
        types = {key.removeprefix(_WEIGHT): text for key, text in run.job.settings.items() if key.startswith(_WEIGHT)}
        _check_weights(record, types)
        _check_names(record)
        config = parse_config(record.files[CONFIG])
        trained_as = config.dtype or getattr(torch, next(iter(types.values())).partition("[")[0])
        self._as_trained, self._dtype = new_skeleton(copy.deepcopy(config), trained_as), dtype or trained_as
        for part in (config, config.get_text_config(decoder=True)):
            for key in SOURCE_FILES:
                vars(part).pop(key, None)
            if getattr(part, BALANCE_LOSS, False):  # `generate` would compute that loss too, and fail on padding.
                setattr(part, BALANCE_LOSS, False)
        self._skeleton = new_skeleton(config, self._dtype)

    def check_configuration(self) -> None:
        """transformers derives some settings from others as it loads, and so may undo one that the job has set."""
        trained, loaded = json.loads(self._stored.files[CONFIG]), json.loads(config_file(self._as_trained))
        shared = trained.keys() & loaded.keys()  # Another version of transformers may have others.
        for name, was, now in other_settings({key: trained[key] for key in shared}, loaded):
            if was is not None:
                raise Refused(
                    f"The run has {name}={was!r}, but transformers loads that as {now!r}, because of another setting. "
                    f"Add --changed-layers, and then correct both in the export's {CONFIG}."
                )

    def add_files_of(self, source: Source) -> None:
        folders = find_folders(source, weights=False)
        for name, in_run, here in settings_unlike_the_run_s(source, folders.model, self._as_trained):
            raise Refused(
                f"This is not the run's configuration: {name} is {in_run!r} in the run and {here!r} here. Give "
                "--huggingface no argument, and the export has the configuration that the run recorded."
            )
        self._files = with_one_tokenizer(self._files, folders.companion_files())

    def set_apart(self, manifest: Manifest) -> list[str]:
        return []

    def begin(self, manifest: Manifest) -> None:
        self._record = record = self._stored
        if record.whole and not names_its_base(record, self._run, manifest, self._as_trained):
            self._record = record.whole
            _check_names(record.whole)
        self._converter = _Converter(self._skeleton, self._record.names.values())
        # peft renames only LoRA's own weights. transformers, which loads an export with the model, renames all.
        renamed = (name for name in record.adapter_names.values() if self._record.names or ".lora_" in name)
        older = loadable_names(self._skeleton, renamed)
        self._adapter_names = {name: older.get(saved, saved) for name, saved in record.adapter_names.items()}

    def keeps_type(self, name: str) -> bool:
        in_model = (self._stored.whole or self._stored).names.get(name.replace(_SAVED_COPY, ".original_module."), "")
        return stays_float32(self._skeleton, in_model, self._dtype) or super().keeps_type(name)

    def weights(self, tensors: State) -> State:
        names = self._record.names
        return self._converter.add({names[name]: tensor for name, tensor in tensors.items() if name in names})

    def adapters(self, tensors: State) -> State:
        names = self._adapter_names
        found = {names[name]: tensor for name, tensor in tensors.items() if name in names}
        # transformers skips DoRA's magnitudes under their short names. peft takes both.
        return {name + ".weight" * name.endswith(_MAGNITUDE): tensor for name, tensor in found.items()}

    def other_files(self) -> Mapping[str, bytes]:
        generation = GenerationConfig.from_model_config(self._skeleton.config).to_json_string().encode()
        config = config_file(self._skeleton, loadable(copy.deepcopy(self._skeleton.config)))
        files = {GENERATION_CONFIG: generation} | self._files | {CONFIG: config}
        if self._record.adapter_config:
            files[ADAPTER_CONFIG] = self._record.adapter_config
        if not self._record.names:  # With a configuration beside them, transformers would look for the weights too.
            del files[CONFIG]
        return files


class _Converter:
    """Gives weights the form that they have in files, as `save_pretrained` does.

    A block's experts may get a weight each, and q, k and v may become one. Those three can lie in any shards.
    """

    def __init__(self, skeleton: Any, names: Iterable[str]) -> None:
        self._skeleton, transforms = skeleton, get_model_conversion_mapping(skeleton, add_legacy=False)
        converters = [one.reverse_transform() for one in reversed(transforms) if isinstance(one, WeightConverter)]
        self._group_of = {name: apply_converters(name, converters)[0] for name in names}
        self._sizes = Counter(self._group_of.values())
        self._waiting: dict[str, State] = {}

    def add(self, tensors: State) -> State:
        """Returns what can be converted now."""
        complete: State = {}
        for name, tensor in tensors.items():
            self._waiting.setdefault(group := self._group_of[name], {})[name] = tensor
            if len(self._waiting[group]) == self._sizes[group]:
                complete |= self._waiting.pop(group)
        converted: State = revert_weight_conversion(self._skeleton, dict(complete))
        for name, tensor in converted.items():
            if tensor is not complete.get(name):  # It may be a view, which safetensors does not take.
                converted[name] = tensor.clone(memory_format=torch.contiguous_format)
        return converted


def _check_names(record: ModelRecord) -> None:
    if record.names and (lacking := record.shapes.keys() - record.names.keys() - record.adapter_names.keys()):
        raise Damaged(
            f"The run's record of its model has no name for the weight {min(lacking)}. Delete "
            "library/model.record, and start the run again: that records it anew."
        )
    for name in record.files:
        if not is_within_an_export(name):
            raise Damaged(f"The run's record of its model names the file {name}, which is outside the export.")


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
