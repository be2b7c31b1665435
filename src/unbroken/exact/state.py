"""State as named tensors: the one form in which it is hashed, sent and saved.

Whatever is no tensor is flattened into JSON, whose bytes are a tensor too.
"""

import json
from collections.abc import Mapping
from typing import Any

import torch
from torch import Tensor

from unbroken.errors import Refused
from unbroken.exact.tensors import dense, memory_of

State = dict[str, Tensor]
"""What `nn.Sequential(*layers)` loads, under its names there. Every other name starts with `EXTRA`."""
EXTRA = "@"
SCALARS = frozenset([type(None), bool, int, float, str])


def storable(tensor: Tensor) -> Tensor:
    """safetensors has no complex128, so such a tensor is kept as pairs of float64."""
    return torch.view_as_real(tensor.detach()) if tensor.dtype == torch.complex128 else tensor.detach()


def write_json(value: Any) -> Tensor:
    return torch.frombuffer(bytearray(json.dumps(value).encode()), dtype=torch.uint8)


def read_json(tensor: Tensor) -> Any:
    return json.loads(bytes(memory_of(tensor)))


def flatten(value: object, name: str, tensors: State) -> Any:
    """`value` as JSON, with its tensors moved into `tensors`."""
    match value:
        case _ if type(value) in SCALARS:  # Only faster: the state is flattened for each hash, three times a step.
            return value
        case dict() if type(value) is dict and set(map(type, value)) <= {str}:  # Only faster too.
            return {
                "items": [
                    [k, v if type(v) in SCALARS else flatten(v, f"{name}.{k}", tensors)] for k, v in value.items()
                ]
            }
        case Tensor(dtype=torch.float32, layout=torch.strided) if value.is_contiguous() and not value.is_neg():
            tensors[name] = value.detach()
            return {"tensor": name, "strides": value.stride(), "cpu": value.is_cpu}
        case int() | float() | str():
            return value
        case Tensor() if value.is_sparse:
            pieces = flatten([value._indices(), value._values()], name, tensors)
            return {"sparse": pieces, "shape": value.shape, "coalesced": value.is_coalesced()}
        case Tensor(dtype=torch.complex128):
            return {"complex": flatten(storable(value), name, tensors)}
        case Tensor() if value.layout == torch.strided:
            tensors[name] = dense(value)
            return {"tensor": name, "strides": tensors[name].stride(), "cpu": value.is_cpu}
        case list() | tuple():
            items = [flatten(item, f"{name}.{i}", tensors) for i, item in enumerate(value)]
            return items if isinstance(value, list) else {"tuple": items}
        case Mapping() if all(isinstance(key, str | int) for key in value):
            return {"items": [[k, flatten(value[k], f"{name}.{k}", tensors)] for k in value]}
        case torch.dtype():
            return {"dtype": str(value).removeprefix("torch.")}
    raise Refused(
        f"The optimizer keeps a {type(value).__name__} in {name.removeprefix(EXTRA)}, which cannot be saved. "
        "Its state may hold only tensors, numbers, strings, and lists or dictionaries of them."
    )


def unflatten(value: Any, tensors: State, device: torch.device) -> Any:
    match value:
        case {"tensor": name, "strides": strides, "cpu": cpu}:
            saved = tensors[name]
            place = "cpu" if cpu else device
            return torch.empty_strided(saved.shape, strides, dtype=saved.dtype, device=place).copy_(saved)
        case {"sparse": pieces, "shape": shape, "coalesced": coalesced}:
            indices, values = unflatten(pieces, tensors, device)
            return torch.sparse_coo_tensor(indices, values, shape, is_coalesced=coalesced, check_invariants=True)
        case {"complex": pairs}:
            return torch.view_as_complex(unflatten(pairs, tensors, device))
        case {"tuple": items}:
            return tuple(unflatten(items, tensors, device))
        case {"items": items}:
            return {key: unflatten(item, tensors, device) for key, item in items}
        case {"dtype": name}:
            return getattr(torch, name)
        case list():
            return [unflatten(item, tensors, device) for item in value]
    return value
