"""The layers that one process holds, and their state."""

from collections.abc import Callable, Collection, Mapping

import torch
from torch import Tensor, nn
from torch.optim import Optimizer, SparseAdam
from torch.optim.lr_scheduler import LRScheduler, ReduceLROnPlateau

from unbroken.errors import JobFailed, Refused
from unbroken.exact.calls import Calls
from unbroken.exact.digests import Digests
from unbroken.exact.extra_state import ExtraState
from unbroken.exact.facts import BUILDING, InputUses, layer_name
from unbroken.exact.parts import Part, Trainable
from unbroken.exact.scheduler_state import Scheduler
from unbroken.exact.state import State
from unbroken.job import Job


def tie_names(job: Job) -> dict[tuple[int, str], str]:
    """For each use of a tied weight, the name of its part: the full name of its first use."""
    return {(i, name): f"{group[0][0]}.{group[0][1]}" for group in job.tied for i, name in group}


class Model:
    def __init__(self, job: Job, calls: Calls, device: torch.device) -> None:
        self.job = job
        self.calls = calls
        self.device = device
        self.layers: dict[int, nn.Module] = {}
        self.parts: dict[str, Part] = {}
        self.allowed_uses: Mapping[int, InputUses] | None = None
        """A model that is trained takes this from the preflight, and its passes are then guarded: related_inputs.py."""
        self._ties = tie_names(job)

    def name(self, index: int) -> str:
        return layer_name(index, type(self.layers[index]).__name__)

    def digests(self) -> dict[str, Digests]:
        return {name: part.digests() for name, part in self.parts.items()}

    def build(self, index: int, at_start: bool) -> None:
        """Adds a layer as it is before step 1.

        A tied weight that is here already keeps its value, unless the model is `at_start`.
        """
        module = self._module(index)
        shared: set[Tensor] = set()
        for (layer, name), tie in self._ties.items():
            if layer == index:
                first = tie == f"{index}.{name}"
                shared.add(self._share(module, index, name, tie, overwrite=first and at_start))
        own = {f"{index}.{name}": p for name, p in module.named_parameters() if p not in shared}
        sparse = {m.weight for m in module.modules() if isinstance(m, nn.Embedding | nn.EmbeddingBag) and m.sparse}
        part = self._part(str(index), own, sparse, lambda: _buffers(module, index), uses=1)
        part.extra_state = ExtraState(module, index, self.calls, self.device)
        self.parts[part.name], self.layers[index] = part, module

    def keep(self, parts: Collection[str]) -> None:
        """Drops every other part, except the tied weights of the layers that stay."""
        self.layers = {index: module for index, module in self.layers.items() if str(index) in parts}
        needed = {*parts, *(tie for (index, _), tie in self._ties.items() if index in self.layers)}
        self.parts = {name: part for name, part in self.parts.items() if name in needed}

    def make_optimizer(self, part: str, named: list[tuple[str, nn.Parameter]]) -> Optimizer | None:
        with self.calls(f"{BUILDING} the optimizer for {describe_part(part)}", "at set-up", "optimizer", part):
            try:
                optimizer = self.job.optimizer(named)
            except ValueError as error:
                # The user's function may pick among the parameters, and find none that it wants in this part.
                if "empty parameter list" in str(error):
                    return None
                raise
        if not isinstance(optimizer, Optimizer):
            raise Refused(f"optimizer must return a torch.optim.Optimizer, not {type(optimizer).__name__}.")
        if not (hasattr(optimizer, "state") and hasattr(optimizer, "param_groups")):
            raise Refused(f"The optimizer {type(optimizer).__name__} has no `state` and `param_groups` to save.")
        return optimizer

    def make_scheduler(self, part: str, optimizer: Optimizer | None) -> Scheduler | None:
        if optimizer is None or self.job.lr_scheduler is None:
            return None
        for group in optimizer.param_groups:
            if isinstance(group.get("lr"), Tensor):  # A scheduler changes it in place, and other parts may have it too.
                group["lr"] = group["lr"].clone()
        try:
            # The seed is the same for all parts, which stand for one scheduler of the whole model.
            with self.calls(f"{BUILDING} the lr_scheduler for {describe_part(part)}", "at set-up", "scheduler"):
                scheduler = self.job.lr_scheduler(optimizer)
        except JobFailed as error:
            raise JobFailed(
                f"{error}\nEach layer has an optimizer and a scheduler of its own, and this optimizer has "
                f"{len(optimizer.param_groups)} parameter group(s). If the scheduler takes a value for each group, "
                "make `optimizer` return all groups for every layer, even empty ones."
            ) from None
        if not isinstance(scheduler, LRScheduler):
            raise Refused(
                f"lr_scheduler must return one scheduler of torch.optim.lr_scheduler, not {type(scheduler).__name__}. "
                "Combine several with SequentialLR or ChainedScheduler."
            )
        if isinstance(scheduler, ReduceLROnPlateau):
            raise Refused(
                "lr_scheduler cannot be ReduceLROnPlateau, whose `step` needs a metric: it is called with no "
                "arguments after each update. Use a scheduler that depends only on the step."
            )
        return Scheduler(scheduler, optimizer)

    def step_scheduler(self, part: Part, step: int) -> None:
        """Call it after the update of this step."""
        if part.scheduler is not None:
            with self.calls(f"the lr_scheduler of {describe_part(part.name)}", f"at step {step}", "scheduler", step):
                part.scheduler.step()

    def _module(self, index: int) -> nn.Module:
        with self.calls(f"{BUILDING} layer {index}", "at set-up", "build", index):
            module = self.job.layers[index]()
        if not isinstance(module, nn.Module):
            raise Refused(f"The builder of layer {index} returned {type(module).__name__}, not an nn.Module.")
        name = layer_name(index, type(module).__name__)
        for tensor in (*module.parameters(), *module.buffers()):
            if nn.parameter.is_lazy(tensor) or tensor.is_meta:
                raise Refused(f"{name} has weights with no value yet. Give a lazy module its sizes.")
        for parameter in module.parameters():
            if parameter.layout != torch.strided:
                raise Refused(f"{name} has a parameter that is a sparse tensor. Make it dense, or a buffer.")
            # The builder may have wrapped a tensor that outlives the layer, or one at an odd address.
            if parameter.requires_grad:
                parameter.data = parameter.data.clone()
        return module.to(self.device)

    def _share(self, module: nn.Module, index: int, name: str, tie: str, overwrite: bool) -> nn.Parameter:
        """Puts the tied weight in the place of the one that the builder made, and returns it."""
        try:
            built = module.get_parameter(name)
        except AttributeError:
            where = layer_name(index, type(module).__name__)
            raise Refused(f"tied names {name!r}, but {where} has no such parameter.") from None
        if tie not in self.parts:
            built.data = built.data.contiguous()
            self._add_tie(tie, built)
        kept = self.parts[tie].parameters[tie]
        if (kept.shape, kept.dtype) != (built.shape, built.dtype):
            raise Refused(f"The tied weights {tie} and {index}.{name} differ in shape or type.")
        if kept.requires_grad != built.requires_grad:
            raise Refused(f"Of the tied weights {tie} and {index}.{name}, only one is frozen. Freeze both or neither.")
        if overwrite and kept is not built:
            kept.data.copy_(built.data)
            self._add_tie(tie, kept)  # An optimizer may have taken note of the initial value.
        for owner in module.modules():
            for attribute, parameter in list(owner.named_parameters(recurse=False, remove_duplicate=False)):
                if parameter is built:
                    setattr(owner, attribute, kept)
        return kept

    def _add_tie(self, tie: str, weight: nn.Parameter) -> None:
        # Its other uses may be on other workers, so we cannot tell whether all of them are sparse embeddings.
        uses = sum(other == tie for other in self._ties.values())
        self.parts[tie] = self._part(tie, {tie: weight}, {weight} if weight.ndim == 2 else set(), dict, uses)

    def _part(
        self,
        name: str,
        parameters: dict[str, nn.Parameter],
        sparse: Collection[Tensor],
        buffers: Callable[[], State],
        uses: int,
    ) -> Part:
        """`sparse` has the parameters whose gradients may be sparse."""
        named = [(full_name, p) for full_name, p in parameters.items() if p.requires_grad]
        optimizer = self.make_optimizer(name, list(named)) if named else None
        if isinstance(optimizer, SparseAdam):  # The layer may look rows up without an nn.Embedding.
            sparse = {p for _, p in named if p.ndim}
        trainables = [Trainable(full_name, p, rows=len(p) + 1 if p in sparse else 0) for full_name, p in named]
        scheduler = self.make_scheduler(name, optimizer)
        return Part(name, parameters, buffers, trainables, optimizer, uses, scheduler=scheduler)


def describe_part(name: str) -> str:
    return f"layer {name}" if name.isdigit() else f"the tied weight {name}"


def _buffers(module: nn.Module, index: int) -> State:
    """Only the persistent dense ones. The rest are constants or caches, which the builder makes again."""
    return {
        ".".join(filter(None, (str(index), path, name))): buffer
        for path, owner in module.named_modules(remove_duplicate=False)
        for name, buffer in owner.named_buffers(recurse=False, remove_duplicate=False)
        if name not in owner._non_persistent_buffers_set and buffer.layout == torch.strided
    }
