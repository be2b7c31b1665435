"""Loads a job, and notes what it reads meanwhile, for the checks of its data."""

from collections.abc import Collection
from typing import NamedTuple

from unbroken.data.job_reads import noting_reads
from unbroken.data.unpinned import connections
from unbroken.device.arithmetic import OlderRun
from unbroken.job import Job
from unbroken.numerics.calls import open_job
from unbroken.numerics.job_file import JobFile


class LoadedJob(NamedTuple):
    job: Job
    read: Collection[str]
    """The files that were read while it was loaded."""
    own_connections: Collection[str]
    """The `connections` that are not the job's."""


def load_noting_inputs(file: JobFile, older_run: OlderRun | None = None) -> LoadedJob:
    own_connections = connections()
    with noting_reads() as read:
        return LoadedJob(open_job(file, older_run=older_run), read, own_connections)
