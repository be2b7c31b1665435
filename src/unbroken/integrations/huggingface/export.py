"""Exports a run's newest checkpoint for `from_pretrained`, without holding the entire model in memory."""

import shutil
from contextlib import suppress
from pathlib import Path

from torch import Tensor

from unbroken.errors import Refused
from unbroken.integrations.huggingface.model import CausalLM, Source
from unbroken.observe import export as safetensors_export
from unbroken.observe.history import open_run

_MISMATCH = "does not fit this configuration. Give the configuration that the job used."
_COPIED_FILES = ("tokenizer*", "vocab.*", "merges.txt", "*_tokens*.json", "chat_template.*", "generation_config.json")


def export(directory: str, out: str, source: Source) -> int:
    """`source` is what the job gave `CausalLM`. If it is a folder, its tokenizer is copied too. Returns the step."""
    model = CausalLM(source, pretrained=False)
    if model.folder and model.folder.resolve() == Path(out).resolve():
        raise Refused(f"{out} holds the run's initial weights, which a resume checks. Export elsewhere.")
    copied = [
        file for pattern in _COPIED_FILES if model.folder for file in model.folder.glob(pattern) if file.is_file()
    ]
    written = [Path(out, name) for name in ("config.json", *(file.name for file in copied))]
    if not safetensors_export.earlier_export(Path(out)) and (taken := list(filter(Path.exists, written))):
        raise Refused(f"{taken[0]} is not from an earlier export, and would be lost. Move it, or export elsewhere.")
    layer_states = open_run(directory)[1].layer_states
    if model.tied and len(layer_states) == len(model.layers):  # The folder's weights may have untied the head.
        with suppress(Refused):
            model = CausalLM(source)
    if len(layer_states) != len(model.layers) + len(model.tied):
        raise Refused(f"The run's list of layers and tied weights {_MISMATCH}")
    config, weights = model.skeleton.config, model.skeleton.state_dict()

    def rename(name: str, tensor: Tensor) -> str:
        if name not in model.names or weights[model.names[name]].shape != tensor.shape:
            raise Refused(f"The run's weight {name} {_MISMATCH}")
        config.dtype = tensor.dtype
        return model.names[name]

    step = safetensors_export.export(directory, out, rename)
    config.architectures = [type(model.skeleton).__name__]
    config.save_pretrained(out)
    for file in copied:
        shutil.copyfile(file, Path(out, file.name))
    safetensors_export.sync(*written, Path(out))
    return step
