"""Makes all checks of a job's layers. They run side by side, but their verdicts are taken in a fixed order."""

from collections.abc import Callable, Iterator, Sequence
from contextlib import closing
from dataclasses import replace
from functools import partial
from typing import Any, cast

import msgspec
import psutil

from unbroken.agent.checking.preflight_runner.confinement import confine
from unbroken.agent.checking.preflight_runner.footprint import reserved_bytes
from unbroken.agent.checking.preflight_runner.lanes import unpack
from unbroken.agent.checking.preflight_runner.layer_probes import LayerProbes, Probed, Purpose
from unbroken.agent.checking.preflight_runner.passed_checks import CheckedLayers
from unbroken.agent.checking.preflight_runner.plain_loop_check import PlainLoopCheck
from unbroken.agent.checking.preflight_runner.side_by_side import Piece, SideBySide
from unbroken.agent.checking.preflight_runner.subprocesses import (
    CallLog,
    Limits,
    NoAnswer,
    in_child,
    skipped,
    supervisor,
)
from unbroken.device.arithmetic import LAST_UNCOMPARED
from unbroken.errors import JobFailed, Refused
from unbroken.job import Job
from unbroken.numerics.batches import held_out, load_held_out
from unbroken.numerics.data_order import HeldOut
from unbroken.numerics.model import empty_model, tie_names
from unbroken.numerics.names import layer_name
from unbroken.numerics.optimizer_plan import OptimizerPlan
from unbroken.numerics.planned_optimizer import plan_of, with_plan
from unbroken.numerics.revision import job_revision
from unbroken.preflight.checks.all_rates import steps_in
from unbroken.preflight.checks.comparison import allowed_uses, compare_with_probes, compare_with_surveys, layer_groups
from unbroken.preflight.checks.counters import check_counters
from unbroken.preflight.checks.former_names import changed_by_names, refuse_stale_filters, stale_filter
from unbroken.preflight.checks.held_out import check_held_out
from unbroken.preflight.checks.layers import check_no_modes
from unbroken.preflight.checks.optimizer_settings import settled_names
from unbroken.preflight.checks.outside import refuse_shared_globals
from unbroken.preflight.checks.plain_loop import GroupResult
from unbroken.preflight.checks.unmade import Check, is_of_a_load, refuse_unless_declared
from unbroken.preflight.checks.whole_model import plan_optimizers
from unbroken.preflight.profiling.assembly import sparse_dims
from unbroken.preflight.profiling.probe import LayerProbe
from unbroken.preflight.profiling.survey import late_texts, survey_digest, typical_seconds

_COUNTER_SECONDS, _COUNTER_PASSES = 20.0, 20  # Added up, the limit on a call while a layer's counters are tried.
_WINDOW_DIVISOR = 3  # The plain loop holds as many layers at once as fit in a third of a worker's free memory.


