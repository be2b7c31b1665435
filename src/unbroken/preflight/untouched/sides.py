"""The two sides of the comparison: the module as its builder returns it, and the chain of its layers.

Each runs in a process of its own, which it leaves unfit for anything else.
"""

import resource
from collections.abc import Iterator, Sequence
from contextlib import AbstractContextManager, ExitStack, contextmanager
from dataclasses import dataclass
from typing import Any, NamedTuple

import msgspec
import psutil
import torch
from torch import Tensor, nn

from unbroken.accumulating import collector
from unbroken.cutting.building import build_plainly, places_of_tensors
from unbroken.cutting.finding import Pieces
from unbroken.cutting.hollow import Hollow
from unbroken.cutting.outline import Outline
from unbroken.cutting.piece import model_arguments
from unbroken.cutting.shell import place
from unbroken.device.host import tensor_digest
from unbroken.errors import UnbrokenError
from unbroken.numerics import new_memory
from unbroken.numerics.batches import Batch, load_batch, load_held_out
from unbroken.numerics.evaluation import eval_mode
from unbroken.numerics.model import Model
from unbroken.numerics.names import BUILDING
from unbroken.numerics.outputs import checked_loss, checked_metrics, checked_outputs
from unbroken.preflight.cuts import find_cuts
from unbroken.preflight.untouched.saved import saving_within
from unbroken.preflight.untouched.sketches import Sketch, Sketches
from unbroken.preflight.untouched.weights import SharedWeights, add_noise
from unbroken.step_number import at_step
from unbroken.torch_private import memory_id, set_data

_ALLOCATION_FAILED = ("can't allocate memory", "std::bad_alloc", "out of memory", "could not create a primitive")
"""PyTorch raises these as RuntimeError."""
_NEARLY_FULL_BYTES = 64 << 20


class Case(NamedTuple):
    """One micro-batch."""

    step: int
    micro_batch: int
    is_held_out: bool = False

    def __str__(self) -> str:
        return f"in the evaluation of step {self.step}" if self.is_held_out else f"at step {self.step}"

    def load(self, model: Model) -> Batch:
        with new_memory.filled_with(0):  # Uninitialised padding must be alike on both sides.
            if self.is_held_out:
                return load_held_out(model, self.micro_batch, str(self))
            return load_batch(model, model.order, self.step, self.micro_batch)


@dataclass(frozen=True)
class Attempt:
    """How both sides run."""

    cases: Sequence[Case]
    room: int
    """The bytes of activations that may stay in memory."""
    has_own_weights: bool = True
    """False for `SharedWeights`. The whole module then comes from the tape too."""
    has_noise: bool = True
    has_gradients: bool = True
    scale: float = 1.0
    """Of the loss in the backward pass. Another gives the same gradients, but rounds them differently."""
    finds_cuts_again: bool = False
    """With its own weights, the module has other draws than in the run. It may have drawn its wiring too."""


class Outcome(msgspec.Struct, frozen=True):
    """Of the building, and then of each case."""

    built: dict[str, str] = {}
    """By path: the hash of each tensor's initial value, and each module's mode."""
    numbers: dict[str, float] = {}
    """The loss, its count and its metrics."""
    gradients: dict[str, Sketch] = {}
    error: str = ""
    lacks_memory: bool = False


