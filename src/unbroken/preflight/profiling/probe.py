"""Probes one layer by itself: measures it, hashes what it computes, and runs the checks that need only that layer."""

import re
from collections.abc import Callable, Sequence
from contextlib import suppress
from functools import partial
from typing import NamedTuple

import msgspec
import numpy
from torch import Tensor

from unbroken.device.host import tensor_digest
from unbroken.errors import JobFailed
from unbroken.numerics.accumulator import UnexpectedlySparse
from unbroken.numerics.conversions import converted_by_loading
from unbroken.numerics.digests import combine
from unbroken.numerics.extra_state import KEY
from unbroken.numerics.layer_state import LayerState
from unbroken.numerics.miniatures import corner_values
from unbroken.numerics.model import Model
from unbroken.numerics.optimizer_plan import ParameterSpec
from unbroken.numerics.own_names import OWN_NAMES, OwnNames
from unbroken.numerics.planned_optimizer import plan_of
from unbroken.numerics.process_settings import process_settings
from unbroken.numerics.state import CONVERTED, EXTRA
from unbroken.numerics.tensors import Tensors
from unbroken.numerics.update.audited import kind_of_schedule
from unbroken.numerics.update.sealed import SealedUpdate
from unbroken.preflight import definitions, model_library
from unbroken.preflight.checks import counters
from unbroken.preflight.checks import layers as checks
from unbroken.preflight.checks.all_rates import scheduled_kinds, scheduler_hashes
from unbroken.preflight.checks.backward import check_no_injected_gradient, check_overlap
from unbroken.preflight.checks.evaluation import check_evaluation
from unbroken.preflight.checks.leftovers import Leftovers
from unbroken.preflight.checks.lr_schedules import initial_rates, scheduled_rates, summed_rates
from unbroken.preflight.checks.mean_loss import check_loss_is_a_sum
from unbroken.preflight.checks.optimizer_settings import (
    describe_optimizer,
    describe_schedulers,
    own_numbers,
    parameter_specs,
)
from unbroken.preflight.checks.outside import Outside, check_outside
from unbroken.preflight.checks.sketches import outputs_digest
from unbroken.preflight.checks.unmade import Check, must_run
from unbroken.preflight.fingerprint import OWN_MODES, Definition
from unbroken.preflight.profile import Cost, LayerProfile
from unbroken.preflight.profiling.passes import (
    Activations,
    LayerRunner,
    PassMeasurement,
    build_layer,
    forward_second_micro_batch,
    recomputed_bytes,
    usable_after_update,
)
from unbroken.preflight.profiling.signatures import is_repeat, keeps_second_input, layer_signature, type_of, types_of
from unbroken.preflight.profiling.survey import LayerSurvey
from unbroken.step_number import times_asked
from unbroken.torch_private import has_compiled, tree_leaves

_LONG_PASS_SECONDS = 0.05
"""A layer that takes longer than this is timed with two passes instead of three."""
_RING_SIZE = 8
"""A layer that counts may take turns among several buffers, so this many micro-batches are put in flight after one."""
_MIN_DEFERRED_SHARE = 0.1
"""The share of a backward pass that a split must defer. The split itself costs 0.03 to 0.1 of that pass."""


