"""What a fork needs on a GPU, or on another kind of device than its parent's."""

from torch import Tensor

from unbroken.checkpoint.manifest import Manifest
from unbroken.device.host import hash_like
from unbroken.errors import Refused
from unbroken.numerics.digests import combine
from unbroken.numerics.layer_state import LayerState
from unbroken.numerics.names import describe_state


def place_optimizer_state(layer_state: LayerState, parent_device: str) -> None:
    """Moves loaded state to where `Optimizer.load_state_dict` would. A checkpoint says only where the parent had it."""
    if not (layer_state.device.runs_ahead and (update := layer_state.update)):
        return
    if not update.built.has_stock_optimizers:
        if parent_device == "cpu":
            raise Refused(
                f"A fork cannot tell which state of the optimizer of {describe_state(layer_state.name)} belongs on the "
                "GPU, since that is not one of PyTorch's. To take only the weights, add --weights-only."
            )
        return
    for optimizer in update.optimizers:
        for group in optimizer.param_groups:
            counts_on_host = not (group.get("fused") or group.get("capturable"))
            for parameter in (parameter for parameter in group["params"] if not parameter.is_meta):
                for key, value in (state := optimizer.state.get(parameter, {})).items():
                    if isinstance(value, Tensor):
                        state[key] = value.to("cpu" if key == "step" and counts_on_host else parameter.device)


def weights_hash_as_in(manifest: Manifest, layer_state: LayerState) -> str:
    """`Digests.weights`, with the hash function of the run that wrote the manifest."""
    listed = next(hashed for shard in manifest.shards for state in shard.tensors.values() for hashed in state.values())
    weights = layer_state.weights()
    return combine({name: hash_like(weights[name], listed) for name in layer_state.parameters})
