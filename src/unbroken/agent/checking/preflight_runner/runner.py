"""Profiles a job in short-lived processes, so that nothing which its code leaves behind outlives a check."""

import os
import sys
import time
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, closing, nullcontext, suppress
from dataclasses import replace
from functools import partial
from typing import cast

import msgspec
import psutil

from unbroken.agent.checking.preflight_runner.code_pages import map_code
from unbroken.agent.checking.preflight_runner.estimate import estimate, is_large
from unbroken.agent.checking.preflight_runner.footprint import (
    code_blocks,
    refuse_unless_the_host_has_room,
    worker_footprint,
)
from unbroken.agent.checking.preflight_runner.host_hashes import HostHashes, hash_kernels_and_data
from unbroken.agent.checking.preflight_runner.layer_checks import check_layers, confirmed
from unbroken.agent.checking.preflight_runner.loaded_job import LoadedJob, load_noting_inputs
from unbroken.agent.checking.preflight_runner.passed_checks import CheckedLayers, PassedChecks
from unbroken.agent.checking.preflight_runner.same_data import check_same_data
from unbroken.agent.checking.preflight_runner.side_by_side import SideBySide
from unbroken.agent.checking.preflight_runner.subprocesses import CallLog, Limits, in_child, supervisor
from unbroken.agent.checking.preflight_runner.untouched_check import comparing
from unbroken.agent.init_from.forked_job import as_forked
from unbroken.cutting.finding import with_layers
from unbroken.cutting.outline import Outline
from unbroken.data.job_reads import noting_reads
from unbroken.data.watch import DataWatch
from unbroken.data.writes import noting_writes
from unbroken.device.arithmetic import REVISION, Arithmetic
from unbroken.device.cuda.gpus import visible_gpus
from unbroken.device.interface import default_device
from unbroken.errors import JobFailed, Refused
from unbroken.job import Job
from unbroken.numerics.calls import open_job
from unbroken.numerics.future import PARTS, replaced_parts
from unbroken.numerics.job_file import JobFile
from unbroken.numerics.model import Model, empty_model
from unbroken.numerics.names import STARTING
from unbroken.numerics.planned_optimizer import with_plan
from unbroken.numerics.rate_hashes import RateHashes
from unbroken.numerics.revision import job_revision, naming_the_fork, with_revision
from unbroken.preflight.checks import all_rates
from unbroken.preflight.checks.former_names import stale_filter
from unbroken.preflight.checks.layers import check_no_modes
from unbroken.preflight.checks.lr_schedules import learning_rates
from unbroken.preflight.cuts import find_cuts
from unbroken.preflight.fingerprint import PreflightResult, bits_differences, job_differences
from unbroken.preflight.model_library import without_packing
from unbroken.preflight.profile import CallTimes, Padding
from unbroken.preflight.profiling.assembly import assemble
from unbroken.preflight.profiling.padding import measure_padding
from unbroken.preflight.profiling.probe import LayerProbe
from unbroken.preflight.texts.changes import Inputs, JobTexts, compare
from unbroken.preflight.texts.collect import collect, has_other_sources
from unbroken.preflight.texts.pass_inputs import PassInputs
from unbroken.preflight.texts.variables import noting_variables

_LOAD_MARGIN = 10  # A worker may take this many times as long as the preflight to load the job, plus one timeout.
_MOST_PROCESSES = 12  # A container may have far fewer cores' time than it can see cores.


