"""Profiles a model for `unbroken plan` from one layer of each kind, if it is large or meant for other hardware."""

import sys
from collections.abc import Callable, Iterator
from contextlib import closing, suppress
from dataclasses import replace
from functools import partial

import msgspec
import psutil
import torch
from torch import nn

from unbroken.agent.checking.preflight_runner.code_pages import resident_code
from unbroken.agent.checking.preflight_runner.footprint import worker_footprint
from unbroken.agent.checking.preflight_runner.layer_probes import Probed, drop_layers
from unbroken.agent.checking.preflight_runner.subprocesses import CallLog, Limits
from unbroken.cutting.finding import PieceBuilder
from unbroken.errors import JobFailed
from unbroken.job import Job
from unbroken.numerics.job_file import JobFile
from unbroken.numerics.model import Model, empty_model
from unbroken.preflight.checks.single_graph import ties_of
from unbroken.preflight.fingerprint import PreflightResult
from unbroken.preflight.model_library import library_of
from unbroken.preflight.profiling.assembly import assemble
from unbroken.preflight.profiling.operations import timed_by_operations
from unbroken.preflight.profiling.passes import Activations
from unbroken.preflight.profiling.probe import probe_layer
from unbroken.preflight.profiling.signatures import builder_signature, type_of, types_of

_LARGE_PARAMETERS = 10**9


def is_large(job: Job, limits: Limits) -> bool:
    """Judges by the layer in the middle."""

    def count() -> Iterator[int]:
        with suppress(JobFailed):  # The preflight reports that.
            yield sum(parameter.numel() for parameter in empty_model(job).new_module(middle).parameters())

    middle = len(job.layers) // 2
    parameters: int = sum(limits.subprocess(lambda _: f"layer {middle}", count, int).items())
    return parameters * len(job.layers) >= _LARGE_PARAMETERS


def estimate(job: Job, file: JobFile, limits: Limits, flops: float | None) -> PreflightResult:
    """Only the result's profile is of use. With `flops`, its times are those of a worker that sustains so many."""
    method = "`plan` counts the operations of" if flops else "This model is large, so `plan` times"
    print(f"{method} one layer of each kind. It leaves most checks of the job to the run.", file=sys.stderr, flush=True)
    loaded = psutil.Process().memory_info()
    with closing(CallLog()) as log:
        model, limits = empty_model(job, log.announce), replace(limits, log=log)
        found = list(limits.subprocess("layer {}".format, partial(_probe_each_kind, model, flops), Probed).items())
    probes = [probed.probe for probed in found]
    return assemble(model, file, probes, {}, {}, {}, worker_footprint(loaded, found, limits.memory))


def _probe_each_kind(model: Model, flops: float | None) -> Iterator[Probed]:
    builders, known = model.job.layers, dict[str, tuple[Probed, Activations]]()
    inputs: Activations = ((), ())
    for index, builder in enumerate(builders):
        is_special = index in (0, len(builders) - 1) or ties_of(model.job, index)
        kind = repr((index if is_special else _outline(builder), types_of(inputs[0])))
        if kind not in known:
            drop_layers(model)
            probe, outputs = probe_layer(model, index, inputs, only_measures=True)
            if flops:
                profile = timed_by_operations(probe.profile, model, index, inputs[0], flops)
                probe = msgspec.structs.replace(probe, profile=profile)
            known[kind] = Probed(probe, [], psutil.Process().memory_info().shared, resident_code()), outputs
        probed, inputs = known[kind]
        yield probed


def _outline(builder: Callable[[], nn.Module]) -> str:
    """The modules and the weights that it makes. They are found without memory, if the builder allows that."""
    if isinstance(builder, PieceBuilder):
        return builder.kind
    with suppress(Exception), torch.device("meta"):
        library = library_of(builder)
        layer = library.skeleton_of(*builder.args) if library and isinstance(builder, partial) else builder()
        return repr((layer, [type_of(parameter) for parameter in layer.parameters()]))
    return builder_signature(builder)
