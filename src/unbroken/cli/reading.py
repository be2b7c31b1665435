"""The commands that read a run's store."""

import sys
from argparse import ArgumentParser, Namespace
from collections.abc import Callable

import msgspec

_DIR = "the run's directory, or s3://bucket/prefix"


def register(add: Callable[[str, str], ArgumentParser]) -> None:
    history = add("history", "Print a run's events as JSON lines.")
    history.add_argument("dir", metavar="DIR", help=_DIR)
    history.add_argument("--examples", action="store_true", help="add the indices that each step really used")
    history.set_defaults(command=_history)


def _history(flags: Namespace) -> int:
    from unbroken.observe.history import history

    for event in history(flags.dir, flags.examples):
        sys.stdout.buffer.write(msgspec.json.encode(event) + b"\n")
    sys.stdout.flush()
    return 0
