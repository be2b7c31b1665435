"""`unbroken export`: writes the newest checkpoint's weights and buffers as safetensors files for other tools."""

import json
import tempfile
import warnings
from collections.abc import Callable, Iterator
from pathlib import Path

import safetensors
import safetensors.torch
from torch import Tensor

from unbroken.checkpoint.catalog import is_committed, newest_checkpoint
from unbroken.checkpoint.manifest import Manifest
from unbroken.checkpoint.records.in_doubt import refuse_if_in_doubt
from unbroken.checkpoint.shards import read_tensors
from unbroken.checkpoint.store import Store
from unbroken.errors import Damaged, Refused, UnbrokenError
from unbroken.numerics import extra_state
from unbroken.numerics.state import EXTRA, State
from unbroken.observe.history import open_run

FILE_BYTES = 64 << 20  # Limit per file, unless one tensor is larger. One file and one shard are in memory at a time.
_SINGLE, _INDEX = "model.safetensors", "model.safetensors.index.json"

Rename = Callable[[str, Tensor], str]
"""Gives a tensor its exported name. Tensors that get the same name must be one tied weight, which is written once."""


def export(
    directory: str, out: str, rename: Rename = lambda name, _: name, warn: Callable[[str], None] = warnings.warn
) -> int:
    """Returns the exported step. An earlier export in `out` is replaced only after the checkpoint was read in full."""
    store, _ = open_run(directory)
    if "://" in out:
        raise Refused(f"OUT must be a folder on this machine, not {out}.")
    refuse_if_in_doubt(store, from_save=None)
    while manifest := newest_checkpoint(store):
        try:
            _write(store, manifest, Path(out), rename)
            if names := _unexportable(manifest):
                warn(
                    f"The export lacks {', '.join(names)}, since safetensors can hold extra state only if it is one "
                    "tensor. Load it with strict=False, which leaves that state as the builder made it."
                )
            return manifest.step
        except Damaged:
            if is_committed(store, manifest.step):  # Otherwise a live run deleted it while it was being read.
                raise
        except (OSError, safetensors.SafetensorError) as error:
            raise UnbrokenError(f"Cannot write to {out}: {error}. Choose another folder.") from None
    raise Refused(f"{directory} has no checkpoint yet. Wait for one, or stop the run, which writes one.")


def _unexportable(manifest: Manifest) -> list[str]:
    """Names of modules' extra state that cannot be exported, since the checkpoint holds it only in flattened form."""
    names = (name for shard in manifest.shards for tensors in shard.tensors.values() for name in tensors)
    return sorted(n.removeprefix(EXTRA) for n in names if n.startswith(EXTRA) and n.endswith(extra_state.KEY))


def _write(store: Store, manifest: Manifest, out: Path, rename: Rename) -> None:
    out.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory(dir=out, prefix=".export-") as staging:
        file_of: dict[str, int] = {}
        count = size = 0
        for tensors in _files(store, manifest, rename):
            count += 1
            metadata = {"format": "pt", "step": str(manifest.step), "hash": manifest.hash}
            safetensors.torch.save_file(tensors, path := Path(staging, str(count)), metadata)
            path.chmod(out.stat().st_mode & 0o666)  # safetensors makes files readable only by their owner.
            file_of |= dict.fromkeys(tensors, count)
            size += sum(tensor.nbytes for tensor in tensors.values())
            tensors.clear()
        for old in (out / _INDEX, out / _SINGLE, *out.glob("model-*-of-*.safetensors")):
            old.unlink(missing_ok=True)
        names = {n: f"model-{n:05}-of-{count:05}.safetensors" if count > 1 else _SINGLE for n in range(1, count + 1)}
        for number, name in names.items():
            Path(staging, str(number)).rename(out / name)
    if count > 1:
        index = {"metadata": {"total_size": size}, "weight_map": {name: names[n] for name, n in file_of.items()}}
        (out / _INDEX).write_text(json.dumps(index, indent=1, sort_keys=True) + "\n")


def _files(store: Store, manifest: Manifest, rename: Rename) -> Iterator[State]:
    """Yields the tensors of each output file."""
    tensors: State = {}
    size = 0
    for shard in manifest.shards:
        found = {name: tensor for name, tensor in read_tensors(store, shard).items() if not name.startswith(EXTRA)}
        found |= {alias: found[name].clone() for alias, name in manifest.aliases.items() if name in found}
        for name, tensor in sorted({rename(name, tensor): tensor for name, tensor in found.items()}.items()):
            if tensors and size + tensor.nbytes > FILE_BYTES:
                yield tensors
                tensors, size = {}, 0
            tensors[name] = tensor
            size += tensor.nbytes
    yield tensors
