"""Calls the builder of a job's `model`, and makes the module ready to train as a plain loop would."""

import inspect
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, contextmanager, nullcontext
from functools import wraps
from types import MethodType
from typing import Any

import torch
from torch import Tensor, nn

from unbroken.cutting.shell import Place
from unbroken.device.arithmetic import LAST_UNCOMPARED
from unbroken.device.interface import default_device
from unbroken.errors import Refused
from unbroken.job import Job
from unbroken.numerics.digests import keyed
from unbroken.numerics.revision import job_revision
from unbroken.torch_private import is_compiled_module


def places_of_tensors(model: nn.Module) -> Iterator[tuple[str, Place, Tensor]]:
    """Each use of a parameter, a buffer or a tensor that is a plain attribute, with its path."""
    for prefix, module in model.named_modules(remove_duplicate=False):
        registered = (module.named_parameters, module.named_buffers)
        found = [item for named in registered for item in named(recurse=False, remove_duplicate=False)]
        for name, value in (*found, *vars(module).items()):
            if isinstance(value, Tensor):
                yield f"{prefix}.{name}".removeprefix("."), (module, name), value


def seed_for_building(seed: int) -> None:
    default_device().seed(keyed(seed, "model"))


def on_the_cpu() -> AbstractContextManager[object]:
    """So the initial weights are the same on every device. The mode is slow, and seldom needed."""
    return nullcontext() if torch.get_default_device().type == "cpu" else torch.device("cpu")


def build_plainly(job: Job, calls_init_weights: bool) -> nn.Module:
    """The whole module, in real memory."""
    seed_for_building(job.seed)
    with on_the_cpu():
        return build(job, lambda _: calls_init_weights)


def init_weights_of(model: nn.Module) -> MethodType | None:
    """The method that torchtitan's models leave to the trainer."""
    method = getattr(model, "init_weights", None)
    if not inspect.ismethod(method):
        return None
    try:
        inspect.signature(method).bind()
    except TypeError:  # It is meant for `apply`.
        return None
    return method


def build(job: Job, needs_init_weights: Callable[[nn.Module], bool]) -> nn.Module:
    """The module has the modes in which it will train."""
    assert job.model is not None
    with _noting_modes() as given_a_mode:
        model = job.model()
    if not isinstance(model, nn.Module):
        raise Refused(f"The builder of `model` returned {type(model).__name__}, not an nn.Module.")
    if is_compiled_module(model):
        raise Refused("The builder of `model` compiles the whole model. Give the Job compile=True instead.")
    if any(map(nn.parameter.is_lazy, (*model.parameters(), *model.buffers()))):
        raise Refused(f"{type(model).__name__} has weights with no value yet. Give a lazy module its sizes.")
    is_on_meta = any(parameter.is_meta for parameter in model.parameters())
    calls_init_weights = needs_init_weights(model)
    if is_on_meta and not calls_init_weights:
        raise Refused(
            f"The builder of `model` leaves {type(model).__name__} on the meta device, without `init_weights`. "
            "Build it as for one process: its weights take no memory until a worker needs them."
        )
    if is_on_meta:
        _leave_meta(model)
    if calls_init_weights:
        with torch.no_grad():
            model.init_weights()  # type: ignore[operator]
    # `from_pretrained` leaves a model in eval mode, and a plain loop then calls `train`. But that call would undo the
    # modes that the builder has given to parts of the model.
    has_own_modes = job_revision(job) > LAST_UNCOMPARED and not given_a_mode.isdisjoint(_parts_of(model))
    if model.training or not has_own_modes:
        _begin_training(model)
    return model


def _parts_of(model: nn.Module) -> Iterator[int]:
    return (id(module) for module in model.modules() if module is not model)


@contextmanager
def _noting_modes() -> Iterator[set[int]]:
    """Collects the `id` of each module on which the builder itself calls `train` or `eval`."""
    called: set[int] = set()
    alive: list[nn.Module] = []  # So that no later module gets the same `id`.
    depth = 0

    def noting(method: Callable[..., Any]) -> Callable[..., Any]:
        @wraps(method)
        def call(module: nn.Module, *args: Any, **kwargs: Any) -> Any:
            nonlocal depth
            if depth == 0:
                called.add(id(module))
                alive.append(module)
            depth += 1
            try:
                return method(module, *args, **kwargs)
            finally:
                depth -= 1

        return call

    usual = {name: getattr(nn.Module, name) for name in ("train", "eval")}
    for name, method in usual.items():
        setattr(nn.Module, name, noting(method))
    try:
        yield called
    finally:
        for name, method in usual.items():
            setattr(nn.Module, name, method)


def _begin_training(model: nn.Module) -> None:
    """Calls any override of `train`. What the builder has left in eval mode stays so."""
    in_eval_mode = [module for module in model.modules() if model.training and not module.training]
    model.train()
    for module in in_eval_mode:
        module.training = False


def _leave_meta(model: nn.Module) -> None:
    """As `to_empty`, but ties stay, and what `init_weights` forgets is NaN."""
    made: dict[Tensor, Tensor] = {}
    for _, (module, name), tensor in list(places_of_tensors(model)):
        if tensor.is_meta and tensor not in made:
            unset = torch.nan if tensor.is_floating_point() or tensor.is_complex() else 0
            value = torch.full(tensor.shape, unset, dtype=tensor.dtype)
            made[tensor] = nn.Parameter(value, tensor.requires_grad) if isinstance(tensor, nn.Parameter) else value
        setattr(module, name, made.get(tensor, tensor))
