"""`unbroken export`: writes the newest checkpoint's weights and buffers as safetensors files for other tools."""

import errno
import json
import os
import tempfile
import warnings
from collections.abc import Callable, Iterator, Mapping
from contextlib import suppress
from pathlib import Path

import safetensors
import safetensors.torch
from torch import Tensor

from unbroken.checkpoint.catalog import is_committed, newest_checkpoint, newest_step, set_aside
from unbroken.checkpoint.manifest import Manifest
from unbroken.checkpoint.records import unmarked
from unbroken.checkpoint.records.in_doubt import refuse_if_in_doubt
from unbroken.checkpoint.records.logs import read_steps_backwards
from unbroken.checkpoint.records.run import RunRecord
from unbroken.checkpoint.store import Store
from unbroken.errors import Damaged, Refused, UnbrokenError
from unbroken.numerics import extra_state
from unbroken.numerics.state import EXTRA, State
from unbroken.observe.checked_tensors import read_checked
from unbroken.observe.history import open_run

FILE_BYTES = 64 << 20  # Limit per file, unless one tensor is larger. One file and one shard are in memory at a time.
_TRIES = 5
_SINGLE, _INDEX = "model.safetensors", "model.safetensors.index.json"

Rename = Callable[[str, Tensor], str]
"""Gives a tensor its exported name. Tensors that get the same name must be one tied weight, which is written once."""


def export(
    directory: str, out: str, rename: Rename = lambda name, _: name, warn: Callable[[str], None] = warnings.warn
) -> int:
    """Returns the exported step. An earlier export in `out` is replaced only after the checkpoint was read in full."""
    store, run = open_run(directory)
    if "://" in out:
        raise Refused(f"OUT must be a folder on this machine, not {out}.")
    refuse_if_in_doubt(store, from_save=None)
    unmarked.refuse_if_noted(unmarked.on_this_host(run.id, directory), store)
    unmarked.refuse_if_noted(unmarked.NotesOfOtherPaths(run.id, directory, store), store)
    overtaken = 0
    while manifest := _newest(store):
        try:
            _write(store, run, manifest, Path(out), rename)
            if names := _unexportable(manifest):
                warn(
                    f"The export lacks {', '.join(names)}, since safetensors can hold extra state only if it is one "
                    "tensor. Load it with strict=False, which leaves that state as the builder made it."
                )
            return manifest.step
        except Damaged:
            if is_committed(store, manifest.step) or manifest in set_aside(store):
                raise  # Otherwise a live run deleted it while it was being read.
            if (overtaken := overtaken + 1) == _TRIES:
                raise Refused(
                    f"The run has cleaned up {_TRIES} checkpoints in a row before they were read to the end. Export "
                    "from a host that is nearer to the store, stop the run, or give it a larger --keep-saves."
                ) from None
            warn(f"The run has cleaned up the checkpoint of step {manifest.step} meanwhile. Trying the newest one.")
        except (OSError, safetensors.SafetensorError) as error:
            raise UnbrokenError(f"Cannot write to {out}: {error}. Choose another folder.") from None
    raise Refused(f"{directory} has no checkpoint yet. Wait for one, or stop the run, which writes one.")


def _newest(store: Store) -> Manifest | None:
    try:
        return newest_checkpoint(store)
    except Damaged:  # A host may have been killed as it returned to a checkpoint that was set aside.
        for manifest in set_aside(store):
            if manifest.step == newest_step(store):
                return manifest
        raise


def _unexportable(manifest: Manifest) -> list[str]:
    """Names of modules' extra state that cannot be exported, since the checkpoint holds it only in flattened form."""
    names = (name for shard in manifest.shards for tensors in shard.tensors.values() for name in tensors)
    return sorted(n.removeprefix(EXTRA) for n in names if n.startswith(EXTRA) and n.endswith(extra_state.KEY))


def earlier_export(out: Path) -> list[Path]:
    """The weights that an export to `out` replaces. Refuses if any are not from an export, but another model's."""
    files = [path for path in (out / _SINGLE, *sorted(out.glob("model-*-of-*.safetensors"))) if os.path.lexists(path)]
    foreign = [path for path in files if not _exported_state(path)]
    if os.path.lexists(out / _INDEX) and not _is_index_of(out / _INDEX, files):
        foreign.append(out / _INDEX)
    if foreign:
        raise Refused(f"{foreign[0]} is not from an earlier export, and would be lost. Move it, or export elsewhere.")
    return files


