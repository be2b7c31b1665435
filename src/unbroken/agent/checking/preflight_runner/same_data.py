"""Checks that a process which has just loaded the job has the data that its host started with, perhaps weeks ago."""

import math
from collections.abc import Collection
from itertools import islice

from unbroken.agent.processes.fork_client import DataNotReproducible
from unbroken.data.job_reads import hash_reads
from unbroken.data.memory import DataInMemory
from unbroken.data.watch import DataWatch
from unbroken.errors import Refused
from unbroken.job import Job
from unbroken.numerics.batches import data_order, held_out
from unbroken.numerics.model import empty_model
from unbroken.preflight.checks.dataset import sample_examples
from unbroken.preflight.fingerprint import PreflightResult, example_of

_RECHECK_ONE_IN = 8
"""Unless its data is in files, a restarted worker reloads one in this many of the preflight's samples."""


def check_same_data(
    job: Job, read: Collection[str], profiled: PreflightResult, restarted: bool, watch: DataWatch | None
) -> None:
    """`read` has the files that `job()` has read. It also begins the `watch`, which must see these first loads."""
    if (data_order(job), held_out(job)) != (profiled.job.order, profiled.profile.held_out):
        raise Refused("A worker cannot start, because the data set is no longer as long as it was, or the batches.")
    if expected := profiled.data.memory:
        found = DataInMemory(job).digests
        for name in (name for name, hashed in expected.items() if found.get(name) != hashed):
            if restarted:
                raise Refused(f"A worker cannot start, because the data in `{name}` has changed. Put it back.")
            raise DataNotReproducible(f"`{name}` differed. If it is a buffer, make it with zeros, or on first use.")
    for name, contents in hash_reads(job, read).items() if profiled.data.job_reads else ():
        if profiled.data.job_reads.get(name, contents) != contents:
            raise Refused(
                f"A worker cannot start, because {name}, which job() reads, has changed. Put it back. If it is no "
                "data, name it in `unpinned_files`."
            )
    model, known = empty_model(job), profiled.bits.examples
    if watch:
        watch.begin(job)
        model.loading = watch.loading
    count = math.ceil(len(known) / _RECHECK_ONE_IN) if restarted and not profiled.data.has_files else min(len(known), 1)
    for key, hashed in islice(sample_examples(model), count):
        if known.get(key, hashed) != hashed:
            example, of = example_of(key)
            if restarted:
                raise Refused(f"A worker cannot start, because example {example} of {of} has changed. Put it back.")
            raise DataNotReproducible(f"Example {example} of {of} differed.")
