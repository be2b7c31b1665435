"""Finds a model's folder, configuration and tokenizer, from what the user gave `CausalLM`."""

import copy
import glob
import json
import os
from collections.abc import Iterable, Mapping
from contextlib import suppress
from itertools import cycle, islice
from pathlib import Path
from typing import Any, NamedTuple

from huggingface_hub import snapshot_download, try_to_load_from_cache
from huggingface_hub.utils.tqdm import disable_progress_bars
from transformers import AutoConfig, PreTrainedConfig
from transformers.dynamic_module_utils import get_relative_imports

from unbroken.errors import Refused
from unbroken.torch_private import tree_leaves

Source = Any  # A folder with config.json, a model's name on the hub, or a transformers configuration.

CONFIG, GENERATION_CONFIG = "config.json", "generation_config.json"
ADAPTER_CONFIG, ADAPTER_WEIGHTS = "adapter_config.json", "adapter_model.safetensors"
_SINGLE, _INDEX = "model.safetensors", "model.safetensors.index.json"
_PROCESSOR = "processor_config.json"
_COMPANION_FILES = (
    *("*tokenizer*", "tokenization_*.py", "*_tokens*.json", "*vocab*", "merges.txt", "tekken.json"),
    *("*.model", "*.spm", "*.tiktoken", "bpe.codes", "dict.txt", "emoji.json", "byte_maps.json", "word_*.json"),
    *("chat_template.*", "additional_chat_templates/*.jinja", f"*{_PROCESSOR}", GENERATION_CONFIG),
)
"""The files of transformers' tokenizers and processors, and the settings for `generate`."""
_NO_VOCABULARY = ("_config.json", ".jinja", "chat_template.json", "_tokens.json", "_tokens_map.json", ".py")


class Folders(NamedTuple):
    model: Path | None
    """None for a configuration."""
    adapter: Path | None

    def companion_files(self) -> dict[str, bytes]:
        return with_one_tokenizer(companion_files(self.model), companion_files(self.adapter))


def find_folders(source: Source, weights: bool, revision: str | None = None) -> Folders:
    """As `from_pretrained` does: an adapter goes on the model in its own folder, or else on the one that it names."""
    folder = find_folder(source, weights, revision)
    if not (folder and (folder / ADAPTER_CONFIG).exists()):
        return Folders(folder, None)
    try:
        settings = dict(json.loads((folder / ADAPTER_CONFIG).read_bytes()))
    except (OSError, ValueError, TypeError) as error:
        raise Refused(f"Cannot read {folder / ADAPTER_CONFIG}: {error}") from None
    if not (base := settings.get("base_model_name_or_path")) or ((folder / CONFIG).exists() and not is_on_hub(source)):
        return Folders(folder, folder)
    try:
        return Folders(find_folder(base, weights, settings.get("revision")), folder)
    except Refused as error:
        raise Refused(f"The adapter in {folder} needs the model that its {ADAPTER_CONFIG} names. {error}") from None


def is_on_hub(source: Source) -> bool:
    return isinstance(source, str) and not os.path.exists(os.path.expanduser(source))


def find_folder(source: Source, weights: bool, revision: str | None = None) -> Path | None:
    """None for a configuration. A model on the hub is downloaded to the usual cache, with its `weights` or without."""
    if isinstance(source, PreTrainedConfig):
        return None
    if not isinstance(source, str | os.PathLike):
        raise Refused(f"CausalLM takes a folder, a name on the hub or a configuration, not a {type(source).__name__}.")
    if not is_on_hub(source):
        return Path(source).expanduser().absolute()
    try:
        # A worker that restarts must build the same model, even if the hub has a newer one by then.
        in_cache = (try_to_load_from_cache(str(source), name, revision=revision) for name in (CONFIG, ADAPTER_CONFIG))
        for cached in (path for path in in_cache if isinstance(path, str)):
            with disable_progress_bars():
                return _download(str(source), Path(cached).parent.name, weights)
        return _download(str(source), revision, weights)
    except Exception as error:
        reason = str(error).strip().partition("\n")[0]
        raise Refused(f"There is no folder {source}, and the Hugging Face hub gives no such model: {reason}") from None


def _download(name: str, revision: str | None, weights: bool) -> Path:
    """The configuration may name an index, and that names the shards. So it can take three rounds."""
    patterns = [CONFIG, ADAPTER_CONFIG, *_COMPANION_FILES, "*.py"]  # For `_code_of`. None of it is run.
    patterns += [_SINGLE, _INDEX, ADAPTER_WEIGHTS] if weights else []
    folder = Path(snapshot_download(name, revision=revision, allow_patterns=patterns))

    def fetch(files: Iterable[Path]) -> None:
        if missing := [glob.escape(file.relative_to(folder).as_posix()) for file in files if not file.exists()]:
            snapshot_download(name, revision=folder.name, allow_patterns=missing)

    if weights and (folder / CONFIG).exists():
        first = json.loads((folder / CONFIG).read_bytes()).get("transformers_weights")
        fetch([folder / first] if first else [])
        fetch(weight_files(folder, first) if first or (folder / _INDEX).exists() else [])
    return folder


