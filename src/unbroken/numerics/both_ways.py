"""A batch's hash stands for the run's batch, even if this process has a mark of its own in it, such as a rank.

A value is only a mark if the model does not use it. So the first and the last layer compute such a batch both ways.
"""

from collections.abc import Callable
from socket import gethostname
from typing import TypeVar

from torch import Tensor

from unbroken.device.host import tensor_digest
from unbroken.errors import CallRaised, Refused
from unbroken.numerics.batches import Batch
from unbroken.numerics.names import DATA_SET, HELD_OUT_SET
from unbroken.torch_private import tree_map_only

T = TypeVar("T")


def both_ways(compute: Callable[[Batch], T], batch: Batch, loss: Callable[[], object], where: str) -> T:
    """Raises `Refused` if the outputs differ, or the `loss` after them. The backward pass gets the run's batch."""
    own = compute(batch)
    if batch.as_hashed is None:
        return own
    expected = tree_map_only(Tensor, tensor_digest, (own, loss()))
    try:
        outputs = compute(batch.as_hashed())
    except CallRaised as error:
        if error.call in (DATA_SET, HELD_OUT_SET):
            raise
        return own  # The run's value names something that only its first host has, such as a folder.
    if repr(tree_map_only(Tensor, tensor_digest, (outputs, loss()))) != repr(expected):
        raise Refused(
            f"The data set differs: {batch.marks} has another value on host {gethostname()} than the run began with, "
            f"and that changes the result {where}. Nothing of that was recorded. Give every host the run's value."
        )
    return outputs
