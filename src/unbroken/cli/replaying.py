"""The command `replay`."""

import os
import stat
from argparse import Namespace
from contextlib import suppress
from pathlib import Path

import msgspec

from unbroken.cli import flags as shared
from unbroken.cli.values import at_least
from unbroken.errors import Refused
from unbroken.exact.arithmetic import JobFile

_READ_SAFELY = os.O_RDONLY | os.O_NOFOLLOW | os.O_NONBLOCK
"""Follows no link, and does not wait on a named pipe."""


def register(add: shared.AddCommand) -> None:
    parser = add("replay", "Compute a past step again from the save before it, and compare it with the record.")
    parser.set_defaults(command=_replay)
    shared.add_run_argument(parser)
    flag = parser.add_argument
    flag("--step", type=at_least(1), required=True, metavar="N", help="whose micro-batches are shown")
    flag("--job", metavar="JOB.py", help="the job file (default: the one in the run's record, and its --set)")
    flag("--set", action="append", default=[], metavar="NAME=VALUE", help="an argument of job() (default: none)")
    flag("--from-save", type=at_least(0), metavar="STEP", help="0 is the start (default: the last before N)")


def _replay(flags: Namespace) -> int:
    from unbroken.observe.history import open_run

    directory = shared.directory(flags)
    run = open_run(directory)[1]
    if flags.job:
        file = JobFile(str(Path(flags.job).absolute()), tuple(flags.set), run.job.arithmetic)
    elif recorded := _trusted_file(Path(directory, "run.json")):
        file = JobFile(recorded.path, (*recorded.arguments, *flags.set), run.job.arithmetic)
    else:
        raise Refused("Give the run's --job and --set. They are taken from a record only if nobody else can write it.")
    shared.enter_environment(file.arithmetic)
    from unbroken.observe.replay import replay

    return 0 if replay(directory, file, flags.step, flags.from_save, lambda line: print(line, flush=True)) else 1


def _trusted_file(record: Path) -> JobFile | None:
    """The job that a run's record names, if only this user can write the record.

    Otherwise whoever can write to the store could choose the code that we run. The open file is checked, and not its
    name, which could be given to another file in between.
    """
    from unbroken.saves.record import RunRecord

    with suppress(OSError, msgspec.DecodeError), open(os.open(record, _READ_SAFELY), "rb") as file:
        about = os.fstat(file.fileno())
        if about.st_uid == os.getuid() and not about.st_mode & (stat.S_IWGRP | stat.S_IWOTH):
            return msgspec.json.decode(file.read(), type=RunRecord).file
    return None
