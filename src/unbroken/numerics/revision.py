"""Attaches to a job the `REVISION` of the arithmetic that its run began with, so that every model has it.

Where a later revision has made another choice, as in the order of the parameters, a stored run keeps the old one.
"""

import copy
from collections.abc import Iterator
from contextlib import contextmanager
from contextvars import ContextVar

from unbroken.device.arithmetic import LAST_UNCOMPARED, MAY_BE_ANOTHER_MODEL, REVISION
from unbroken.errors import Refused
from unbroken.job import Job

_being_built = ContextVar("revision", default=REVISION)


def with_revision(job: Job, revision: int) -> Job:
    """Call it before `with_layers`."""
    of_run = copy.copy(job)  # `dataclasses.replace` would check the job again, which calls its data sets.
    object.__setattr__(of_run, "run_revision", revision)
    return of_run


def job_revision(job: Job) -> int:
    return getattr(job, "run_revision", REVISION)


@contextmanager
def building_for(job: Job) -> Iterator[None]:
    """Goes around a layer's builder. A library makes its builders before there is a job."""
    token = _being_built.set(job_revision(job))
    try:
        yield
    finally:
        _being_built.reset(token)


def revision_being_built() -> int:
    return _being_built.get()


@contextmanager
def naming_the_fork(job: Job) -> Iterator[None]:
    """Goes around a check that a stored run may never have had. Such a run cannot simply take the change asked for."""
    try:
        yield
    except Refused as refusal:
        if job_revision(job) > LAST_UNCOMPARED:
            raise
        fork = "Make that change, run this command with a new --dir, and give `--init-from` the old one"
        raise Refused(f"{refusal}\nNote that {MAY_BE_ANOTHER_MODEL}. Its checkpoints still open. {fork}.") from None