class LayerProbe(msgspec.Struct, frozen=True):
    """All that is learnt from running one layer by itself."""

    profile: LayerProfile
    signature: str
    """Equal for layers with the same builder, modules and settings, types of inputs and weights, and optimizer."""
    is_full: bool
    """Whether it was timed and checked. If not, `layer_profiles` gives it the times of the layers like it."""
    digest: str
    """The hash of the initial state, the first pass, and the state after an update."""
    first_pass: str
    """The hash of the first micro-batch's outputs and gradients."""
    outputs: str
    """The hash of the first micro-batch's outputs, or of its loss."""
    split_differs: bool
    """Whether a split backward pass was tried, and failed or gave other bits."""
    weights: dict[str, str]
    """The dtype and shape of each parameter and buffer, as text. A tied weight has the name of its first use."""
    ties: dict[str, Cost]
    aliases: dict[str, str]
    optimizer: str
    scheduler: str
    initial_rates: dict[str, float]
    """The learning rate that each parameter group starts with."""
    scheduled_rates: dict[int, float]
    """Samples of `lr_scheduler` by step, summed over the layer's parameter groups."""
    parameters: list[ParameterSpec]
    settings: dict[str, str] = {}
    """Further entries for `JobIdentity.settings`."""
    schedules: dict[str, bytes] = {}
    """The `scheduler_hashes` of each kind of optimizer that no earlier layer had."""
    schedule_owners: dict[str, tuple[bytes, ...]] = {}
    """The layer states that they are from, with their `corner_values`."""
    has_random_rates: bool = False
    model_record: bytes = b""
    packing_refusal: str = ""
    definition: Definition = Definition()
    sparse_dims: dict[str, int] = {}
    """`JobProfile.sparse_dims`, at least for this layer."""
    counts: bool = False
    """Whether a pass changes a number that it can reach, or it keeps a time. If so, `check_counters` must be run."""
    tried_steps: int = 0
    """The job's `steps`, if the layer keeps a value from `current_step()`, and has been tried up to there."""
    runs_job_code: bool = False
    """Whether an update lets any of the job's code see a parameter."""
    reads_step: bool = False
    digest_without_ramp: str = ""
    digest_without_schedule: str = ""
    schedule_kinds: tuple[str, ...] = ()
    """`kind_of_schedule`, for each of its layer states that has an update."""
    outside: Outside = Outside()
    """Empty unless it `is_full`."""


def probe_layer(
    model: Model,
    index: int,
    inputs: Activations,
    earlier: Sequence[LayerSurvey | LayerProbe] = (),
    only_measures: bool = False,
) -> tuple[LayerProbe, Activations]:
    """Builds a layer into the empty `model` and probes it. Also returns the layer's outputs.

    If enough `earlier` layers had the same signature, this layer gets only the pass and the update that its hash needs.
    So it does if the caller `only_measures` it.
    """
    model.is_planning = not plan_of(model.job).whole_model
    model.sparse_dims = earlier[-1].sparse_dims if earlier else {}
    loads = [0]
    model.on_collated = lambda examples, collated: loads.append(_load_bytes(examples, collated))
    while True:
        try:
            probe, outputs = _probe(model, index, *inputs, earlier, only_measures)
            break
        except UnexpectedlySparse as found:
            if model.sparse_dims.get(found.parameter, 0) >= found.sparse_dim:
                raise
            model.sparse_dims = {**model.sparse_dims, found.parameter: found.sparse_dim}
        model.keep(())
    if model.job.eval_dataset is not None and probe.is_full:
        check_evaluation(model, index, *inputs)
    return msgspec.structs.replace(probe, profile=msgspec.structs.replace(probe.profile, load=max(loads))), outputs


def _load_bytes(examples: object, collated: object) -> int:
    """A load holds the examples, the collated batch and its copy. Examples that are no arrays count like the batch."""
    of_examples, of_batch = (sum(map(_array_bytes, tree_leaves(part))) for part in (examples, collated))
    return max(of_examples, of_batch) + 2 * of_batch


def _array_bytes(value: object) -> int:
    with suppress(RuntimeError):  # A sparse tensor has no such size.
        return value.nbytes if isinstance(value, Tensor | numpy.ndarray) else 0
    return 0


