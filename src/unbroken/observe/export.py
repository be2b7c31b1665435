"""`unbroken export`: writes a checkpoint's weights and buffers as safetensors files for other tools."""

import itertools
import json
import math
import warnings
from collections import deque
from collections.abc import Callable, Iterable, Iterator, Mapping
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path
from typing import Generic, TypeVar

import safetensors
import safetensors.torch
import torch

from unbroken.agent.init_from.parent import objections
from unbroken.checkpoint import forgotten
from unbroken.checkpoint.catalog import is_kept, newest_checkpoint, read_manifest, saved_steps
from unbroken.checkpoint.manifest import Manifest
from unbroken.checkpoint.records import unmarked
from unbroken.checkpoint.records.in_doubt import refuse_if_in_doubt
from unbroken.checkpoint.records.run import RunRecord
from unbroken.checkpoint.store import Store
from unbroken.comm.messages import Shard
from unbroken.errors import Damaged, Refused, UnbrokenError
from unbroken.numerics import extra_state
from unbroken.numerics.state import CONVERTED, EXTRA, State
from unbroken.observe.checked_tensors import read_checked
from unbroken.observe.export_folder import (
    ADAPTERS,
    EXTRA_STATE,
    INDEX,
    SINGLE,
    EarlierExport,
    metadata_of,
    staging_folder,
    sync,
)
from unbroken.observe.history import open_to_the_end

T = TypeVar("T")

FILE_BYTES = 64 << 20  # Limit per file, unless one tensor is larger.
_THREADS, _BYTES_IN_FLIGHT = 4, 256 << 20
"""For reading shards, and again for writing files. A larger tensor goes by itself."""
_SMALL_SHARD = 4 << 20
_TRIES = 5
_ANCESTOR_SECONDS = 5.0  # The deadline for the store of a fork's ancestor.


class Form:
    """What an export holds. This one is for the job's `model`, or for `nn.Sequential(*layers)`."""

    def begin(self, manifest: Manifest) -> None:
        """Called before anything else, and again if the export turns to another checkpoint."""

    def keeps_type(self, name: str) -> bool:
        """Whether --dtype must leave this weight as it is."""
        return name.endswith(extra_state.KEY)

    def set_apart(self, manifest: Manifest) -> list[str]:
        """The weights that the model's files must lack, since `load_state_dict` would silently get them wrong."""
        return _converted(manifest)

    def weights(self, tensors: State) -> State:
        """What the model's files get, given one more shard's weights and buffers."""
        return tensors

    def adapters(self, tensors: State) -> State:
        """Likewise, for the file of adapters."""
        return {}

    def other_files(self) -> Mapping[str, bytes]:
        """By their paths within the export."""
        return {}


def export(
    directory: str,
    out: str,
    form: Form | None = None,
    warn: Callable[[str], None] = warnings.warn,
    step: int | None = None,
    dtype: torch.dtype | None = None,
    accept_doubt: bool = False,
) -> int:
    """Returns the exported step. An earlier export in `out` is replaced only after all weights were read."""

    def write(store: Store, run: RunRecord, manifest: Manifest) -> None:
        _write(store, run, manifest, Path(out), form or Form(), dtype)
        if names := _flattened(manifest):
            warn(
                f"The extra state {', '.join(names)} is not one tensor, so it is in {EXTRA_STATE}. Load the "
                "export with `unbroken.exports.load_export(model, folder)`."
            )
        if not form and (names := _converted(manifest)):
            warn(
                f"Modules convert {', '.join(names[:3])} in their `state_dict`, so such weights are in "
                f"{EXTRA_STATE}. Load the export with `unbroken.exports.load_export(model, folder)`."
            )

    return export_with(write, directory, out, warn, step, accept_doubt)


