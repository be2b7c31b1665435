"""Combines the probes of all layers into the job's profile and its fingerprint."""

import statistics
from collections.abc import Iterator, Sequence

import msgspec

from unbroken.data.mixture import Mixture
from unbroken.device.arithmetic import REVISION
from unbroken.job import Job
from unbroken.numerics.batches import data_order, held_out
from unbroken.numerics.future import Future, Part
from unbroken.numerics.job_file import JobFile
from unbroken.numerics.model import Model, tie_names
from unbroken.numerics.names import HELD_OUT_SET, layer_name
from unbroken.preflight.checks.lr_schedules import check_one_rate, summed_rates
from unbroken.preflight.checks.outside import asking_lines, logged_reads
from unbroken.preflight.fingerprint import (
    EXECUTION_DEFAULTS,
    FORMAT,
    HELD_OUT_MIXTURE,
    NESTED_MIXTURE,
    SCHEDULER_OF,
    BitsIdentity,
    JobIdentity,
    PreflightResult,
)
from unbroken.preflight.profile import JobProfile, LayerProfile, Tie
from unbroken.preflight.profiling.probe import LayerProbe
from unbroken.preflight.profiling.signatures import builder_signature
from unbroken.preflight.texts.changes import JobTexts

_TIMING_NOISE = 1.6
"""Layers of one class and size whose times are within this factor of each other are taken to be equally fast."""


def assemble(
    model: Model,
    file: JobFile,
    probes: Sequence[LayerProbe],
    kernels: dict[str, str],
    examples: dict[int, str],
    rates: dict[int, float],
    footprint: int,
) -> PreflightResult:
    """`kernels` and `examples` are hashes for `BitsIdentity`, and `rates` has the samples of `learning_rate`."""
    job = model.job
    by_name = {layer_name(index, probe.profile.kind): probe for index, probe in enumerate(probes)}
    if job.learning_rate is None:
        rates = summed_rates([probe.scheduled_rates for probe in probes])
    else:
        check_one_rate([(f"{g} of {name}", rate) for name, p in by_name.items() for g, rate in p.initial_rates.items()])
    aliases = {alias: name for probe in probes for alias, name in probe.aliases.items()}
    layers, ties, held = layer_profiles(probes, job.layers), _ties(job, probes), held_out(job)
    readers = tuple(index for index, probe in enumerate(probes) if probe.reads_step)
    profile = JobProfile(layers, ties, data_order(job), job.steps, job.clip_norm, aliases, footprint, held)
    profile = msgspec.structs.replace(profile, sparse_dims=sparse_dims(probes), step_readers=readers)
    profile = msgspec.structs.replace(profile, skips_nonfinite=job.on_nonfinite == "skip")
    profile = msgspec.structs.replace(profile, has_own_collate=job.collate is not None)
    outside = [probe.outside for probe in probes]
    profile = msgspec.structs.replace(profile, logged_reads=logged_reads(outside), asking_lines=asking_lines(outside))
    settings = _settings(job, probes) | dict.fromkeys(_reordered_mixtures(model), "read whole")
    identity = JobIdentity(FORMAT, file.arithmetic, profile.order, settings, rates, held, first_revision=REVISION)
    bits = BitsIdentity(*model.device.describe(), kernels, examples, {name: p.digest for name, p in by_name.items()})
    without_ramp = {name: probe.digest_without_ramp for name, probe in by_name.items() if probe.digest_without_ramp}
    kinds = _replaceable_parts(job, probes)
    unscheduled = {name: probe.digest_without_schedule for name, probe in by_name.items() if "lr_scheduler" in kinds}
    bits = msgspec.structs.replace(bits, without_ramp=without_ramp, without_schedule=unscheduled)
    as_built: dict[Part, str] = {"lr_scheduler": " ".join(probe.scheduler for probe in probes), "evaluation": str(held)}
    texts = JobTexts(future=Future(as_built, kinds, held))
    record, defined = probes[0].model_record, tuple(probe.definition for probe in probes)
    return PreflightResult(profile, identity, bits, texts=texts, file=file, model_record=record, definitions=defined)


def _replaceable_parts(job: Job, probes: Sequence[LayerProbe]) -> dict[Part, str]:
    """`Future.kinds`."""
    kinds: dict[Part, str] = {"evaluation": "any"}
    if isinstance(job.dataset, Mixture):
        kinds["weights"] = "any"
    schedules = {kind for probe in probes for kind in probe.schedule_kinds}
    if schedules and all(schedules):
        kinds["lr_scheduler"] = " and ".join(sorted(schedules))
    return kinds


