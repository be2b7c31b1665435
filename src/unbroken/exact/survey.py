"""Puts the probes of all layers together, and samples the data set and the learning rate."""

import sys
import time
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import suppress
from pathlib import Path

import msgspec
import torch

from unbroken.errors import JobFailed, Refused
from unbroken.exact.arithmetic import JobFile
from unbroken.exact.batches import data_order, example_digest, held_out
from unbroken.exact.calls import Calls
from unbroken.exact.digests import digest
from unbroken.exact.facts import Facts, LayerFacts, Tie, layer_name
from unbroken.exact.identity import FORMAT, BitsIdentity, JobIdentity, Survey, sampled
from unbroken.exact.kernels import library, processor
from unbroken.exact.model import Model, tie_names
from unbroken.exact.order import DataOrder
from unbroken.exact.probe import Probe, recipe
from unbroken.exact.schedulers import check_one_rate, summed_rates
from unbroken.job import Job

SAMPLING_SECONDS = 0.25
_SAMPLES, _HELD_OUT_SAMPLES = 512, 32
_ALIKE = 1.6
"""Layers of one form whose times are within this factor are taken to be equal, and the difference for noise."""


def empty_model(job: Job, announce: Callable[[str], None] | None = None) -> Model:
    device = torch.get_default_device()
    return Model(job, Calls(job.seed, device, announce), device)


def sample_examples(model: Model) -> Iterator[tuple[int, str]]:
    """Hashes of examples all over the data set, for a moment. One that raises is left for its step to report."""
    order, end = data_order(model.job), time.monotonic() + SAMPLING_SECONDS
    anywhere = DataOrder(order.size, global_batch=1, micro_batch=1, seed=0, shuffle=True)
    for position in range(min(_SAMPLES, order.size)):
        index = anywhere.example(position)
        with suppress(JobFailed), model.calls("the data set", "", "sample", index):
            hashed = example_digest(model.job.dataset[index])
            yield index, hashed[:8]
        if position < _HELD_OUT_SAMPLES and (held := held_out(model.job)):
            index = position * held.size // _HELD_OUT_SAMPLES
            with suppress(JobFailed), model.calls("the held-out set", "", "held-out example", index):
                hashed = example_digest(model.job.eval_dataset[index])
                yield -1 - index, hashed[:8]
        if time.monotonic() > end:
            return


def check_examples(model: Model, examples: Mapping[int, str]) -> None:
    """Reads sampled examples again, in a process that has read none: backwards, and first under another seed."""
    end = time.monotonic() + SAMPLING_SECONDS / 2
    for key in reversed(list(examples)):
        index, name = sampled(key)
        dataset, seed = (model.job.dataset, "sample") if key >= 0 else (model.job.eval_dataset, "held-out example")
        with suppress(JobFailed):
            with model.calls(name, "", "another sample", index):
                dataset[index]
            with model.calls(name, "", seed, index):
                hashed = example_digest(dataset[index])
            if hashed[:8] != examples[key]:
                raise Refused(
                    f"{name.capitalize()} cannot be made exact: example {index} depends on what was read before, which "
                    "differs between workers. Cache an example before its random augmentation and not after, do not "
                    "change stored examples in place, and draw from the global generators of torch, numpy or random."
                )
        if time.monotonic() > end:
            return


