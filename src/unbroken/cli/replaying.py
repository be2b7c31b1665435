"""The command `replay`."""

import os
import stat
from argparse import ArgumentParser, Namespace
from collections.abc import Callable
from pathlib import Path

from unbroken.cli import flags as shared
from unbroken.errors import Refused
from unbroken.exact.arithmetic import JobFile


def register(add: Callable[[str, str], ArgumentParser]) -> None:
    parser = add("replay", "Compute a past step again from the save before it, and compare it with the record.")
    parser.set_defaults(command=_replay)
    flag = parser.add_argument
    flag("dir", metavar="DIR", help="the run's directory, or s3://bucket/prefix")
    flag("--step", type=shared.at_least(1), required=True, metavar="N", help="whose micro-batches are shown")
    flag(
        "--job", metavar="JOB.py", help="the job file (default: the one that the run first started with, and its --set)"
    )
    flag("--set", action="append", default=[], metavar="NAME=VALUE", help="an argument of job() (default: none)")
    flag("--from-save", type=shared.at_least(0), metavar="STEP", help="0 is the start (default: the last before N)")


def _replay(flags: Namespace) -> int:
    from unbroken.observe.history import open_run

    directory = shared.directory(flags)
    run = open_run(directory)[1]
    if flags.job:
        file = JobFile(str(Path(flags.job).absolute()), tuple(flags.set), run.job.arithmetic)
    elif run.file and _is_ours(Path(directory, "run.json")):
        file = JobFile(run.file.path, (*run.file.arguments, *flags.set), run.job.arithmetic)
    else:
        raise Refused("Give the run's --job and --set. They are taken from a record only if nobody else can write it.")
    shared.enter_environment(file.arithmetic)
    from unbroken.observe.replay import replay

    return 0 if replay(directory, file, flags.step, flags.from_save, lambda line: print(line, flush=True)) else 1


def _is_ours(record: Path) -> bool:
    """Otherwise whoever can write to the store could choose the code that we run."""
    if not record.is_file():
        return False
    about = record.stat()
    return about.st_uid == os.getuid() and not about.st_mode & (stat.S_IWGRP | stat.S_IWOTH)
