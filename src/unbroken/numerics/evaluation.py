"""Forward passes over the held-out set, for the layers that a process holds. The reference and the workers share this.

The seeds leave out the step, so every evaluation sees the same examples and the same random draws.
"""

from collections.abc import Iterator, Sequence, Set
from contextlib import contextmanager, nullcontext, suppress
from typing import Any

import torch
from torch import Tensor, nn

from unbroken.device.later import Later
from unbroken.errors import CallRaised
from unbroken.numerics import new_memory, split_backward
from unbroken.numerics.batches import Batch, load_batch, load_held_out
from unbroken.numerics.fork_start import ForkStart, fork_start_of
from unbroken.numerics.metrics import MetricSums
from unbroken.numerics.model import Model
from unbroken.numerics.outputs import LossNumbers, checked_outputs, take_loss
from unbroken.numerics.related_inputs import Watch, guard_of
from unbroken.numerics.relations import UNRELATED, RelatedInputs, split_relations
from unbroken.numerics.samples import Sampler
from unbroken.numerics.step_result import Losses
from unbroken.numerics.tensors import Tensors, dense
from unbroken.step_number import at_step
from unbroken.torch_private import tree_leaves, tree_map_only


class Evaluation:
    """One evaluation of a model that holds the state after `step`."""

    def __init__(self, model: Model, step: int, sampler: Sampler | None = None) -> None:
        self._losses: dict[int, Later[LossNumbers]] = {}
        """By micro-batch."""
        self.batch_hashes: set[tuple[int, int]] = set()
        """The micro-batch and the hash of each load."""
        self._returned: set[int] = set()
        """The layers that have had their `_return_to_step`."""
        self._unchecked = {index: list(one) for index, one in model.unchecked_as_built.items()}
        self._model, self._step, self._sampler = model, step, sampler
        self._guards = {index: guard_of(model, index) for index in model.layers}

    @property
    def losses(self) -> Losses:
        return {micro_batch: numbers()[:2] for micro_batch, numbers in self._losses.items()}

    @property
    def metrics(self) -> dict[int, MetricSums]:
        return {micro_batch: numbers().metrics for micro_batch, numbers in self._losses.items() if numbers().metrics}

    def forward(self, layers: range, micro_batch: int, inputs: Tensors = ()) -> Tensors:
        """Like `Step.forward`, without gradients. The last layer's loss goes into `losses`."""
        last = len(self._model.job.layers) - 1
        where = f"in the evaluation of step {self._step}, on micro-batch {micro_batch}"
        batch = self._load(micro_batch) if layers[0] == 0 or layers[-1] == last else None
        with at_step(self._step):
            for index in layers:
                with self._without_later_values(index):
                    inputs = self._forward(index, micro_batch, inputs, where, batch)
        return inputs

    def witness(self, micro_batches: Set[int]) -> None:
        """Loads these micro-batches if it has not yet, only for their hashes."""
        for micro_batch in sorted(micro_batches - {loaded for loaded, _ in self.batch_hashes}):
            self._load(micro_batch)

    def _forward(self, index: int, micro_batch: int, inputs: Tensors, where: str, batch: Batch | None) -> Tensors:
        model, last = self._model, len(self._model.job.layers) - 1
        name, module, guard = model.name(index), model.layers[index], self._guards[index]
        inputs, relations = split_relations(inputs) if guard else (inputs, UNRELATED)
        arguments: Sequence[Any] = [t if t is None else t.clone() for t in inputs]
        if index in model.step_readers and index not in self._returned:
            self._return_to_step(index, micro_batch, arguments, where)
            self._returned.add(index)
            batch = self._load(micro_batch) if index in (0, last) else batch  # No load may come before its pass.
        elif model.evaluated_at.get(index, self._step) != self._step:
            # A layer may cache its weights until its next training pass, and a worker may have had none since it
            # last evaluated. The first layer may change an object in its batch, which cannot be copied.
            _training_pass(model, index, arguments if index else self._load(micro_batch).inputs, None, where)
        model.evaluated_at[index] = self._step
        if batch and index == 0:
            arguments, relations = batch.inputs, batch.relations
        watch = Watch(RelatedInputs(arguments, relations), inputs) if guard and relations else None
        in_its_set = model.held_out.place_of_micro_batch(micro_batch)[1] if model.held_out else micro_batch
        call = model.calls(f"the forward pass of {name}", where, "evaluate", index, in_its_set)
        with call, eval_mode(module):
            output = model.forward(index)(*arguments)
        if batch and index == last:
            with model.calls("the loss", where, "held-out loss", in_its_set), torch.no_grad():
                result = model.loss(output, batch.target)
            _, self._losses[micro_batch] = take_loss(result, model.device)
            output = ()
        outputs = checked_outputs(output, name)
        if self._sampler and (recording := self._sampler.begin(index, micro_batch)):
            recording.evaluation(inputs, outputs, self._losses[micro_batch] if index == last else None)
        if guard and watch:
            guard.check(watch, outputs, where)
        passed = guard.with_relations(outputs, watch) if guard else outputs
        return tuple(t if t is None else dense(t) for t in passed)

    @contextmanager
    def _without_later_values(self, index: int) -> Iterator[None]:
        """The next step may have set a flag of `Job.unchecked` for good. So those begin as in a new worker."""
        holders = self._unchecked.get(index, []) if index in self._model.step_readers else []

        def swap() -> None:
            for number, (attributes, values) in enumerate(holders):
                taken = {name: attributes.pop(name) for name in self._model.job.unchecked if name in attributes}
                attributes.update(values)
                holders[number] = attributes, taken

        swap()
        try:
            yield
        finally:
            swap()

    def _return_to_step(self, index: int, micro_batch: int, arguments: Sequence[Any], where: str) -> None:
        """Brings back what training sets from `current_step()`. This process may have trained the next step, or none.

        The first layer repeats the step's last micro-batch. The others have only held-out inputs.
        """
        model, step, last = self._model, max(self._step, 1), len(self._model.job.layers) - 1
        batch = self._load(micro_batch) if index in (0, last) else None
        if batch and model.order.position_after(step - 1) >= 0:
            may_lack_examples = self._step == 0 or fork_start_of(model.job) != ForkStart()
            with suppress(CallRaised) if may_lack_examples else nullcontext():
                trained = load_batch(model, model.order, step, model.order.micro_batches_of(step) - 1)
                batch = batch if index else trained
        # A graph that is compiled for held-out shapes could later serve real training passes.
        with at_step(step), torch.compiler.set_stance("force_eager"):
            _training_pass(model, index, batch.inputs if batch and index == 0 else arguments, batch, where)

    def _load(self, micro_batch: int) -> Batch:
        with new_memory.filled_with(0):  # Uninitialised padding must have the same hash in every evaluation.
            batch = load_held_out(self._model, micro_batch, f"in the evaluation of step {self._step}")
        self.batch_hashes.add((micro_batch, batch.hash))
        self._model.on_held_out(micro_batch, batch.hash)
        return batch


