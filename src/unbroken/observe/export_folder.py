"""Replaces the export in a folder whole, and touches nothing else there.

The files of weights say in their metadata which run and step they are of, and which other files came with them.
"""

import errno
import fcntl
import json
import os
import shutil
import tempfile
from collections.abc import Iterable, Iterator, Mapping
from contextlib import contextmanager, suppress
from pathlib import Path

import safetensors

from unbroken.checkpoint.manifest import Manifest
from unbroken.checkpoint.records.logs import read_steps_backwards
from unbroken.checkpoint.records.run import RunRecord
from unbroken.checkpoint.store import Store
from unbroken.errors import Refused

SINGLE, INDEX = "model.safetensors", "model.safetensors.index.json"
EXTRA_STATE, ADAPTERS = "extra_state.safetensors", "adapter_model.safetensors"
CONFIGURATIONS = ("generation_config.json", "adapter_config.json", "config.json")
"""By these a folder passes for a model of transformers. So they come last, in this order, and go first."""
_STAGING, _LOCK = ".export-", "lock"


def metadata_of(run: RunRecord, manifest: Manifest, other_files: Iterable[str]) -> dict[str, str]:
    state = {"run": run.id, "step": str(manifest.step), "hash": manifest.hash}
    return {"format": "pt", **state, "files": json.dumps(sorted(other_files))}


def is_within_an_export(name: str) -> bool:
    return not Path(name).is_absolute() and ".." not in Path(name).parts


class EarlierExport:
    """What an export to `out` replaces. Refuses weights there that are another model's."""

    def __init__(self, out: Path) -> None:
        candidates = (out / SINGLE, *sorted(out.glob("model-*-of-*.safetensors")), out / ADAPTERS, out / EXTRA_STATE)
        self._out, self._weights = out, {path: _metadata(path) for path in candidates if os.path.lexists(path)}
        _refuse_to_lose(path for path, metadata in self._weights.items() if not {"step", "hash"} <= metadata.keys())
        if os.path.lexists(out / INDEX) and not _is_index_of(out / INDEX, list(self._weights)):
            _refuse_to_lose([out / INDEX])
        self._other_files = {name for path, metadata in self._weights.items() for name in _files_with(path, metadata)}

    def refuse_to_mix_with(self, files: Mapping[str, bytes]) -> None:
        """Refuses a file of the user's that these would overwrite, or a configuration that would be read with them."""
        if not files or not all("files" in metadata for metadata in self._weights.values()):
            return  # An export of an earlier version has no list, so any file may be its own.
        for name in sorted({*files, *CONFIGURATIONS} - self._other_files):
            path = self._out / name
            if os.path.lexists(path) and not (path.is_file() and path.read_bytes() == files.get(name)):
                _refuse_to_lose([path])

    def refuse_another_run_s(self, store: Store, run: RunRecord, manifest: Manifest) -> None:
        """An export may be all that is left of a run, or this run's initial weights."""
        earlier = self._weights.values()
        unknown = {(metadata["step"], metadata["hash"]) for metadata in earlier} - {(str(manifest.step), manifest.hash)}
        if run.origin and run.first_step and all(metadata.get("run", run.id) == run.id for metadata in earlier):
            unknown.discard((str(run.first_step), run.origin.hash_in_fork))
        for event in read_steps_backwards(store) if unknown else ():
            unknown.discard((str(event.step), event.hash))
            if not unknown:
                return
        if unknown:
            file = next(iter(self._weights))
            raise Refused(f"{file} was exported from another run, and would be lost. Move it, or export elsewhere.")

    def replace_with(self, drafts: Mapping[str, Path]) -> None:
        """Gives each draft its name. A crash may leave files missing, but no model that loads with other weights."""
        out, old = self._out, [INDEX, *(path.name for path in self._weights)]
        is_one_step = old == [INDEX, SINGLE] and SINGLE in drafts and ADAPTERS not in drafts
        for name in (*sorted(self._other_files, key=_rank, reverse=True), *old):
            if not (is_one_step and name in drafts):
                (out / name).unlink(missing_ok=True)
        sync(out)
        for name in sorted(drafts, key=_rank):
            (out / name).parent.mkdir(exist_ok=True)
            drafts[name].rename(out / name)
        sync(*{(out / name).parent for name in drafts} | {out})


@contextmanager
def staging_folder(out: Path) -> Iterator[tuple[Path, int]]:
    """A folder for drafts, and the mode that the umask gives a new file. It removes those of killed exports."""
    for left in out.glob(f"{_STAGING}*/{_LOCK}"):
        with suppress(OSError), left.open("r+b") as lock:
            fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
            shutil.rmtree(left.parent)
    with tempfile.TemporaryDirectory(dir=out, prefix=_STAGING) as folder, Path(folder, _LOCK).open("xb") as own:
        with suppress(OSError):  # Where there are no locks, no folder is removed.
            fcntl.flock(own, fcntl.LOCK_EX)
        yield Path(folder), os.fstat(own.fileno()).st_mode & 0o777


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


def _rank(name: str) -> int:
    return CONFIGURATIONS.index(name) if name in CONFIGURATIONS else -1


def _refuse_to_lose(paths: Iterable[Path]) -> None:
    for path in paths:
        raise Refused(f"{path} is not from an earlier export, and would be lost. Move it, or export elsewhere.")


def _metadata(path: Path) -> dict[str, str]:
    with suppress(OSError, safetensors.SafetensorError), safetensors.safe_open(path, "pt") as file:
        return file.metadata() or {}
    return {}


def _files_with(path: Path, metadata: Mapping[str, str]) -> Iterable[str]:
    """Without a list, the weights' names show an export for transformers: a plain one's begin with a layer's index."""
    with suppress(KeyError, ValueError, TypeError):
        return list(filter(is_within_an_export, json.loads(metadata["files"])))
    with safetensors.safe_open(path, "pt") as file:
        is_plain = path.name == EXTRA_STATE or all(name[0].isdecimal() for name in file.keys())  # noqa: SIM118
    return () if is_plain else CONFIGURATIONS


def _is_index_of(index: Path, files: list[Path]) -> bool:
    """An older version wrote the index in place, so one that is cut short counts if there are files to go with it."""
    try:
        named = set(json.loads(index.read_bytes())["weight_map"].values())
    except (OSError, ValueError, LookupError, TypeError, AttributeError):
        return bool(files)
    return not named.isdisjoint(path.name for path in files)
