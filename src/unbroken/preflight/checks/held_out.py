"""Refuses a layer or loss that remembers held-out inputs, which may be unlike any training input: longer, for example.

evaluation.py makes finer checks, but on training inputs, since it has only one layer at a time.
"""

import gc
from collections.abc import Container, Iterator, Mapping

from unbroken.errors import Refused
from unbroken.numerics.data_order import HeldOut
from unbroken.numerics.evaluation import Evaluation
from unbroken.numerics.model import Model
from unbroken.numerics.step import Step
from unbroken.numerics.tensors import Tensors
from unbroken.preflight.checks.single_graph import copies, fake_update
from unbroken.preflight.checks.sketches import outputs_digest
from unbroken.preflight.profiling.passes import build_layer

_Key = int | None
"""A held-out micro-batch, or None for the first training micro-batch."""


def check_held_out(model: Model, held: HeldOut, layers: Container[int]) -> None:
    """Takes an empty model. Runs each of `layers` on the same micro-batches in two orders, from a new build."""
    inputs: dict[_Key, Tensors] = dict.fromkeys([None, 0, held.micro_batches // 2, held.micro_batches - 1], ())
    for index in (index for index in range(len(model.job.layers)) if index in layers):
        expected = {key: digest for key, _, digest in _run(model, index, dict(reversed(inputs.items())))}
        for key, outputs, digest in _run(model, index, inputs):
            inputs[key] = outputs
            if digest != expected[key]:
                raise Refused(_remembers(model, index))


def _run(model: Model, index: int, inputs: Mapping[_Key, Tensors]) -> Iterator[tuple[_Key, Tensors, str]]:
    """Yields each micro-batch's outputs, and their hash."""
    model.keep(())
    gc.collect()
    build_layer(model, index)
    for trainable in (trainable for state in model.layer_states.values() for trainable in state.trainables):
        fake_update(trainable.name, trainable.parameter)  # A gate that starts at zero could hide the effect.
    for key, tensors in inputs.items():
        passes = Step(model, [], 1) if key is None else Evaluation(model, 0)
        outputs = copies(passes.forward(range(index, index + 1), key or 0, tensors))
        yield key, outputs, outputs_digest(outputs, passes.losses)


def _remembers(model: Model, index: int) -> str:
    name = model.name(index) + " or the loss" * (index == len(model.job.layers) - 1)
    return (
        f"{name} cannot be made exact: its results depend on which held-out micro-batches it saw before, as with a "
        "table that is rescaled for the longest input so far. Each worker evaluates other micro-batches. Compute the "
        "result from the input and the parameters alone."
    )