def _probe(
    model: Model,
    index: int,
    inputs: Tensors,
    second_inputs: Tensors,
    earlier: Sequence[LayerSurvey | LayerProbe],
    only_measures: bool,
) -> tuple[LayerProbe, Activations]:
    settings = process_settings()
    without_ramp = _digests_without_ramp(model, index, inputs) if model.order.ramp else None
    build_layer(model, index)
    model_record, configuration, packing_refusal = model_library.examine(model) if index == 0 else (b"", {}, "")
    signature, definition = layer_signature(model, index, inputs), definitions.define(model, index)
    signatures = [other.signature for other in earlier]
    is_full = not (only_measures or is_repeat(signature, signatures))
    if is_full:
        fresh_digest = checks.check_rebuild(model, index, second_inputs)
    states = list(model.layer_states.values())
    optimizer, parameters = describe_optimizer(states), parameter_specs(model, index)
    numbers = {f"`{label}` for layer {index}": value for label, value in own_numbers(states).items()}
    if model.put_in_eval_mode.get(index):
        numbers[OWN_MODES] = "called"
    initial, digests_after_update = _fingerprint(model)
    schedule_kinds = tuple(_kind_of_schedule(model, state.update) for state in states if state.update)
    before = checks.state_hashes(model) if any(state.has_own_optimizer for state in states) else initial
    rates = {group: rate for state in states for group, rate in initial_rates(model, state).items()}

    runner, asked = LayerRunner(model, index, inputs), times_asked()
    passes = [first := runner.first()]
    reads_step = times_asked() > asked
    checks.check_state_unchanged(model, index, before)
    if has_compiled():
        definition = msgspec.structs.replace(definition, compiled_hooks=definitions.hooks_by_place(model.layers[index]))
    if signature not in signatures:
        checks.warn_if_eager(model, index)
    keeps_second = keeps_second_input(signature, signatures, second_inputs)
    if only_measures or (keeps_second and types_of(first.outputs) == types_of(inputs)):
        second_outputs, second_digest = second_inputs, ""
    else:
        second_outputs, second_digest = forward_second_micro_batch(model, index, second_inputs)
    with_rows = runner.with_table_rows() if is_full or only_measures else None
    if is_full:
        repeats = 1 if first.forward + first.backward > _LONG_PASS_SECONDS else 2
        split = runner.split(repeats)
        passes += [runner.again() for _ in range(repeats)]
        # A running maximum, or a scale taken from the first input, shows only between different inputs.
        checks.check_repeatable(model, index, {fresh_digest, second_digest}, {p.digest for p in passes})
    if is_full and index == len(model.job.layers) - 1:
        for check in (checks.check_loss, check_loss_is_a_sum):
            must_run(model.job, Check.LOSS, partial(check, model, index, inputs))
    outside = check_outside(model, index, runner.again) if is_full else Outside()
    recomputed, largest_recomputed = recomputed_bytes(model, index, inputs)
    runner.update((with_rows if only_measures and with_rows else passes[-1]).step)
    checks.check_settings_unchanged(model, index, settings)

    backward = min(p.backward for p in (*passes, with_rows) if p)
    profile = LayerProfile(
        kind=type(model.layers[index]).__name__,
        cost=_cost(model.layer_states[str(index)]),
        activations=first.activation_bytes,
        output=sum(t.nbytes for t in first.outputs if t is not None),
        forward=min(p.forward for p in passes),
        backward=backward,
        deferrable=min(_deferrable(split, passes), backward) if is_full else 0.0,
        largest=max(first.largest_bytes, largest_recomputed),
        recomputed=recomputed,
    )
    digests = digests_after_update(first.digest)
    scheduled = scheduled_kinds(model, states, known={kind for probe in earlier for kind in probe.schedules})
    schedules = {kind: scheduler_hashes(model, state) for kind, state in scheduled.items()}
    probe = LayerProbe(
        profile=profile,
        signature=signature,
        is_full=is_full,
        digest=digests.whole,
        digest_without_ramp=without_ramp.whole if without_ramp else "",
        digest_without_schedule=(without_ramp or digests).without_schedule,
        schedule_kinds=schedule_kinds,
        first_pass=first.digest,
        outputs=outputs_digest(first.outputs, first.step.losses),
        split_differs=is_full and (split is None or split.digest != first.digest),
        weights={name: type_of(t) for state in states for name, t in (state.parameters | state.buffers()).items()},
        ties={state.name: _cost(state) for state in states if state.name != str(index)},
        aliases=_aliases(model, index),
        optimizer=optimizer,
        scheduler=describe_schedulers(states),
        initial_rates=rates,
        scheduled_rates=summed_rates([scheduled_rates(model, state) for state in states]),
        parameters=parameters,
        settings=configuration | numbers,
        schedules=schedules,
        schedule_owners={state.name: corner_values(state) for state in scheduled.values()},
        has_random_rates=model.has_random_rates,
        model_record=model_record,
        packing_refusal=packing_refusal,
        definition=definition,
        reads_step=reads_step,
        outside=outside,
        sparse_dims=dict(model.sparse_dims),
        runs_job_code=any(state.update and state.update.runs_job_code for state in states),
    )
    if is_full:
        counts, has_tried_steps = _check_updated(model, index, runner, (inputs, second_inputs), reads_step)
        probe = msgspec.structs.replace(probe, counts=counts, tried_steps=model.job.steps if has_tried_steps else 0)
    return probe, (first.outputs, second_outputs)


