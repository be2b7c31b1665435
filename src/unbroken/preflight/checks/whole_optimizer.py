"""Compares the optimizers of the layer states with the one optimizer that the plain loop has for the whole model.

First their settings, on stand-ins with no memory, and if those do not show everything, on real parameters. If the
settings differ, each layer state is to get its part of the whole model's optimizer: see numerics/planned_optimizer.py.
Then their updates, on miniatures. If those differ, the job is refused. A job is not compared if its `optimizer` goes
by the first name in its list, or fails on the whole model.
"""

import math
import random
import sys
import time
from collections.abc import Callable, Container, Mapping, Sequence
from contextlib import suppress
from itertools import product
from typing import Any, NamedTuple

import msgspec
import numpy
import torch
from torch import Tensor, nn

from unbroken.errors import JobFailed, Refused
from unbroken.numerics.layer_state import LayerState, Trainable
from unbroken.numerics.marks import class_name, describe_attributes, marked
from unbroken.numerics.miniatures import MINIATURE_SIZE, with_new_optimizer
from unbroken.numerics.model import Model, describe_state, plain_names
from unbroken.numerics.optimizer_plan import OptimizerPlan, ParameterSpec
from unbroken.numerics.optimizer_state import optimizers_within
from unbroken.numerics.planned_optimizer import plan_of, stand_in, with_plan
from unbroken.preflight.checks import optimizers as trials
from unbroken.preflight.checks.real_parameters import (
    EFFECTS,
    NORM,
    TRAINED,
    Historian,
    RealParameters,
    WriteWatcher,
    effects,
    norm_spread,
)
from unbroken.preflight.checks.whole_scheduler import scheduled_difference

Specs = Sequence[ParameterSpec]
_Settings = dict[str, dict[str, str]]
"""By parameter: its optimizer's class, its group's hyperparameters and the numbers that its state starts with."""
_Make = Callable[[ParameterSpec], nn.Parameter]

_CLASS, _NO_OPTIMIZER = "the optimizer", "none"
_TRIALS = ((1.0, trials.LONG_TRIAL_STEPS), (trials.HUGE / 10, 5), (1e-6, 5))
"""The size of the gradients, and the number of updates. Each gradient is up to ten times larger or smaller."""
_NOISE, _NOISE_FACTOR, _LEAST_DIFFERENCE = 1e-4, 10, 0.02
"""Updating tensors together may round differently. So a difference counts only if it is `_NOISE_FACTOR` times that
which changing the gradients by the share `_NOISE` makes, and more than `_LEAST_DIFFERENCE` of the distance moved."""
_IDLE_STEPS, _MOST_SETS = 3, 4
_ABOUT, _DRAWS = "about", 16
_NOT_COMPARED = (
    "Warning: `optimizer` could not be compared with one for the whole model, which is too large for one process. "
    "It is called for each layer by itself, so it must treat a parameter alike whichever others it gets."
)


class _Comparison(NamedTuple):
    whole: _Settings | None = None
    """None if the job has no optimizer for the whole model."""
    difference: str | None = None
    is_by_layer: bool = False
    has_written: bool = False
    writes_differ: bool = False
    """Whether `optimizer` made other calls on the whole model's stand-ins than on the layers'."""


def parameter_specs(model: Model, index: int) -> list[ParameterSpec]:
    """A layer's trainable parameters, tied ones included, in the order of `named_parameters`."""
    held = {t.parameter: (state, t) for state in model.layer_states.values() for t in state.trainables}
    names, specs = plain_names(model.job), []
    for parameter in (parameter for parameter in model.layers[index].parameters() if parameter in held):
        state, trainable = held[parameter]
        spec = ParameterSpec(
            name=names.get(trainable.name, trainable.name),
            layer_state=state.name,
            shape=tuple(parameter.shape),
            dtype=str(parameter.dtype).removeprefix("torch."),
            kind=class_name(parameter),
            attributes=describe_attributes(parameter),
            may_be_sparse=trainable.rows > 0,
            has_optimizer=state.optimizer is not None,
            settings=_initial_settings(state, parameter),
        )
        specs.append(spec)
    return specs


