"""`unbroken export`: the newest save's weights and buffers, as files that other tools load."""

import json
import tempfile
import warnings
from collections.abc import Callable, Iterator
from pathlib import Path

import safetensors
import safetensors.torch
from torch import Tensor

from unbroken.errors import Damaged, Refused, UnbrokenError
from unbroken.exact import extra_state
from unbroken.exact.state import EXTRA, State
from unbroken.observe.history import open_run
from unbroken.saves.catalogue import newest_save, still_counts
from unbroken.saves.doubt import refuse_if_in_doubt
from unbroken.saves.manifest import Manifest
from unbroken.saves.shards import read_tensors
from unbroken.saves.store import Store

FILE_BYTES = 64 << 20
"""A file is no larger, unless one tensor is. One file and one shard are in memory at a time."""
_SINGLE, _INDEX = "model.safetensors", "model.safetensors.index.json"

Rename = Callable[[str, Tensor], str]
"""Of several tensors that it gives one name, only one is written. They must be uses of one weight."""


def export(
    directory: str, out: str, rename: Rename = lambda name, _: name, warn: Callable[[str], None] = warnings.warn
) -> int:
    """Returns the step. An earlier export in `out` is replaced, but only once the whole save has been read."""
    store, _ = open_run(directory)
    if "://" in out:
        raise Refused(f"OUT must be a folder on this machine, not {out}.")
    refuse_if_in_doubt(store, from_save=None)
    while manifest := newest_save(store):
        try:
            _write(store, manifest, Path(out), rename)
            if names := _left_out(manifest):
                warn(
                    f"The export lacks {', '.join(names)}, since safetensors can hold extra state only if it is one "
                    "tensor. Load it with strict=False, which leaves that state as the builder made it."
                )
            return manifest.step
        except Damaged:
            if still_counts(store, manifest.step):  # Otherwise a live run cleared it away as we read it.
                raise
        except (OSError, safetensors.SafetensorError) as error:
            raise UnbrokenError(f"Cannot write to {out}: {error}. Choose another folder.") from None
    raise Refused(f"{directory} has no save yet. Wait for one, or stop the run, which saves first.")


def _left_out(manifest: Manifest) -> list[str]:
    """The extra state that the save has only in a flattened form."""
    names = (name for shard in manifest.shards for tensors in shard.tensors.values() for name in tensors)
    return sorted(n.removeprefix(EXTRA) for n in names if n.startswith(EXTRA) and n.endswith(extra_state.KEY))


def _write(store: Store, manifest: Manifest, out: Path, rename: Rename) -> None:
    out.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory(dir=out, prefix=".export-") as drafts:
        places: dict[str, int] = {}
        count = size = 0
        for tensors in _files(store, manifest, rename):
            count += 1
            metadata = {"format": "pt", "step": str(manifest.step), "hash": manifest.hash}
            _save(tensors, Path(drafts, str(count)), metadata)
            places |= dict.fromkeys(tensors, count)
            size += sum(tensor.nbytes for tensor in tensors.values())
            tensors.clear()
        for old in (out / _INDEX, out / _SINGLE, *out.glob("model-*-of-*.safetensors")):
            old.unlink(missing_ok=True)
        names = {n: f"model-{n:05}-of-{count:05}.safetensors" if count > 1 else _SINGLE for n in range(1, count + 1)}
        for number, name in names.items():
            Path(drafts, str(number)).rename(out / name)
    if count > 1:
        index = {"metadata": {"total_size": size}, "weight_map": {name: names[n] for name, n in places.items()}}
        (out / _INDEX).write_text(json.dumps(index, indent=1, sort_keys=True) + "\n")


def _save(tensors: State, path: Path, metadata: dict[str, str]) -> None:
    safetensors.torch.save_file(tensors, path, metadata)
    path.chmod(path.parent.parent.stat().st_mode & 0o666)  # It would be for its owner only, whatever the folder is.


def _files(store: Store, manifest: Manifest, rename: Rename) -> Iterator[State]:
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
