"""Describes a layer's optimizers, schedulers and parameters as plain data. Stored fingerprints have these texts."""

from collections.abc import Sequence
from itertools import islice

from torch import Tensor

from unbroken.numerics.layer_state import LayerState
from unbroken.numerics.marks import class_name, describe_attributes
from unbroken.numerics.model import Model
from unbroken.numerics.optimizer_plan import ParameterSpec
from unbroken.numerics.planned_optimizer import plain_names
from unbroken.numerics.update.building import Built
from unbroken.numerics.update.contents import attributes_of

_MOST_NUMBERS = 32


def describe_optimizer(states: Sequence[LayerState]) -> str:
    """The class and the hyperparameters of each parameter group."""
    return "; ".join(
        f"{type(optimizer).__name__}({', '.join(f'{k}={v}' for k, v in group.items() if _is_plain(v))})"
        for state in states
        for optimizer in (state.update.optimizers if state.update else ())
        for group in optimizer.param_groups
        if not all(parameter.is_meta for parameter in group["params"])
    )


def describe_schedulers(states: Sequence[LayerState]) -> str:
    """The class of each, and its attributes as it was built."""
    return "; ".join(
        f"{type(scheduler).__name__}({', '.join(f'{k}={v}' for k, v in built.items() if not k.startswith('_'))})"
        for update in (state.update for state in states if state.update)
        for scheduler, built in zip(update.built.all_schedulers(), update.stock_state.as_built, strict=True)
    )


def own_numbers(states: Sequence[LayerState]) -> dict[str, str]:
    """The numbers that the job's optimizer code reads from attributes and closures. They may act only later."""
    found = {}
    for update in (state.update for state in states if state.update):
        for key, thing in update.graph.saved.items() if update.graph else ():
            label = update.reach.labels[key]
            for name, value in attributes_of(thing).items():
                is_read = label.startswith("optimizer") and name in update.reach.names
                if is_read and isinstance(value, int | float) and value not in update.reach.things:  # Not an `id`.
                    found[f"{label}.{name}".replace(".cell_contents", "")] = str(value)
    return dict(islice(found.items(), _MOST_NUMBERS))


def parameter_specs(model: Model, index: int) -> list[ParameterSpec]:
    """A layer's trainable parameters, tied ones included, in the order of `named_parameters`. Call it when built."""
    held = {t.parameter: (state, t) for state in model.layer_states.values() for t in state.trainables}
    states = model.layer_states.values()
    settings = {state.name: settings_by_parameter(state.update.built) for state in states if state.update}
    names, specs = plain_names(model.job), []
    for parameter in (parameter for parameter in model.layers[index].parameters() if parameter in held):
        state, trainable = held[parameter]
        spec = ParameterSpec(
            name=names.get(trainable.name, trainable.name),
            own_name=model.own_name(trainable.name),
            layer_state=state.name,
            shape=tuple(parameter.shape),
            dtype=str(parameter.dtype).removeprefix("torch."),
            kind=class_name(parameter),
            attributes=describe_attributes(state.update.marks_of(parameter) if state.update else vars(parameter)),
            settings=settings.get(state.name, {}).get(parameter, ""),
            position=model.position(trainable.name),
        )
        specs.append(spec)
    return specs


def settled_names(specs: Sequence[ParameterSpec]) -> dict[str, str]:
    """`OptimizerPlan.own_names`, from the `parameter_specs` of all layers in their order.

    A layer does not know the name of a weight that the job itself has tied to an earlier layer's. Nor does it know that
    the job has an earlier copy of it, as when a block is repeated. The later copy's names then begin with its index.
    """
    settled: dict[str, str] = {}
    taken: set[str] = set()
    for spec in specs:
        if spec.name not in settled:
            is_copy = spec.own_name in taken
            settled[spec.name] = f"{spec.name.partition('.')[0]}.{spec.own_name}" if is_copy else spec.own_name
            taken.add(spec.own_name)
    return {spec.name: settled[spec.name] for spec in specs if spec.own_name != settled[spec.name]}


def settings_by_parameter(built: Built) -> dict[Tensor, str]:
    """The class of each optimizer that has the parameter, the numbers in its group there, and what was done to it."""
    found: dict[Tensor, str] = {}
    for optimizer in built.all_optimizers():
        is_read = built.schedulers or not built.has_stock_optimizers  # If not, any other key is only a label.
        for group in optimizer.param_groups:
            keys = [key for key in group if key in getattr(optimizer, "defaults", ()) or is_read]
            values = {key: tuple(group[key]) if key == "betas" else group[key] for key in sorted(keys, key=str)}
            numbers = [f"{key}={value}" for key, value in values.items() if _is_plain(value) and type(value) is not str]
            for parameter in group["params"]:
                found[parameter] = f"{found.get(parameter, '')}{type(optimizer).__name__}({', '.join(numbers)}) "
    return {
        parameter: f"{text}{parameter.requires_grad} {parameter in built.hooked} {parameter in built.rewritten}"
        for parameter, text in found.items()
    }


def _is_plain(value: object) -> bool:
    return all(map(_is_plain, value)) if isinstance(value, tuple) else isinstance(value, int | float | str)
