"""Loads a micro-batch for the plain loop.

This shares no code with numerics/batches.py on purpose: a mistake that both made would pass the comparison.
"""

import time
from collections.abc import Mapping
from typing import Any

from torch import Tensor
from torch.utils.data import default_collate

from unbroken.errors import CallRaised
from unbroken.numerics.batches import Batch
from unbroken.numerics.data_order import DataOrder
from unbroken.numerics.model import Model
from unbroken.numerics.reading import Reading
from unbroken.numerics.relations import batch_relations
from unbroken.step_number import at_step
from unbroken.torch_private import tree_leaves, tree_map_only

_RETRY_SECONDS = 0.5


def plain_batch(model: Model, order: DataOrder, step: int, micro_batch: int) -> Batch:
    """What a DataLoader would give, with a worker's seeds. A tensor that occurs twice stays one tensor."""
    job, when = model.job, f"at step {step}"
    indices, examples = [], []
    for position in order.positions(step, micro_batch):
        indices.append(index := order.example(position))
        with at_step(step):
            examples.append(_example(model, index, position, f"{when}, on example {index}"))
    with at_step(step), model.calls("collate", f"{when}, on examples {indices}", "collate", step, micro_batch):
        collated = (job.collate or default_collate)(examples)
        if isinstance(collated, Mapping):
            collated = (
                {name: collated[name] for name in collated if name != "labels"},
                collated.get("labels", {**collated}),
            )
        inputs, target = collated
    copies = {id(t): _transfer(model, t) for t in tree_leaves((inputs, target)) if isinstance(t, Tensor)}
    inputs, target = tree_map_only(Tensor, lambda t: copies[id(t)], (inputs, target))
    relations = batch_relations([t for t in tree_leaves((inputs, target)) if isinstance(t, Tensor)], inputs)
    arguments: tuple[Any, ...] = (inputs,)
    if isinstance(inputs, tuple | list) and any(isinstance(item, Tensor) for item in inputs):
        arguments = tuple(inputs)
    return Batch(arguments, target, tuple(indices), relations=relations)


def _example(model: Model, index: int, position: int, where: str, attempts: int = 3) -> Any:
    try:
        with model.calls("the data set", where, "example", position):
            return Reading(model.job.dataset).example(index)
    except CallRaised:
        if attempts == 1:
            raise
    time.sleep(_RETRY_SECONDS)  # The error may be transient, and would cost the job its comparison.
    return _example(model, index, position, where, attempts - 1)


def _transfer(model: Model, tensor: Tensor) -> Tensor:
    """The tensor's copy on the device. Its graph is the data set's own affair, and may serve other batches too."""
    source = tensor.detach().requires_grad_(tensor.requires_grad)
    copy = source.to(model.device.torch_device, copy=True)
    vars(copy).update(vars(tensor))
    return copy