class _Digests(NamedTuple):
    whole: str
    without_schedule: str


def _fingerprint(model: Model) -> tuple[dict[str, str], Callable[[str], _Digests]]:
    """The hashes of the state as built, and what makes the layer's digests from the first pass's after the update."""
    fingerprints = [state.fingerprinter() for state in model.layer_states.values()]
    initial = checks.tensor_hashes([fingerprint(False) for fingerprint in fingerprints])

    records = "|".join(re.escape(EXTRA + name) for name in model.layer_states)
    of_schedule = re.compile(rf"({records})(#*\.groups\..*|\.scheduler\..*)?")

    def unscheduled(hashes: dict[str, str]) -> str:
        return combine({name: hashed for name, hashed in hashes.items() if not of_schedule.fullmatch(name)})

    def digests(first_pass: str) -> _Digests:
        updated = checks.tensor_hashes([fingerprint(True) for fingerprint in fingerprints])
        whole = combine({"initial": combine(initial), "pass": first_pass, "next": combine(updated)})
        bare = combine({"initial": unscheduled(initial), "pass": first_pass, "next": unscheduled(updated)})
        return _Digests(whole, bare)

    return initial, digests


def _kind_of_schedule(model: Model, update: SealedUpdate) -> str:
    built, builder = update.built, model.job.lr_scheduler
    return kind_of_schedule(built.all_optimizers(), built.all_schedulers(), builder) if builder else ""


def _digests_without_ramp(model: Model, index: int, inputs: Tensors) -> _Digests:
    """For `BitsIdentity.without_ramp`. Leaves the model empty."""
    order = model.order
    model.order = msgspec.structs.replace(order, ramp=(), global_batch=len(order.positions_of(1)))
    try:
        build_layer(model, index)
        digests, runner = _fingerprint(model)[1], LayerRunner(model, index, inputs)
        runner.update((first := runner.first()).step)
        return digests(first.digest)
    finally:
        model.order = order
        model.keep(())


def _check_updated(
    model: Model, index: int, runner: LayerRunner, inputs: Activations, reads_step: bool
) -> tuple[bool, bool]:
    """The checks that follow the update, which opens any gate that starts at zero.

    Returns `LayerProbe.counts`, and the result of `Leftovers.check`.
    """
    runner = usable_after_update(model, index, runner, inputs[0])
    before = counters.numbers(model, index)
    leftovers = Leftovers(model, index, runner.again)
    expected = runner.again().digest
    leftovers.note_changes()
    counts = bool(counters.changed(before, counters.numbers(model, index)) or counters.start_times(before))
    check_overlap(model, index, runner, inputs[1], expected, _RING_SIZE if leftovers.changing else 1)
    has_tried_steps = leftovers.check(inputs[0], reads_step)  # Before any other pass at a later step.
    check_no_injected_gradient(model, index, inputs[0])
    return counts, has_tried_steps


def _deferrable(split: PassMeasurement | None, unsplit: list[PassMeasurement]) -> float:
    """The seconds that a split defers. 0 unless it keeps the bits, defers a fair share, and shortens what is left."""
    if split is None or split.digest != unsplit[0].digest:
        return 0.0
    share, times = min(split.deferred / split.backward, 1.0), [measurement.backward for measurement in unsplit]
    # A disturbed measurement must not rule the split out, so it is compared with the slowest unsplit pass.
    return share * min(times) if share > _MIN_DEFERRED_SHARE and split.backward - split.deferred < max(times) else 0.0


