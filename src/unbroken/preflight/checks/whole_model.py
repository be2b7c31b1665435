"""Finds out whether each layer's optimizer can be made from that layer's parameters alone.

It can if its classes are audited, and `optimizer` and `lr_scheduler` do just the same to a layer by itself as within
the whole model. Otherwise every layer gets the whole model's optimizer, which is always right: see numerics/update/.
"""

from collections.abc import Iterator, Sequence
from contextlib import suppress
from typing import Any

import msgspec
import torch
from torch import Tensor

from unbroken.errors import JobFailed, Refused
from unbroken.numerics.marks import marked
from unbroken.numerics.model import Model
from unbroken.numerics.names import describe_state
from unbroken.numerics.optimizer_plan import OptimizerPlan, ParameterSpec
from unbroken.numerics.own_names import in_model_order
from unbroken.numerics.planned_optimizer import plain_names, stand_in, with_plan
from unbroken.numerics.update import audited
from unbroken.numerics.update.building import NO_PARAMETERS, Built, build, naming
from unbroken.numerics.update.frozen import outline
from unbroken.numerics.update.guard import PER_LAYER
from unbroken.numerics.update.reach import Reach
from unbroken.numerics.update.sealed import SealedUpdate
from unbroken.preflight.checks.lr_schedules import rate_at
from unbroken.preflight.checks.optimizer_settings import settings_by_parameter
from unbroken.torch_private import gradient_hooks

Specs = Sequence[ParameterSpec]


class OnStandIns:
    """What the job's `optimizer` and `lr_scheduler` make of stand-ins for some parameters."""

    def __init__(self, model: Model, specs: Specs) -> None:
        self.parameters = {spec.name: stand_in(spec) for spec in specs}
        named, first = [(spec.own_name, self.parameters[spec.name]) for spec in specs], specs[0].layer_state
        with naming("The whole model's optimizer"):
            self.built: Built = build(model.job, model.calls, first, named, describe_state(first))
        texts = settings_by_parameter(self.built)
        self.settings = {name: texts.get(parameter, "") for name, parameter in self.parameters.items()}
        self._outlines: dict[int, object] = {}

    def runs_job_code(self) -> bool:
        schedulers = self.built.all_schedulers()
        return not audited.is_audited(self.built.all_optimizers(), schedulers, Reach(audited.functions_of(schedulers)))

    def effects(self, name: str, is_complete: bool) -> list[object]:
        """What the job did to a parameter. With `is_complete`, also all else that its audited update depends on."""
        parameter = self.parameters[name]
        found = [parameter.requires_grad, *map(outline, gradient_hooks(parameter))]
        return (
            [*found, outline(vars(parameter), all_attributes=True), *self._groups_of(parameter)]
            if is_complete
            else found
        )

    def _groups_of(self, parameter: Tensor) -> Iterator[object]:
        for optimizer in self.built.optimizers:
            for place, group in enumerate(optimizer.param_groups):
                if any(member is parameter for member in group["params"]):
                    if id(group) not in self._outlines:
                        self._outlines[id(group)] = outline(self._group(optimizer, place))
                    yield self._outlines[id(group)], outline(optimizer.state.get(parameter))

    def _group(self, optimizer: torch.optim.Optimizer, place: int) -> list[Any]:
        """One group's settings, and its share of each scheduler."""
        group = optimizer.param_groups[place]
        found: list[Any] = [type(optimizer), {key: group.get(key) for key in optimizer.defaults}]
        for scheduler in (one for one in self.built.all_schedulers() if one.optimizer is optimizer):
            lists = audited.lists_by_group(scheduler, len(optimizer.param_groups))
            attributes = {key: lists[key][place] if key in lists else value for key, value in vars(scheduler).items()}
            found += [type(scheduler), attributes | {"optimizer": None, "_schedulers": None}]
        return found