def check_layers(
    job: Job,
    limits: Limits,
    saved_step: int,
    pool: SideBySide,
    offered: Callable[[], CheckedLayers | None],
    before: Sequence[LayerProbe] = (),
) -> CheckedLayers:
    """It leaves off once it is `offered` a verdict that its own results bear out. `before` is as for `LayerProbes`."""
    log, memory = CallLog(), limits.memory
    model = empty_model(job, log.announce)
    model.saved_step = saved_step
    check_no_modes()
    loaded = psutil.Process().memory_info()
    loop_check = PlainLoopCheck(empty_model(job), limits)
    room = (memory - max(loaded.rss, reserved_bytes(memory, loaded.data, loaded.vms))) // _WINDOW_DIVISOR

    layers, found = LayerProbes(model, replace(limits, log=log), pool, before), list[Probed]()
    is_surveyed = layers.start()
    groups = layer_groups(job, layers.surveys, room)
    if is_surveyed:
        largest = max(sum(layers.surveys[index].training_bytes for index in group) for group in groups)
        compared = {index for group in groups for index in group}
        if held := held_out(job):
            held_out_check = _supervise(pool, partial(_try_held_out, job, held, compared, limits), str, largest)
        loop_check = replace(loop_check, has_room_for_both=pool.has_room_for_two(largest))
        plain_loop = _supervise(pool, partial(loop_check.compare, groups), list[GroupResult] | str, 2 * largest)
    try:
        for probed in layers.results():
            found.append(probed)
            other = offered() if is_surveyed else None
            if other and _covers(other, job) and _has_survey(other, layers) and layers.bear_out(other.found, found):
                pool.abandon()
                return _taken_over(other, layers, log)
    except JobFailed as error:
        if found and not isinstance(error, NoAnswer):  # The layer may depend on an earlier one.
            pool.abandon()
            *others, final = layer_groups(job, layers.surveys[: len(found)], room) or [[]]
            if final:
                loop_check.compare([*others, [*final, len(found)]])
        raise
    probes = [probed.probe for probed in found]

    plan = plan_of(job) if plan_of(job).whole_model else _plan_optimizers(job, probes, saved_step, limits)
    has_other_optimizers = (plan.changes_settings and plan != plan_of(job)) or plan.own_names != plan_of(job).own_names
    has_sparse_tie = not before and not sparse_dims(probes).keys().isdisjoint(tie_names(job).values())
    if has_other_optimizers or has_sparse_tie:  # The probes did not know of these.
        pool.abandon()
        log.close()
        job = with_plan(job, plan) if has_other_optimizers else job
        return check_layers(job, limits, saved_step, pool, offered, () if has_other_optimizers else probes)
    (plain,) = pool.results(plain_loop)
    if isinstance(plain, str):
        refuse_unless_declared(job, Check.PLAIN_LOOP, plain)
        plain = []
    compare_with_probes(job, probes, plain)
    refuse_shared_globals(job, {layer_name(index, one.profile.kind): one.outside for index, one in enumerate(probes)})
    warnings = [_try_counters(job, index, probed, limits) for index, probed in enumerate(found) if probed.probe.counts]
    if held:
        warnings += pool.results(held_out_check)
    for surveys in (layers.surveys, layers.surveys_in_order()):
        compare_with_surveys(probes, surveys)
    found = [msgspec.structs.replace(probed, inputs=[]) for probed in found]
    survey, seconds = survey_digest(surveys), typical_seconds(surveys)
    uses, late = allowed_uses(probes, plain), late_texts(surveys)
    return CheckedLayers(found, survey, plan, uses, log.close(), seconds, late, tuple(filter(None, warnings)))


def confirmed(job: Job, limits: Limits, pool: SideBySide, checked: CheckedLayers) -> CheckedLayers | None:
    """Adds this host's times and texts, if a new survey finds the layers that were `checked`."""
    if not _covers(checked, job):
        return None
    plan, log = checked.optimizers, CallLog()
    job = with_plan(job, plan if plan.changes_settings else OptimizerPlan(own_names=plan.own_names))
    probes = [probed.probe for probed in checked.found]
    layers = LayerProbes(empty_model(job, log.announce), replace(limits, log=log), pool, probes)
    is_same = layers.start(Purpose.CONFIRM) and _has_survey(checked, layers)
    taken = _taken_over(checked, layers, log)
    return taken if is_same else None


def _covers(checked: CheckedLayers, job: Job) -> bool:
    """Whether its table of rates and its trials of later steps reach the job's last step."""
    probes = [probed.probe for probed in checked.found]
    has_rates = all(steps_in(schedule) >= job.steps for probe in probes for schedule in probe.schedules.values())
    return has_rates and not any(0 < probe.tried_steps < job.steps for probe in probes)


def _has_survey(checked: CheckedLayers, layers: LayerProbes) -> bool:
    return survey_digest(layers.surveys) == checked.survey