def export_with(
    write: Callable[[Store, RunRecord, Manifest], None],
    directory: str,
    out: str,
    warn: Callable[[str], None],
    step: int | None,
    accept_doubt: bool,
) -> int:
    """Calls `write` with a checkpoint that can be trusted, and again if a live run deletes that. Returns its step."""
    store, run = open_to_the_end(directory)
    if "://" in out:
        raise Refused(f"OUT must be a folder on this machine, not {out}.")
    store = forgotten.for_reading(store, step, "--step ")
    refuse_if_in_doubt(store, from_save=None)
    unmarked.refuse_if_noted(unmarked.on_this_host(run.id, directory), store)
    unmarked.refuse_if_noted(unmarked.NotesOfOtherPaths(run.id, directory, store), store)
    for objection in objections(run.origin, _ANCESTOR_SECONDS) if run.origin else ():
        doubt = f"These weights may be wrong: this run is a fork, and {objection}."
        if not accept_doubt:
            raise Refused(f"{doubt} To export them all the same, add --accept-doubt.")
        warn(doubt)
    overtaken = 0
    while manifest := newest_checkpoint(store) if step is None else _at(store, step):
        try:
            write(store, run, manifest)
            return manifest.step
        except Damaged:
            if is_kept(store, manifest.step):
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


def _at(store: Store, step: int) -> Manifest:
    if step not in (steps := saved_steps(store)):
        kept = ", ".join(map(str, steps)) or "none"
        raise Refused(f"The run has no checkpoint of step {step}. Give --step one of those that it has: {kept}.")
    return read_manifest(store, step)


def _flattened(manifest: Manifest) -> list[str]:
    """Names of modules' extra state that the checkpoint holds only in flattened form."""
    names = (name for shard in manifest.shards for tensors in shard.tensors.values() for name in tensors)
    return sorted(n.removeprefix(EXTRA) for n in names if n.startswith(EXTRA) and n.endswith(extra_state.KEY))


def _converted(manifest: Manifest) -> list[str]:
    return sorted(name.removeprefix(CONVERTED) for name in manifest.aliases if name.startswith(CONVERTED))


def _write(store: Store, run: RunRecord, manifest: Manifest, out: Path, form: Form, dtype: torch.dtype | None) -> None:
    created = [folder for folder in (out, *out.parents) if not folder.exists()]
    out.mkdir(parents=True, exist_ok=True)
    sync(*(folder.parent for folder in created))
    (earlier := EarlierExport(out)).refuse_another_run_s(store, run, manifest)  # Before all the reading.
    form.begin(manifest)
    earlier.refuse_to_mix_with(other_files := form.other_files())
    with staging_folder(out) as (staging, mode), ThreadPoolExecutor(_THREADS) as writers:
        drafts = _Drafts(staging, metadata_of(run, manifest, other_files), mode, writers)
        small_files: dict[str, State] = {ADAPTERS: {}, EXTRA_STATE: {}}
        apart = set(form.set_apart(manifest))
        flattened = tuple(EXTRA + name for name in _flattened(manifest))
        for tensors in _read_ahead(store, run, [shard for shard in manifest.shards if _is_needed(shard, flattened)]):
            weights = _weights(tensors, manifest, dtype, form)
            small_files[EXTRA_STATE] |= {name: weights.pop(name) for name in apart & weights.keys()}
            drafts.add_weights(form.weights(weights))
            small_files[ADAPTERS] |= form.adapters(weights)
            extra = {name: tensor for name, tensor in tensors.items() if name.startswith(flattened)}
            extra |= {alias: extra[name].clone() for alias, name in manifest.aliases.items() if name in extra}
            small_files[EXTRA_STATE] |= extra
            del tensors, weights
        files = drafts.finish_weights(even_if_empty=not small_files[ADAPTERS])
        files |= {name: drafts.save(tensors) for name, tensors in small_files.items() if tensors}
        files |= {name: drafts.write(data) for name, data in other_files.items()}
        drafts.wait()
        EarlierExport(out).replace_with(files)


def _is_needed(shard: Shard, flattened: tuple[str, ...]) -> bool:
    """False if a large shard has only the optimizer's state. A small one costs nothing to check for damage."""
    if shard.size < _SMALL_SHARD:
        return True
    names = (name for tensors in shard.tensors.values() for name in tensors)
    return any(not name.startswith(EXTRA) or name.startswith(flattened) for name in names)


def _read_ahead(store: Store, run: RunRecord, shards: Iterable[Shard]) -> Iterator[State]:
    reads = _Window[State]()
    with ThreadPoolExecutor(_THREADS) as readers:
        for shard in shards:
            yield from reads.make_room(shard.size)
            reads.add(readers.submit(read_checked, store, shard, run), shard.size)
        yield from reads.make_room(math.inf)


