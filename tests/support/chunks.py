"""Trains a job that has been cut in chunks of a given length, and records what each layer has passed on."""

from dataclasses import dataclass, field
from typing import Any
from unittest.mock import patch

from unbroken.cutting.piece import Piece
from unbroken.cutting.values import hashes_of
from unbroken.job import Job
from unbroken.numerics import reference
from unbroken.numerics.model import empty_model
from unbroken.numerics.step import Step


@dataclass
class Record:
    outputs: list[tuple[int, list[str]]] = field(default_factory=list)
    """Each layer's index and hashes. They cover its log."""
    steps: list[Any] = field(default_factory=list)
    replays: int = field(default=0, compare=False)


def record_in_chunks(job: Job, length: int) -> Record:
    record, model = Record(), empty_model(job)
    model.allowed_uses = {}  # As in a worker, whose passes take the lean way if they can.
    forward, layer_pass, replay = Step.forward, Step._layer_pass, Piece.forward

    def in_chunks(step: Step, layers: range, micro_batch: int, inputs: Any = ()) -> Any:
        for start in layers[::length]:
            inputs = forward(step, layers[start : start + length], micro_batch, inputs)
        return inputs

    def recorded(step: Step, micro_batch: int, loaded: Any, index: int, inputs: Any) -> Any:
        outputs = yield from layer_pass(step, micro_batch, loaded, index, inputs)
        record.outputs.append((index, hashes_of(outputs)))
        return outputs

    def counted(layer: Piece, *inputs: Any) -> Any:
        record.replays += 1
        return replay(layer, *inputs)

    with patch.multiple(Step, forward=in_chunks, _layer_pass=recorded), patch.object(Piece, "forward", counted):
        record.steps = [(result.loss, result.grad_norm, after) for _, _, after, result in reference.train(model)]
    return record