def plan_optimizers(model: Model, specs: Specs, runs_job_code: bool) -> OptimizerPlan:
    """Takes an empty model. `runs_job_code` is whether any layer's update did so when it was made from that alone."""
    if model.job.per_layer or not specs or (len(by_layer(specs)) == 1 and any(spec.settings for spec in specs)):
        return OptimizerPlan()
    specs = in_model_order(specs, lambda spec: spec.position)
    try:
        whole = OnStandIns(model, specs)
    except JobFailed as error:
        raise Refused(
            f"{error}\nIt was called for the whole model, with stand-ins that have no values. {PER_LAYER}"
        ) from None
    runs_job_code = runs_job_code or whole.runs_job_code()
    is_alike = _is_alike(model, specs, whole, is_complete=not runs_job_code)
    if is_alike and not runs_job_code:
        return OptimizerPlan()
    if any(spec.settings != whole.settings[spec.name] for spec in specs) and _chooses_by_layer(model, specs, whole):
        raise Refused(
            "`optimizer` chooses its settings by the first name in its list, but it is called for the whole model. "
            "Choose by each parameter's name, or set `per_layer=True` in the Job, which calls it for each layer."
        )
    plan = OptimizerPlan(tuple(specs), is_alike)
    _try_an_update(model, plan)
    return plan


def by_layer(specs: Specs) -> dict[str, list[ParameterSpec]]:
    layers: dict[str, list[ParameterSpec]] = {}
    for spec in specs:
        layers.setdefault(spec.layer_state, []).append(spec)
    return layers


def _is_alike(model: Model, specs: Specs, whole: OnStandIns, is_complete: bool) -> bool:
    if whole.built.rewritten or (is_complete and whole.built.has_used_stand_ins):
        return False
    if any(spec.settings != whole.settings[spec.name] for spec in specs):
        return False
    for own in by_layer(specs).values():
        try:
            alone = OnStandIns(model, own)
        except (JobFailed, Refused) as error:
            if NO_PARAMETERS not in str(error) or any(spec.settings for spec in own):
                return False
            if any(
                whole.effects(spec.name, True) != [True, outline(vars(stand_in(spec)), all_attributes=True)]
                for spec in own
            ):
                return False
            continue  # No optimizer has any of its parameters.
        if alone.built.rewritten or (is_complete and alone.built.has_used_stand_ins):
            return False
        if any(alone.effects(spec.name, is_complete) != whole.effects(spec.name, is_complete) for spec in own):
            return False
    return True


def _chooses_by_layer(model: Model, specs: Specs, whole: OnStandIns) -> bool:
    """Whether the whole model gets the settings of whichever layer comes first, so that another layer's are lost.

    Nobody means that, unless they come from the size of the first parameter, as from the embedding's width.
    """
    if {spec.settings for spec in specs} <= {*whole.settings.values(), ""}:
        return False
    for name, own in by_layer(specs).items():
        with suppress(JobFailed):  # Its optimizer may refuse other layers' parameters, as Muon does.
            first = OnStandIns(model, [*own, *(spec for spec in specs if spec.layer_state != name)])
            if any(first.settings[spec.name] != spec.settings for spec in own):
                return False
    doubled = msgspec.structs.replace(specs[0], shape=tuple(2 * size for size in specs[0].shape))
    with suppress(JobFailed):
        return OnStandIns(model, [doubled, *specs[1:]]).settings == whole.settings
    return True


def _try_an_update(model: Model, plan: OptimizerPlan) -> None:
    """Makes the first update of the smallest layer state, so that most refusals come before step 1."""
    name, specs = min(by_layer(plan.whole_model).items(), key=lambda item: sum(map(_size, item[1])))
    job, keys = with_plan(model.job, plan), {plain: tie for tie, plain in plain_names(model.job).items()}
    own_names = {keys.get(spec.name, spec.name): spec.own_name for spec in specs}

    def new_update() -> SealedUpdate:
        values = {spec.name: torch.randn(spec.shape).to(getattr(torch, spec.dtype)) for spec in specs}
        own = {keys.get(spec.name, spec.name): marked(spec, values[spec.name]) for spec in specs}
        return SealedUpdate(job, model.calls, name, own, own, lambda key: own_names.get(key, key))

    with suppress(JobFailed):  # The values are false, and a real error comes again in step 1.
        update = new_update()
        new_update()  # As for the next layer of a worker, which must change nothing that the first can reach.
        for parameter in update.own.values():
            parameter.grad = torch.ones_like(parameter)
        update.step(1, rate_at(model, 0), ())
        update.record({})


def _size(spec: ParameterSpec) -> int:
    return torch.Size(spec.shape).numel()
