"""Loads a micro-batch. A data set's own random draws are keyed by position, so any process gets the same one."""

import time
from contextlib import suppress
from dataclasses import dataclass
from typing import Any

from torch import Tensor
from torch.utils._pytree import tree_map_only
from torch.utils.data import default_collate

from unbroken.errors import CallRaised, Refused
from unbroken.exact.model import Model
from unbroken.exact.order import DataOrder, HeldOut
from unbroken.job import Job

_RETRY_PAUSES = (0.1, 1.0)
"""Seconds before each further attempt to load an example, in the preflight and in `reference`."""


@dataclass(frozen=True)
class Batch:
    inputs: tuple[Any, ...]
    """The first layer's positional arguments."""
    target: Any
    examples: tuple[int, ...]


def data_order(job: Job) -> DataOrder:
    return DataOrder(len(job.dataset), job.global_batch, job.micro_batch, job.seed, bool(job.shuffle))


def held_out(job: Job) -> HeldOut | None:
    return HeldOut(len(job.eval_dataset), job.micro_batch, job.eval_every) if job.eval_every else None


def load_batch(model: Model, order: DataOrder, step: int, micro_batch: int) -> Batch:
    indices, examples = [], []
    for position in order.positions(step, micro_batch):
        index = order.example(position)
        examples.append(_load(model, model.job.dataset, index, "the data set", f"at step {step}", "example", position))
        indices.append(index)
    return _collate(model, examples, indices, f"at step {step}", step, micro_batch)


def load_held_out(model: Model, micro_batch: int, when: str) -> Batch:
    dataset, size, examples = model.job.eval_dataset, model.job.micro_batch, []
    indices = list(range(micro_batch * size, min((micro_batch + 1) * size, len(dataset))))
    for index in indices:
        examples.append(_load(model, dataset, index, "the held-out set", when, "held-out example", index))
    return _collate(model, examples, indices, when, "held-out", micro_batch)


def _load(model: Model, dataset: Any, index: int, name: str, when: str, *key: int | str) -> Any:
    """Each attempt has the same seed, so a retry gives the example that the first attempt would have."""
    where = f"{when}, on example {index}"
    for pause in _RETRY_PAUSES if model.calls.retries_loads else ():
        with suppress(CallRaised), model.calls(name, where, *key):
            return dataset[index]
        time.sleep(pause)
    with model.calls(name, where, *key):
        return dataset[index]


def _collate(model: Model, examples: list[Any], indices: list[int], when: str, *key: int | str) -> Batch:
    with model.calls("collate", f"{when}, on examples {indices}", "collate", *key):
        collated = (model.job.collate or default_collate)(examples)
    if not isinstance(collated, tuple | list) or len(collated) != 2:
        raise Refused("Each example of the data set must be a pair (input, target), and so must a collated batch.")
    # A copy, because a layer that works in place must not change the data set.
    inputs, target = tree_map_only(Tensor, lambda t: t.detach().to(model.device, copy=True), tuple(collated))
    # A list with no tensor in it, such as one of strings, is a single argument.
    several = isinstance(inputs, tuple | list) and any(isinstance(item, Tensor) for item in inputs)
    return Batch(tuple(inputs) if several else (inputs,), target, tuple(indices))
