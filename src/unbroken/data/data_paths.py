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

_SYSTEM = ("/proc/", "/sys/", "/etc/", "/usr/lib/", "/usr/lib64/", "/usr/share/", "/run/secrets/", "/var/run/")
_CREDENTIALS = ("~/.aws/", "~/.config/", "~/.netrc", "~/.cache/huggingface/token")
"""A data set that reads from a server opens these, and they are renewed while it runs."""
_CODE_OR_DEVICE = r"/dev/(?!shm/)|.*/(site|dist)-packages/|.*\.(pyc|so)$"


class DataPaths:
    def __init__(self, job: Job, run_directory: str = "") -> None:
        """Give the `run_directory` to leave out all that is in it."""
        left_out = [*job.unpinned_files, *filter(None, [run_directory])]
        folders = (*_SYSTEM, *map(os.path.expanduser, _CREDENTIALS), sysconfig.get_path("stdlib") + "/")
        unpinned = {form(path) for path in left_out for form in (os.path.abspath, os.path.realpath)}
        patterns = [fnmatch.translate(path + end) for path in unpinned for end in ("", "/*")]
        self._not_data = re.compile("|".join([_CODE_OR_DEVICE, *map(re.escape, folders), *patterns]))
        self.named = [path for pattern in job.data_files for path in _expand(os.fspath(pattern))]
        """The files of `Job.data_files`."""

    def may_be_data(self, path: str) -> bool:
        return not self._not_data.match(path)


def _expand(pattern: str) -> list[str]:
    matches: Iterable[str] = [pattern] if os.path.exists(pattern) else glob.glob(pattern, recursive=True)
    paths = (path for match in map(Path, matches) for path in (match.rglob("*") if match.is_dir() else [match]))
    if not (files := sorted(os.path.abspath(path) for path in paths if path.is_file())):
        raise Refused(f"data_files names {pattern}, but this host has no such file. Give a file, a folder or a glob.")
    return files