class Side:
    def __init__(self, model: Model, outline: Outline, attempt: Attempt) -> None:
        """Takes an empty model, whose job has no layers yet."""
        self._model, self._outline, self._attempt = model, outline, attempt
        self._pieces = Pieces(model.job, draws_as_the_builder=attempt.has_own_weights)
        self._sketches = Sketches()
        self._sketches.scale = attempt.scale
        self._shared: SharedWeights | None = None
        self._built: dict[str, str] = {}
        self._memories: set[int] = set()

    def outcomes(self) -> Iterator[Outcome]:
        # In the heap, each block's temporaries would leave holes between the small things that stay.
        with _as_on_both_sides(), self._model.device.lasting_memory():
            try:
                self._build()
            except Exception as error:
                yield _failure(error)
                return
            yield Outcome(built=self._built)
            for case in self._attempt.cases:
                try:
                    outcome = self._run(case)
                except Exception as error:
                    outcome = _failure(error)
                yield outcome
                if outcome.lacks_memory:
                    return

    def _build(self) -> None:
        raise NotImplementedError

    def _modules(self) -> Sequence[nn.Module]:
        raise NotImplementedError

    def _forward(self, inputs: Sequence[Any], case: Case) -> Any:
        raise NotImplementedError

    def _backward_to_the_start(self) -> None:
        """Goes on from where the backward pass of the loss has ended."""

    def _building(self) -> AbstractContextManager[None]:
        return self._model.calls(f"{BUILDING} the model", "at set-up")

    def _fill(self, hollow: Hollow, paths: frozenset[str]) -> None:
        paths = paths.intersection(hollow.tensors)
        if self._attempt.has_own_weights:
            hollow.fill(paths)
            return
        if self._shared is None:
            weights = {path: one for path, one in hollow.tensors.items() if isinstance(one, nn.Parameter)}
            self._shared = SharedWeights(weights, self._model.device.torch_device)
        shared = {path for path in paths if path in self._shared}
        hollow.fill(paths - shared)
        for path in shared:
            hollow.put(path, self._shared[path])

    def _prepare(self, module: nn.Module, paths: frozenset[str] | None = None) -> None:
        """Notes how the module was built, and adds the noise. A layer has only the tensors with these `paths`."""
        tensors = [(path, one) for path, _, one in places_of_tensors(module)]
        first_paths = {id(one): path for path, one in reversed(tensors)}
        held = [(path, one) for path, one in tensors if paths is None or first_paths[id(one)] in paths]
        if self._attempt.has_own_weights:
            checked = [(path, one) for path, one in held if not self._may_be_for_logs(module, path, one)]
            self._built |= {f"the initial value of {path}": _hash_of(one) for path, one in checked}
            modes = {path: "train" if one.training else "eval" for path, one in module.named_modules()}
            self._built |= {f"the mode of {path or 'the model'}": mode for path, mode in modes.items()}
        for path, tensor in {first_paths[id(one)]: one for _, one in held}.items():
            if _is_plain(tensor):
                self._memories.add(memory_id(tensor))
            if not (isinstance(tensor, nn.Parameter) and tensor.requires_grad and tensor.numel()):
                continue
            self._sketches.watch(path, tensor)
            is_shared = self._shared is not None and path in self._shared
            if self._attempt.has_noise and tensor.is_floating_point() and _is_plain(tensor) and not is_shared:
                add_noise(path, tensor)

    def _may_be_for_logs(self, module: nn.Module, path: str, tensor: Tensor) -> bool:
        """Like a number in an attribute, such as a time, it counts only by its effect on the passes."""
        owner, name = place(module, path)
        return name in self._model.job.unchecked or (name in vars(owner) and tensor.numel() == 1)

    def _run(self, case: Case) -> Outcome:
        model, batch = self._model, case.load(self._model)
        has_gradients = self._attempt.has_gradients and not case.is_held_out
        self._sketches.take()  # A case that has failed may have left some.
        with ExitStack() as stack:
            stack.enter_context(at_step(case.step))
            # This seeds the generators, once for all layers.
            stack.enter_context(model.calls("the model or the loss", str(case), "untouched", case.step))
            stack.enter_context(self._saving(has_gradients))
            for module in self._modules() if case.is_held_out else ():
                stack.enter_context(eval_mode(module))
            result = model.loss(self._forward(batch.inputs, case), batch.target)
            loss, count = checked_loss(result)
            numbers = {"the loss": loss.item(), "the count of the loss": count}
            for name, (total, items) in checked_metrics(result).items():
                numbers |= {f"the metric {name!r}": total, f"the count of the metric {name!r}": items}
            if has_gradients and loss.requires_grad:
                loss.backward(torch.full_like(loss, self._attempt.scale))
                self._backward_to_the_start()
        return Outcome(numbers=numbers, gradients=self._sketches.take())

    def _saving(self, has_gradients: bool) -> AbstractContextManager[None]:
        if has_gradients:
            return saving_within(self._attempt.room, self._memories)
        return torch.autograd.graph.saved_tensors_hooks(lambda _: None, _not_saved)


class Whole(Side):
    """What a plain PyTorch loop computes."""

    def _build(self) -> None:
        with self._building():
            if self._attempt.has_own_weights:
                with new_memory.filled_with(0):  # As the tape fills what the builder leaves uninitialised.
                    module = build_plainly(self._model.job, self._outline.calls_init_weights)
                self._module = _moved(module, self._model.device.torch_device)
            else:
                hollow = self._pieces.hollow(self._outline)
                self._fill(hollow, frozenset(hollow.tensors))
                self._module = hollow.model
        self._prepare(self._module)

    def _modules(self) -> Sequence[nn.Module]:
        return [self._module]

    def _forward(self, inputs: Sequence[Any], case: Case) -> Any:
        args, kwargs = model_arguments(self._module, inputs)
        return self._model.in_precision(lambda: self._module(*args, **kwargs))()