def sync(*paths: Path) -> None:
    """Makes files, or the names in folders, survive a loss of power."""
    for path in paths:
        descriptor = os.open(path, os.O_RDONLY)
        try:
            os.fsync(descriptor)
        except OSError as error:
            if error.errno != errno.EINVAL:  # Some network file systems cannot sync a folder, and need not.
                raise
        finally:
            os.close(descriptor)


def _exported_state(path: Path) -> tuple[str, str] | None:
    """The step and the hash of the weights, if `export` wrote them."""
    with suppress(OSError, safetensors.SafetensorError, KeyError), safetensors.safe_open(path, "pt") as file:
        metadata = file.metadata() or {}
        return metadata["step"], metadata["hash"]
    return None


def _refuse_another_run_s(files: list[Path], store: Store, manifest: Manifest) -> None:
    """An export may be all that is left of a run, or this run's initial weights."""
    unknown = {_exported_state(path) for path in files} - {(str(manifest.step), manifest.hash)}
    for event in read_steps_backwards(store) if unknown else ():
        unknown.discard((str(event.step), event.hash))
        if not unknown:
            return
    if unknown:
        raise Refused(f"{files[0]} was exported from another run, and would be lost. Move it, or export elsewhere.")


def _is_index_of(index: Path, files: list[Path]) -> bool:
    """An older version wrote the index in place, so one that is cut short counts if there are files to go with it."""
    try:
        named = set(json.loads(index.read_bytes())["weight_map"].values())
    except (OSError, ValueError, LookupError, TypeError, AttributeError):
        return bool(files)
    return not named.isdisjoint(path.name for path in files)


def _write(store: Store, run: RunRecord, manifest: Manifest, out: Path, rename: Rename) -> None:
    created = [folder for folder in (out, *out.parents) if not folder.exists()]
    out.mkdir(parents=True, exist_ok=True)
    sync(*(folder.parent for folder in created))
    _refuse_another_run_s(earlier_export(out), store, manifest)  # Before all the reading.
    with tempfile.TemporaryDirectory(dir=out, prefix=".export-") as staging:
        file_of: dict[str, int] = {}
        count = size = 0
        for tensors in _files(store, run, manifest, rename):
            count += 1
            metadata = {"format": "pt", "step": str(manifest.step), "hash": manifest.hash}
            safetensors.torch.save_file(tensors, path := Path(staging, str(count)), metadata)
            path.chmod(out.stat().st_mode & 0o666)  # safetensors makes files readable only by their owner.
            file_of |= dict.fromkeys(tensors, count)
            size += sum(tensor.nbytes for tensor in tensors.values())
            tensors.clear()
        names = {n: f"model-{n:05}-of-{count:05}.safetensors" if count > 1 else _SINGLE for n in range(1, count + 1)}
        drafts = {out / name: Path(staging, str(number)) for number, name in names.items()}
        if count > 1:
            index = {"metadata": {"total_size": size}, "weight_map": {name: names[n] for name, n in file_of.items()}}
            drafts[out / _INDEX] = Path(staging, _INDEX)
            drafts[out / _INDEX].write_text(json.dumps(index, indent=1, sort_keys=True) + "\n")
        _replace(out, drafts)


def _replace(out: Path, drafts: Mapping[Path, Path]) -> None:
    """Puts each draft in its place, in order. A crash may leave files missing, but never those of two steps."""
    sync(*drafts.values())
    earlier = earlier_export(out)
    (out / _INDEX).unlink(missing_ok=True)
    for old in earlier:
        if not (old.name == _SINGLE and old in drafts):  # A single file is replaced in one step.
            old.unlink()
    sync(out)
    for place, draft in drafts.items():
        draft.rename(place)
    sync(out)


def _files(store: Store, run: RunRecord, manifest: Manifest, rename: Rename) -> Iterator[State]:
    """Yields the tensors of each output file."""
    tensors: State = {}
    size = 0
    for shard in manifest.shards:
        found = {name: tensor for name, tensor in read_checked(store, shard, run).items() if not name.startswith(EXTRA)}
        found |= {alias: found[name].clone() for alias, name in manifest.aliases.items() if name in found}
        found = {name: tensor for name, tensor in found.items() if manifest.aliases.get(name) != ""}
        for name, tensor in sorted({rename(name, tensor): tensor for name, tensor in found.items()}.items()):
            if tensors and size + tensor.nbytes > FILE_BYTES:
                yield tensors
                tensors, size = {}, 0
            tensors[name] = tensor
            size += tensor.nbytes
    yield tensors
