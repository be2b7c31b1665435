"""Copies a worker's state to a temporary file while the passes of a step run, for earlier_state.py.

Only an update changes a valid state. A layer may change a weight for the length of a pass, though. So the file is read
back, and counts only if it has the hashes that the replicas agreed on.
"""

import os
import tempfile
import time
from collections.abc import Iterator, Mapping
from typing import IO, NamedTuple

import torch

from unbroken.checkpoint import spill
from unbroken.checkpoint.shards import hash_stored, stored_bytes
from unbroken.comm.messages import StateHashes
from unbroken.comm.system import REAL_SYSTEM
from unbroken.device.interface import default_device
from unbroken.numerics.digests import state_hash
from unbroken.numerics.state import State

_PIECE_BYTES = 2 << 20
_REUSE_SECONDS = 20.0
"""Overwriting a file is faster than filling a new one. But Linux writes a file to the disk once it is 30 s old."""
_WAKE_SECONDS = 0.01


class Place(NamedTuple):
    """Where a copy has a tensor's bytes."""

    dtype: torch.dtype
    shape: torch.Size
    span: slice


Places = dict[str, dict[str, Place]]
"""By layer state and tensor."""


class TemporaryFile(NamedTuple):
    file: IO[bytes]
    created: float


class BackgroundCopy:
    """It begins at once, on a thread of its own. Only that thread touches the disk, which may hang."""

    def __init__(
        self,
        state: StateHashes,
        tensors: Mapping[str, State],
        places: Places,
        spare: TemporaryFile | None,
        reserve: int,
    ) -> None:
        """`tensors` includes the frozen weights, which have no place. `reserve` bytes of the disk must stay free."""
        self.state, self.places = state, places
        self._tensors, self._spare, self._reserve = tensors, spare, reserve
        self._result: TemporaryFile | None = None
        self._is_cancelled, self._progressed_at = False, time.monotonic()
        self._thread = REAL_SYSTEM.start("earlier state", self._run)

    @property
    def is_running(self) -> bool:
        return self._thread.is_alive()

    def discard(self) -> None:
        self._is_cancelled = True
        if self._result:
            spill.free(self._result.file)

    def finish(self, timeout: float) -> TemporaryFile | None:
        """Waits for the copy. None if it has failed, or has made no progress for `timeout` seconds."""
        began = time.monotonic()
        while self.is_running and time.monotonic() - max(began, self._progressed_at) < timeout:
            self._thread.join(_WAKE_SECONDS)
        return self._result

    def _run(self) -> None:
        target, self._spare = self._spare, None
        try:
            if target and time.monotonic() - target.created > _REUSE_SECONDS:
                target.file.close()
                target = None
            if target is None and spill.disk_is_memory():
                return
            target = target or TemporaryFile(tempfile.TemporaryFile(buffering=0), time.monotonic())  # noqa: SIM115
            buffer = memoryview(bytearray(_PIECE_BYTES))
            if all(self._copy_layer_state(name, target.file.fileno(), buffer) for name in self.places):
                self._result = None if self._is_cancelled else target
        except OSError:
            pass  # The caller then copies the state just before the update.
        finally:
            self._tensors = {}
            if target and not self._result:
                spill.free(target.file)

    def _copy_layer_state(self, name: str, file: int, buffer: memoryview) -> bool:
        """Returns whether the copy has the agreed hash."""
        hashes = {}
        for key, tensor in self._tensors[name].items():
            data = stored_bytes(tensor)
            if place := self.places[name].get(key):
                hashes[key] = default_device().hash_stored(self._written(data, file, place.span.start, buffer))
            else:
                hashes[key] = hash_stored(data)
        return state_hash(hashes) == self.state.digests[name].state

    def _written(self, data: memoryview, file: int, offset: int, buffer: memoryview) -> Iterator[memoryview]:
        """Writes `data` at `offset`, and yields each piece as the file has it."""
        for start in range(0, len(data), _PIECE_BYTES):
            piece = data[start : start + _PIECE_BYTES]
            if self._is_cancelled or not spill.has_room_for(len(piece), leaving=self._reserve):
                raise OSError("The copy is not wanted, or the disk is too full.")
            if os.pwrite(file, piece, offset + start) != len(piece):
                raise OSError("The disk is full.")
            length = os.preadv(file, [buffer[: len(piece)]], offset + start)
            self._progressed_at = time.monotonic()
            yield buffer[:length]