class Chain(Side):
    """As in a run, each layer has a model of its own, and gets copies of what the layer before has returned."""

    def _build(self) -> None:
        self._layers: list[nn.Module] = []
        if self._attempt.finds_cuts_again:
            self._outline = find_cuts(self._model, draws_as_the_builder=True)
        for index, layer in enumerate(self._outline.layers):
            with self._building():
                hollow = self._pieces.hollow(self._outline)
                self._fill(hollow, layer.tensors)
                self._prepare(hollow.model, layer.tensors)
                self._layers.append(self._pieces.assemble(hollow, self._outline, index))

    def _modules(self) -> Sequence[nn.Module]:
        return self._layers

    def _forward(self, inputs: Sequence[Any], case: Case) -> Any:
        self._cuts: list[list[tuple[Tensor, Tensor]]] = []
        """For each cut: the outputs that need a gradient, each with the leaf that receives it."""
        for layer in self._layers[:-1]:
            outputs = checked_outputs(self._model.in_precision(layer)(*inputs), type(layer).__name__)
            leaves = [None if one is None else one.detach().requires_grad_(one.requires_grad) for one in outputs]
            pairs = zip(outputs, leaves, strict=True)
            if self._attempt.has_gradients:
                self._cuts.append([(one, leaf) for one, leaf in pairs if one is not None and leaf is not None])
            inputs = [None if leaf is None else leaf.clone() for leaf in leaves]
        return self._model.in_precision(self._layers[-1])(*inputs)

    def _backward_to_the_start(self) -> None:
        while self._cuts:
            pairs = [(output, leaf.grad) for output, leaf in self._cuts.pop() if leaf.grad is not None]
            if pairs:
                torch.autograd.backward([output for output, _ in pairs], [gradient for _, gradient in pairs])


@contextmanager
def _as_on_both_sides() -> Iterator[None]:
    """Turns off what only one side would get, or what would take memory for every weight."""
    with ExitStack() as stack:
        stack.enter_context(torch.compiler.set_stance("force_eager"))  # The builder may have compiled the blocks.
        # In an evaluation, a whole `nn.TransformerEncoder` would use nested tensors.
        stack.callback(torch.backends.mha.set_fastpath_enabled, torch.backends.mha.get_fastpath_enabled())
        torch.backends.mha.set_fastpath_enabled(False)
        stack.callback(torch.set_autocast_cache_enabled, torch.is_autocast_cache_enabled())
        torch.set_autocast_cache_enabled(False)
        stack.callback(collector.reset, collector.set(lambda buffer, values: None))
        yield


def _moved(module: nn.Module, device: torch.device) -> nn.Module:
    """For some kinds of device, `to` alone would make a new object for each use of a tied weight."""
    for weight in module.parameters():
        if type(weight) is nn.Parameter and weight.device.type != device.type:
            set_data(weight, weight.detach().to(device))
    return module.to(device)


def _failure(error: Exception) -> Outcome:
    if isinstance(error, MemoryError) or _is_nearly_full() or any(text in str(error) for text in _ALLOCATION_FAILED):
        return Outcome(error="Even one pass of it needs more than --memory.", lacks_memory=True)
    if not isinstance(error, UnbrokenError):
        raise error
    return Outcome(error=str(error))


def _is_nearly_full() -> bool:
    """A library may report a failed allocation as any error, which must not pass for a difference."""
    limit = resource.getrlimit(resource.RLIMIT_DATA)[0]
    return limit != resource.RLIM_INFINITY and psutil.Process().memory_info().data > limit - _NEARLY_FULL_BYTES


def _not_saved(_: None) -> Tensor:
    raise MemoryError


def _is_plain(tensor: Tensor) -> bool:
    """Whether it holds its own elements. A quantised weight of torchao, for example, wraps other tensors."""
    is_usual = type(tensor).__torch_dispatch__ is Tensor.__torch_dispatch__
    return is_usual and tensor.layout == torch.strided and not (tensor.is_meta or tensor.is_quantized)


def _hash_of(tensor: Tensor) -> str:
    values = tensor_digest(tensor.detach().as_subclass(Tensor)) if _is_plain(tensor) and tensor.numel() else ""
    return f"{values} {tensor.dtype} {list(tensor.shape)} {isinstance(tensor, nn.Parameter) and tensor.requires_grad}"
