"""Reads single entries of a checkpoint of torch.distributed.checkpoint, however many ranks have written it.

PyTorch would unpickle the metadata and every entry that is no tensor, and so run any code that they name.
"""

import io
import os
import pickle
import re
import shlex
from collections import defaultdict
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any, cast
from warnings import catch_warnings

import torch
import torch.distributed.checkpoint as dcp

from unbroken.agent.init_from.dcp.crashed_saves import file_of_a_later_save
from unbroken.agent.init_from.dcp.folder import METADATA, id_of, read_metadata
from unbroken.agent.init_from.parent import refusal
from unbroken.comm.settings import InitFrom
from unbroken.numerics import extra_state

_METADATA_CLASSES = re.compile(
    r"torch\.distributed\.checkpoint\.metadata:(\w*Metadata(Index)?|StorageMeta|TensorProperties|_MEM_FORMAT_ENCODING)"
    r"|torch\.distributed\.checkpoint\.filesystem:_StorageInfo"
    r"|torch:Size|torch\.serialization:_get_layout|pathlib(\._local)?:\w*Path"
)
_OPTIMIZER = re.compile(r"(app\.)?optim(izer)?s?\.")
_OPTIMIZER_STATE = re.compile(_OPTIMIZER.pattern + r"(\d+\.)?state\.(?P<parameter>.+)\.(?P<key>\w+)")
_MODEL_PREFIXES = ("model.", "app.model.", "")
"""As `get_state_dict` is usually saved, as PyTorch's tutorial saves it, and as torchtitan does."""
_BESIDE_THE_MODEL = re.compile(_OPTIMIZER.pattern + r"|(lr_scheduler|dataloader|train_state|ema)\b")
STEP = "train_state.step"


