"""Stands in for the job file in a process that the job has spawned, which imports the job's functions by this name."""

import os
from pathlib import Path

from unbroken.job import JOB_FILE_VARIABLE, import_job_file

import_job_file(Path(os.environ[JOB_FILE_VARIABLE]))  # It takes this module's place in `sys.modules`.
