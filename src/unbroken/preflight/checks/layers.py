"""Refuses a layer or loss that keeps state between calls, has its own randomness, or changes process-wide settings."""

import gc
import sys
import time
import weakref

import torch
from torch import Tensor, nn

from unbroken.device.interface import default_device
from unbroken.errors import Refused
from unbroken.numerics.batches import data_order, load_batch
from unbroken.numerics.digests import NOTES
from unbroken.numerics.model import Model
from unbroken.numerics.outputs import checked_loss, checked_metrics
from unbroken.numerics.process_settings import modes, process_settings
from unbroken.numerics.state import EXTRA, State, hashing
from unbroken.numerics.tensors import Tensors
from unbroken.preflight.checks.dataset import inexact_layer
from unbroken.preflight.profiling.passes import build_layer, forward_second_micro_batch
from unbroken.step_number import at_step
from unbroken.torch_private import tracks_statistics, tree_leaves, tree_map_only

_LOSS_CALLS, _LOSS_SECONDS = 1024, 0.1
"""The loss is called this often, or for this long, to see whether it counts its calls."""
_COUNT_IS_CONSTANT = (
    "Warning: the count that the loss returns has a gradient, which is ignored: a step divides by the count as by a "
    "constant. If that is what you mean, return `count.detach()`."
)


def state_hashes(model: Model) -> dict[str, str]:
    hashes = tensor_hashes([state.state() for state in model.layer_states.values()])
    return {name: hashed for name, hashed in hashes.items() if not name.startswith(NOTES)}


def tensor_hashes(states: list[State]) -> dict[str, str]:
    with hashing(states):
        tensors = {name: tensor for state in states for name, tensor in state.items()}
        return dict(zip(tensors, default_device().hash_tensors(list(tensors.values())), strict=True))


def check_rebuild(model: Model, index: int, second_inputs: Tensors) -> str:
    """Replaces the layer by a second build. Returns the hash of the first build's outputs for `second_inputs`."""
    hashes = state_hashes(model)
    outputs_hash = forward_second_micro_batch(model, index, second_inputs)[1]
    old_parameters = [weakref.ref(p) for p in model.layers[index].parameters() if p.requires_grad]
    model.keep(())
    gc.collect(1)
    build_layer(model, index)
    if not {id(old()) for old in old_parameters}.isdisjoint(map(id, model.layers[index].parameters())):
        raise Refused(
            f"The builder of {model.name(index)} returns parameters that exist outside it. It must make new "
            "ones on each call. To share a weight between layers, name it in `tied`."
        )
    if state_hashes(model) != hashes:
        raise Refused(
            f"{model.name(index)} cannot be made exact: built twice, it had different weights. Draw them from "
            "the global generators of torch, numpy or random, which are seeded for every layer."
        )
    return outputs_hash


def check_state_unchanged(model: Model, index: int, initial: dict[str, str]) -> None:
    """Compares the `state_hashes` after a pass. Modules known to change are found even on a branch that did not run."""
    changed = [key.removeprefix(EXTRA) for key, value in state_hashes(model).items() if initial.get(key) != value]
    for path, module in model.layers[index].named_modules(prefix=str(index)):
        if tracks_statistics(module):
            changed.append(f"{path}.running_mean")
        if isinstance(module, nn.Embedding | nn.EmbeddingBag) and module.max_norm is not None:
            raise Refused(
                f"{model.name(index)} cannot be made exact: with max_norm, its forward pass changes {path}.weight, "
                "so the result would depend on which worker saw which micro-batch. Normalise the output instead."
            )
    if changed:
        raise Refused(
            f"{model.name(index)} cannot be made exact: its forward pass changes {changed[0]}, as running statistics "
            "do, so the result would depend on which worker saw which micro-batch. Use GroupNorm or LayerNorm, "
            "or track_running_stats=False, or put the module in eval mode. For a sum over the batch, use "
            "`unbroken.accumulate`, in a module that has an `after_step` method."
        )


def check_repeatable(model: Model, index: int, *hashes_by_input: set[str]) -> None:
    """Each set has the hashes of the layer's results from several runs on one input."""
    if any(len(hashes) > 1 for hashes in hashes_by_input):
        raise inexact_layer(
            model,
            index,
            "run twice on the same input, it gave different results. "
            "It, or the data set or loss next to it, keeps state between calls or has random numbers of its own. "
            "Draw from the global generators of torch, numpy or random, which are seeded for every call.",
        )


