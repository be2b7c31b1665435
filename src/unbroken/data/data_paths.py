"""Which paths may hold data, and which files a job names itself."""

import fnmatch
import glob
import os
import re
import sysconfig
from collections.abc import Iterable
from pathlib import Path

from unbroken.errors import Refused
from unbroken.job import Job

_SYSTEM = (
    r"/(proc|sys|dev(?!/shm/)|run/secrets|var/run)/",
    r"/etc/(ssl/|pki/|hosts$|hostname$|resolv\.conf$|passwd$|group$|machine-id$|localtime$|ld\.so|mime\.types$|boto)",
    r"/usr/(lib|lib64|share)/(.*/)?(locale|gconv|ca-certificates)/|.*/os-release$",
)
"""What describes the host, and is read by libraries for their own ends."""
_CREDENTIALS = ("~/.aws/", "~/.config/", "~/.netrc", "~/.cache/huggingface/token")
"""A data set that reads from a server opens these, and they are renewed while it runs."""
_OF_A_RUN = (
    *("saves", "ledger", "history", "evidence", "pins", "fingerprints", "fork", "library", "stops", "traces", "chaos"),
    *(
        "tensorboard",
        "texts",
        "no-coordinator",
        "run.json",
        "arithmetic.json",
        "layers.json",
        "status.json",
        "reserve.json",
        "open-checks.json",
        ".drafts",
    ),
)
_CODE = (
    r".*\.(pyc|so(\.\d+)*)$|.*(/__pycache__|\.dist-info|\.egg-info)/|.*-packages/(certifi|boto3|botocore)/",
    re.escape(sysconfig.get_path("stdlib")) + "/(?!(site|dist)-packages/)",
)
"""Any other file of an installed package may be data: a vocabulary, or a sample data set."""


class DataPaths:
    def __init__(self, job: Job, run_directory: str = "") -> None:
        """Give the `run_directory` to leave out the run's own files. The user's data may lie beside them."""
        left_out = [*job.unpinned_files, *(f"{run_directory}/{name}" for name in _OF_A_RUN if run_directory)]
        credentials = [re.escape(os.path.expanduser(path)) for path in _CREDENTIALS]
        unpinned = {form(path) for path in left_out for form in (os.path.abspath, os.path.realpath)}
        patterns = [fnmatch.translate(path + end) for path in unpinned for end in ("", "/*")]
        self._not_data = re.compile("|".join([*_SYSTEM, *_CODE, *credentials, *patterns]))
        self._patterns = job.data_files

    def named(self) -> list[str]:
        """The files of `Job.data_files`."""
        return [path for pattern in self._patterns for path in _expand(os.fspath(pattern))]

    def may_be_data(self, path: str) -> bool:
        return not self._not_data.match(path)


def is_of_a_run(path: str) -> bool:
    """Whether some run has written this file. Those of a sweep may lie beside the data, and their hosts read them."""
    return any(one.name in _OF_A_RUN and _holds_a_run(one.parent) for one in (Path(path), *Path(path).parents))


def _holds_a_run(folder: Path) -> bool:
    return any(os.path.exists(folder / name) for name in (".drafts", "arithmetic.json"))


def _expand(pattern: str) -> list[str]:
    matches: Iterable[str] = [pattern] if os.path.exists(pattern) else glob.glob(pattern, recursive=True)
    paths = (path for match in map(Path, matches) for path in (match.rglob("*") if match.is_dir() else [match]))
    if not (files := sorted(os.path.abspath(path) for path in paths if path.is_file())):
        raise Refused(f"data_files names {pattern}, but this host has no such file. Give a file, a folder or a glob.")
    return files
