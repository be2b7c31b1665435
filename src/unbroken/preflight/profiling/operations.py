"""Counts a layer's arithmetic, so that `unbroken plan` can say how long it would take on other hardware."""

from typing import Any

import msgspec
import torch

from unbroken.numerics.model import Model
from unbroken.numerics.tensors import Tensors
from unbroken.preflight.profile import LayerProfile
from unbroken.preflight.profiling.passes import LayerRunner
from unbroken.torch_private import cpu_attention_operators


def timed_by_operations(profile: LayerProfile, model: Model, index: int, inputs: Tensors, flops: float) -> LayerProfile:
    """The `profile` of a layer that `model` holds, on a worker that sustains `flops` operations a second."""
    from torch.utils import flop_counter  # Only now, since it imports Triton: see `leave_triton_unloaded`.

    def attention(query: torch.Size, key: torch.Size, value: torch.Size, *_: Any, **__: Any) -> int:
        return int(flop_counter.sdpa_flop_count(query, key, value))

    def attention_backward(*shapes: Any, **_: Any) -> int:
        return int(flop_counter.sdpa_backward_flop_count(*shapes[:4]))  # The gradient, the query, the key, the value.

    runner = LayerRunner(model, index, inputs)
    runner.first()
    forward, backward = cpu_attention_operators()  # PyTorch has formulas only for the attention of accelerators.
    counter = flop_counter.FlopCounterMode(
        display=False, custom_mapping={forward: attention, backward: attention_backward}
    )
    with torch.compiler.set_stance("force_eager"), counter:
        runner.again()
    # Only products are counted. A layer without any, such as an embedding, still has to write its results.
    operations = max(counter.get_total_flops(), profile.activations + profile.output, 1)
    third = operations / flops / 3  # Each for the output, the input's gradient and the weights' gradients.
    return msgspec.structs.replace(profile, forward=third, backward=2 * third, deferrable=third)