def _taken_over(checked: CheckedLayers, layers: LayerProbes, log: CallLog) -> CheckedLayers:
    """Closes the log."""
    times, seconds, late = log.close(checked.call_times), typical_seconds(layers.surveys), late_texts(layers.surveys)
    return msgspec.structs.replace(checked, call_times=times, typical_seconds=seconds, late=late, is_own=False)


def _supervise(pool: SideBySide, check: Callable[[], object], kind: Any, memory: int) -> Piece:
    return pool.add(supervisor("a check of the layers", check, kind), memory, is_urgent=True)


def _plan_optimizers(job: Job, probes: list[LayerProbe], saved_step: int, limits: Limits) -> OptimizerPlan:
    specs = [spec for probe in probes for spec in probe.parameters]
    if own_names := settled_names(specs):  # The probes must first be made again, with these names.
        return OptimizerPlan(own_names=plan_of(job).own_names | own_names)
    specs = list({spec.name: spec for spec in specs}.values())

    def find() -> Iterator[OptimizerPlan]:
        try:
            plan = plan_optimizers(model, specs, any(probe.runs_job_code for probe in probes))
        except Refused as refusal:  # A filter that picks nothing leaves an optimizer without parameters.
            raise Refused(f"{refusal}\n{stale_filter(job, specs)}".rstrip()) from None
        if probes[0].model_record and specs and job_revision(job) > LAST_UNCOMPARED:  # A stored run keeps its groups.
            refuse_stale_filters(model, specs)
        changed = changed_by_names(model, specs) if saved_step else ""
        yield msgspec.structs.replace(plan, own_names=plan_of(job).own_names, changed_by_names=changed)

    with closing(CallLog()) as log:  # A log of its own, since these calls are unlike a step's.
        model, timeout = empty_model(job, log.announce), limits.call_timeout * len(probes)
        (plan,) = in_child(lambda: "the whole model's optimizer", find, OptimizerPlan, limits.threads, timeout, log)
    return cast(OptimizerPlan, plan)


def _try_counters(job: Job, index: int, probed: Probed, limits: Limits) -> str:
    """Checks a layer that counts. A false count may hang or crash a sound layer, which only gives a warning."""

    def check() -> Iterator[None]:
        model = empty_model(job, log.announce)
        model.sparse_dims = probed.probe.sparse_dims
        check_counters(model, index, unpack(probed.inputs, model)[0], confine)
        yield None

    timeout = _COUNTER_SECONDS + _COUNTER_PASSES * probed.probe.profile.seconds
    try:
        with closing(CallLog()) as log:
            limits = replace(limits, call_timeout=timeout, log=log)
            list(limits.subprocess(lambda _: f"layer {index}", check, Any).items())
    except JobFailed as error:
        if not isinstance(error, NoAnswer):
            refuse_unless_declared(job, Check.COUNTS, str(error))
        return skipped(f"the trial of layer {index} with other counts", error)
    return ""


def _try_held_out(job: Job, held: HeldOut, layers: set[int], limits: Limits) -> str:
    """A load that fails, hangs or crashes is left for the first evaluation, with the warning that this returns."""

    def check() -> Iterator[None]:
        model = empty_model(job, log.announce)
        load_held_out(model, 0, "in an evaluation")
        yield None
        try:
            check_held_out(model, held, layers)
        except JobFailed as error:
            if not is_of_a_load(error):
                refuse_unless_declared(job, Check.EVALUATION, str(error))
            raise

    for is_last in (False, True):  # The machine may have killed the first, or have been frozen.
        loads: list[None] = []
        try:
            with closing(CallLog()) as log:
                loads.extend(replace(limits, log=log).subprocess(lambda _: "an evaluation", check, Any).items())
        except JobFailed as error:
            if isinstance(error, NoAnswer) and loads:
                if not is_last:
                    continue
                refuse_unless_declared(job, Check.EVALUATION, str(error))
            return skipped("the check of the evaluation", error)
        break
    return ""