def sparse_dims(probes: Sequence[LayerProbe]) -> dict[str, int]:
    """`JobProfile.sparse_dims`. For a tied weight the largest counts."""
    return dict(sorted(item for probe in probes for item in probe.sparse_dims.items()))


def _settings(job: Job, probes: Sequence[LayerProbe]) -> dict[str, str]:
    """`JobIdentity.settings`. Runs store these keys and values, so their wording must not change."""
    settings = {
        "the number of layers": str(len(probes)),
        "clip_norm": str(job.clip_norm and float(job.clip_norm)),
        "tied": str(sorted(tie_names(job).items())),
        "per_layer": str(job.per_layer),
    }
    settings |= {name: str(getattr(job, name)) for name in EXECUTION_DEFAULTS}
    for index, probe in enumerate(probes):
        settings[f"layer {index}"] = probe.profile.kind
        settings |= {f"the weight {name}": dtype_and_shape for name, dtype_and_shape in probe.weights.items()}
        settings[f"the list of weights of layer {index}"] = ", ".join(probe.weights)
        settings[f"the optimizer of layer {index}"] = probe.optimizer
        settings |= probe.settings
        if job.lr_scheduler:
            settings[f"{SCHEDULER_OF}{index}"] = probe.scheduler
    return settings


def _reordered_mixtures(model: Model) -> Iterator[str]:
    """Those that earlier versions read in another order. Sampled examples need not show that."""
    job = model.job
    if isinstance(job.dataset, Mixture) and any(isinstance(inner, Mixture) for inner in job.dataset.datasets):
        yield NESTED_MIXTURE
    if isinstance(job.eval_dataset, Mixture):
        with model.calls(HELD_OUT_SET, "at set-up", "weights"):
            repeats = job.eval_dataset.repeats_within_its_length()
        if repeats:
            yield HELD_OUT_MIXTURE


def _ties(job: Job, probes: Sequence[LayerProbe]) -> tuple[Tie, ...]:
    ties = []
    for group in filter(None, job.tied):
        name, layers = f"{group[0][0]}.{group[0][1]}", tuple(index for index, _ in group)
        ties.append(Tie(name, layers, probes[layers[0]].ties[name]))
    return tuple(ties)


def layer_profiles(probes: Sequence[LayerProbe], builders: Sequence[object]) -> tuple[LayerProfile, ...]:
    """A layer may take its times from a similar layer, but not the permission to split its backward pass."""
    never_split = {probe.signature for probe in probes if probe.split_differs}
    return tuple(
        msgspec.structs.replace(profile, deferrable=0.0) if probe.signature in never_split else profile
        for probe, profile in zip(probes, denoise_times(_timed_profiles(probes), builders), strict=True)
    )


def _timed_profiles(probes: Sequence[LayerProbe]) -> list[LayerProfile]:
    """A layer that was not probed in full gets the median times of those with its signature."""
    timed, profiles = dict[str, list[LayerProfile]](), []
    for probe in probes:
        profile, alike = probe.profile, timed.setdefault(probe.signature, [])
        if probe.is_full:
            alike.append(profile)
        elif alike:
            typical = sorted(alike, key=lambda other: other.seconds)[len(alike) // 2]
            times = {"forward": typical.forward, "backward": typical.backward}
            times["deferrable"] = statistics.median(other.deferrable for other in alike)
            profile = msgspec.structs.replace(profile, **times)
        profiles.append(profile)
    return profiles


def denoise_times(layers: Sequence[LayerProfile], builders: Sequence[object]) -> tuple[LayerProfile, ...]:
    """Gives equal layers equal times, so that timing noise does not move a cut."""
    ends = (0, len(layers) - 1)  # These two are like no other, since their times include the data set and the loss.
    sizes = [
        # The state of equal layers can differ by a few bytes, since it includes names.
        (x.kind, x.cost.state >> 12, x.cost.sum, x.activations, x.output, i in ends and i + 1)
        for i, x in enumerate(layers)
    ]
    by_builder = _medians(layers, list(zip(sizes, map(builder_signature, builders), strict=True)))
    return tuple(
        median if median.seconds / _TIMING_NOISE < layer.seconds < median.seconds * _TIMING_NOISE else layer
        for layer, median in zip(by_builder, _medians(by_builder, sizes), strict=True)
    )


def _medians(layers: Sequence[LayerProfile], keys: Sequence[object]) -> list[LayerProfile]:
    """For each layer, the layer with the median time among those with the same key."""
    groups: dict[object, list[LayerProfile]] = {}
    for key, layer in sorted(zip(keys, layers, strict=True), key=lambda pair: pair[1].seconds):
        groups.setdefault(key, []).append(layer)
    return [groups[key][(len(groups[key]) - 1) // 2] for key in keys]
