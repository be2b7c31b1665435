"""For whole_optimizer.py, where stand-ins do not show all that the job's `optimizer` reads or does.

It may read a parameter's values or look it up in a table, and it may freeze it, give it a hook, or change its values.
"""

import inspect
import math
from collections.abc import Callable, Sequence
from contextlib import suppress
from functools import partial
from typing import Any

import msgspec
import torch
from torch import Tensor, nn
from torch.overrides import TorchFunctionMode

from unbroken.errors import JobFailed
from unbroken.numerics.digests import digest
from unbroken.numerics.model import Model
from unbroken.numerics.optimizer_plan import ParameterSpec
from unbroken.numerics.split_backward import backward
from unbroken.torch_private import has_hook, through_hooks, tree_leaves

TRAINED, _HOOKED, _VALUES = "requires_grad", "the factor of its hooks", "the factor on its initial values"
NORM = "its norm"
EFFECTS = TRAINED, _HOOKED, _VALUES, NORM
_FIRST_SUM = "unbroken_first_sum"
_MAX_ELEMENTS, _CUT_SIZE = 1 << 23, 32
"""No process may hold a large model, so its parameters are cut to about this size. All hosts must decide alike."""
_PIECE, _CORNER = 1 << 20, 2048
"""A large parameter is read in pieces of this many elements, or only in a corner of this size, to save memory."""
_HISTORY = "unbroken_history"


class WriteWatcher(TorchFunctionMode):
    """Notes any call that may change a stand-in, or give it a hook."""

    def __init__(self) -> None:
        super().__init__()
        self.writes: set[str] = set()
        """Each has the function's name, the tensors' shapes, and the numbers among the arguments."""

    def __torch_function__(self, func: Callable[..., Any], types: Any, args: Any = (), kwargs: Any = None) -> Any:
        name, kwargs = getattr(func, "__name__", ""), kwargs or {}
        caller = inspect.currentframe()
        if name == "__get__" and caller and caller.f_back and caller.f_back.f_globals is vars(nn.init):
            name = caller.f_back.f_code.co_name  # `orthogonal_` and others return once they see a stand-in.
        if _is_in_place(name) or name.startswith(("register", "__set", "__i")) or "out" in kwargs:
            leaves = [leaf for leaf in tree_leaves((args, kwargs)) if isinstance(leaf, Tensor | int | float)]
            if any(isinstance(leaf, Tensor) and leaf.is_meta for leaf in leaves):
                self.writes.add(repr([name, *(leaf.shape if isinstance(leaf, Tensor) else leaf for leaf in leaves)]))
        return func(*args, **kwargs)


class Historian(TorchFunctionMode):
    """Gives the memory of each stand-in a hash of the calls that made its values, which `effects` then reports.

    Equal hashes suggest equal values. Others need not mean other values: two factors may cancel, for example.
    """

    def __torch_function__(self, func: Callable[..., Any], types: Any, args: Any = (), kwargs: Any = None) -> Any:
        name, leaves = getattr(func, "__name__", ""), tree_leaves((args, kwargs or {}))
        known, given = _storages(leaves), [_described(leaf) for leaf in leaves]
        result = func(*args, **(kwargs or {}))
        changed = [one for one in _storages(tree_leaves(result)) if not any(one is other for other in known)]
        if _is_in_place(name) or name.startswith(("__setitem", "__i")):
            changed = _storages(tree_leaves(args[:1] or leaves))
        changed += _storages(tree_leaves((kwargs or {}).get("out")))
        is_idle = name in ("mul_", "div_", "__imul__", "__itruediv__") and given[1:] == [1]
        for storage in changed if known and not is_idle else ():
            setattr(storage, _HISTORY, digest(repr((name, given)).encode()))
        return result


def _is_in_place(name: str) -> bool:
    return name.endswith("_") and not name.endswith("__")


def _storages(leaves: Sequence[object]) -> list[torch.UntypedStorage]:
    tensors = [one for one in leaves if isinstance(one, Tensor) and one.is_meta and one.layout == torch.strided]
    return [tensor.untyped_storage() for tensor in tensors]


def _described(leaf: object) -> object:
    if not isinstance(leaf, Tensor):
        return leaf if isinstance(leaf, int | float | slice) else None
    if leaf.is_meta:
        return leaf.shape, [getattr(storage, _HISTORY, "") for storage in _storages([leaf])]
    return leaf.item() if leaf.numel() == 1 else leaf.shape


