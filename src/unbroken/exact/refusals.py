"""Signs that a layer cannot be made exact, and what to tell the user. optimizers.py has those of an optimizer."""

import sys

import torch
from torch import nn
from torch.nn.modules.batchnorm import _NormBase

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
        "autocast": torch.is_autocast_enabled("cpu"),
        "the recording of gradients": torch.is_grad_enabled(),
        "the flushing of denormal numbers": sys.float_info.min / 2 == 0,
    }


def refuse_switching(model: Model, index: int, initial: dict[str, object]) -> None:
    for name, value in switches().items():
        if value != initial[name]:
            raise Refused(
                f"{model.name(index)} cannot be made exact: it changes {name} for the whole process, so other layers "
                "would compute differently on its workers. Set that as the job file loads, or only within a `with`."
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
