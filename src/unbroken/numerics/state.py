"""State as named tensors: the one form in which it is hashed, sent and saved.

Everything else is flattened into JSON, whose bytes are stored as one more tensor.
"""

import json
from collections.abc import Iterable, Iterator, Mapping, Sequence
from contextlib import contextmanager
from typing import Any

import torch
from torch import Tensor

from unbroken.device.host import memory_of
from unbroken.errors import Refused
from unbroken.numerics.tensors import dense
from unbroken.torch_private import sparse_pieces

State = dict[str, Tensor]
"""Tensors that `nn.Sequential(*layers)` loads have its names for them. Every other name starts with `EXTRA`."""
EXTRA = "@"
CONVERTED = "converted "
"""Before a name among a manifest's aliases, it says that the `state_dict` has other values under that name."""
SCALARS = frozenset([type(None), bool, int, float, str])
DTYPES = {
    "BOOL": torch.bool,
    **{f"I{bits}": getattr(torch, f"int{bits}") for bits in (8, 16, 32, 64)},
    **{f"U{bits}": getattr(torch, f"uint{bits}") for bits in (8, 16, 32, 64)},
    **{f"F{bits}": getattr(torch, f"float{bits}") for bits in (16, 32, 64)},
    "BF16": torch.bfloat16,
    "C64": torch.complex64,
    "F8_E4M3": torch.float8_e4m3fn,
    "F8_E4M3FNUZ": torch.float8_e4m3fnuz,
    "F8_E5M2": torch.float8_e5m2,
    "F8_E5M2FNUZ": torch.float8_e5m2fnuz,
    "F8_E8M0": torch.float8_e8m0fnu,
    "F4": torch.float4_e2m1fn_x2,
}
"""The types that a checkpoint can hold, by their names in a safetensors file."""
_STORED_DTYPES = frozenset(DTYPES.values())
_to_json = json.JSONEncoder(check_circular=False).encode


class OwnedState(State):
    """Tensors that nothing else uses. Loading may keep them in place of copies, since new pages are slow to get."""


def storable(tensor: Tensor, name: str) -> Tensor:
    """The tensor as a checkpoint holds it. safetensors has no complex128, so that is kept as pairs of float64."""
    if tensor.dtype == torch.complex128:
        return torch.view_as_real(tensor.detach())
    if tensor.dtype not in _STORED_DTYPES or (tensor.dtype == torch.float4_e2m1fn_x2 and not tensor.ndim):
        owner = name.removeprefix(EXTRA)
        raise Refused(
            f"Layer {owner.partition('.')[0]} keeps {owner} as {tensor.dtype}{list(tensor.shape)}, which a checkpoint "
            "cannot hold. Keep it in a plain type, such as int8 with its scale beside it. If it is a constant, you can "
            "also register it with persistent=False."
        )
    return tensor.detach()


@contextmanager
def hashing(states: Iterable[State]) -> Iterator[None]:
    """Names the tensor if a hash fails because that has no memory of its own, as a quantised one may not."""
    try:
        yield
    except RuntimeError as error:
        for name, tensor in (item for state in states for item in state.items() if type(item[1]) is not Tensor):
            owner = name.removeprefix(EXTRA)
            raise Refused(
                f"Layer {owner.partition('.')[0]} keeps {owner} as {type(tensor).__name__}, which a checkpoint cannot "
                f"hold: {error} Use weights, and an optimizer, that keep plain tensors."
            ) from None
        raise


def write_json(value: Any) -> Tensor:
    return torch.frombuffer(bytearray(_to_json(value).encode()), dtype=torch.uint8)


def read_json(tensor: Tensor) -> Any:
    return json.loads(bytes(memory_of(tensor)))


def flatten(value: object, name: str, tensors: State) -> Any:
    """`value` as JSON, with its tensors moved into `tensors`."""
    # Shortcuts for the usual values come first, since the state is flattened for each hash, three times a step.
    if type(value) is Tensor and _is_plain_float32(value):
        tensors[name] = value.detach()
        return {"tensor": name, "strides": value.stride(), "cpu": value.is_cpu}
    if type(value) in SCALARS:
        return value
    if type(value) is dict and set(map(type, value)) <= {str}:
        items = [[k, v if type(v) in SCALARS else flatten(v, f"{name}.{k}", tensors)] for k, v in value.items()]
        return {"items": items}
    match value:
        case int() | float() | str():
            return value
        case Tensor() if value.is_sparse:
            pieces = flatten(sparse_pieces(value), name, tensors)
            return {"sparse": pieces, "shape": value.shape, "coalesced": value.is_coalesced()}
        case Tensor(dtype=torch.complex128):
            return {"complex": flatten(storable(value, name), name, tensors)}
        case Tensor() if value.layout == torch.strided:
            tensors[name] = dense(storable(value, name))
            return {"tensor": name, "strides": tensors[name].stride(), "cpu": value.is_cpu}
        case list() if set(map(type, value)) <= SCALARS:  # A shortcut for a long history of numbers.
            return list(value)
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


def _is_plain_float32(tensor: Tensor) -> bool:
    is_dense = tensor.layout is torch.strided and tensor.is_contiguous()
    return is_dense and tensor.dtype is torch.float32 and not tensor.is_neg()


def _is_like_a_new_one(tensor: Tensor, strides: Sequence[int]) -> bool:
    """Kernels may round otherwise at another alignment."""
    is_whole = tensor.untyped_storage().nbytes() == tensor.nbytes
    return is_whole and tensor.stride() == tuple(strides) and tensor.data_ptr() % 64 == 0


def unflatten(value: Any, tensors: State, device: torch.device) -> Any:
    """The inverse of `flatten`. The tensors are copied, unless they are an `OwnedState`."""
    match value:
        case {"tensor": name, "strides": strides, "cpu": cpu}:
            saved = tensors[name]
            place = torch.device("cpu") if cpu else device
            if isinstance(tensors, OwnedState) and saved.device == place and _is_like_a_new_one(saved, strides):
                return saved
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
            if not isinstance(dtype := vars(torch).get(name), torch.dtype):  # It could name any function of PyTorch's.
                raise Refused(f"The checkpoint has {name!r} in the place of a dtype, which Unbroken never writes.")
            return dtype
        case list():
            return [unflatten(item, tensors, device) for item in value]
    return value


def savable(values: Mapping[str, Any]) -> dict[str, Any]:
    """The items that can be flattened, sorted. Others, such as functions, are constants that the job sets again."""
    return dict(sorted(item for item in values.items() if type(item[1]) in SCALARS or can_flatten(item[1])))


def can_flatten(value: object) -> bool:
    try:
        flatten(value, "", {})
    except Refused:
        return False
    return True
