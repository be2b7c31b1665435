"""Loads, probes and trains a job in the test's own process, for tests that need no separate processes."""

from pathlib import Path

from tests.support.harness import JOBS
from tests.support.plain_loop import Curve
from unbroken.job import Job, load_job
from unbroken.numerics import reference
from unbroken.numerics.model import Model, empty_model
from unbroken.numerics.planned_optimizer import with_plan
from unbroken.preflight.checks.whole_model import plan_optimizers
from unbroken.preflight.profiling.probe import Activations, LayerProbe, probe_layer


def path(name: str) -> Path:
    return JOBS / "exact" / f"{name}.py"


def load(name: str, **arguments: object) -> Job:
    return load_job(path(name), [f"{key}={value!r}" for key, value in arguments.items()])


def probe(job: Job, thorough: bool = False) -> list[LayerProbe]:
    probes: list[LayerProbe] = []
    outputs: Activations = ((), ())
    for index in range(len(job.layers)):
        one, outputs = probe_layer(empty_model(job), index, outputs, () if thorough else probes)
        probes.append(one)
    return probes


def _preflight(job: Job) -> tuple[Job, list[LayerProbe]]:
    probes = probe(job)
    specs = tuple({spec.name: spec for one in probes for spec in one.parameters}.values())
    plan = plan_optimizers(empty_model(job), specs, any(one.runs_job_code for one in probes))
    job = with_plan(job, plan)
    return job, probe(job) if plan.changes_settings else probes


def planned(job: Job) -> Job:
    """Probes the job, and returns it with the optimizers that the preflight would give it."""
    return _preflight(job)[0]


def train(job: Job) -> tuple[Curve, Model]:
    job, probes = _preflight(job)
    model = empty_model(job)
    model.sparse_dims = probes[-1].sparse_dims
    return [(v.loss, v.grad_norm, v.count) for *_, v in reference.train(model)], model
