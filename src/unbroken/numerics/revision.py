"""Attaches to a job the `REVISION` of the arithmetic that its run began with, so that every model has it.

Where a later revision has made another choice, as in the order of the parameters, a stored run keeps the old one.
"""

import copy

from unbroken.device.arithmetic import REVISION
from unbroken.job import Job


def with_revision(job: Job, revision: int) -> Job:
    """Call it before `with_layers`."""
    of_run = copy.copy(job)  # `dataclasses.replace` would check the job again, which calls its data sets.
    object.__setattr__(of_run, "run_revision", revision)
    return of_run


def job_revision(job: Job) -> int:
    return getattr(job, "run_revision", REVISION)
