"""Calls the job's `optimizer` and `lr_scheduler`, and checks what they return."""

import copy
from collections.abc import Container, Iterable, Iterator, Sequence
from contextlib import ExitStack, contextmanager
from functools import partial
from typing import Any, NamedTuple, TypeVar

import numpy
from torch import Tensor, nn
from torch.optim import Optimizer
from torch.optim.lr_scheduler import LRScheduler, ReduceLROnPlateau

from unbroken.device.older_bits import Change
from unbroken.errors import Refused
from unbroken.job import Job
from unbroken.numerics.calls import Calls
from unbroken.numerics.names import BUILDING, describe_state
from unbroken.numerics.planned_optimizer import optimizer_function
from unbroken.numerics.state import SCALARS
from unbroken.numerics.update.audited import is_stock
from unbroken.numerics.update.guard import Guard, guarded
from unbroken.numerics.update.reach import Reach, Unsealed
from unbroken.torch_private import hook_numbers, memory_id

Named = list[tuple[str, nn.Parameter]]
NO_PARAMETERS = "empty parameter list"
"""What PyTorch's ValueError says if an optimizer is given no parameter."""
_T = TypeVar("_T")
_Group = dict[str, Any]
_is_of_numpy = partial(type.__instancecheck__, numpy.generic)


class Built(NamedTuple):
    optimizers: list[Optimizer]
    schedulers: list[LRScheduler]
    """One for each optimizer, or none."""
    has_stock_optimizers: bool
    """Whether they were PyTorch's own and unchanged before `lr_scheduler` got them."""
    rewritten: set[nn.Parameter]
    """The parameters that the job's functions have given other values."""
    hooked: set[nn.Parameter]
    """Those on which they have registered a gradient hook."""
    has_used_stand_ins: bool
    """Whether they computed anything that would depend on a stand-in's values."""

    def all_optimizers(self) -> list[Optimizer]:
        """Includes those that an optimizer holds, as when Muon takes the matrices and AdamW the rest."""
        return _nested(self.optimizers, Optimizer)

    def all_schedulers(self) -> list[LRScheduler]:
        """Includes those that a scheduler holds, as SequentialLR does."""
        return _nested(self.schedulers, LRScheduler)

    def groups(self) -> list[dict[str, Any]]:
        return list({id(group): group for one in self.all_optimizers() for group in one.param_groups}.values())

    def scheduled_values(self) -> list[dict[str, Any]]:
        """The schedulers' groups and attributes."""
        schedulers = self.all_schedulers()
        groups = {id(group): group for one in schedulers for group in one.optimizer.param_groups}
        return [*groups.values(), *map(vars, schedulers)]


def make_numbers_plain(holders: Iterable[dict[str, Any]]) -> None:
    """A NumPy number would come back from a checkpoint as a Python number, which computes differently."""
    for values in holders:
        for key, value in values.items():
            if type(value) in SCALARS:
                continue
            if _is_of_numpy(value):
                values[key] = value.item()
            elif isinstance(value, list) and key != "params" and any(map(_is_of_numpy, value)):
                values[key] = [item.item() if _is_of_numpy(item) else item for item in value]


def build(job: Job, calls: Calls, name: str, named: Named, subject: str = "") -> Built:
    """`name` is the layer state's, and `subject` is any other way for messages to name that.

    Unless the job is `per_layer`, its functions can neither read stand-ins nor draw.
    """
    subject, guards = subject or describe_state(name), list[Guard]()
    memories = {parameter: (parameter.untyped_storage(), memory_id(parameter)) for _, parameter in named}
    hooks = {parameter: hook_numbers(parameter) for _, parameter in named}

    @contextmanager
    def calling(function: str, *key: str, allows_draws: bool = False) -> Iterator[None]:
        with calls(f"{BUILDING} the {function} for {subject}", "at set-up", *key), ExitStack() as stack:
            if not job.per_layer:
                guards.append(stack.enter_context(guarded(allows_draws, notes_writes=True)))
            yield

    once_shared = _outliving(job) if calls.older_bits.forbids(Change.SHARED_GROUPS) else {}
    with calling("optimizer", "optimizer", name), _noting_groups() as given:
        made = job.optimizer(list(named))
    optimizers, schedulers = _checked_optimizers(made), []
    if not once_shared.keys().isdisjoint(given):
        calls.older_bits.changed(Change.SHARED_GROUPS)
    has_stock_optimizers = all(map(is_stock, optimizers))
    for optimizer in optimizers if has_stock_optimizers else ():
        shared = _may_be_shared(job, optimizer, named)
        optimizer.param_groups[:] = [_own_copy(g, given) if id(g) in shared else g for g in optimizer.param_groups]
    if not has_stock_optimizers:
        _part_from_configuration(job, optimizers, given)
    if job.lr_scheduler:
        for group in (group for optimizer in optimizers for group in optimizer.param_groups):
            if isinstance(group.get("lr"), Tensor):  # A scheduler changes it in place, and other layers may share it.
                group["lr"] = group["lr"].clone()
        # The seed is the same for all layer states, whose schedulers stand for one scheduler of the whole model.
        with calling("lr_scheduler", "scheduler", allows_draws=True):
            schedulers = [_checked_scheduler(job.lr_scheduler(optimizer)) for optimizer in optimizers]
    written = {memory for guard in guards for memory in guard.written}
    rewritten = {p for p, (_, memory) in memories.items() if memory in written or memory != memory_id(p)}
    hooked = {parameter for parameter, before in hooks.items() if hook_numbers(parameter) != before}
    has_computed = any(guard.has_computed for guard in guards)
    built = Built(optimizers, schedulers, has_stock_optimizers, rewritten, hooked, has_computed)
    make_numbers_plain(built.scheduled_values())
    return built


