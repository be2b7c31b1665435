"""The optimizers and schedulers that are known to treat each parameter, or each group, by itself.

They need no stand-ins during an update, so they cost nothing extra.
"""

from collections.abc import Iterator, Sequence
from contextlib import ExitStack, contextmanager
from types import FunctionType
from typing import Any

from torch import Tensor, optim
from torch.optim import Optimizer, swa_utils
from torch.optim.lr_scheduler import LRScheduler

from unbroken.numerics.rate_hashes import SCHEDULED
from unbroken.numerics.update.code_names import keys_assigned_in
from unbroken.numerics.update.libraries import is_trusted
from unbroken.numerics.update.reach import Reach, patched_step
from unbroken.torch_private import (
    has_step_hooks,
    is_wrapped_by_scheduler,
    register_first_post_hook,
    without_function_modes,
)

_STOCK = (
    *(optim.ASGD, optim.Adadelta, optim.Adagrad, optim.Adam, optim.AdamW, optim.Adamax, optim.NAdam, optim.RAdam),
    *(optim.RMSprop, optim.Rprop, optim.SGD, optim.SparseAdam),
)
"""stock_state.py saves these. Stored runs have such records of no other class."""
_OF_PYTORCH = (*_STOCK, optim.Adafactor, optim.Muon)
_OF_OTHER_PACKAGES = ("transformers.optimization.Adafactor", "torchao.optim.adam.", "bitsandbytes.optim.")
"""How the full names of their classes begin."""
_WAYS_TO_STATE = {"state", "state_dict", "__getstate__"}
_WAYS_TO_PARAMETERS = {"state", "state_dict", "add_param_group", "items", "values"}
"""The attributes of an optimizer or a group that lead to its parameters, apart from the key "params"."""
_MOST_KEPT_GROUPS = 64
"""With more groups than this, a layer drops those that it has no parameter in, since every step hashes them."""


def is_stock(optimizer: Optimizer) -> bool:
    """Whether it is one of `_STOCK` and unchanged, and so keeps everything in `state` and `param_groups`."""
    return type(optimizer) in _STOCK and is_pytorch_s(optimizer)


def is_pytorch_s(optimizer: Optimizer) -> bool:
    """The same, but also for those of PyTorch's whose state stock_state.py does not save."""
    return type(optimizer) in _OF_PYTORCH and _is_unchanged(optimizer) and not has_step_hooks(optimizer)


def is_stock_scheduler(scheduler: LRScheduler) -> bool:
    is_known = type(scheduler).__module__ == LRScheduler.__module__ or type(scheduler) is swa_utils.SWALR
    is_known = is_known and not patched_step(type(scheduler))
    return is_known and not any(callable(getattr(type(scheduler), name, None)) for name in vars(scheduler))


def is_audited(optimizers: Sequence[Optimizer], schedulers: Sequence[LRScheduler], functions: Reach) -> bool:
    """`functions` is the reach of `functions_of`. One that computes a factor from the step cannot see a parameter."""
    return all(map(is_stock_scheduler, schedulers)) and _is_kept_from_parameters(optimizers, schedulers, functions)


def only_schedules(optimizers: Sequence[Optimizer], schedulers: Sequence[LRScheduler]) -> bool:
    """Whether the only code of the job's is in schedulers that never look at a parameter, as most do not."""
    code = Reach({"": _held_by(schedulers, optimizers)})
    return not _may_see_parameters(code) and _is_kept_from_parameters(optimizers, schedulers, code)


def kind_of_schedule(optimizers: Sequence[Optimizer], schedulers: Sequence[LRScheduler], builder: object) -> str:
    """For `Future.kinds`. Empty unless the schedulers do nothing but set the rates, and nothing else sets those.

    Only then do the rates of the steps so far vouch for a new schedule, and a replay gives all of its state.
    `builder` is the job's `lr_scheduler`.
    """
    scheduling = Reach({"": (builder, *_held_by(schedulers, optimizers))}, with_constructors=True)
    optimizing = Reach({"": tuple(optimizers)})
    does_more = _may_see_parameters(scheduling) or any(name.endswith("_hook") for name in scheduling.names)
    does_more |= not _assigned_keys(scheduling) <= {*SCHEDULED, "initial_lr"}
    has_help = any(id(one) in optimizing.things for one in schedulers)
    has_help |= not _assigned_keys(optimizing).isdisjoint(SCHEDULED)
    if does_more or has_help or not schedulers:
        return ""
    return "PyTorch's" if all(map(is_stock_scheduler, schedulers)) else "the job's"


def _held_by(schedulers: Sequence[LRScheduler], optimizers: Sequence[Optimizer]) -> tuple[object, ...]:
    return tuple(
        item
        for scheduler in schedulers
        for value in (type(scheduler), *vars(scheduler).values())
        for item in (value if isinstance(value, list) else [value])
        if not any(item is one for one in (*optimizers, *schedulers))
    )


def _may_see_parameters(code: Reach) -> bool:
    return code.computes_names or "params" in code.texts or not _WAYS_TO_PARAMETERS.isdisjoint(code.names)


def _assigned_keys(code: Reach) -> set[str]:
    functions = (one for one in code.things.values() if isinstance(one, FunctionType) and not is_trusted(one))
    return {key for function in functions for key in keys_assigned_in(function.__code__) if isinstance(key, str)}