def _training_pass(model: Model, index: int, arguments: Sequence[Any], batch: Batch | None, where: str) -> None:
    """Discards its results. With a `batch`, that of the last layer includes the loss."""
    layer, name = model.layers[index], f"the forward pass of {model.name(index)}"

    def copy(tensor: Tensor) -> Tensor:
        return tensor.detach().requires_grad_(tensor.is_floating_point() if index else tensor.requires_grad).clone()

    with suppress(CallRaised), model.calls(name, where, "between evaluations", index):
        output = model.forward(index)(*tree_map_only(Tensor, copy, tuple(arguments)))
        if batch and index == len(model.job.layers) - 1:
            output = model.loss(output, batch.target)[0]
        roots = [t for t in tree_leaves(output) if isinstance(t, Tensor) and t.requires_grad]
        split_backward.backward(roots, [torch.zeros_like(t) for t in roots])
    layer.zero_grad()


@contextmanager
def eval_mode(layer: nn.Module) -> Iterator[None]:
    """Eval mode without gradients. Each module gets its own mode back, since some may always be in eval mode."""
    modes = {module: module.training for module in layer.modules()}
    layer.eval()
    try:
        with torch.no_grad():
            yield
    finally:
        layer.train(modes[layer])
        for module, training in modes.items():
            module.training = training
