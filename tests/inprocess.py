"""Loads, surveys and trains a job in the test's own process, for checks to which a process would add nothing."""

from pathlib import Path

from tests.harness import JOBS
from tests.plain import Curve
from unbroken.exact import reference
from unbroken.exact.model import Model
from unbroken.exact.probe import Probe, Samples, probe_layer
from unbroken.exact.survey import empty_model
from unbroken.job import Job, load_job


def path(name: str) -> Path:
    return JOBS / "exact" / f"{name}.py"


def load(name: str, **arguments: object) -> Job:
    return load_job(path(name), [f"{key}={value!r}" for key, value in arguments.items()])


def probe(job: Job, thorough: bool = False) -> list[Probe]:
    probes: list[Probe] = []
    outputs: Samples = ((), ())
    for index in range(len(job.layers)):
        one, outputs = probe_layer(empty_model(job), index, outputs, () if thorough else probes)
        probes.append(one)
    return probes


def train(job: Job) -> tuple[Curve, Model]:
    probe(job)
    model = empty_model(job)
    return [(v.loss, v.grad_norm, v.count) for *_, v in reference.train(model)], model