class DcpReader:
    def __init__(self, flag: InitFrom) -> None:
        self._flag, data = flag, read_metadata(flag)
        self.id = id_of(data)
        try:
            metadata = _MetadataUnpickler(io.BytesIO(data)).load()
            self.entries: dict[str, Any] = metadata.state_dict_metadata
        except Exception as error:  # Damaged bytes can raise anything.
            raise refusal(flag, f"{METADATA} is not the metadata of torch.distributed.checkpoint: {error}") from None
        self._within = defaultdict[str, dict[str, tuple[str | int, ...]]](dict)
        """For extra state that DCP has taken apart: the entry of each piece, with its path within the whole."""
        for entry, path in (metadata.planner_data or {}).items():
            depth = next((n for n, key in enumerate(path[:-1], 1) if str(key).endswith(extra_state.KEY)), 0)
            if depth:
                self._within[".".join(map(str, path[:depth]))][entry] = path[depth:]
        self._files = sorted({METADATA, *(place.relative_path for place in metadata.storage_data.values())})
        self._stamps = self._current_stamps()
        if later := file_of_a_later_save(flag.directory, self._files):
            raise refusal(
                flag,
                f"{later} was written after {METADATA} and other files were not, as when a later save is under way "
                "or has crashed. The folder would then mix two steps, so give another. If it is a whole copy, first "
                f"do `touch {shlex.quote(str(Path(flag.directory, METADATA)))}`.",
            )
        self._storage = _KnownMetadata(flag.directory, metadata)
        self.optimizer_state = defaultdict[str, dict[str, str]](dict)
        """By a parameter's name, the entry for each key of its state."""
        for found in filter(None, map(_OPTIMIZER_STATE.fullmatch, self.entries)):
            self.optimizer_state[found["parameter"]][found["key"]] = found[0]

    @contextmanager
    def one_save(self) -> Iterator[None]:
        """Wraps reads, whose results count only once it has ended. `dcp.save` writes over a folder's files in place."""
        try:
            yield
        finally:  # A save that is under way also looks like damage, or like another model.
            if self._current_stamps() != self._stamps or id_of(read_metadata(self._flag)) != self.id:
                raise refusal(
                    self._flag,
                    "that folder was saved to again while it was read, so no run has begun. Give a copy of it, or a "
                    "folder that nothing writes to, with the step that it holds.",
                ) from None

    def _current_stamps(self) -> dict[str, tuple[int, ...]]:
        stamps: dict[str, tuple[int, ...]] = {}
        for name in self._files:
            # Opening it makes a network file system ask its server. A read reports a file that is missing.
            with suppress(OSError), Path(self._flag.directory, name).open("rb") as file:
                status = os.fstat(file.fileno())
                stamps[name] = status.st_size, status.st_mtime_ns, status.st_ctime_ns
        return stamps

    def model_entries(self, names: list[str]) -> dict[str, str]:
        """The entry for each name in the saved model. The job's `names` show under which key that was saved."""
        prefix = max(_MODEL_PREFIXES, key=lambda prefix: sum(prefix + name in self.entries for name in names))
        whole = {piece: entry for entry, pieces in self._within.items() for piece in pieces}
        own = {prefix + name for name in names}
        return {
            entry.removeprefix(prefix): entry
            for entry in (whole.get(entry, entry) for entry in self.entries)
            if entry.startswith(prefix) and (entry in own or not _BESIDE_THE_MODEL.match(entry))
        }

    def shape(self, entry: str) -> list[int] | None:
        """None if the entry is no tensor."""
        stored = self.entries.get(entry)
        return list(stored.size) if isinstance(stored, dcp.TensorStorageMetadata) else None

    def dtype(self, entry: str) -> torch.dtype | None:
        return None if self.shape(entry) is None else cast(torch.dtype, self.entries[entry].properties.dtype)

    def read_one(self, entry: str) -> Any:
        return self.read({entry: entry})[entry]

    def read(self, entries: dict[str, str]) -> dict[str, Any]:
        """The values of these entries, under the same keys. Tensors are whole, on the CPU, and of their saved type."""
        values: dict[str, Any] = {}
        for entry in (piece for whole in entries.values() for piece in self._within.get(whole, [whole])):
            shape = self.shape(entry)
            values[entry] = None if shape is None else torch.empty(shape, dtype=self.dtype(entry))
        planner = _PlainValues()
        try:
            with catch_warnings(action="ignore"):  # PyTorch warns that there is only one process.
                dcp.load(values, storage_reader=self._storage, planner=planner, no_dist=True)
        except dcp.CheckpointException as error:
            cause = str(error.failures[0][0]).partition("\n")[0]
            raise refusal(self._flag, f"that checkpoint is damaged or incomplete: {cause}") from None
        values |= planner.others
        for whole in self._within.keys() & entries.values():
            values[whole] = _put_together({path: values[piece] for piece, path in self._within[whole].items()})
        return {key: values[entry] for key, entry in entries.items()}


def _put_together(pieces: dict[tuple[str | int, ...], Any]) -> Any:
    """A path has text for the key of a dictionary, and a number for a place in a list."""
    if () in pieces:
        return pieces[()]
    children = defaultdict[str | int, dict[tuple[str | int, ...], Any]](dict)
    for path, value in pieces.items():
        children[path[0]][path[1:]] = value
    whole = {key: _put_together(child) for key, child in children.items()}
    return [whole[place] for place in sorted(whole)] if 0 in whole else whole


class _MetadataUnpickler(pickle.Unpickler):
    def find_class(self, module: str, name: str) -> Any:
        is_dtype = module == "torch" and isinstance(vars(torch).get(name), torch.dtype)
        if not (is_dtype or _METADATA_CLASSES.fullmatch(f"{module}:{name}")):
            raise pickle.UnpicklingError(f"it names {module}.{name}.")
        return super().find_class(module, name)


class _KnownMetadata(dcp.FileSystemReader):
    def __init__(self, folder: str, metadata: dcp.Metadata) -> None:
        super().__init__(folder)
        self._metadata = metadata

    def read_metadata(self, *args: Any, **kwargs: Any) -> dcp.Metadata:
        return self._metadata


class _PlainValues(dcp.DefaultLoadPlanner):
    def __init__(self) -> None:
        super().__init__(flatten_state_dict=False, flatten_sharded_tensors=False)
        self.others: dict[str, Any] = {}
        """The entries that are no tensors."""

    def load_bytes(self, read_item: dcp.ReadItem, value: io.BytesIO) -> None:
        self.others[read_item.dest_index.fqn] = torch.load(value, weights_only=True)
