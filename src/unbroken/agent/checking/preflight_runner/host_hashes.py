"""Hashes what this host's kernels and data set give. That needs no layer, so it runs beside the layers' checks."""

from collections.abc import Iterator
from contextlib import suppress
from functools import partial
from typing import Any

import msgspec

from unbroken.agent.checking.preflight_runner.subprocesses import CallLog, Limits, in_child
from unbroken.errors import JobFailed
from unbroken.job import Job
from unbroken.numerics.model import Model, empty_model
from unbroken.preflight.checks.dataset import SAMPLING_SECONDS, check_examples, first_batch_hashes, sample_examples


class HostHashes(msgspec.Struct, frozen=True):
    kernels: dict[str, str]
    examples: dict[int, str]
    first_batch: dict[str, int]


def hash_kernels_and_data(model: Model, limits: Limits, log: CallLog) -> HostHashes:
    """Takes an empty model, whose calls go into the `log`."""
    threads, timeout = limits.threads, limits.call_timeout
    (kernels,) = in_child(lambda: "PyTorch", lambda: [model.device.probe_kernels()], Any, threads, timeout)
    return HostHashes(kernels, _hash_examples(model, threads, log), _hash_first_batch(model.job, threads, timeout))


def _hash_examples(model: Model, threads: int, log: CallLog) -> dict[int, str]:
    """Hashes sampled examples, and checks them in a second process. A hang or crash is left for training to report."""

    def check() -> Iterator[None]:
        check_examples(empty_model(model.job), examples)
        yield None

    examples: dict[int, str] = {}
    child = partial(in_child, lambda: "the data set", threads=threads, timeout=8 * SAMPLING_SECONDS)
    with suppress(JobFailed):
        examples.update(child(partial(sample_examples, model), tuple[int, str], log=log))  # Kept up to any failure.
    with suppress(JobFailed):
        list(child(check, Any))
    return examples


def _hash_first_batch(job: Job, threads: int, call_timeout: float) -> dict[str, int]:
    """A hang or crash in the held-out set is left for the first evaluation to report."""
    with suppress(JobFailed):
        hashes = partial(first_batch_hashes, empty_model(job))
        return dict(in_child(lambda: "the data set", lambda: hashes().items(), tuple[str, int], threads, call_timeout))
    return {}