def check_whole_optimizer(model: Model, by_layer: Sequence[Specs]) -> tuple[ParameterSpec, ...]:
    """Takes an empty model. Returns `OptimizerPlan.whole_model`, or refuses the job."""
    specs = tuple({spec.name: spec for own in by_layer for spec in own}.values())
    model = _planned(model, ())
    found, is_conclusive = _on_stand_ins(model, specs)
    takes_stand_ins = found.whole is not None
    if not is_conclusive:
        found = _on_real_parameters(model, specs, found)
    if found.whole is None or found.is_by_layer:
        _check_none_is_forgotten(specs, found.whole)
        return ()
    make = stand_in if takes_stand_ins else RealParameters(model, specs)
    difference = found.difference or _scheduled_difference(model, specs, make, ())
    if difference and not takes_stand_ins:
        raise _cannot_be_planned(difference)
    if difference and (left := _scheduled_difference(model, specs, make, specs)):
        raise Refused(
            f"Each layer has an optimizer and a scheduler of its own, and {left}. It goes by the number or the size "
            "of the parameters, or by position in too many groups for each layer to keep them all. Give it the model's "
            "size as a number, and choose each group's schedule by a key that you put in the group."
        )
    for sparse in (False, True) if any(spec.may_be_sparse for spec in specs) else (False,):
        with suppress(JobFailed):  # As in `kinds_of_gradient`.
            _compare_updates(model, specs, bool(difference), sparse)
    return specs if difference else ()


def _on_stand_ins(model: Model, specs: Specs) -> tuple[_Comparison, bool]:
    """Also says whether that is enough: `optimizer` only read the stand-ins, and treated them as the real ones."""
    try:
        with WriteWatcher() as in_parts:
            parts = _parts(model, specs, stand_in)
        with WriteWatcher() as in_whole:
            whole = _whole_settings(model, specs, stand_in)
    except JobFailed:
        return _Comparison(), False
    initial = {t.name: _initial_settings(state, t.parameter) for state in parts for t in state.trainables}
    has_written = bool(in_parts.writes or in_whole.writes)
    is_conclusive = not has_written and all(initial[spec.name] == spec.settings for spec in specs)
    own = _settings(model, parts)
    if whole is None:
        return _Comparison(), is_conclusive
    if _is_by_layer(model, specs, stand_in, own, whole):
        return _Comparison(whole, is_by_layer=True), True
    difference = _first_difference(own, whole)
    if has_written and not difference:  # Only stand-ins have the real sizes of a large model.
        own, every = _settings(model, parts, with_effects=True), _whole_settings(model, specs, stand_in, True) or whole
        difference = None if _is_by_layer(model, specs, stand_in, own, every) else _first_difference(own, every)
    return _Comparison(whole, difference, False, has_written, in_parts.writes != in_whole.writes), is_conclusive


def _on_real_parameters(model: Model, specs: Specs, on_stand_ins: _Comparison) -> _Comparison:
    real = RealParameters(model, specs)
    try:
        own = _settings(model, _parts(model, specs, real), with_effects=True)
        whole = _whole_settings(model, specs, real, with_effects=True)
        if whole and _first_difference(own, whole) and not _first_difference(own, _without(EFFECTS, whole)):
            whole = _with_more_seeds(model, specs, real, whole)
    except JobFailed:
        whole = None
    if whole is None:
        if real.are_cut:  # If not, the plain loop would fail too.
            print(_NOT_COMPARED, file=sys.stderr, flush=True)
        return on_stand_ins
    views = (_without(EFFECTS, own), _without(EFFECTS, whole)), (own, whole)
    if not on_stand_ins.difference and any(_is_by_layer(model, specs, real, *view) for view in views):
        return _Comparison(whole, is_by_layer=True)
    difference = on_stand_ins.difference or _first_difference(own, whole)
    is_random = any(settings.get(NORM, "").startswith(_ABOUT) for settings in whole.values())
    if is_random and not difference and not real.are_cut:  # Each draw builds every layer.
        difference = _in_the_mean(model, specs, real)
    is_open = real.are_cut and on_stand_ins.has_written and not difference  # It may write only to large parameters.
    if is_open and (difference := _at_real_sizes(model, specs, on_stand_ins.writes_differ)):
        return _Comparison(whole, difference)
    if difference and not _plan_gives(whole, model, real):
        raise _cannot_be_planned(difference)
    return _Comparison(whole, difference)