class _Window(Generic[T]):
    """Limits the memory of work that runs on other threads."""

    def __init__(self) -> None:
        self._running: deque[tuple[Future[T], int]] = deque()

    def add(self, future: Future[T], size: int) -> None:
        self._running.append((future, size))

    def make_room(self, size: float) -> Iterator[T]:
        """Yields the oldest results, until there is room for `size` bytes more."""
        while len(self._running) > _THREADS or (self._running and self._bytes() + size > _BYTES_IN_FLIGHT):
            yield self._running.popleft()[0].result()

    def _bytes(self) -> int:
        return sum(size for _, size in self._running)


def _weights(tensors: State, manifest: Manifest, dtype: torch.dtype | None, form: Form) -> State:
    """A shard's weights and buffers, under each name that `state_dict` gives them."""
    found = {name: tensor for name, tensor in tensors.items() if not name.startswith(EXTRA)}
    for name, tensor in found.items() if dtype else ():
        if tensor.is_floating_point() and tensor.element_size() > 1 and not form.keeps_type(name):
            found[name] = tensor.to(dtype)
            if (found[name].isinf() & tensor.isfinite()).any():
                raise Refused(f"{name} has values that are too large for {dtype}. Choose another --dtype.")
    found |= {alias: found[name].clone() for alias, name in manifest.aliases.items() if name in found}
    return {name: tensor for name, tensor in found.items() if manifest.aliases.get(name) != ""}


class _Drafts:
    """Writes an export's files into a staging folder. They are durable after `wait`."""

    def __init__(self, folder: Path, metadata: dict[str, str], mode: int, writers: ThreadPoolExecutor) -> None:
        self._writers, self._writes = writers, _Window[None]()
        self._paths = (folder / str(number) for number in itertools.count())
        self._metadata, self._mode = metadata, mode
        self._pending: State = {}
        self._pending_bytes = self._total_bytes = 0
        self._saved: dict[Path, list[str]] = {}
        """The files of weights so far, with their tensors' names."""

    def add_weights(self, tensors: State) -> None:
        for name, tensor in sorted(tensors.items()):
            if self._pending and self._pending_bytes + tensor.nbytes > FILE_BYTES:
                self._save_pending()
            self._pending[name] = tensor
            self._pending_bytes += tensor.nbytes
            self._total_bytes += tensor.nbytes

    def finish_weights(self, even_if_empty: bool) -> dict[str, Path]:
        """The drafts of the weights by their final names, with the index last if there are several."""
        if self._pending or even_if_empty:
            self._save_pending()
        if (count := len(self._saved)) <= 1:
            return {SINGLE: next(iter(self._saved))} if count else {}
        files = {f"model-{n:05}-of-{count:05}.safetensors": draft for n, draft in enumerate(self._saved, start=1)}
        weight_map = {name: file for file, draft in files.items() for name in self._saved[draft]}
        index = {"metadata": {"total_size": self._total_bytes}, "weight_map": weight_map}
        return files | {INDEX: self.write(json.dumps(index, indent=1, sort_keys=True).encode() + b"\n")}

    def save(self, tensors: State) -> Path:
        path, size = next(self._paths), sum(tensor.nbytes for tensor in tensors.values())
        self.wait(size)
        self._writes.add(self._writers.submit(self._save_at, path, tensors), size)
        return path

    def write(self, data: bytes) -> Path:
        (path := next(self._paths)).write_bytes(data)
        sync(path)
        return path

    def wait(self, room: float = math.inf) -> None:
        """Waits until so many more bytes may be in flight, or by default for all files. Raises their errors."""
        list(self._writes.make_room(room))

    def _save_at(self, path: Path, tensors: State) -> None:
        safetensors.torch.save_file(tensors, path, self._metadata)
        path.chmod(self._mode)  # safetensors makes files readable only by their owner.
        sync(path)

    def _save_pending(self) -> None:
        self._saved[self.save(self._pending)] = list(self._pending)
        self._pending, self._pending_bytes = {}, 0
