"""Calls the builder of a job's `model`, and makes the module ready to train as a plain loop would."""

import inspect
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, nullcontext
from types import MethodType

import torch
from torch import Tensor, nn

from unbroken.cutting.modes import ModeCalls, begin_training, noting_modes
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
    with noting_modes() as mode_calls:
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
    # A stored run keeps the modes that it had when no call was noted.
    begin_training(model, mode_calls if job_revision(job) > LAST_UNCOMPARED else ModeCalls())
    return model


def _leave_meta(model: nn.Module) -> None:
    """As `to_empty`, but ties stay, and what `init_weights` forgets is NaN."""
    made: dict[Tensor, Tensor] = {}
    for _, (module, name), tensor in list(places_of_tensors(model)):
        if tensor.is_meta and tensor not in made:
            unset = torch.nan if tensor.is_floating_point() or tensor.is_complex() else 0
            value = torch.full(tensor.shape, unset, dtype=tensor.dtype)
            made[tensor] = nn.Parameter(value, tensor.requires_grad) if isinstance(tensor, nn.Parameter) else value
        setattr(module, name, made.get(tensor, tensor))
