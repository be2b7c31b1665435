"""Refuses a loss that returns a mean beside a count. A step would divide it by the count a second time.

The loss is given every row twice. A sum then doubles, and each row keeps its gradient. Under a mean, each row gets half
of its gradient. Terms that are random, or that compare rows, may follow neither pattern exactly. Such a loss is refused
if both its value and its gradient for each counted item fall to about a half.

A loss that takes only one size of batch cannot be tried so. It is refused if most of it is an average.
"""

import math
import statistics
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import suppress
from functools import partial
from typing import Any, NamedTuple

import torch
from torch import Tensor
from torch.overrides import TorchFunctionMode

from unbroken.errors import JobFailed, Refused
from unbroken.job import way_on
from unbroken.numerics.batches import Batch, load_batch
from unbroken.numerics.model import Model
from unbroken.numerics.outputs import checked_loss
from unbroken.numerics.tensors import Tensors
from unbroken.step_number import at_step
from unbroken.torch_private import tree_leaves, tree_map, tree_map_only

_TOLERANCE = 0.03
"""Relative. It allows for the rounding of bfloat16, and a sum differs from a mean by a factor of 2."""
_DRAWS = 32
"""Trials of a loss that draws random numbers."""
_MOST_OF_THE_LOSS = 1.75
"""By this factor a loss grows if three quarters of it are doubled."""
_MOST_MICRO_BATCHES = 16
_FEW_ELEMENTS = 1 << 18
"""An output up to this size is cheap to try further, with up to four copies."""

_NAME = "check for a mean"
"""In `Job.unchecked`."""

_Loss = Callable[[Any, Any], Any]


class _Result(NamedTuple):
    loss: float
    items: float
    """The count that the loss returned."""
    gradients: list[Tensor]
    """Of the tensors that have rows. The first dimension numbers the copies of the rows."""