def assemble(
    model: Model,
    file: JobFile,
    probes: Sequence[Probe],
    kernels: dict[str, str],
    examples: dict[int, str],
    rates: dict[int, float],
    footprint: int,
) -> Survey:
    """`rates` has the samples of `learning_rate`."""
    job = model.job
    names = [layer_name(index, probe.facts.kind) for index, probe in enumerate(probes)]
    aliases = {alias: name for probe in probes for alias, name in probe.aliases.items()}
    layers, ties, held = layer_facts(probes, job.layers), _ties(job, probes), held_out(job)
    facts = Facts(layers, ties, data_order(job), job.steps, job.clip_norm, aliases, footprint, held)
    settings = {
        "the number of layers": str(len(probes)),
        "clip_norm": str(job.clip_norm and float(job.clip_norm)),
        "tied": str(sorted(tie_names(job).items())),
    }
    for index, probe in enumerate(probes):
        settings[f"layer {index}"] = probe.facts.kind
        settings |= {f"the weight {name}": form for name, form in probe.weights.items()}
        settings[f"the list of weights of layer {index}"] = ", ".join(probe.weights)
        settings[f"the optimizer of layer {index}"] = probe.optimizer
        if job.lr_scheduler:
            settings[f"the lr_scheduler of layer {index}"] = probe.scheduler
    identity = JobIdentity(FORMAT, file.arithmetic, facts.order, settings, _rates(model, probes, names, rates), held)
    hashes = {name: probe.digest for name, probe in zip(names, probes, strict=True)}
    bits = BitsIdentity(library(), processor(), kernels, examples, hashes)
    return Survey(facts, identity, bits, _sources(file), file=file)


def source_digest(path: str) -> str:
    try:
        return digest(Path(path).read_bytes())
    except OSError:
        return ""


def _sources(file: JobFile) -> dict[str, str]:
    """Hashes of the job file, and of the modules that were imported from its folder."""
    folder = f"{Path(file.path).resolve().parent}/"
    paths = {
        file.path,
        *(str(getattr(module, "__dict__", {}).get("__file__")) for module in list(sys.modules.values())),
    }
    own = [path for path in paths if path == file.path or (path.startswith(folder) and "-packages/" not in path)]
    return {path: source_digest(path) for path in own}


def _ties(job: Job, probes: Sequence[Probe]) -> tuple[Tie, ...]:
    ties = []
    for group in filter(None, job.tied):
        name, layers = f"{group[0][0]}.{group[0][1]}", tuple(index for index, _ in group)
        ties.append(Tie(name, layers, probes[layers[0]].ties[name]))
    return tuple(ties)


def layer_facts(probes: Sequence[Probe], builders: Sequence[object]) -> tuple[LayerFacts, ...]:
    """A layer may take over the times of one like it, but not the leave to split its backward pass."""
    never_split = {probe.make for probe in probes if probe.split_differs}
    return tuple(
        msgspec.structs.replace(facts, deferrable=0.0) if probe.make in never_split else facts
        for probe, facts in zip(probes, steadied([probe.facts for probe in probes], builders), strict=True)
    )


def steadied(layers: Sequence[LayerFacts], builders: Sequence[object]) -> tuple[LayerFacts, ...]:
    """Equal blocks get equal times, so that noise does not move a cut."""
    ends = (0, len(layers) - 1)  # Their times include the data set and the loss.
    forms = [(one.kind, one.cost.sum, one.activations, one.output, i in ends and i + 1) for i, one in enumerate(layers)]
    makes = list(zip(forms, map(recipe, builders), strict=True))
    copies = _typical(layers, makes)
    return tuple(
        typical if typical.seconds / _ALIKE < own.seconds < typical.seconds * _ALIKE else own
        for own, typical in zip(copies, _typical(copies, forms), strict=True)
    )


def _typical(layers: Sequence[LayerFacts], keys: Sequence[object]) -> list[LayerFacts]:
    """For each layer, the one of median time among those with its key."""
    groups: dict[object, list[LayerFacts]] = {}
    for key, layer in sorted(zip(keys, layers, strict=True), key=lambda pair: pair[1].seconds):
        groups.setdefault(key, []).append(layer)
    return [groups[key][(len(groups[key]) - 1) // 2] for key in keys]


def _rates(model: Model, probes: Sequence[Probe], names: Sequence[str], rates: dict[int, float]) -> dict[int, float]:
    if model.job.learning_rate is None:
        return summed_rates([probe.schedule for probe in probes])
    pairs = zip(names, probes, strict=True)
    check_one_rate([(f"{group} of {name}", rate) for name, probe in pairs for group, rate in probe.rates.items()])
    return rates