@contextmanager
def naming(subject: str) -> Iterator[None]:
    """Says whose update has broken a rule."""
    try:
        yield
    except Unsealed as error:
        raise error.of(subject) from None


@contextmanager
def _noting_groups() -> Iterator[dict[int, _Group]]:
    """Yields what each group held when an optimizer was given it, by the group's `id`."""
    add, given = Optimizer.add_param_group, dict[int, _Group]()

    def note_and_add(optimizer: Optimizer, param_group: _Group) -> None:
        given[id(param_group)] = copy.copy(param_group)
        add(optimizer, param_group)

    Optimizer.add_param_group = note_and_add  # type: ignore[method-assign, assignment]
    try:
        yield given
    finally:
        Optimizer.add_param_group = add  # type: ignore[method-assign]


def _outliving(job: Job) -> dict[int, Any]:
    """By `id`, the objects that every call of `optimizer` can get at."""
    return Reach({"job": optimizer_function(job)}, with_constructors=True).things


def _part_from_configuration(job: Job, optimizers: list[Optimizer], given: dict[int, _Group]) -> None:
    """Gives the job's own optimizers copies of the groups that outlive the call.

    A group stays if an update has a second way to it, which would miss the copy. It is then refused as shared state.
    """
    shared = _outliving(job).keys() & given.keys()
    lists = {id(one.param_groups): one.param_groups for one in _nested(optimizers, Optimizer) if shared}.values()
    places = [(groups, place, group) for groups in lists for place, group in enumerate(groups) if id(group) in shared]
    copies = {id(group): copy.copy(group) for _, _, group in places}
    for groups, place, group in places:
        groups[place] = copies[id(group)]
    reached = Reach({"update": (*optimizers, job.lr_scheduler, job.learning_rate)}).things if places else {}
    for groups, place, group in places:
        if id(group) in reached:
            groups[place] = group
        else:
            group.clear()
            group.update(given[id(group)])


def _may_be_shared(job: Job, optimizer: Optimizer, named: Named) -> Container[int]:
    """The `id`s of the groups to copy. One that the job may keep in an attribute stays, unless it outlives the call."""
    added = [name for name in vars(optimizer) if not name.startswith(("_", "defaults", "state", "param_groups"))]
    marks = [mark for _, parameter in named for mark in vars(parameter).values()]
    if added or any(isinstance(mark, dict) for mark in marks):
        return _outliving(job)
    return set(map(id, optimizer.param_groups))


def _own_copy(group: _Group, given: dict[int, _Group]) -> _Group:
    """PyTorch keeps the job's dictionary and fills in its defaults. The job may give the same one to the next layer."""
    own = copy.copy(group)
    if id(group) in given:
        group.clear()
        group.update(given[id(group)])
    return own


def _checked_optimizers(made: object) -> list[Optimizer]:
    optimizers: list[Any] = list(made) if isinstance(made, list | tuple) and made else [made]
    for optimizer in optimizers:
        kind = type(optimizer).__name__
        if not isinstance(optimizer, Optimizer):
            raise Refused(f"optimizer must return a torch.optim.Optimizer or a list of them, not {kind}.")
        if not (hasattr(optimizer, "state") and hasattr(optimizer, "param_groups")):
            raise Refused(f"The optimizer {kind} has no `state` and `param_groups` to save.")
    return optimizers


def _checked_scheduler(scheduler: object) -> LRScheduler:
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
    return scheduler


def _nested(outermost: Sequence[_T], kind: type[_T]) -> list[_T]:
    """These, and all others of their `kind` that they hold in an attribute, or in a list there."""
    found = list(outermost)
    for outer in found:
        for value in vars(outer).values():
            if type(value) not in SCALARS:
                held = value if isinstance(value, (list, tuple)) else [value]
                found += [inner for inner in held if isinstance(inner, kind) and inner not in found]
    return found
