"""Lets a library that made the job's layers, such as `unbroken.huggingface`, check the job and describe its model."""

import copy
from collections.abc import Iterable, Iterator
from contextlib import suppress
from functools import partial
from itertools import chain, islice
from typing import Any

import torch
from torch import nn

from unbroken.errors import JobFailed
from unbroken.job import Job
from unbroken.numerics.batches import load_batch, load_held_out
from unbroken.numerics.model import Model
from unbroken.numerics.names import BUILDING
from unbroken.numerics.revision import naming_the_fork
from unbroken.step_number import at_step

Batches = Iterable[tuple[tuple[Any, ...], Any]]
"""The first layer's arguments and the target, for each of some micro-batches. They are loaded on demand."""

_MOST_MICRO_BATCHES, _FOR_PACKING = 16, 2


class LibraryModel:
    """A module of the first layer has one as its attribute `library_model`."""

    def check_batches(self, loss: Any, batches: Batches, is_unchanged: bool) -> None:
        """Refuses data that does not suit the job's `loss`. `is_unchanged` is about all layers but the first."""
        raise NotImplementedError

    def check_packing(self, first: nn.Module, batches: Batches) -> str:
        """Refuses packed documents that the model would not keep apart. `first` is the library's first layer.

        If only a later batch may be packed, it returns the refusal for that.
        """
        raise NotImplementedError

    def forbid_packing(self, first: nn.Module, refusal: str) -> None:
        raise NotImplementedError

    def record(self) -> bytes:
        """What an export needs beside a checkpoint. The run keeps it."""
        raise NotImplementedError

    def settings(self) -> dict[str, str]:
        """All of its configuration that can change what it computes. Every host of a run must have the same."""
        raise NotImplementedError

    def skeleton_of(self, index: int) -> nn.Module:
        """The part of the model on the meta device that an inner layer is built from."""
        raise NotImplementedError

    def __deepcopy__(self, memo: object) -> "LibraryModel":
        return self


def library_of(builder: object) -> LibraryModel | None:
    """The library whose own builder this is. That is a `partial` of one of its methods, with the layer's index."""
    owner = getattr(builder.func, "__self__", None) if isinstance(builder, partial) else None
    return owner if isinstance(owner, LibraryModel) else None


@at_step(1)
def examine(model: Model) -> tuple[bytes, dict[str, str], str]:
    """Applies any library's checks. Returns its record, its settings and what `check_packing` returns.

    `model` holds the first layer.
    """
    for path, module in model.layers[0].named_modules():
        if isinstance(library := vars(module).get("library_model"), LibraryModel):
            is_unchanged = all(map(library_of, model.job.layers[1:]))
            for batches in (_training_batches(model), _held_out_batches(model)) if is_unchanged or not path else ():
                library.check_batches(
                    model.job.loss, _passed_on(model, path, batches) if path else batches, is_unchanged
                )
            packing_refusal = _check_packing(model, library, path)
            return library.record(), library.settings(), packing_refusal
    return b"", {}, ""


def without_packing(job: Job, refusal: str) -> Job:
    """The job, with a first layer that raises `PreflightResult.packing_refusal` for a packed batch."""
    if not refusal:
        return job

    def build() -> nn.Module:
        layer = job.layers[0]()
        for module in layer.modules():
            if isinstance(library := vars(module).get("library_model"), LibraryModel):
                library.forbid_packing(module, refusal)
        return layer

    guarded = copy.copy(job)  # `dataclasses.replace` would check the job again.
    vars(guarded).update(layers=[build, *job.layers[1:]])
    return guarded


def _check_packing(model: Model, library: LibraryModel, path: str) -> str:
    some = chain(islice(_training_batches(model), _FOR_PACKING), islice(_held_out_batches(model), _FOR_PACKING))
    batches = list(_passed_on(model, path, some) if path else some)
    call = model.calls(f"{BUILDING} the first blocks", "at set-up", "packing")
    with naming_the_fork(model.job), call, model.device.building():
        return library.check_packing(model.layers[0].get_submodule(path), batches)


def _passed_on(model: Model, path: str, batches: Batches) -> Batches:
    """With the arguments that the job's own first layer gives to the library's module at `path`."""
    layer, calls = model.new_module(0), list[tuple[Any, ...]]()
    layer.get_submodule(path).register_forward_pre_hook(lambda _, arguments: calls.append(arguments))
    for inputs, target in batches:
        calls.clear()
        name = f"the forward pass of {model.name(0)}"
        with suppress(JobFailed), model.calls(name, "at set-up", "labels"), torch.no_grad():
            layer(*inputs)
        if len(calls) != 1 or not calls[0]:
            return
        yield calls[0], target


def _training_batches(model: Model) -> Iterator[tuple[tuple[Any, ...], Any]]:
    order = model.order
    for step, micro_batch in islice(order.all_micro_batches(range(1, model.job.steps + 1)), _MOST_MICRO_BATCHES):
        with suppress(JobFailed):  # The run reports a bad example when it gets there.
            batch = load_batch(model, order, step, micro_batch)
            yield batch.inputs, batch.target


def _held_out_batches(model: Model) -> Iterator[tuple[tuple[Any, ...], Any]]:
    for micro_batch in range(min(_MOST_MICRO_BATCHES, model.held_out.micro_batches if model.held_out else 0)):
        with suppress(JobFailed):
            batch = load_held_out(model, micro_batch, "at set-up")
            yield batch.inputs, batch.target