def weight_files(folder: Path, first: str | None) -> list[Path]:
    """Those that `from_pretrained` reads. `first` is the configuration's `transformers_weights`: a file or an index."""
    is_sharded = (folder / _INDEX).exists() and not (folder / _SINGLE).exists()
    file = folder / (first or (_INDEX if is_sharded else _SINGLE))
    if file.suffix != ".json":
        return [file]
    return [folder / name for name in sorted(set(json.loads(file.read_bytes())["weight_map"].values()))]


def read_config(source: Source, folder: Path | None, settings: Mapping[str, Any]) -> Any:
    """A configuration of our own, with the `settings` applied."""
    if folder and not (folder / CONFIG).is_file():
        raise Refused(f"There is no {CONFIG} in {folder}. Give the folder of a whole model, as save_pretrained writes.")
    try:
        config = AutoConfig.from_pretrained(folder, trust_remote_code=False) if folder else copy.deepcopy(source)
    except (OSError, ValueError) as error:
        raise Refused(f"Cannot read {folder}/{CONFIG}: {error}") from None
    if getattr(config, "quantization_config", None):
        raise Refused(f"The model {folder or ''} is quantized. Give one with floating-point weights.")
    for name, value in settings.items():
        owner = config if hasattr(config, name) else config.get_text_config(decoder=True)
        if not hasattr(owner, name):
            raise Refused(f"CausalLM has no argument {name}, and {type(config).__name__} has no such setting.")
        current = getattr(owner, name)
        is_nested = isinstance(current, PreTrainedConfig) and isinstance(value, Mapping)
        setattr(owner, name, _overridden(current, value) if is_nested else value)
        if name == "num_hidden_layers" and "layer_types" not in settings and getattr(owner, "layer_types", None):
            owner.layer_types = list(islice(cycle(owner.layer_types), value))  # It must have one for each block.
    config.return_dict = True  # The layers read the model's outputs by name.
    return config


def _overridden(part: Any, settings: Mapping[str, Any]) -> Any:
    """As in `from_pretrained`, a dictionary for a nested configuration changes only the values that it names."""
    values = part.to_dict() | dict(settings)
    if "num_hidden_layers" in settings and "layer_types" not in settings and values.get("layer_types"):
        values["layer_types"] = list(islice(cycle(values["layer_types"]), settings["num_hidden_layers"]))
    try:
        return type(part)(**values)
    except Exception as error:  # A configuration checks its values with errors of many classes.
        raise Refused(f"{type(part).__name__} does not take {dict(settings)}: {error}") from None


def companion_files(folder: Path | None) -> dict[str, bytes]:
    """By name, the contents of the files that a trained model needs beside its weights and its configuration."""
    if folder is None:
        return {}
    files = {file for pattern in _COMPANION_FILES for file in folder.glob(pattern) if file.is_file()}
    files |= {module for file in files if file.name.endswith("_config.json") for module in _code_of(file)}
    return {file.relative_to(folder).as_posix(): file.read_bytes() for file in sorted(files)}


def _code_of(config: Path) -> list[Path]:
    """The modules beside a tokenizer's or a processor's configuration that it names, and those that they import."""
    classes: list[Any] = []
    with suppress(ValueError, AttributeError):  # transformers reports a file that it cannot read.
        classes = tree_leaves(json.loads(config.read_bytes()).get("auto_map"))
    names = [name.partition(".")[0] for name in classes if isinstance(name, str)]
    modules: list[Path] = []
    for name in names:
        if name.isidentifier() and (module := config.with_name(f"{name}.py")).is_file() and module not in modules:
            modules.append(module)
            names += get_relative_imports(module)
    return modules


def processor_files(files: Mapping[str, bytes]) -> dict[str, bytes]:
    """Of `companion_files`: the settings of the processors for images or sound, and any code that those name."""
    settings = {name: contents for name, contents in files.items() if name.endswith(_PROCESSOR)}
    has_code = any(b"auto_map" in contents for contents in settings.values())
    return settings | {name: contents for name, contents in files.items() if has_code and name.endswith(".py")}


def with_one_tokenizer(files: Mapping[str, bytes], preferred: Mapping[str, bytes]) -> dict[str, bytes]:
    """Of two sets of `companion_files`. A tokenizer's files only fit each other, so all are taken from one set."""

    def completeness(names: Iterable[str]) -> tuple[bool, bool]:
        own = {*names} - {CONFIG, GENERATION_CONFIG}
        return any(not name.endswith(_NO_VOCABULARY) for name in own), bool(own)

    other, chosen = sorted((files, preferred), key=completeness)
    generation = {name: other[name] for name in other.keys() & {GENERATION_CONFIG}}
    return generation | processor_files(other) | dict(chosen)
