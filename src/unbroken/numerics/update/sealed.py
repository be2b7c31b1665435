"""One layer state's optimizers and schedulers: how they are made, stepped, saved and restored."""

import copy
import inspect
import math
import warnings
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping
from contextlib import ExitStack, contextmanager, nullcontext
from functools import partial
from itertools import count
from typing import Any

import torch
from torch import Tensor, nn
from torch.optim import Optimizer, SparseAdam

from unbroken.job import Job
from unbroken.numerics.calls import Calls
from unbroken.numerics.digests import NOTES, PLACES, SCHEDULE
from unbroken.numerics.fork_start import fork_start_of
from unbroken.numerics.names import describe_state
from unbroken.numerics.own_names import in_model_order, renamed
from unbroken.numerics.planned_optimizer import optimizer_function, plain_names, plan_of, stand_in
from unbroken.numerics.rate_hashes import SCHEDULED
from unbroken.numerics.state import EXTRA, State, read_json, write_json
from unbroken.numerics.update import audited, libraries
from unbroken.numerics.update.building import build, make_numbers_plain
from unbroken.numerics.update.disguise import QUESTIONS
from unbroken.numerics.update.frozen import Frozen
from unbroken.numerics.update.graph import Graph
from unbroken.numerics.update.guard import PER_LAYER, READS, guarded
from unbroken.numerics.update.kept_weights import keeping_values
from unbroken.numerics.update.reach import Reach, Unsealed
from unbroken.numerics.update.rehearsal import CallNotes, Rehearsals
from unbroken.numerics.update.replay import replay
from unbroken.numerics.update.stock_state import StockState, other_optimizer
from unbroken.numerics.update.surroundings import Surroundings
from unbroken.torch_private import (
    GROUPING,
    global_step_hooks,
    gradient_hooks,
    grouping_meta_with,
    hook_numbers,
    is_compiled,
    remove_hooks,
)

SCHEDULER = "lr_scheduler"
"""How the labels of the objects begin that only a scheduler leads to."""