class RealParameters:
    """Makes parameters by calling their layers' builders. It gives out each one only once."""

    def __init__(self, model: Model, specs: Sequence[ParameterSpec], cut_to: int | None = None) -> None:
        self.are_cut = cut_to is not None or sum(math.prod(spec.shape) for spec in specs) > _MAX_ELEMENTS
        sizes = sorted({size for spec in specs for size in spec.shape if self.are_cut and size > (cut_to or _CUT_SIZE)})
        self._cut = {size: cut_to or _CUT_SIZE + rank for rank, size in enumerate(sizes, 1)}  # Sizes stay in order.
        self.specs = [msgspec.structs.replace(spec, shape=self._cut_shape(spec.shape)) for spec in specs]
        self._model = model
        self._unused: dict[str, nn.Parameter] = {}

    def __call__(self, spec: ParameterSpec) -> nn.Parameter:
        place = spec.name if spec.layer_state.isdigit() else spec.layer_state
        if place not in self._unused:
            index = place.partition(".")[0]
            built = dict(self._model.new_module(int(index)).named_parameters(index, remove_duplicate=False))
            own = [one.name for one in self.specs if one.layer_state == index]
            for name in own if spec.layer_state.isdigit() else [place]:
                self._unused[name] = parameter = built[name]
                if (shape := self._cut_shape(parameter.shape)) != parameter.shape:
                    parameter.data = parameter.data[tuple(map(slice, shape))].clone()
                vars(parameter)[_FIRST_SUM] = _sum(parameter)
        return self._unused.pop(place)

    def with_first_doubled(self, spec: ParameterSpec) -> nn.Parameter:
        parameter = self(spec)
        if spec.name == self.specs[0].name:
            parameter.data = parameter.data.repeat([2] * parameter.ndim)
        return parameter

    def _cut_shape(self, shape: Sequence[int]) -> tuple[int, ...]:
        return tuple(self._cut.get(size, size) for size in shape)


def effects(model: Model, parameter: nn.Parameter) -> dict[str, str]:
    """What `optimizer` has done to a stand-in or one of `RealParameters`. Those treated alike get equal factors."""
    if parameter.is_meta:
        factor = "1"
        with suppress(JobFailed), model.calls("a gradient hook", "at step 1", "hook"):  # It may need the real shape.
            factor = f"{through_hooks(parameter, torch.ones((1,) * parameter.ndim)).item():.5g}"
        history = getattr(parameter.untyped_storage(), _HISTORY, "1")
        return {TRAINED: str(parameter.requires_grad), _HOOKED: factor, _VALUES: history}
    gradient: Tensor | None = None
    if parameter.requires_grad and has_hook(parameter):
        # A hook may take only the kind of gradient that its layer gives, such as sparse.
        with suppress(JobFailed), model.calls("a gradient hook", "at step 1", "hook"):
            backward([parameter], [torch.ones_like(parameter)])
        gradient, parameter.grad = parameter.grad, None
    return {
        TRAINED: str(parameter.requires_grad),
        _HOOKED: "1" if gradient is None else _factor(_sum(gradient), _sum(torch.ones_like(parameter))),
        _VALUES: _factor(_sum(parameter), vars(parameter)[_FIRST_SUM]),
        NORM: f"{math.hypot(*(piece.abs().double().norm().item() for piece in _pieces(parameter))):.5g}",
    }


def norm_spread(parameter: Tensor) -> float:
    """The standard deviation of a random parameter's norm, as a share of it. A mask may hit whole rows."""
    corner = (slice(_CORNER),) * parameter.ndim if parameter.numel() > _MAX_ELEMENTS else ()
    squares = parameter.detach()[corner].abs().double().square()
    if not (total := squares.sum().item()):
        return 0.0
    lines = [squares.movedim(dim, 0).reshape(size, -1).sum(1) for dim, size in enumerate(squares.shape)]
    return float(max((parts - parts.mean()).norm().item() for parts in (squares, *lines))) / (2 * total)


def _sum(tensor: Tensor) -> float:
    """Each element has a weight of its own."""
    draw = partial(torch.rand, generator=torch.Generator().manual_seed(0), dtype=torch.float64)
    return sum(float((piece.real.cpu() * (draw(piece.shape) + 0.5)).sum()) for piece in _pieces(tensor))


def _pieces(tensor: Tensor) -> Sequence[Tensor]:
    return torch.split(tensor.detach().to_dense().reshape(-1), _PIECE)


def _factor(after: float, before: float) -> str:
    return "1" if after == before else f"{after / before:.5g}" if before else f"infinite (a sum of {after:.5g})"
