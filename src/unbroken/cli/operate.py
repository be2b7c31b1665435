"""The commands that give an order to a live run: `save`, `stop` and `drain`."""

import sys
from argparse import Namespace
from typing import TYPE_CHECKING

from unbroken.cli.parser import AddCommand, location

if TYPE_CHECKING:
    from unbroken.observe.operating import LiveRun


def register(add_command: AddCommand) -> None:
    save = add_command("save", _save, "Have a live run write a checkpoint now, and print its step once it is saved.")
    stop = add_command("stop", _stop, "Have a live run save and stop, as SIGTERM to each of its hosts would.")
    drain = add_command("drain", _drain, "Have one host of a live run hand its work over and exit.")
    for parser in (save, stop, drain):
        parser.add_argument("dir", type=location, metavar="DIR", help="the run's directory, or s3://bucket/prefix")
    save.switch("--keep", "keep the checkpoint for good", unset="prune it like any other")
    drain.add_argument("host", metavar="HOST", help="the name of a host or of one of its workers, or a machine's name")


def _live_run(args: Namespace) -> "LiveRun":
    from unbroken.observe.operating import open_live_run

    return open_live_run(args.dir, lambda note: print(f"unbroken: {note}", file=sys.stderr))


def _save(args: Namespace) -> int:
    step = _live_run(args).save(args.keep)
    print(f"saved the checkpoint of step {step}{', which is kept for good' if args.keep else ''}")
    return 0


def _stop(args: Namespace) -> int:
    from unbroken.observe.operating import await_exit

    step = _live_run(args).stop()
    await_exit(args.dir)
    print(f"stopped, with the checkpoint of step {step}" if step else "stopped, with no checkpoint")
    return 0


def _drain(args: Namespace) -> int:
    print(f"drained {', '.join(_live_run(args).drain(args.host))}")
    return 0