class _Operations(TorchFunctionMode):
    """Notes how the tensors that have a gradient are scaled and averaged."""

    def __init__(self, doubled: Sequence[float] = ()) -> None:
        """Given the factors to be `doubled`, it doubles the result of each product with one, and of each average."""
        super().__init__()
        self._doubled = doubled
        self.factors: set[float] = set()
        """The numbers by which they are multiplied. A division counts as the reciprocal."""
        self.averages_rows = False

    def __torch_function__(self, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        name, kwargs = getattr(func, "__name__", ""), kwargs or {}
        result = func(*args, **kwargs)
        if not (isinstance(result, Tensor) and result.requires_grad):
            return result
        numbers = [float(argument) for argument in args if _is_number(argument)]
        factors = numbers if "mul" in name else [1 / number for number in numbers if number and "div" in name]
        averages = name in ("mean", "nanmean") and result.shape[:1] != args[0].shape[:1]
        averages |= kwargs.get("reduction") in ("mean", "batchmean")
        self.factors.update(factors)
        self.averages_rows |= averages
        if self._doubled and (averages or _any_is_close(factors, self._doubled)):
            return result.mul_(2) if name.endswith("_") and result is args[0] else result * 2
        return result

    def has_factor(self, *wanted: float) -> bool:
        return _any_is_close(self.factors, wanted)


def _any_is_close(factors: Iterable[float], wanted: Sequence[float]) -> bool:
    return any(math.isclose(factor, one, rel_tol=1e-3) for factor in factors for one in wanted)


@at_step(1)
def check_loss_is_a_sum(model: Model, index: int, inputs: Tensors) -> None:
    """`index` is the last layer's."""
    if _NAME in model.job.unchecked:
        return
    layer, loss = model.forward(index), model.loss
    batch = load_batch(model, model.order, 1, 0)
    arguments = inputs if index else batch.inputs
    with model.calls(f"the forward pass of {model.name(index)}", "at step 1", "forward", index, 1, 0):
        output = layer(*tree_map_only(Tensor, Tensor.clone, arguments))
    tried: _Loss = loss
    if not any(map(_has_rows, tree_leaves(output))):  # The last layer has reduced the rows itself.
        tried, output = lambda given, target: loss(layer(*given), target), arguments
    try:
        _run(model, tried, output, batch.target, copies=1, with_gradients=False)
    except JobFailed:  # It may put a hook on the output. A graph costs memory, so only such a loss gets one.
        tried = partial(_with_a_graph, tried)
        _run(model, tried, output, batch.target, copies=1, with_gradients=False)
    with suppress(JobFailed):  # The loss need not take twice the rows, or another micro-batch's target.
        _refuse_a_mean(model, tried, output, batch)


def _with_a_graph(loss: _Loss, output: Any, target: Any) -> Any:
    def attached(tensor: Tensor) -> Tensor:
        return tensor.requires_grad_().clone() if tensor.is_floating_point() and tensor.is_leaf else tensor

    return loss(tree_map_only(Tensor, attached, output), target)


def _refuse_a_mean(model: Model, loss: _Loss, output: Any, batch: Batch) -> None:
    for target in _targets_like(model, batch.target):
        run = partial(_run, model, loss, output, target, with_gradients=False)
        if (once := run(copies=1)).items not in (0, 1):  # The mean of one item is also its sum.
            break
        if once.items and run(copies=2).items == 1:  # A step is then the average of the micro-batches' means.
            return
    else:
        return
    if count := _count_beside_a_mean(model, loss, output, target, len(batch.examples), once):
        raise Refused(
            f"The loss returns a mean beside the count {count:g}: given every example twice, it did not "
            "double. A step divides by the count, so the loss and the gradient would be divided twice. Return the "
            f'sum, as with reduction="sum" or `mean * count`, and take the count from the batch. {_way_on(model)}'
        )


def _way_on(model: Model) -> str:
    return f"If you are sure that it is a sum, {way_on('unchecked', [*model.job.unchecked, _NAME])}."


def _targets_like(model: Model, first: Any) -> Iterator[Any]:
    """The first micro-batch's target, and then those of step 1 that fit the same output."""

    def shapes(target: Any) -> list[torch.Size]:
        return [leaf.shape for leaf in tree_leaves(target) if isinstance(leaf, Tensor)]

    yield first
    for number in range(1, min(model.order.micro_batches_of(1), _MOST_MICRO_BATCHES)):
        if shapes(target := load_batch(model, model.order, 1, number).target) == shapes(first):
            yield target


def _count_beside_a_mean(model: Model, loss: _Loss, output: Any, target: Any, examples: int, once: _Result) -> float:
    """The count that `loss` returns if it returns a mean with it, and otherwise 0."""
    run = partial(_run, model, loss, output, target)
    grows_by = partial(_grows_by, model, loss, output, target, examples, once)
    is_a_sum = partial(grows_by, 2)
    try:
        twice = run(copies=2, with_gradients=False)
    except JobFailed:
        _refuse_averaging(model, run, once.items, examples, is_a_sum)
        return 0
    shapes = [leaf.shape for leaf in tree_leaves(output) if _has_rows(leaf)]
    is_small = sum(shape.numel() for shape in shapes) <= _FEW_ELEMENTS
    if math.isclose(twice.loss, 2 * once.loss, rel_tol=1e-5 if is_small else _TOLERANCE):
        return 0
    # A mean is halved if its sum goes by a list, which was not doubled, and its count by the rows.
    if math.isclose(2 * twice.loss, once.loss, rel_tol=_TOLERANCE) and grows_by(1):
        return once.items
    stays = math.isclose(twice.loss, once.loss, rel_tol=_TOLERANCE)
    counts_rows = math.isclose(twice.items, 2 * once.items, rel_tol=_TOLERANCE)
    # The count may be the constant `micro_batch`. Rows that are time steps may be averaged, so they must be examples.
    is_constant = stays and once.items == examples and all(shape[0] == examples not in shape[1:] for shape in shapes)
    if not counts_rows and is_constant:
        is_constant = not _operations(run).has_factor(once.items)  # `mean * 4, 4` is a sum.
    if counts_rows or is_constant:
        whole, halves = (run(copies=copies, with_gradients=True).gradients for copies in (1, 2))
        if stays and not any(half[1].any() for half in halves):  # It has cut the second copy off.
            _refuse_averaging(model, run, once.items, examples, is_a_sum)
            return 0
        error = math.hypot(*(_norm(2 * half - full) for full, half in zip(whole, halves, strict=True)))
        if error < _TOLERANCE * math.hypot(*map(_norm, whole)):
            return once.items
        del whole, halves
    # A contrastive loss jumps when a row first meets its own copy, so two copies are better compared with four.
    if not _thins_out(run, 2 if is_small else 1) or is_a_sum():
        return 0
    if not is_small:  # A loss that pairs the halves of its batch, as DPO does, jumps there too.
        with suppress(JobFailed):
            if math.isclose(run(copies=4, with_gradients=False).loss, 2 * twice.loss, rel_tol=_TOLERANCE):
                return 0
    return once.items


def _thins_out(run: Callable[..., _Result], copies: int) -> bool:
    """Whether twice as many `copies` about halve the loss and the gradient for each counted item, beyond chance."""
    values, gradients = ((list[float](), list[float]()) for _ in range(2))
    of_first_copy = of_last_copy = 0.0
    for draw in range(_DRAWS):
        for side, size in enumerate((copies, 2 * copies)):
            result = run(copies=size, with_gradients=True, draw=draw)
            gradient = sum(float(part.float().abs().sum()) for part in result.gradients)
            if not (result.items and math.isfinite(result.loss + gradient)):
                return False
            values[side].append(abs(result.loss) / result.items)
            gradients[side].append(gradient / result.items)
        of_first_copy += sum(_norm(part[0]) for part in result.gradients)
        of_last_copy += sum(_norm(part[-1]) for part in result.gradients)
        if sum(values[1]) >= sum(values[0]) * (1 - _TOLERANCE) and draw:
            return False
        if draw and all(len(set(side)) == 1 for side in values):  # It draws no random numbers.
            break
    reads_all_copies = 2 * of_last_copy > of_first_copy
    # The value gets more room, since a contrastive term grows with the logarithm of the rows.
    return reads_all_copies and _falls_below(0.75, *values) and _falls_below(0.65, *gradients)


def _falls_below(share: float, before: Sequence[float], after: Sequence[float]) -> bool:
    """By three standard errors."""
    margins = [share * old - new for old, new in zip(before, after, strict=True)]
    return statistics.fmean(margins) > 3 * statistics.stdev(margins) / math.sqrt(len(margins))


def _doubled(value: Any, examples: int | None) -> Any:
    """Twice the batch, if it may be packed into one row, and have lists with an item for each of the `examples`."""

    def has_the_examples(part: object) -> bool:
        return isinstance(part, list | tuple) and len(part) == examples and len(set(map(type, part))) == 1

    def twice(part: Any) -> Any:
        if isinstance(part, Tensor) and part.ndim:
            return torch.cat([part.detach()] * 2, dim=int(part.ndim > 1 and len(part) == 1))
        return part * 2 if has_the_examples(part) else part

    return tree_map(twice, value, is_leaf=has_the_examples)


def _grows_by(model: Model, loss: _Loss, output: Any, target: Any, examples: int, once: _Result, factor: int) -> bool:
    """Whether the `_doubled` batch has twice the count, and `factor` times the loss."""
    for listed in (examples, None):  # A list may have that length by chance.
        with suppress(JobFailed):
            twice = _run(model, loss, _doubled(output, listed), _doubled(target, listed), 1, with_gradients=False)
            pairs = (twice.loss, factor * once.loss), (twice.items, 2 * once.items)
            if all(math.isclose(*pair, rel_tol=_TOLERANCE) for pair in pairs):
                return True
    return False


def _refuse_averaging(
    model: Model, run: Callable[..., _Result], count: float, examples: int, is_a_sum: Callable[[], bool]
) -> None:
    """Such an operation may be anywhere, as in `logits / 8`. So doubling its result must about double the loss."""
    sizes = {count, examples} - {1}
    with _Operations() as found:
        usual = run(copies=1, with_gradients=True).loss
    averages = found.averages_rows or found.has_factor(*(1 / size for size in sizes))
    if not averages or found.has_factor(*sizes) or is_a_sum():
        return
    with _Operations(doubled=[1 / size for size in sizes]):
        doubled = run(copies=1, with_gradients=True).loss
    if usual and doubled / usual > _MOST_OF_THE_LOSS:
        raise Refused(
            f"The loss probably returns a mean beside the count {count:g}: it averages, and it takes only one size of "
            "batch, so no trial can tell. A step divides by the count, so a mean would be divided twice. Return the "
            f'sum, as with reduction="sum" or `mean * count`. {_way_on(model)}'
        )


def _operations(run: Callable[..., _Result]) -> _Operations:
    found = _Operations()
    with found:
        run(copies=1, with_gradients=True)
    return found


def _run(
    model: Model, loss: _Loss, output: Any, target: Any, copies: int, with_gradients: bool, draw: int = 0
) -> _Result:
    leaves: list[Tensor] = []

    def repeated(tensor: Tensor) -> Tensor:
        return torch.cat([tensor.detach()] * copies) if tensor.ndim and copies > 1 else tensor.detach().clone()

    def differentiable(tensor: Tensor) -> Tensor:
        if not (with_gradients and _has_rows(tensor)):
            return repeated(tensor)
        leaves.append(repeated(tensor).requires_grad_())
        return leaves[-1].clone()

    with model.calls("the loss", "at step 1", "loss", 1, draw):
        returned = loss(tree_map_only(Tensor, differentiable, output), tree_map_only(Tensor, repeated, target))
        try:
            value, count = checked_loss(returned)
        except Refused as error:  # The real batch has passed that check already.
            raise ValueError from error
        gradients = torch.autograd.grad(value, leaves, materialize_grads=True) if leaves else ()
        return _Result(value.item(), count, [gradient.reshape(copies, -1) for gradient in gradients])


def _is_number(value: object) -> bool:
    if isinstance(value, Tensor):
        return value.numel() == 1 and not (value.requires_grad or value.is_complex())
    return isinstance(value, int | float)


def _has_rows(value: object) -> bool:
    return isinstance(value, Tensor) and value.ndim > 0 and value.is_floating_point()


def _norm(tensor: Tensor) -> float:
    return float(tensor.float().norm())