def preflight(
    file: JobFile,
    call_timeout: float,
    memory: int,
    saved_step: int = 0,
    while_loading: AbstractContextManager[None] | None = None,
    workers: int = 1,
    only_plans: bool = False,
    passed: PassedChecks | None = None,
    flops: float | None = None,
    host_memory: int = 0,
    revision: int = REVISION,
) -> PreflightResult:
    """Profiles and checks a job. `call_timeout` is in seconds, and each of the `workers` may use `memory` bytes.

    If those are a GPU's, it may use `host_memory` bytes too. `revision` is that of the job's stored run.
    """
    modules, environment = set(sys.modules), dict(os.environ)
    with while_loading or nullcontext(), noting_reads() as read, noting_variables() as variables:
        began, job = time.monotonic(), with_revision(open_job(file, threads=False), revision)
    loading = {STARTING: CallTimes(0.0, time.monotonic() - began)}
    limits = Limits(file.arithmetic.threads, call_timeout, memory)
    if only_plans:
        job = with_layers(job, _outline_of(job, limits))
        if flops or is_large(job, limits):
            return _with_padding(estimate(job, file, limits, flops), job, limits)
    texts = collect(job, file, sys.modules.keys() - modules, read)
    inputs = partial(texts.inputs, loaded=variables, environment=environment)
    room = _room_for_probes(file.arithmetic, memory * max(workers, 1) // 2)
    loaded = psutil.Process().memory_info()  # A worker does none of what follows.
    with noting_writes() as written:
        recalled = passed.recall(job, file, texts) if passed else None
        outline = recalled.outline if recalled else _outline_of(job, limits)
        with closing(pool := SideBySide(*room, len(outline.layers if outline else job.layers))):
            result = _preflight(job, outline, file, limits, saved_step, pool, passed, recalled, inputs, loaded)
    result = texts.added_to(result)
    result = _with_padding(result, job, limits) if only_plans else result
    if host_memory:
        refuse_unless_the_host_has_room(result.profile, host_memory)
    return msgspec.structs.replace(result, call_times=result.call_times | loading, written=frozenset(written))


def _outline_of(job: Job, limits: Limits) -> Outline | None:
    if job.model is None:
        return None
    with closing(CallLog()) as log, naming_the_fork(job):
        find = partial(find_cuts, empty_model(job, log.announce))
        (outline,) = replace(limits, log=log).subprocess(lambda _: "the model", lambda: [find()], Outline).items()
    return cast(Outline, outline)


def _with_padding(result: PreflightResult, job: Job, limits: Limits) -> PreflightResult:
    """A hang or crash in a later batch is left for training to report."""
    with suppress(JobFailed):
        process = limits.subprocess(lambda _: "the data set", lambda: [measure_padding(empty_model(job))], Padding)
        (padding,) = process.items()
        return msgspec.structs.replace(result, profile=msgspec.structs.replace(result.profile, padding=padding))
    return result


def _room_for_probes(arithmetic: Arithmetic, memory: int) -> tuple[int, int]:
    """How many processes may compute at once, and how much of `memory` is left for their layers."""
    processes = min(max(len(os.sched_getaffinity(0)) // arithmetic.threads, 1), _MOST_PROCESSES)
    if arithmetic.device == "cpu":
        return processes, memory
    # They share the first GPU. Most of their time is the host's, and the run measures the layers' times again.
    memory, context = min(memory, visible_gpus().memory // 2), default_device().process_bytes
    processes = max(min(processes, memory // (2 * context)), 1)
    return processes, max(memory - processes * context, 0)


def _preflight(
    as_loaded: Job,
    outline: Outline | None,
    file: JobFile,
    limits: Limits,
    saved_step: int,
    pool: SideBySide,
    passed: PassedChecks | None,
    recalled: CheckedLayers | None,
    inputs: Callable[[PassInputs], Inputs],
    loaded: object,
) -> PreflightResult:
    log, threads, job = CallLog(), limits.threads, with_layers(as_loaded, outline)
    model = empty_model(job, log.announce)
    model.saved_step = saved_step
    check_no_modes()

    def hash_host() -> HostHashes:
        if passed:
            passed.stop_watching()  # Every host does this, so no verdict depends on the files of these examples.
        return hash_kernels_and_data(model, limits, log)

    hashing = pool.add_aside(supervisor("the data set", hash_host, HostHashes))
    if not (layers := recalled and confirmed(job, limits, pool, recalled)):
        if recalled and outline:  # It was another host's.
            job = model.job = with_layers(as_loaded, outline := _outline_of(as_loaded, limits))
        with comparing(as_loaded, outline, limits, pool) as compared:
            layers = check_layers(job, limits, saved_step, pool, passed.newly_offered if passed else lambda: None)
            # The other checks come first, since their refusals name a cause. Another host's verdict covers this one.
            with naming_the_fork(job):
                omissions = compared() if layers.is_own else []
        layers = msgspec.structs.replace(layers, outline=outline, skipped=(*layers.skipped, *omissions))
        if passed and layers.is_own:
            passed.remember(layers)
    for warning in layers.skipped:
        print(warning, file=sys.stderr, flush=True)
    probes = [probed.probe for probed in layers.found]
    (host,) = pool.results(hashing)
    rates = learning_rates(model)
    footprint = worker_footprint(loaded, layers.found, limits.memory)
    result = assemble(model, file, probes, host.kernels, host.examples, rates, footprint)
    hashes = _hash_rates(model, probes, threads)
    if stale := stale_filter(job, [spec for probe in probes for spec in probe.parameters]):
        print(stale, file=sys.stderr, flush=True)
    return msgspec.structs.replace(
        result,
        profile=msgspec.structs.replace(result.profile, allowed_uses=layers.allowed_uses),
        code=code_blocks(layers.found),
        call_times=log.close(layers.call_times),
        rates=hashes,
        first_batch=host.first_batch,
        packing_refusal=probes[0].packing_refusal,
        optimizers=layers.optimizers,
        outline=outline,
        revision=job_revision(job),
        typical_seconds=layers.typical_seconds,
        texts=JobTexts(layers.late.texts, inputs=inputs(layers.late.passes), future=result.texts.future),
        sources=layers.late.sources,
        verdict=passed.verdict if passed else b"",
    )


def _hash_rates(model: Model, probes: list[LayerProbe], threads: int) -> RateHashes:
    """A hang or crash in `learning_rate` ends the table, and is left for its step to report."""

    def compute() -> Iterator[tuple[bytes, bool]]:
        unlogged = empty_model(model.job)
        unlogged.saved_step = model.saved_step
        return ((block, unlogged.has_random_rates) for block in all_rates.learning_rate_hashes(unlogged))

    schedules = [schedule for probe in probes for schedule in probe.schedules.values()]
    owners = {name: values for probe in probes for name, values in probe.schedule_owners.items()}
    is_random = any(probe.has_random_rates for probe in probes)
    if model.job.learning_rate is not None:
        blocks = list[tuple[bytes, bool]]()
        with suppress(JobFailed):
            blocks.extend(in_child(lambda: "learning_rate", compute, tuple[bytes, bool], threads, all_rates.SECONDS))
        schedules, owners = [b"".join(block for block, _ in blocks)], {}
        is_random = any(has_drawn for _, has_drawn in blocks)
    initial = [rate for probe in probes for rate in probe.initial_rates.values()]
    hashes = all_rates.running_hashes(schedules, initial, tuple(owners))
    return msgspec.structs.replace(hashes, is_random=is_random, corners=owners)


def open_profiled(
    file: JobFile,
    profiled: PreflightResult,
    call_timeout: float,
    memory: int,
    restarted: bool,
    allow: Callable[[float], None] = lambda _: None,
    watch: DataWatch | None = None,
    early: LoadedJob | None = None,
) -> Job:
    """Loads the job for a worker, and refuses it if it has changed. A worker may start weeks after the preflight.

    `allow` is told how many seconds may pass from then on. 0 means that the preflight times its own calls.
    `early` is the job, if this process has loaded it beside the preflight.
    """
    allow(seconds := call_timeout + _LOAD_MARGIN * profiled.call_times.get(STARTING, CallTimes(0, 0)).longest)
    if has_other_sources(profiled):
        allow(0)
        now = preflight(file, call_timeout, memory, revision=profiled.revision)
        differences = [*job_differences(profiled.job, now.job), *bits_differences(profiled.bits, now.bits)]
        if step := now.rates.first_difference(profiled.rates):
            differences.append(f"the learning rate of step {step} is another")
        differences += compare(profiled.texts, now.texts).refused
        if profiled.texts.has_other_metrics_than(now.texts):
            differences.append("the loss has other metrics, which only a resume may bring")
        for part in replaced_parts(profiled.texts.future, now.texts.future):
            differences.append(f"only a resume may change {PARTS[part]}")
        if differences:
            raise Refused(f"A worker cannot start, because the job's files have changed: {differences[0]}.")
        allow(seconds)
    loaded = early or load_noting_inputs(file, profiled.older_run)
    job = with_revision(loaded.job, profiled.revision)
    job = with_plan(with_layers(job, profiled.outline), profiled.optimizers)
    job = without_packing(job, profiled.packing_refusal)
    check_same_data(job, loaded.read, profiled, restarted, watch)
    map_code(profiled.code)
    return as_forked(job, profiled)
