"""Runs a model's own `forward` for one layer, which has only some of its modules. `CausalLM` uses this too.

`forward` always runs from its start. The calls of other layers' modules are answered in their place, and the run ends
at the first call that this layer has no need of. What answers them is up to the caller: replay.py has a log, and
integrations/huggingface/stubs.py knows what transformers' blocks return.
"""

import inspect
import math
import traceback
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from contextlib import contextmanager
from contextvars import ContextVar
from functools import partial
from pathlib import Path
from typing import Any

import torch
from torch import Tensor, nn

from unbroken.errors import Refused
from unbroken.torch_private import CALL_OVERRIDE, is_persistent

Place = tuple[nn.Module, str]
"""A module and the name of one of its attributes."""
Answer = Callable[[str, Sequence[Any], dict[str, Any]], Any]
"""Takes the path of a module, and the arguments of its call."""
OWN_FILES = f"{Path(__file__).parent.parent}/"
_LIBRARIES = (OWN_FILES, f"{Path(torch.__file__).parent}/", inspect.getfile(contextmanager))
errors_of_the_pass: ContextVar[list[Exception] | None] = ContextVar("errors", default=None)


class Reached(BaseException):
    """An `Answer` raises it to end the model's `forward`."""


def run_forward(
    model: Callable[..., Any],
    units: Mapping[str, nn.Module],
    answer: Answer,
    args: Sequence[Any],
    kwargs: Mapping[str, Any],
) -> Any:
    """Calls `answer` in the place of each of the `units`, and of their hooks. It may call that unit itself."""

    def intercept(path: str, attributes: dict[str, Any], usual: Any, /, *args: Any, **kwargs: Any) -> Any:
        own, attributes[CALL_OVERRIDE] = attributes[CALL_OVERRIDE], usual
        try:
            return answer(path, args, kwargs)
        finally:
            attributes[CALL_OVERRIDE] = own

    before = [(path, vars(module), vars(module).get(CALL_OVERRIDE)) for path, module in units.items()]
    for path, attributes, usual in before:
        attributes[CALL_OVERRIDE] = partial(intercept, path, attributes, usual)
    try:
        return model(*args, **kwargs)
    finally:
        for _, attributes, usual in before:
            attributes.pop(CALL_OVERRIDE, None)
            attributes.update({CALL_OVERRIDE: usual} if usual else {})


def stand_in(shape: Any, dtype: torch.dtype, device: torch.device | str | None = None) -> Tensor:
    """A tensor whose elements are all the same NaN in memory. So what is computed from it by mistake is NaN."""
    value = math.nan if dtype.is_floating_point or dtype.is_complex else 0
    return torch.full((), value, dtype=dtype, device=device).expand(shape).detach()


def hold(layer: nn.Module, model: nn.Module, paths: Mapping[str, str]) -> None:
    """Makes modules, parameters and buffers of the model the layer's. `paths` is by the names that they get there."""
    for name, path in paths.items():
        owner, attribute = place(model, path)
        if isinstance(part := getattr(owner, attribute), nn.Module | nn.Parameter):
            setattr(layer, name, part)
        else:
            layer.register_buffer(name, part, is_persistent(owner, attribute))


def uses_of_parameters(model: nn.Module, paths: Sequence[Mapping[str, str]]) -> list[list[tuple[int, str]]]:
    """For each parameter, the layers that would `hold` it with these `paths`, and its names there."""
    holders: dict[str, list[tuple[int, str]]] = {}
    for index, own in enumerate(paths):
        for name, path in own.items():
            holders.setdefault(path, []).append((index, name))
    uses: dict[Tensor, list[tuple[int, str]]] = {}
    for path, (index, name) in ((part, holder) for part in holders for holder in holders[part]):
        part = getattr(*place(model, path))
        named = part.named_parameters(name, remove_duplicate=False) if isinstance(part, nn.Module) else [(name, part)]
        for full_name, weight in named:
            if isinstance(weight, nn.Parameter):
                uses.setdefault(weight, []).append((index, full_name))
    return [sorted(group, key=lambda use: use[0]) for group in uses.values()]


def ancestors(model: nn.Module, path: str) -> dict[str, nn.Module]:
    """The modules that contain the one at `path`, by their paths, from the outermost."""
    names = path.split(".")
    paths = (".".join(names[:depth]) for depth in range(len(names)))
    return {above: model.get_submodule(above) for above in paths}


def place(model: nn.Module, path: str) -> Place:
    parent, _, name = path.rpartition(".")
    return model.get_submodule(parent), name


def cannot_cut(model: nn.Module, reason: str, line: str = "") -> Refused:
    return Refused(
        f"{type(model).__name__} cannot be cut into layers: {reason}{f', in {line}' if line else '.'}\n"
        'Change that, choose other cuts with `blocks=`, or write `layers`: see "Your model" in the manual.'
    )


def refusal(model: nn.Module, reason: str) -> Exception:
    """To raise from within the model's own code."""
    return remembered(cannot_cut(model, reason, line_in()))


def remembered(error: Exception) -> Exception:
    """The model's code may catch it, and TorchScript would hide it. So `raising_again` keeps it."""
    if (errors := errors_of_the_pass.get()) is not None:
        errors.append(error)
    return error


def has_remembered() -> bool:
    return bool(errors_of_the_pass.get())


@contextmanager
def raising_again() -> Iterator[None]:
    errors = list[Exception]()
    token = errors_of_the_pass.set(errors)
    try:
        yield
    finally:
        errors_of_the_pass.reset(token)
        if errors:
            raise errors[0]


def line_in(frames: Iterable[traceback.FrameSummary] | None = None) -> str:
    """The innermost line of the model's own code, by default among those that are running."""
    stack = list(traceback.extract_stack() if frames is None else frames)
    start = max((place for place, frame in enumerate(stack) if frame.name == run_forward.__name__), default=len(stack))
    own = [frame for frame in stack[start:] if not frame.filename.startswith(_LIBRARIES)]
    own = own or [frame for frame in stack[start:] if frame.name == "forward"]
    return f"{own[-1].filename}, line {own[-1].lineno}:\n    {own[-1].line}" if own else ""
