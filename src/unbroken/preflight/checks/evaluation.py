"""Refuses a layer whose evaluation depends on its earlier calls, or changes how it trains.

A worker runs only some of the micro-batches, and one that has just resumed has run none.
"""

import gc
from contextlib import suppress

import torch
from torch import Tensor

from unbroken.errors import JobFailed
from unbroken.numerics.batches import data_order, load_batch
from unbroken.numerics.evaluation import eval_mode
from unbroken.numerics.model import Model
from unbroken.numerics.tensors import Tensors
from unbroken.preflight.checks.dataset import inexact_layer
from unbroken.preflight.checks.sketches import outputs_digest
from unbroken.preflight.profiling.passes import LayerRunner, build_layer
from unbroken.step_number import at_step
from unbroken.torch_private import tree_leaves, tree_map_only


def check_evaluation(model: Model, index: int, inputs: Tensors, second_inputs: Tensors) -> None:
    def refuse_unless(equal: bool, reason: str) -> None:
        if not equal:
            raise inexact_layer(model, index, reason)

    with suppress(JobFailed):  # It need not take training inputs in eval mode. held_out.py has the real ones.
        rebuild(model, index)
        training = _train(model, index, inputs)
        weights = {name: t.clone() for state in model.layer_states.values() for name, t in state.weights().items()}
        expected = evaluation_digest(model, index, inputs)

        rebuild(model, index)
        for state in model.layer_states.values():
            state.load_weights(weights)
        del weights
        refuse_unless(
            evaluation_digest(model, index, inputs) == expected,
            "in eval mode its output depends on earlier training passes, as with running statistics. Each worker sees "
            "other micro-batches. Compute the output from the input and the parameters alone.",
        )
        if model.order.micro_batches_of(1) > 1:
            evaluation_digest(model, index, second_inputs, micro_batch=1)
        refuse_unless(
            evaluation_digest(model, index, inputs) == expected,
            "in eval mode its output depends on earlier micro-batches, as with a state that is carried along. "
            "Each worker evaluates other micro-batches, so start afresh in each.",
        )

        rebuild(model, index)
        evaluation_digest(model, index, inputs)
        refuse_unless(
            _train(model, index, inputs) == training,
            "it trains differently after an evaluation, which a worker that has resumed did not run. Change nothing in "
            "eval mode that a training pass reads.",
        )
        refuse_unless(
            evaluation_digest(model, index, inputs) == expected,
            "in eval mode its output depends on earlier evaluations, as with a cached copy of a weight. Compute that "
            "in each forward pass, or drop it in a training pass.",
        )


def rebuild(model: Model, index: int) -> None:
    model.keep(())
    gc.collect()
    build_layer(model, index)


def _train(model: Model, index: int, inputs: Tensors) -> str:
    """Runs one pass and an update, and returns the hash of the pass."""
    runner = LayerRunner(model, index, inputs)
    runner.update((first := runner.first()).step)
    for trainable in (trainable for state in model.layer_states.values() for trainable in state.trainables):
        trainable.parameter.detach().mul_(0.5)  # The first learning rate may be 0.
    return first.digest


def evaluation_digest(
    model: Model, index: int, inputs: Tensors, micro_batch: int = 0, step: int = 1, with_loss: bool = False
) -> str:
    """The hash of the layer's outputs in eval mode, or `with_loss`, of the loss after the last layer."""
    has_loss = with_loss and index == len(model.job.layers) - 1
    batch = load_batch(model, data_order(model.job), 1, micro_batch) if has_loss or not index else None
    arguments = batch.inputs if batch and not index else inputs
    name, layer = f"the forward pass of {model.name(index)}", model.layers[index]
    with at_step(step), model.calls(name, "in an evaluation", "evaluate", index, micro_batch), eval_mode(layer):
        output = model.forward(index)(*tree_map_only(Tensor, Tensor.clone, arguments))
        output = model.loss(output, batch.target) if batch and has_loss else output
    tensors = tuple(t for t in tree_leaves(output) if isinstance(t, Tensor) and t.layout == torch.strided)
    return outputs_digest(tensors, {})