def _in_the_mean(model: Model, specs: Specs, real: RealParameters) -> str | None:
    """A random mask can hide a factor in one draw. Compares mean norms, if the stand-ins' histories give a reason."""

    def norms(of: Specs) -> dict[str, list[float]]:
        draws = [_settings(model, [_state(model, str(seed), of, real)], with_effects=True) for seed in range(_DRAWS)]
        return {spec.name: [float(draw[spec.name][NORM]) for draw in draws] for spec in of}

    suspects, is_by_layer = _with_other_histories(model, specs)
    if is_by_layer or not suspects:
        return None
    with suppress(JobFailed):
        in_whole = norms(specs)
        for state in dict.fromkeys(suspects):
            for name, alone in norms([spec for spec in specs if spec.layer_state == state]).items():
                own, whole = numpy.mean(alone), numpy.mean(in_whole[name])
                error = math.sqrt((numpy.var(alone) + numpy.var(in_whole[name])) / (_DRAWS - 1))
                if abs(own - whole) > max(_NOISE_FACTOR * error, _LEAST_DIFFERENCE * whole):
                    return _first_difference({name: {NORM: f"{own:.3g}"}}, {name: {NORM: f"{whole:.3g}"}})
    return None


def _at_real_sizes(model: Model, specs: Specs, writes_differ: bool) -> str | None:
    """Compares layer states, one at a time, with themselves among stand-ins for the others. Warns if in doubt."""
    suspects, is_by_layer = _with_other_histories(model, specs)
    names = list(dict.fromkeys(spec.layer_state for spec in specs)) if writes_differ else []
    samples = [names[place] for place in (len(names) // 2, 0, -1) if names]
    for name in dict.fromkeys([*samples, *suspects]):
        own = [spec for spec in specs if spec.layer_state == name]
        real = RealParameters(model, own, cut_to=sys.maxsize)
        with suppress(JobFailed):
            alone = _settings(model, [_state(model, "0", own, real)], with_effects=True)  # With the same seed.
            # If it differs only when others come first, `optimizer` may choose by layer.
            orders = [specs, [*own, *(spec for spec in specs if spec.layer_state != name)]]
            orders = orders[:1] if name in suspects and not is_by_layer else orders
            among = [_whole_settings(_planned(model, order), own, real, with_effects=True) or {} for order in orders]
            if all(differences := [_first_difference(alone, settings) for settings in among]):
                return differences[0]
    if writes_differ:
        print(_NOT_COMPARED, file=sys.stderr, flush=True)
    return None


def _with_other_histories(model: Model, specs: Specs) -> tuple[list[str], bool]:
    """The layer states whose stand-ins get their values by other calls when alone, and whether that goes by layer."""
    with suppress(JobFailed), Historian():
        own = _settings(model, _parts(model, specs, stand_in), with_effects=True)
        if whole := _whole_settings(model, specs, stand_in, with_effects=True):
            suspects = [spec.layer_state for spec in specs if _first_difference(own, {spec.name: whole[spec.name]})]
            return suspects, bool(suspects) and _is_by_layer(model, specs, stand_in, own, whole)
    return [], False


def _plan_gives(whole: _Settings, model: Model, real: RealParameters) -> bool:
    """Whether each layer state has these settings if `optimizer` gets it among stand-ins for the others."""
    with suppress(JobFailed):
        planned = _settings(model, _parts(_planned(model, real.specs), real.specs, real), with_effects=True)
        return _first_difference(planned, whole) is None
    return False


# Settings.


def _planned(model: Model, whole_model: Specs) -> Model:
    return Model(with_plan(model.job, OptimizerPlan(tuple(whole_model))), model.calls, model.device)


def _miniature(spec: ParameterSpec) -> nn.Parameter:
    values = _random(spec.name, [min(size, MINIATURE_SIZE) for size in spec.shape]) / 8
    parameter = marked(spec, values.to(getattr(torch, spec.dtype)))
    for key, value in vars(parameter).items():
        if isinstance(value, Tensor) and value.is_meta:  # Such as a mask.
            vars(parameter)[key] = torch.ones([min(size, MINIATURE_SIZE) for size in value.shape], dtype=value.dtype)
    return parameter


def _random(key: str, shape: Sequence[int]) -> Tensor:
    seeded = random.Random(key)
    return torch.tensor([seeded.gauss() for _ in range(math.prod(shape))]).reshape(tuple(shape))


def _state(model: Model, name: str, specs: Specs, make: _Make) -> LayerState:
    trainables = [Trainable(spec.name, make(spec), rows=int(spec.may_be_sparse)) for spec in specs]
    return with_new_optimizer(model, name, trainables)


def _parts(model: Model, specs: Specs, make: _Make) -> list[LayerState]:
    names = dict.fromkeys(spec.layer_state for spec in specs)
    return [_state(model, name, [spec for spec in specs if spec.layer_state == name], make) for name in names]


def _whole_settings(model: Model, specs: Specs, make: _Make, with_effects: bool = False) -> _Settings | None:
    """Leaves out settings that are random. None if the job has no optimizer for the whole model."""
    try:
        states = [_state(model, seed, specs, make) for seed in "01" if specs]
    except JobFailed:
        if make is stand_in:
            raise
        return None
    if not states or states[0].optimizer is None:
        return None
    first, second = (_settings(model, [state], with_effects) for state in states)
    varying = {key for name, own in first.items() for key in own if own[key] != second[name].get(key)}
    found = {name: {key: value for key, value in own.items() if key not in varying} for name, own in first.items()}
    sized = [t for t in states[0].trainables if NORM in varying and t.parameter.numel() >= 64]
    norms = {t.name: (float(first[t.name][NORM]), float(second[t.name][NORM])) for t in sized}
    gaps: dict[torch.Size, list[float]] = {}
    for trainable in sized:  # Random values have a size all the same.
        one, other = norms[trainable.name]
        gaps.setdefault(trainable.parameter.shape, []).append(abs(one - other) / (max(one, other) or 1))
    for trainable in sized:
        (one, other), alike = norms[trainable.name], gaps[trainable.parameter.shape]
        spread = max(norm_spread(state.parameters[trainable.name]) for state in states)
        share = max(5 / math.sqrt(trainable.parameter.numel()), 8 * spread)
        gap = max(abs(one - other), one * math.hypot(*alike) / math.sqrt(len(alike)))
        found[trainable.name][NORM] = f"{_ABOUT} {one} +- {share * one + 3 * gap:.2g}"
    return found


def _with_more_seeds(model: Model, specs: Specs, make: _Make, whole: _Settings) -> _Settings:
    """Two seeds may agree by chance, as when both zero a parameter. Allows for the effects that others have on it."""
    draws = [_settings(model, [_state(model, str(seed), specs, make)], with_effects=True) for seed in range(_DRAWS)]
    found: _Settings = {}
    for name, own in whole.items():
        varying = {key for key in EFFECTS if len({draw[name].get(key) for draw in draws}) > 1}
        found[name] = {key: value for key, value in own.items() if key not in varying}
        if NORM in varying and NORM in own:
            middle, _, margin = own[NORM].removeprefix(f"{_ABOUT} ").partition(" +- ")
            gaps = [2 * abs(float(draw[name][NORM]) - float(middle)) for draw in draws]
            found[name][NORM] = f"{_ABOUT} {middle} +- {max([float(margin or 0), *gaps]):.2g}"
    return found


def _without(keys: Container[str], settings: _Settings) -> _Settings:
    return {name: {key: value for key, value in own.items() if key not in keys} for name, own in settings.items()}


def _initial_settings(state: LayerState, parameter: nn.Parameter) -> str:
    groups = [group for group in state.initial_groups if any(member is parameter for member in group["params"])]
    return repr([type(state.optimizer).__name__, *(_hyperparameters(group, (), True) for group in groups)])


def _settings(model: Model, states: Sequence[LayerState], with_effects: bool = False) -> _Settings:
    found: _Settings = {}
    for state in states:
        names = {trainable.parameter: trainable.name for trainable in state.trainables}
        found |= {name: {_CLASS: _NO_OPTIMIZER} if state.optimizer else {} for name in names.values()}
        reads_any_key = state.has_own_optimizer or model.job.lr_scheduler is not None
        for optimizer in optimizers_within(state.optimizer):  # One that is held comes later, and makes the update.
            for group in optimizer.param_groups:
                shared = _hyperparameters(group, getattr(optimizer, "defaults", {}), reads_any_key)
                for parameter in (parameter for parameter in group["params"] if parameter in names):
                    begun = optimizer.state.get(parameter)
                    numbers = {k: v for k, v in begun.items() if trials.is_plain(v)} if isinstance(begun, dict) else {}
                    own = {str(key): repr(value) for key, value in (shared | numbers).items()}
                    found[names[parameter]] = {_CLASS: type(optimizer).__name__} | own
        for parameter, name in names.items() if with_effects else ():
            found[name] |= effects(model, parameter)
    return found


def _hyperparameters(group: Mapping[str, Any], known: Container[str], reads_any_key: bool) -> dict[str, Any]:
    """A key that the optimizer does not know is only a label, unless it has a number that the job's code may read."""
    values = {key: _plain(value, key in known) for key, value in group.items() if key != "params"}
    return {
        key: value
        for key, value in values.items()
        if trials.is_plain(value) and (key in known or (reads_any_key and not isinstance(value, str)))
    }


def _plain(value: Any, is_known: bool) -> Any:
    """A sequence under another key may have an item for each parameter, as `param_names` has."""
    if is_known and isinstance(value, numpy.ndarray):
        value = value.tolist()
    if is_known and isinstance(value, Sequence) and not isinstance(value, str):
        return tuple(_plain(item, is_known) for item in value)
    return value.item() if _is_number(value) else value


def _is_number(value: object) -> bool:
    return isinstance(value, numpy.generic) or (isinstance(value, Tensor) and value.numel() == 1 and not value.is_meta)


def _first_difference(own: _Settings, whole: _Settings) -> str | None:
    for name, settings in whole.items():
        for key, value in settings.items():
            if not _matches(alone := own[name].get(key, _NO_OPTIMIZER), value):
                return f"for {name}, {key} is {alone} if `optimizer` gets only its layer, and {value} if it gets all"
    return None


def _scheduled_difference(model: Model, specs: Specs, make: _Make, whole_model: Specs) -> str:
    if model.job.lr_scheduler is None:
        return ""
    cut = _planned(model, whole_model)
    return scheduled_difference(model, _state(model, "0", specs, make), _parts(cut, specs, make), cut)


def _matches(own: str, whole: str) -> bool:
    if whole.startswith(f"{_ABOUT} "):
        _, middle, _, margin = whole.split()
        return not abs(float(own) - float(middle)) > float(margin)
    return own == whole


def _is_by_layer(model: Model, specs: Specs, make: _Make, own: _Settings, whole: _Settings) -> bool:
    return _loses_a_setting(specs, _without([NORM], own), _without([NORM], whole)) and _chooses_by_layer(
        model, specs, make, own
    )


def _loses_a_setting(specs: Specs, own: _Settings, whole: _Settings) -> bool:
    """Whether `optimizer` gives the whole model one layer's settings, as it does if it tests which layer it got.

    Then the whole model's optimizer is right for that layer, and lacks a setting that another layer has. Nor does it
    tell apart two parameters of one kind that the layers' optimizers treat alike.
    """
    keys = {key for settings in whole.values() for key in settings}
    in_whole = {item for settings in whole.values() for item in settings.items()}
    lost = any(item[0] in keys and item not in in_whole for settings in own.values() for item in settings.items())
    wrong = {spec.layer_state for spec in specs if _first_difference(own, {spec.name: whole[spec.name]})}
    alike: dict[str, set[str]] = {}
    for spec in (spec for spec in specs if own[spec.name]):
        kind = repr((spec.name.partition(".")[2], len(spec.shape), own[spec.name]))
        alike.setdefault(kind, set()).add(repr(whole[spec.name]))
    return lost and any(spec.layer_state not in wrong for spec in specs) and all(len(s) == 1 for s in alike.values())


def _chooses_by_layer(model: Model, specs: Specs, make: _Make, own: _Settings) -> bool:
    """A test such as `any("lora" in name ...)` also loses a setting, but means something in the plain loop."""
    by_first = _goes_by_the_first(model, specs, make, own)
    by_first_name = by_first and not _follows_the_first_size(model, specs, make, TRAINED in own[specs[0].name])
    return by_first_name or any(_only_the_parts_update(model, specs, sparse) for sparse in (False, True))


def _goes_by_the_first(model: Model, specs: Specs, make: _Make, own: _Settings) -> bool:
    """Whether each layer state has its own settings in the whole model's optimizer, if only it comes first."""
    for name in dict.fromkeys(spec.layer_state for spec in specs):
        first = [spec for spec in specs if spec.layer_state == name]
        rest = [spec for spec in specs if spec.layer_state != name]
        with suppress(JobFailed):  # Its optimizer may refuse other layers' parameters, as Muon does.
            whole = _whole_settings(model, [*first, *rest], make, with_effects=TRAINED in own[first[0].name])
            if whole and _first_difference(own, {spec.name: whole[spec.name] for spec in first}):
                return False
    return True


def _follows_the_first_size(model: Model, specs: Specs, make: _Make, with_effects: bool) -> bool:
    """Whether other layers' settings come from the size of the first parameter, as from the embedding's width."""
    doubled = msgspec.structs.replace(specs[0], shape=tuple(2 * size for size in specs[0].shape))
    with suppress(JobFailed):
        if isinstance(make, RealParameters):
            usual, larger = (
                _whole_settings(model, specs, one, with_effects) for one in (make, make.with_first_doubled)
            )
        else:
            both = specs, [doubled, *specs[1:]]
            usual, larger = (_whole_settings(model, one, stand_in, with_effects) for one in both)
        usual, larger = _without([NORM], usual or {}), _without([NORM], larger or {})
        others = [spec.name for spec in specs if spec.layer_state != doubled.layer_state]
        return bool(usual and larger) and any(usual[name] != larger[name] for name in others)
    return False


def _only_the_parts_update(model: Model, specs: Specs, sparse: bool) -> bool:
    """Whether the plain loop would fail, as with SparseAdam for dense gradients, while the layers' optimizers work."""
    with suppress(JobFailed):
        _Trial(model, _parts(model, specs, _miniature)).update(0, 1.0, sparse)
        try:
            _Trial(model, [_state(model, "0", specs, _miniature)]).update(0, 1.0, sparse)
        except JobFailed:
            return True
    return False


def _check_none_is_forgotten(specs: Specs, whole: _Settings | None) -> None:
    """An empty list may be one share of a layer's parameters, so it does not show that the layer is frozen."""
    for spec in specs:
        if not spec.has_optimizer and (whole is None or whole[spec.name].get(_CLASS) != _NO_OPTIMIZER):
            raise Refused(
                f"{spec.name} would never be trained: for {describe_state(spec.layer_state)}, `optimizer` gives an "
                "empty list of parameters to an optimizer. Leave such an optimizer out. To keep a parameter as it "
                "is, set its requires_grad to False in the layer's builder."
            )


def _cannot_be_planned(difference: str) -> Refused:
    return Refused(
        f"Each layer has an optimizer of its own, and that differs from the plain loop's: {difference}. Make "
        "`optimizer` choose by each parameter's name, shape and attributes, and not by the values of other "
        "parameters or by a table of them. Set initial values in the layers' builders."
    )


# Updates.


class _Trial:
    """Optimizers over miniatures of all parameters, whose gradients depend only on their names and the step."""

    def __init__(self, model: Model, states: Sequence[LayerState], noise: float = 0.0) -> None:
        """With `noise`, the gradients differ by that share, and the updates draw other random numbers."""
        self._model, self._noise, self.states = model, noise, [trials.with_trial_rates(state) for state in states]
        self.weights = {t.name: t.parameter.detach() for state in states for t in state.trainables}
        self._start = {name: _wide(weight) for name, weight in self.weights.items()}
        self.moves = 0
        """How often an update has changed a parameter."""
        self.is_random = False
        self.failed: LayerState | None = None
        """The layer state whose update began and did not end."""

    def update(self, step: int, size: float, sparse: bool, idle: Container[str] = ()) -> None:
        """The `idle` parameters get no gradient."""
        for state in (state for state in self.states if state.optimizer is not None):
            self.failed = state
            before = {trainable.name: trainable.parameter.detach().clone() for trainable in state.trainables}
            seed = "check", step, f"{state.name} {self._noise}"
            with self._model.calls("", "", *seed):
                untouched = _draws()
            with self._model.calls(f"the update of {describe_state(state.name)}", "", *seed):
                for trainable in state.trainables:
                    values = _random(key := f"{trainable.name} {step}", trainable.parameter.shape)
                    values *= 1 + self._noise * values.mul(100).sin()
                    scale = size * 10 ** random.Random(key).uniform(-1, 1)
                    trials.set_gradient(trainable, values.to(trainable.parameter), scale, sparse)
                    trainable.parameter.grad = None if trainable.name in idle else trainable.parameter.grad
                state.optimizer.step()  # type: ignore[union-attr]
                self.is_random |= _draws() != untouched
            self.weights |= {trainable.name: trainable.parameter.detach() for trainable in state.trainables}
            self.moves += sum(not torch.equal(self.weights[name], old) for name, old in before.items())
        self.failed = None

    def distance(self, other: "_Trial") -> tuple[float, str]:
        """The largest difference in a parameter, as a share of how far it moved, and that parameter's name."""
        return max((share, name) for name, share in self.distances(other).items())

    def distances(self, other: "_Trial") -> dict[str, float]:
        shares = {}
        for name, start in self._start.items():
            ours, theirs = _wide(self.weights[name]), _wide(other.weights[name])
            moved = max((ours - start).norm().item(), (theirs - start).norm().item())
            share = (ours - theirs).norm().item() / moved if moved else 0.0
            shares[name] = share if math.isfinite(share) else 0.0
        return shares


def _wide(tensor: Tensor) -> Tensor:
    return tensor.to(torch.complex128, copy=True)


def _draws() -> tuple[float, ...]:
    return torch.rand(()).item(), random.random(), numpy.random.random()


def _needs_the_others(state: LayerState, error: JobFailed) -> Refused:
    return Refused(
        f"{trials.cannot_be_exact(state)}: its settings depend on the whole model, and its update fails once other "
        "layers' parameters are taken out of its groups. Keep what belongs to a parameter in `state`, and not in a "
        f"list by position, and allow for empty groups. The error was: {str(error).splitlines()[-1]}"
    )


def _small(specs: Specs) -> Specs:
    return [msgspec.structs.replace(spec, shape=tuple(_miniature(spec).shape)) for spec in specs]


def _maker(model: Model, specs: Specs) -> _Make:
    try:
        _state(model, "0", specs, _miniature)
    except JobFailed:  # `optimizer` may look its parameters up in a table.
        return RealParameters(model, specs, MINIATURE_SIZE)
    return _miniature


def joint_miniature(model: Model, specs: Specs) -> LayerState:
    """One optimizer for miniatures of these parameters, which may be of several layers."""
    cut = _planned(model, _small(plan_of(model.job).whole_model))
    if (state := _state(cut, "0", specs, _maker(cut, specs))).optimizer is None:
        raise JobFailed("The job has no optimizer for these parameters together.")
    return state


def hurt_by_idling(model: Model, specs: Specs, sparse: bool) -> dict[str, tuple[tuple[str, ...], ...]]:
    """Returns `OptimizerPlan.never_idle`. Tries each layer state without gradients, and each of its groups."""

    def distances(idle: Container[str]) -> dict[str, float]:
        expected, got = _Trial(whole, [_state(whole, "0", specs, make)]), _Trial(cut, _parts(cut, specs, make))
        for step, trial in product(range(_IDLE_STEPS + 2), (expected, got)):
            trial.update(step, 1.0, sparse, idle if step < _IDLE_STEPS else ())
        return expected.distances(got)

    whole, cut = _planned(model, ()), _planned(model, _small(plan_of(model.job).whole_model))
    make = _maker(whole, specs)
    parts = [state for state in _parts(cut, specs, make) if state.has_own_optimizer]
    sets, found = {state.name: _sets_of(state) for state in parts}, dict[str, tuple[tuple[str, ...], ...]]()
    usual = distances(()) if parts else {}
    for half, place in product((parts[::2], parts[1::2]), range(_MOST_SETS)):
        tried = {state.name: names for state in half for names in sets[state.name][place : place + 1]}
        shares = distances({name for names in tried.values() for name in names}) if tried else {}
        for state, names in tried.items():
            if any(shares[name] > max(_LEAST_DIFFERENCE, _NOISE_FACTOR * usual[name]) for name in names):
                found[state] = *found.get(state, ()), names if state.isdigit() else (state,)
    return found


def _sets_of(state: LayerState) -> list[tuple[str, ...]]:
    """The names of all of its parameters that are in a group, and then those of each group."""
    groups = [set(group["params"]) for one in optimizers_within(state.optimizer) for group in one.param_groups]
    sets = [tuple(t.name for t in state.trainables if t.parameter in one) for one in (set().union(*groups), *groups)]
    return list(dict.fromkeys(filter(None, sets)))


def _compare_updates(model: Model, specs: Specs, from_whole: bool, sparse: bool) -> None:
    if len({spec.layer_state for spec in specs}) < 2:
        return
    cut, make = _planned(model, _small(specs) if from_whole else ()), _maker(model, specs)
    for size, steps in _TRIALS:
        whole, parts = _state(model, "0", specs, make), _parts(cut, specs, make)
        if not any(state.has_own_optimizer for state in (whole, *parts)):
            return  # PyTorch's own update each parameter by itself.
        if _first_difference(_settings(model, parts), _whole_settings(model, specs, make) or {}):
            return  # `optimizer` chooses by size.
        expected, got = _Trial(model, [whole]), _Trial(cut, parts)
        done, end = 0, time.process_time() + trials.LONG_TRIAL_SECONDS  # A busy host must not decide otherwise.
        while done < 3 or (done < steps and time.process_time() < end):
            expected.update(done, size, sparse)
            try:
                got.update(done, size, sparse)
            except JobFailed as error:
                if from_whole and got.failed:
                    raise _needs_the_others(got.failed, error) from None
                raise
            done += 1
        share, name = expected.distance(got)
        is_random = expected.is_random or got.is_random
        if differs := share > _LEAST_DIFFERENCE:
            again = [_Trial(model, [_state(model, "1", specs, make)], _NOISE)]
            again += [_Trial(cut, _parts(cut, specs, make), _NOISE)] if is_random else []
            for step, trial in product(range(done), again):
                trial.update(step, size, sparse)
            spread = max(first.distance(second)[0] for first, second in zip((expected, got), again, strict=False))
            differs = share > _NOISE_FACTOR * spread
        if is_random and not differs:  # Their draws may hide a difference, but they must move as many parameters.
            fewer, more = sorted((expected.moves, got.moves))
            differs = more > 1.25 * fewer and more - fewer > 5 * math.sqrt(more)
        if differs:
            state = next(state for state in parts if name in state.parameters)
            raise Refused(
                f"{trials.cannot_be_exact(state)}: it updates {name} differently than one optimizer for the whole "
                "model does. The update depends on the others, or on their number or order, and they may be on other "
                "workers. Use a per-parameter optimizer with its settings in `param_groups`, and clip_norm to clip."
            )