def _cost(state: LayerState) -> Cost:
    return Cost(
        state=sum(tensor.nbytes for tensor in state.state().values()),
        gradient=sum(trainable.parameter.nbytes for trainable in state.trainables),
        sum=8 * sum(trainable.elements for trainable in state.summed),
        update=_update_bytes(state),
    )


def _update_bytes(state: LayerState) -> int:
    """Unless it is fused, an optimizer makes a temporary for each of a parameter's moments. Adam's two are the most."""
    if state.optimizer is None or getattr(state.optimizer, "defaults", {}).get("fused"):
        return 0
    sizes = [trainable.parameter.nbytes for trainable in state.trainables]
    moments = sum(t.nbytes for t in state.state().values()) - sum(t.nbytes for t in state.weights().values())
    return min(moments // max(sum(sizes), 1), 2) * max(sizes, default=0)


def _aliases(model: Model, index: int) -> dict[str, str]:
    """As in `Manifest.aliases`."""
    layer, states = model.layers[index], model.layer_states.values()
    saved_as = {t: name for state in states for name, t in (state.parameters | state.buffers()).items()}
    named: dict[str, Tensor] = dict(layer.named_parameters(prefix=str(index), remove_duplicate=False))
    aliases = {name: saved_as[p] for name, p in named.items() if name != saved_as[p]}
    named |= model.layer_states[str(index)].buffers()
    with suppress(JobFailed):  # A module may rename its tensors in `state_dict`, as `checkpoint_wrapper` does.
        with model.calls(f"state_dict of {model.name(index)}", "at set-up", "state_dict", index):
            keys = layer.state_dict(prefix=f"{index}.", keep_vars=True)
        renamed = {key: t for key, t in keys.items() if key not in named and isinstance(t, Tensor) and t in saved_as}
        aliases |= {key: saved_as[t] for key, t in renamed.items()}
        moved = set(renamed.values())
        aliases |= {name: "" for name, t in named.items() if name not in keys and t in moved}
        aliases |= {CONVERTED + name: "" for name, t in named.items() if _is_converted(t, keys.get(name, t))}
    if (own := vars(layer).get(OWN_NAMES)) and own.exported is not None:
        extra_state = model.layer_states[str(index)].extra_state
        extra = [name for name in extra_state.state() if name.endswith(KEY)] if extra_state else []
        stored = {name: saved_as[t] for name, t in named.items()} | {name: name for name in extra}
        above = {CONVERTED + name: "" for name in converted_by_loading(model, index)}
        return _with_own_names(own, stored, aliases) | above
    return aliases


def _with_own_names(own: OwnNames, stored: dict[str, str], usual: dict[str, str]) -> dict[str, str]:
    """Aliases by which an export has only the uncut model's names. `stored` is by the names within the layer."""
    aliases = {name: "" for name in stored.values() if not name.startswith(EXTRA)}
    for name, stored_name in stored.items():
        path, prefix = own.path_of(name.partition(".")[2]), EXTRA * name.startswith(EXTRA)
        for use in (own.exported or {}).get(path, [path]):
            aliases[prefix + use] = stored_name
            if CONVERTED + name in usual:
                aliases[CONVERTED + use] = ""
    return aliases


def _is_converted(weight: Tensor, entry: object) -> bool:
    """Whether the weight's `entry` in the `state_dict` is more than a copy or a rounding of it."""
    if entry is weight or not isinstance(entry, Tensor) or entry.layout != weight.layout or entry.is_meta:
        return entry is not weight
    is_comparable = entry.dtype == weight.dtype or (entry.is_floating_point() and weight.is_floating_point())
    if not is_comparable or entry.shape != weight.shape:
        return True
    return tensor_digest(entry) != tensor_digest(weight.detach().to(entry.dtype))