def functions_of(schedulers: Sequence[LRScheduler]) -> dict[str, Any]:
    """The functions that PyTorch's schedulers were given, by label."""
    return {
        f"{type(scheduler).__name__}{'#' * place}.{name}": tuple(value) if isinstance(value, list) else value
        for place, scheduler in enumerate(schedulers)
        for name, value in vars(scheduler).items()
        if any(map(callable, value if isinstance(value, list) else [value]))
    }


def drop_stand_ins(optimizers: Sequence[Optimizer], schedulers: Sequence[LRScheduler]) -> None:
    """Cuts one layer's part out of the whole model's optimizers and their schedulers."""
    for optimizer in optimizers:
        for key in [key for key in optimizer.state if isinstance(key, Tensor) and key.is_meta]:
            del optimizer.state[key]
        for group in optimizer.param_groups:
            is_own = [not parameter.is_meta for parameter in group["params"]]
            for name in group.keys() & {"params", "param_names"}:
                _keep(group[name], is_own)
    has_many_groups = max(len(optimizer.param_groups) for optimizer in optimizers) > _MOST_KEPT_GROUPS
    if has_many_groups and all(map(is_stock_scheduler, schedulers)):
        first = {id(group) for one in optimizers for group in one.param_groups[:1]}  # It may hold a count of updates.
        for optimizer in optimizers:
            is_kept = [bool(group["params"]) or id(group) in first for group in optimizer.param_groups]
            _keep(optimizer.param_groups, is_kept)
            for scheduler in (one for one in schedulers if one.optimizer is optimizer):
                for values in lists_by_group(scheduler, len(is_kept)).values():
                    _keep(values, is_kept)


def may_skip_stand_ins(optimizers: Sequence[Optimizer], *codes: Reach) -> list[Optimizer]:
    """The audited ones among those that the job's code holds, unless that code could miss a stand-in's `state`.

    SparseAdam must skip them in any case, since it would refuse their gradients, which are dense.
    """
    may_look = any(code.computes_names or not code.names.isdisjoint(_WAYS_TO_STATE) for code in codes)
    return [one for one in optimizers if type(one) is optim.SparseAdam or (_has_audited_step(one) and not may_look)]


@contextmanager
def skipping_stand_ins(optimizers: Sequence[Optimizer]) -> Iterator[None]:
    """Hides the stand-ins' gradients from the `step` of these optimizers, but not from their hooks."""
    hidden: dict[Tensor, Tensor | None] = {}

    def hide(optimizer: Optimizer, arguments: tuple[Any, ...], options: dict[str, Any]) -> None:
        if any(map(callable, (*arguments[1:], *options.values()))):  # A closure would run while they are hidden.
            return
        with without_function_modes():
            for parameter in (p for group in optimizer.param_groups for p in group["params"] if p.is_meta):
                hidden.setdefault(parameter, parameter.grad)
                parameter.grad = None

    def show(*_: object) -> None:
        with without_function_modes():
            for parameter in list(hidden):
                parameter.grad = hidden.pop(parameter)

    with ExitStack() as stack:
        for optimizer in optimizers:
            stack.enter_context(optimizer.register_step_pre_hook(hide))
            stack.enter_context(register_first_post_hook(optimizer, show))
        yield


def lists_by_group(scheduler: LRScheduler, groups: int) -> dict[str, list[Any]]:
    """A scheduler's lists that have an item for each parameter group."""
    lists = {name: value for name, value in vars(scheduler).items() if isinstance(value, list) and len(value) == groups}
    return {name: lists[name] for name in lists.keys() - {"_schedulers", "_milestones", "_schedule_phases"}}


def _keep(items: list[Any], is_kept: list[bool]) -> None:
    if len(items) == len(is_kept):  # If not, two holders share the list, and it has been cut.
        items[:] = [item for item, keep in zip(items, is_kept, strict=True) if keep]


def _is_kept_from_parameters(optimizers: Sequence[Optimizer], schedulers: Sequence[LRScheduler], code: Reach) -> bool:
    """Whether the optimizers are audited, and `code` holds nothing of theirs, nor a stand-in."""
    if not all(_has_audited_step(one) and not has_step_hooks(one) for one in optimizers):
        return False
    holders = {id(one) for optimizer in optimizers for one in _holders(optimizer)} | set(map(id, schedulers))
    seen = code.things | code.only_read
    has_weight = any(isinstance(one, Tensor) and (one.is_meta or one.requires_grad) for one in seen.values())
    return holders.isdisjoint(seen) and not has_weight


def _has_audited_step(optimizer: Optimizer) -> bool:
    name = f"{type(optimizer).__module__}.{type(optimizer).__name__}"
    return (type(optimizer) in _OF_PYTORCH or name.startswith(_OF_OTHER_PACKAGES)) and _is_unchanged(optimizer)


def _is_unchanged(optimizer: Optimizer) -> bool:
    """It may have hooks."""
    replaced = [name for name in vars(optimizer) if callable(getattr(type(optimizer), name, None))]
    is_only_wrapped = replaced == ["step"] and is_wrapped_by_scheduler(optimizer)
    return (not replaced or is_only_wrapped) and not patched_step(type(optimizer))


def _holders(optimizer: Optimizer) -> Iterator[object]:
    yield from (optimizer, optimizer.state, *optimizer.state.values())
    for group in optimizer.param_groups:
        yield from (group, *group["params"])