@at_step(1)
def check_loss(model: Model, index: int, inputs: Tensors) -> None:
    """Calls the loss many times on one output of the last layer, since a call counter may act only after a warm-up."""
    job, results, end = model.job, set[str](), time.monotonic() + _LOSS_SECONDS
    batch = load_batch(model, data_order(job), 1, 0)
    with model.calls(f"the forward pass of {model.name(index)}", "at step 1", "forward", index, 1, 0):
        output = model.forward(index)(*(tree_map_only(Tensor, Tensor.clone, inputs) if index else batch.inputs))
    for _ in range(min(_LOSS_CALLS, job.steps * data_order(job).micro_batches)):
        with model.calls("the loss", "at step 1", "loss", 1, 0):
            arguments = tree_map_only(Tensor, Tensor.clone, (output, batch.target))
            if any(not isinstance(leaf, Tensor | int | float | str | None) for leaf in tree_leaves(arguments)):
                return  # Such an argument cannot be copied, and the loss may change it in place.
            loss, count = checked_loss(returned := model.loss(*arguments))
        if not results and getattr(returned[1], "requires_grad", False):
            _check_count(model, index, inputs)
        results.add(repr((loss.item(), count, checked_metrics(returned))))
        if len(results) > 1:
            raise Refused(
                f"The loss, after {model.name(index)}, cannot be made exact: called again and again on the same "
                "output, it gave different results. Each worker calls it for other micro-batches, so it must not "
                "count its calls or keep running statistics. Compute it from the output and the target alone."
            )
        if time.monotonic() > end:
            return


def _check_count(model: Model, index: int, inputs: Tensors) -> None:
    """The step divides by the count as by a constant, but a plain loop would differentiate it too."""
    weights = [weight for weight in model.layers[index].parameters() if weight.requires_grad]
    given = [None if one is None else one.detach().requires_grad_(one.requires_grad) for one in inputs]
    leaves, moved = [*weights, *(one for one in given if one is not None and one.requires_grad)], []
    batch = load_batch(model, data_order(model.job), 1, 0)
    with model.calls(f"the forward pass of {model.name(index)}", "at step 1", "forward", index, 1, 0):
        output = model.forward(index)(*(tree_map_only(Tensor, Tensor.clone, given) if index else batch.inputs))
        if isinstance(count := model.loss(output, batch.target)[1], Tensor) and count.requires_grad:
            gradients = torch.autograd.grad(count, leaves, allow_unused=True)
            moved = [one is not None and bool(one.to_dense().any()) for one in gradients]
    if any(moved[: len(weights)]):
        raise Refused(
            f"The count that the loss returns depends on the weights of {model.name(index)}. A step divides by it as "
            "by a constant, so its gradient would be lost. If that is what you mean, return `count.detach()`."
        )
    if any(moved):  # It may be mere data, such as a mask that travels in one tensor with the activations.
        print(_COUNT_IS_CONSTANT, file=sys.stderr, flush=True)


def warn_if_eager(model: Model, index: int) -> None:
    """Call it after a pass of the layer."""
    if model.job.compile and (reason := model.compiled_calls[index].eager_reason):
        print(f"Warning: {model.name(index)} is not compiled, since {reason}.", file=sys.stderr, flush=True)


def check_no_modes() -> None:
    """Refuses a job file that left a mode on while it loaded."""
    for name in (name for name, on in modes().items() if on):
        raise Refused(
            f"The job cannot be made exact: its file changes {name} and leaves it changed. Such a mode belongs to one "
            "thread, and may keep state from step to step, as autocast keeps its copies of the weights. Use it in a "
            "`with` block inside each layer's `forward` and inside the loss."
        )


def check_settings_unchanged(model: Model, index: int, initial: dict[str, object]) -> None:
    """Compares the `process_settings` after a layer has been built and run."""
    for name in (name for name, value in process_settings().items() if value != initial[name]):
        raise Refused(
            f"{model.name(index)} cannot be made exact: it changes {name} for the whole process, so other layers "
            "would compute differently on its workers. Change it only within a `with` block"
            + ("." if name in modes() else ", or as the job file loads.")
        )
