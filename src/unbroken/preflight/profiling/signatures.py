"""Tells which layers are alike, so that only the first few of them need every check."""

from functools import partial
from types import FunctionType

from torch import Tensor, nn

from unbroken.cutting.finding import PieceBuilder
from unbroken.cutting.piece import Piece, has_log
from unbroken.numerics.digests import digest
from unbroken.numerics.model import Model
from unbroken.numerics.state import SCALARS
from unbroken.numerics.tensors import Tensors
from unbroken.preflight.checks.optimizer_settings import describe_optimizer
from unbroken.preflight.definitions import AS_BUILT, describe_layer
from unbroken.preflight.model_library import library_of

FULL_PROBES = 3
"""This many layers with one signature are timed and checked for exactness. Further ones are only hashed."""
_POSITIONS = ("_index", "layer_idx", "layer_id", "layer_number", "layer_num")
"""The attributes in which a library's modules keep their layer's position."""


def is_repeat(signature: str, earlier: list[str]) -> bool:
    """Whether enough of the `earlier` layers had this signature."""
    return earlier[-FULL_PROBES:] == [signature] * FULL_PROBES or earlier.count(signature) >= FULL_PROBES


def keeps_second_input(signature: str, earlier: list[str], second: Tensors) -> bool:
    """Later layers can take any second input without a log, and this one's is already the output of a layer like it."""
    return is_repeat(signature, earlier) and earlier[-1] == signature and not has_log(second)


def builder_signature(builder: object) -> str:
    """Equal for builders that run the same code on the same arguments."""
    if isinstance(builder, PieceBuilder):
        return builder.kind
    if isinstance(builder, FunctionType):
        return repr((builder.__code__, builder.__defaults__, builder.__kwdefaults__, builder.__closure__))
    return repr(builder) if isinstance(builder, partial) else str(id(builder))


def layer_signature(model: Model, index: int, inputs: Tensors) -> str:
    """A library's unchanged layers may differ in their position. The job's own builder may do anything with that."""
    layer, at_ends = model.layers[index], (index == 0, index == len(model.job.layers) - 1)
    is_library_s = AS_BUILT in vars(layer) and vars(layer)[AS_BUILT] == describe_layer(layer)
    builder, ignored = model.job.layers[index], tuple[str, ...]()
    if is_library_s and library_of(builder):
        builder, ignored = type(layer), _POSITIONS
    own = list(layer.modules())
    if isinstance(layer, Piece):
        own, ignored = own[1:], _POSITIONS
    states = list(model.layer_states.values())
    weights = [[type_of(t) for t in (state.parameters | state.buffers()).values()] for state in states]
    modules = [  # One builder may make different layers, by a random draw for example.
        (type(module), [item for item in vars(module).items() if type(item[1]) in SCALARS and item[0] not in ignored])
        for module in own
    ]
    parts = builder_signature(builder), modules, at_ends, types_of(inputs), weights, describe_optimizer(states)
    return digest(repr(parts).encode())


def types_of(tensors: Tensors) -> list[tuple[str, bool] | None]:
    return [None if t is None else (type_of(t), t.requires_grad) for t in tensors]


def type_of(tensor: Tensor) -> str:
    frozen = " frozen" if isinstance(tensor, nn.Parameter) and not tensor.requires_grad else ""
    return f"{str(tensor.dtype).removeprefix('torch.')}{list(tensor.shape)}{frozen}"
