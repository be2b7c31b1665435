"""The peers' checkpoints, written in the background by torch.distributed.checkpoint (DCP)."""

import shutil
from collections.abc import Mapping
from concurrent.futures import Future
from datetime import timedelta
from pathlib import Path

import torch
from safetensors.torch import load, save
from torch import Tensor, distributed
from torch.distributed import checkpoint

from peers.config import PeerConfig
from peers.stage import Stage


class Checkpoints:
    """Writes and restores checkpoints, and keeps the newest few."""

    def __init__(self, config: PeerConfig, writers: list[int]) -> None:
        """`writers` are the ranks of one pipeline. The other replicas hold the same tensors, and write nothing."""
        self._root, self._every = Path(config.directory), config.save_every
        self._group = distributed.new_group(writers, timeout=timedelta(seconds=2 * config.deadline))
        self._writes = distributed.get_rank() in writers
        self._pending: Future[object] | None = None

    def restore(self, stage: Stage | None) -> int:
        """Loads the newest complete checkpoint, and returns its step. Every rank must call this."""
        newest = torch.tensor(max(self._complete(), default=0))
        distributed.broadcast(newest, 0)
        if (step := int(newest)) and stage:
            reader = checkpoint.FileSystemReader(self._root / str(step))
            entries = reader.read_metadata().state_dict_metadata.items()
            packed = {key: torch.empty(entry.size, dtype=torch.uint8) for key, entry in entries if stage.owns(key)}
            checkpoint.load(packed, storage_reader=reader, no_dist=True)
            stage.restore(_unpack(packed))
        distributed.barrier()
        return step

    def after(self, step: int, stage: Stage) -> None:
        if step % self._every or not self._writes:
            return
        self.wait()
        for old in sorted(self._complete())[:-2] if distributed.get_rank() == 0 else ():
            shutil.rmtree(self._root / str(old), ignore_errors=True)
        path, packed = self._root / str(step), _pack(stage.state())
        self._pending = checkpoint.async_save(packed, checkpoint_id=path, process_group=self._group)

    def wait(self) -> None:
        if self._pending:
            self._pending.result()

    def _complete(self) -> list[int]:
        return [int(path.parent.name) for path in self._root.glob("*/.metadata")]


def _pack(state: Mapping[str, Tensor]) -> dict[str, Tensor]:
    """Packs each layer into one tensor. DCP took three times as long for the GPT's 788 small tensors as for one."""
    layers: dict[str, dict[str, Tensor]] = {}
    for key, value in state.items():
        layers.setdefault(key.partition(".")[0], {})[key] = value.contiguous()
    return {layer: torch.frombuffer(save(tensors), dtype=torch.uint8) for layer, tensors in layers.items()}


def _unpack(packed: Mapping[str, Tensor]) -> dict[str, Tensor]:
    return {key: value for layer in packed.values() for key, value in load(layer.numpy().tobytes()).items()}
