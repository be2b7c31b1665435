"""Signs that a layer cannot be made exact, and what to tell the user. optimizers.py has those of an optimizer."""

import sys

import torch
from torch import nn
from torch.nn.modules.batchnorm import _NormBase
from torch.utils._device import DeviceContext

from unbroken.errors import Refused
from unbroken.exact.model import Model
from unbroken.exact.state import EXTRA
from unbroken.exact.tensors import tensor_digest


def state_hashes(model: Model) -> dict[str, str]:
    return {name: tensor_digest(t) for part in model.parts.values() for name, t in part.state().items()}


def refuse_changes(model: Model, index: int, initial: dict[str, str]) -> None:
    """The modules that are known to change are also found on a branch that this micro-batch did not take."""
    changed = [key.removeprefix(EXTRA) for key, value in state_hashes(model).items() if initial.get(key) != value]
    for path, module in model.layers[index].named_modules(prefix=str(index)):
        if isinstance(module, _NormBase) and module.training and module.track_running_stats:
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
            "or track_running_stats=False, or put the module in eval mode."
        )


def switches() -> dict[str, object]:
    """Settings of the whole process that change how a layer computes."""
    precision = torch.backends.mkldnn.matmul.fp32_precision  # type: ignore[attr-defined]
    return {
        "the default dtype": torch.get_default_dtype(),
        "the number of threads": torch.get_num_threads(),
        "the precision of products": "ieee" if precision == "none" else precision,  # Set and put back, it is "ieee".
        "the use of oneDNN": torch.backends.mkldnn.enabled,
        "the use of deterministic algorithms": torch.are_deterministic_algorithms_enabled(),
        "the choice of attention kernels": torch.backends.cuda.flash_sdp_enabled(),
        "the flushing of denormal numbers": sys.float_info.min / 2 == 0,
    } | _modes()


def _modes() -> dict[str, bool]:
    """Whether each mode that is meant for a `with` block is on. They belong to a thread, and some keep a cache."""
    functions = torch.overrides._get_current_function_mode_stack()
    return {
        "autocast": torch.is_autocast_enabled("cpu") or torch.is_autocast_enabled("cuda"),
        "the recording of gradients": not torch.is_grad_enabled(),
        "inference mode": torch.is_inference_mode_enabled(),
        "the hooks for saved tensors": torch._C._autograd._top_saved_tensors_default_hooks(True) is not None,
        "the TorchFunctionMode": any(not isinstance(mode, DeviceContext) for mode in functions),
        "the TorchDispatchMode": torch._C._len_torch_dispatch_stack() > 0,
    }


def refuse_modes() -> None:
    """Call it once the job file has been loaded."""
    for name in (name for name, on in _modes().items() if on):
        raise Refused(
            f"The job cannot be made exact: its file changes {name} and leaves it changed. Such a mode belongs to one "
            "thread, and may keep state from step to step, as autocast keeps its copies of the weights. Use it in a "
            "`with` block inside each layer's `forward` and inside the loss."
        )


def refuse_switching(model: Model, index: int, initial: dict[str, object]) -> None:
    for name, value in switches().items():
        if value != initial[name]:
            raise Refused(
                f"{model.name(index)} cannot be made exact: it changes {name} for the whole process, so other layers "
                "would compute differently on its workers. Change it only within a `with` block"
                + ("." if name in _modes() else ", or as the job file loads.")
            )


def passes_differ(model: Model, index: int) -> Refused:
    return Refused(
        f"{model.name(index)} cannot be made exact: run twice on the same input, it gave different results. "
        "It, or the data set or loss next to it, keeps state between calls or has random numbers of its own. "
        "Draw from the global generators of torch, numpy or random, which are seeded for every call."
    )


def outside_parameters(model: Model, index: int) -> Refused:
    return Refused(
        f"The builder of {model.name(index)} returns parameters that exist outside it. It must make new "
        "ones on each call. To share a weight between layers, name it in `tied`."
    )


def builds_differ(model: Model, index: int) -> Refused:
    return Refused(
        f"{model.name(index)} cannot be made exact: built twice, it had different weights. Draw them from "
        "the global generators of torch, numpy or random, which are seeded for every layer."
    )


def loss_differs(model: Model, index: int) -> Refused:
    return Refused(
        f"The loss, after {model.name(index)}, cannot be made exact: called again and again on the same output, it "
        "gave different results. Each worker calls it for other micro-batches, so it must not count its calls or keep "
        "running statistics. Compute it from the output and the target alone."
    )


_PASS_IT_ON = (
    "Layers may run in different processes, so return whatever a later layer or the loss needs, such as a mask or an "
    "auxiliary loss, in the tuple of outputs, and not through a global or a shared object."
)
_ONE_GRAPH = "Each layer has its own autograd graph, so put all that torch.autograd.grad spans into one layer."


def fails_alone(layer: str, failure: str) -> Refused:
    return Refused(
        f"{layer} cannot be made exact: it works after the other layers in one process, but fails by itself. "
        f"{_PASS_IT_ON} {_ONE_GRAPH}\n{failure}"
    )


def outputs_differ(layer: str) -> Refused:
    return Refused(
        f"{layer} cannot be made exact: by itself it gave other results than in a plain PyTorch loop over all layers. "
        "These are the usual causes.\n"
        f"- It reads what another layer, a builder, the data set or an update left behind. {_PASS_IT_ON}\n"
        "- It changes an input in place that shares memory with another input or the target. It gets a "
        "separate copy of each, so use the operation that is not in place.\n"
        f"- It differentiates through an earlier layer or its hook. {_ONE_GRAPH}\n"
        "- It keeps a view or a cached copy of a trained weight. Compute that from the parameter in each forward pass."
    )


def gradients_differ(layers: str, parameter: str, tied: bool) -> Refused:
    on_tie = (
        "- A hook is on one use of this tied weight only. Each use may be a copy in another process, so register the "
        "same hook in the builder of every use.\n"
    )
    return Refused(
        f"{layers} cannot be made exact: with each layer run by itself, {parameter} got another gradient than in a "
        f"plain PyTorch loop over all layers. These are the usual causes.\n{on_tie * tied}"
        f"- A tensor or a gradient reaches a later layer or the loss some other way. {_PASS_IT_ON}\n"
        "- A hook changes the accumulated `.grad`, or a later layer puts a hook on an input that has other uses. "
        "Hook a copy of the input, and clip with clip_norm or in the optimizer's `step`."
    )


def tie_optimizers_differ(layer: str, tie: str) -> Refused:
    return Refused(
        f"{layer} cannot be made exact: by itself, it gives the tied weight {tie} other optimizer settings than its "
        "first use does. Set the attributes that `optimizer` reads in the builder of every use, or choose by name."
    )


def nonlinear_hook(model: Model, index: int, parameter: str) -> Refused:
    return Refused(
        f"{model.name(index)} cannot be made exact: the gradient hook on {parameter} is not linear, or changes the "
        "accumulated gradient. It would act on each micro-batch's gradient before the division by the count, and not "
        "on the step's gradient. Clip with clip_norm, or change `.grad` in the optimizer's `step` or in a hook from "
        "`register_step_pre_hook`. A hook that multiplies by a fixed mask is allowed."
    )


def shared_storage(layer: str, parameter: str, other: str) -> Refused:
    return Refused(
        f"{layer} cannot be made exact: its parameter {parameter} shares memory with {other}, but each parameter is "
        "updated and saved by itself. Within a layer, use one parameter and take its view in `forward`. Between "
        "layers, name the weight in `tied`. If they should only start out equal, clone the value."
    )