class SealedUpdate:
    def __init__(
        self,
        job: Job,
        calls: Calls,
        name: str,
        own: Mapping[str, nn.Parameter],
        weights: Mapping[str, Tensor],
        own_name: Callable[[str], str],
        is_guarded: bool = True,
        position: Callable[[str], int | None] = lambda _: None,
    ) -> None:
        """`name` is the layer state's, `own` has its trainable parameters, and `weights` all that it saves itself.

        `own_name` and `position` are those of `Model`.
        Without `is_guarded`, the job's own code gets no stand-ins in an update either. That is for tables of rates.
        """
        self.name, self.own = name, own
        self._own_names = {key: own_name(key) for key in own}
        self._positions = {key: position(key) for key in own}
        self._described = describe_state(own_name(name))
        self._job, self._calls, self._weights, self._plan = job, calls, weights, plan_of(job)
        self._as_given = {p: (dict(vars(p)), hook_numbers(p), p.requires_grad) for p in own.values()}
        self._subject = f"The optimizer of {self._described}"
        self._rehearsals: Rehearsals | None = None
        self._call_notes: CallNotes | None = None
        self._schedule = fork_start_of(job).schedule
        with self.naming():
            self._build(with_stand_ins=is_guarded or not self._plan.is_alike)
            self._seal(is_guarded)

    @property
    def optimizers(self) -> list[Optimizer]:
        return self.built.optimizers

    @property
    def has_parameters(self) -> bool:
        """Whether it can ever change a parameter of this layer state."""
        return self.is_guarded or any(group["params"] for group in self.groups())

    @property
    def is_guarded(self) -> bool:
        return bool(self._stand_ins)

    @property
    def may_keep_first_weights(self) -> bool:
        """Whether the job's functions have left anything that may hold the weights' first values as constants."""
        is_marked = any(vars(p).keys() - attributes.keys() for p, (attributes, _, _) in self._as_given.items())
        return bool(self.graph or self.built.hooked or is_marked or (self._job.per_layer and self.built.schedulers))

    def groups(self) -> list[dict[str, Any]]:
        return self.built.groups()

    def marks_of(self, parameter: nn.Parameter) -> dict[str, object]:
        """The attributes that its builder gave it."""
        return self._as_given[parameter][0]

    def step(
        self,
        number: int,
        rate: float | None,
        without_gradient: Collection[str],
        sweeps: Iterable[Callable[[], None]] = (),
    ) -> None:
        """The update of one step. Call it once the own gradients are set. `without_gradient` is for the whole model.

        Each of the `sweeps` does the optimizer's work for a parameter whose gradient is not set.
        """
        with self.naming(f"at step {number}, "), self._surroundings.unchanged():
            self.check_frozen()
            hooks = self._hook_numbers()
            for name, parameter in self._stand_ins.items():
                parameter.grad = None if name in without_gradient else _gradient_like(parameter)
            with self._calls(f"the update of {self._described}", f"at step {number}", "update", number, self.name):
                if rate is not None:
                    self._set_rate(rate)
                for sweep in sweeps:
                    sweep()
                self._step_optimizers()
            self.step_schedulers(number)
            if self.runs_job_code:
                self._clear_gradients(number)
                self._check_rate(rate)
            if self._hook_numbers() != hooks:
                raise Unsealed(
                    "it adds or removes a gradient hook, which no checkpoint can hold. Change `.grad` instead."
                )
            self.check_frozen()
            if self.graph:
                self.graph.note_changes()
            if self._rehearsals:
                self._rehearsals.check(partial(self._rehearse, rate))

    def skip(self, number: int) -> None:
        """A step whose gradient is not finite advances only the schedulers."""
        with self.naming(f"at step {number}, "), self._surroundings.unchanged():
            self.check_frozen()
            self.step_schedulers(number)
            self.check_frozen()
            if self.graph:
                self.graph.note_changes()

    def step_schedulers(self, number: int) -> None:
        """Call it after the update of this step."""
        if self.built.schedulers:
            call = f"the lr_scheduler of {self._described}"
            with self._calls(call, f"at step {number}", "scheduler", number):
                self.advance_schedulers()

    def advance_schedulers(self) -> None:
        """The same, for a caller that seeds the generators itself."""
        with self._guard(allows_draws=True) if self._stand_ins or self._call_notes else nullcontext():
            for scheduler in self.built.schedulers:
                scheduler.step()
        make_numbers_plain(self._scheduled_values or self.built.scheduled_values())

    def reset_schedule(self) -> None:
        """The schedulers and the groups' rates become as they were built."""
        if self.graph:
            self.graph.restore({"objects": {}, "memory": {}}, [], {}, lambda label: not _is_scheduler_s(label))
        else:
            self.stock_state.set_schedulers([{} for _ in self.stock_state.as_built])
        for group, built in zip(self.groups(), self._built_rates, strict=True):
            for key, value in built.items():
                group[key] = group[key].copy_(value) if isinstance(group.get(key), Tensor) else copy.copy(value)

    def replay_schedule(self, steps: int) -> None:
        """Takes the schedulers, which are as they were built, past so many steps."""
        with warnings.catch_warnings(action="ignore"):  # PyTorch warns that no update was made.
            if self.built.schedulers and not self.graph:
                return replay(self.built, self.stock_state, self._calls, self.step_schedulers, steps)
            for number in range(1, steps + 1) if self.built.schedulers else ():
                self.step_schedulers(number)
        return None

    def has_the_schedule_of(self, saved: State) -> bool:
        """False if a resume has replaced `lr_scheduler` since that state was made."""
        note = saved.get(SCHEDULE + self.name)
        return not self.built.schedulers or self._schedule <= (0 if note is None else read_json(note))

    def check_frozen(self) -> None:
        self._frozen.check()
        if not self.runs_job_code and any(global_step_hooks()):
            raise Unsealed("a hook for all optimizers was registered during training. Register it in the job's file.")

    @contextmanager
    def naming(self, when: str = "") -> Iterator[None]:
        """Makes an `Unsealed` error into a refusal that names this layer state."""
        try:
            yield
        except Unsealed as error:
            raise error.of(self._subject, when) from None

    def record(self, tensors: State) -> dict[str, Any]:
        """The state as JSON, with its tensors moved into `tensors`."""
        if self._schedule:
            tensors[SCHEDULE + self.name] = write_json(self._schedule)
        if self.graph is None:
            return self.stock_state.record(tensors)
        with self.naming():
            record, orders = self.graph.record(tensors)
        tensors[NOTES + self.name] = write_json(orders)
        tensors[PLACES + self.name] = write_json(self.places)
        return {"update": record, "whole": self.is_whole}

    def restore(self, record: Mapping[str, Any], tensors: State, with_schedulers: bool) -> None:
        """Call it once the weights are loaded."""
        if ("update" in record) != (self.graph is not None) or record.get("whole", False) != self.is_whole:
            raise other_optimizer(self.name)
        if self.graph is None:
            return self.stock_state.restore(record, tensors, with_schedulers)
        with self.naming():
            orders = read_json(tensors[NOTES + self.name])
            is_skipped = (lambda _: False) if with_schedulers else _is_scheduler_s
            return self.graph.restore(record["update"], orders, tensors, is_skipped)

    def drop_guard(self) -> None:
        """For a run that format 2 began, whose checkpoints lack what the job's code keeps for other layers.

        Call it before the first update or load.
        """
        if self.is_guarded:
            self._rehearsals = Rehearsals(outermost=__name__)
            self._call_notes = self._rehearsals.real
        with self.naming():
            if self._plan.is_alike:
                for parameter, (attributes, hooks, requires_grad) in self._as_given.items():
                    remove_hooks(parameter, hook_numbers(parameter) - hooks)
                    parameter.requires_grad_(requires_grad).__dict__ = dict(attributes)
                self._build(with_stand_ins=False)
            self._seal(is_guarded=False)

    # Making it.

    def _build(self, with_stand_ins: bool) -> None:
        names = plain_names(self._job)
        own = {names.get(name, name): self.own[name] for name in in_model_order(self.own, self._positions.get)}
        specs = self._plan.whole_model if with_stand_ins else ()
        self._stand_ins = {spec.name: stand_in(spec) for spec in specs if spec.name not in own}
        """By their names in the whole model."""
        whole = {spec.name: self._stand_ins.get(spec.name) for spec in specs} | own
        self._marks = tuple(value for one in whole.values() for value in vars(one).values())
        """What the builders have put on the parameters. Several layers may have the same objects there."""
        given = {spec.name: spec.own_name for spec in specs}
        given |= {names.get(key, key): own_name for key, own_name in self._own_names.items()}
        self.stored_names = {own_name: name for name, own_name in given.items() if own_name != name}
        """From the names that `optimizer` got to those of `nn.Sequential(*layers)`, where they differ."""
        named: list[Any] = [(given[name], parameter) for name, parameter in whole.items()]
        with keeping_values(own.values()) if fork_start_of(self._job).read_weights else nullcontext():
            self.built = build(self._job, self._calls, self.name, named, self._described)
        self._subject = f"The optimizer {type(self.optimizers[0]).__name__} of {self._described}"
        for optimizer in self.optimizers:
            closure = inspect.signature(optimizer.step).parameters.get("closure")
            if closure is not None and closure.default is inspect.Parameter.empty:
                raise Unsealed("it needs a closure over the whole model. Use a per-parameter optimizer.")
        known = {*self._weights.values(), *self._stand_ins.values()}
        if any(
            p.requires_grad and p not in known for one in self.optimizers for g in one.param_groups for p in g["params"]
        ):
            raise Unsealed(
                "it trains a parameter that it was not given, which no checkpoint or other worker would have. Make "
                "that parameter part of a layer, such as the last."
            )

    def _seal(self, is_guarded: bool) -> None:
        optimizers, schedulers = self.built.all_optimizers(), self.built.all_schedulers()
        functions = Reach(audited.functions_of(schedulers))
        self.runs_job_code = not audited.is_audited(optimizers, schedulers, functions)
        """Whether any of the job's code can see a parameter."""
        self.is_whole = bool(self._stand_ins) and self.runs_job_code and is_guarded
        """Whether that code has the whole model's optimizer. A record fits only an update that agrees on this."""
        if self._stand_ins:
            if not self.is_whole or audited.only_schedules(optimizers, schedulers):
                audited.drop_stand_ins(optimizers, schedulers)
                self._stand_ins = {}
            self._refuse_foreign_values()
        self.stock_state = StockState(self.name, self.own, optimizers, schedulers)
        self._first_rates = {id(group): group.get("lr") for group in self.groups()}
        self._built_rates = [_rates_of(group) for group in self.groups() if self._schedule]
        self.places = self._places()
        self.graph: Graph | None = None
        self._scheduled_values: list[dict[str, Any]] = []
        """Empty if the job's code could replace them."""
        if self.built.has_stock_optimizers and not self.runs_job_code:
            self._scheduled_values = self.built.scheduled_values()
            functions.refuse_what_is_outside()
            for group in self.groups() if self.stored_names else ():  # They are saved, and no code reads names there.
                group.update({key: renamed(value, self.stored_names) for key, value in group.items()})
            self._frozen, self._surroundings = Frozen(functions), Surroundings(functions)
        else:
            self._seal_graph()

    def _places(self) -> dict[str, list[int]]:
        """For each own parameter, the number of its group and its position there. A record goes by both."""
        names = {parameter: name for name, parameter in self.own.items()}
        return {
            names[parameter]: [number, position]
            for number, group in enumerate(self.groups())
            for position, parameter in enumerate(group["params"])
            if parameter in names
        }

    def _seal_graph(self) -> None:
        job, built, hooks = self._job, self.built, {"the hooks of all optimizers": global_step_hooks()}
        roots = {**self._weights, **self._stand_ins, **hooks}
        roots |= {"optimizer" + "#" * place: one for place, one in enumerate(built.optimizers)}
        roots |= {SCHEDULER + "#" * place: one for place, one in enumerate(built.schedulers)}
        self.reach = reach = Reach(roots)
        reach.refuse_what_is_outside()
        if self._stand_ins and ("compile" in reach.names or any(map(is_compiled, reach.things.values()))):
            raise Unsealed(f"it uses compiled code, which cannot be watched for reads of other layers. {PER_LAYER}")
        if self._stand_ins and id(isinstance) in reach.things and any(map(_is_legacy_type, reach.things.values())):
            raise Unsealed(
                "it may test for a type such as `torch.FloatTensor`, which no stand-in for another layer's tensor "
                f"has. Use `dtype` and `torch.tensor` instead. {PER_LAYER}"
            )
        functions = (thing.__name__ for thing in reach.things.values() if inspect.isfunction(thing))
        self._groups_by_device = GROUPING in {*reach.names, *functions}
        outside = Reach(
            {"job": (optimizer_function(job), job.lr_scheduler, self._marks), **hooks}, with_constructors=True
        )
        self._skipping = audited.may_skip_stand_ins(built.all_optimizers(), reach, outside)
        own_roots = [root for label, root in roots.items() if label not in hooks]
        made = reach.held_by(own_roots, outside.things | outside.only_read)
        self.graph = graph = Graph(reach, made, self._weights, f"{EXTRA}{self.name}.")
        self._frozen = Frozen(reach, [thing for key, thing in reach.things.items() if key not in graph.saved])
        self._surroundings = Surroundings(reach)

    def _refuse_foreign_values(self) -> None:
        """The guard is off in a pass, and in an update by audited classes. So those must find no stand-in."""
        seen: list[object] = [(*gradient_hooks(p), *vars(p).values()) for p in self.own.values()]
        if not self.runs_job_code or (self.is_whole and not self.is_guarded):
            seen += [*self.groups(), *(optimizer.state for optimizer in self.optimizers)]
            seen += [
                value for one in self.built.all_schedulers() for value in vars(one).values() if type(value) is list
            ]
        found = Reach({"": tuple(seen)}).things.values()
        if any(type(thing) is Tensor and thing.is_meta for thing in found):
            raise Unsealed(f"it gives this layer a setting or a hook with values of other layers. {READS} {PER_LAYER}")

    # An update.

    @contextmanager
    def _guard(self, allows_draws: bool = False) -> Iterator[None]:
        with ExitStack() as stack:
            if self._call_notes:
                stack.enter_context(self._call_notes)
            if self._stand_ins:
                asks = self.reach.computes_names or not self.reach.names.isdisjoint(QUESTIONS)
                stack.enter_context(guarded(allows_draws, disguises=asks))
                if self._groups_by_device:
                    stack.enter_context(grouping_meta_with(next(iter(self.own.values())).device))
            yield

    def _step_optimizers(self) -> None:
        with self._guard(), audited.skipping_stand_ins(self._skipping) if self._stand_ins else nullcontext():
            for optimizer in self.optimizers:
                optimizer.step()

    def _set_rate(self, rate: float) -> None:
        for optimizer in self.optimizers:
            for group in optimizer.param_groups:
                if libraries.package_of(optimizer).startswith("torchao"):  # It compiles its step, and needs a tensor.
                    group["lr"].fill_(rate)
                else:
                    group["lr"] = rate

    def _clear_gradients(self, number: int) -> None:
        """PyTorch's `zero_grad` only drops the gradients, as the step does. The job's own may do more."""
        own_ways = [one.zero_grad for one in self.optimizers if not libraries.is_trusted(_function_of(one.zero_grad))]
        if own_ways:
            call = f"the update of {self._described}"
            with self._calls(call, f"at step {number}", "zero_grad", number, self.name), self._guard():
                for zero_grad in own_ways:
                    zero_grad()
            for name, parameter in self.own.items():
                if parameter.grad is not None and parameter.grad.to_dense().any():
                    raise Unsealed(
                        f"its zero_grad keeps the gradient of {self._own_names[name]}, and each step starts with none. "
                        "To accumulate, raise `global_batch`. Freeze a parameter that it does not train in the layer's "
                        "builder."
                    )
        for parameter in self._stand_ins.values():
            parameter.grad = None

    def _check_rate(self, rate: float | None) -> None:
        """The plain loop would make the same mistake, but nobody means it."""
        reached = {id(group) for optimizer in self.optimizers for group in optimizer.param_groups}
        for group in (group for group in self.groups() if rate is not None and id(group) not in reached):
            now = group.get("lr")
            is_stale = isinstance(now, float) and now == self._first_rates.get(id(group))
            names = [self._own_names[key] for key, one in self.own.items() if any(one is p for p in group["params"])]
            if is_stale and names and not math.isclose(now, rate, rel_tol=1e-6):  # type: ignore[arg-type]
                raise Unsealed(
                    f"learning_rate sets the rates in its `param_groups`, but it leaves {names[0]} to an optimizer "
                    "with other groups, whose rate would never change. Let `optimizer` return a list of them."
                )

    def _rehearse(self, rate: float | None, notes: CallNotes) -> Iterator[None]:
        """Makes the whole model's updates from the first on, with copies of this layer state's parameters."""
        own = {}
        for name, parameter in self.own.items():
            own[name] = nn.Parameter.__new__(type(parameter), parameter.detach().clone())
            vars(own[name]).update(self.marks_of(parameter))
        make = partial(SealedUpdate, position=self._positions.get)
        whole = make(self._job, self._calls, self.name, own, own, lambda key: self._own_names.get(key, key))
        whole._call_notes = notes
        lazy = [one for one in whole.built.all_optimizers() if isinstance(one, SparseAdam)]
        sparse = {parameter for one in lazy for group in one.param_groups for parameter in group["params"]}
        for number in count(1):
            for parameter in own.values():
                ones = torch.ones_like(parameter)
                parameter.grad = ones.to_sparse(1) if parameter in sparse else ones
            whole.step(number, rate, without_gradient=())
            yield

    def _hook_numbers(self) -> list[set[int]]:
        return [hook_numbers(parameter) for parameter in self.own.values()] if self.runs_job_code else []


def _rates_of(group: Mapping[str, Any]) -> dict[str, Any]:
    rates = {key: group[key] for key in SCHEDULED if key in group}
    return {key: one.detach().clone() if isinstance(one, Tensor) else copy.copy(one) for key, one in rates.items()}


def _is_scheduler_s(label: str) -> bool:
    return label.startswith((SCHEDULER, f"memory of {SCHEDULER}"))


def _gradient_like(parameter: Tensor) -> Tensor:
    return torch.empty_strided(parameter.shape, parameter.stride(), dtype=parameter.dtype, device="meta")


def _is_legacy_type(thing: object) -> bool:
    return type(thing) is type(torch.FloatTensor)


def _function_of(method: object) -> object:
    return getattr(method, "__func__", method)
