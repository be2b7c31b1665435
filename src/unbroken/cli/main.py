"""The entry point. Each command imports PyTorch and other heavy modules only when it runs, so `--help` is instant."""

import atexit
import gc
import os
import signal
import sys
import threading
from contextlib import suppress
from typing import NoReturn

from unbroken import __version__
from unbroken.cli import chaos, evaluate, inspection, operate, plan, streams, train
from unbroken.cli.parser import Parser
from unbroken.errors import UnbrokenError


def command_line() -> Parser:
    """Builds the parser for all commands."""
    about = "Pipeline- and data-parallel PyTorch training that survives failures with bit-identical results."
    parser = Parser(prog="unbroken", description=about)
    parser.add_argument("--version", action="version", version=f"unbroken {__version__}")
    commands = parser.add_subparsers(required=True, metavar="COMMAND")

    def add_command(name: str, run: object, about: str) -> Parser:
        command = commands.add_parser(name, help=about, description=about)
        command.set_defaults(command=run)
        return command

    for module in (train, operate, plan, inspection, evaluate, chaos):
        module.register(add_command)
    return parser


def main() -> NoReturn:
    statuses: list[int] = []
    atexit.register(_exit_at_once, statuses, os.getpid())  # Those that the command registers run before it.
    try:
        _run_command()
    except SystemExit as ending:
        statuses += [ending.code] if isinstance(ending.code, int) else []
        raise


def _exit_at_once(statuses: list[int], pid: int) -> None:
    """Skips the clean-up of libraries in C. OpenSSL's frees what a thread that still talks to etcd is using.

    A fork that has run the job's code ends as usual, which flushes the job's files.
    """
    if statuses and pid == os.getpid() and threading.active_count() > 1:
        for stream in (sys.stdout, sys.stderr):
            with suppress(OSError, ValueError):
                stream.flush()
        os._exit(statuses[0])
    gc.unfreeze()  # Or Triton, which comes with PyTorch's CUDA build, prints its frozen objects as leaks.


def _run_command() -> NoReturn:
    streams.prepare()
    # Otherwise importing NumPy allocates tens of megabytes per core, which counts against memory limits.
    os.environ["OPENBLAS_NUM_THREADS"] = "1"
    try:
        args = command_line().parse_args()
        sys.exit(args.command(args))
    except UnbrokenError as error:
        print(f"unbroken: {error}", file=sys.stderr)
        sys.exit(error.status)
    except KeyboardInterrupt:
        sys.exit(128 + signal.SIGINT)
    except BrokenPipeError:
        os._exit(128 + signal.SIGPIPE)
