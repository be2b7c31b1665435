"""The `unbroken` command. Each command imports what it needs when it runs, so that `--help` is instant."""

import os
import signal
import sys
from argparse import ArgumentParser
from typing import NoReturn

from unbroken.cli import chaos, planning, reading, replaying, training, watching
from unbroken.errors import Refused, UnbrokenError


class _Parser(ArgumentParser):
    def error(self, message: str) -> NoReturn:
        raise Refused(f"{message} (see `{self.prog} --help`)")


def command_line() -> ArgumentParser:
    parser = _Parser(prog="unbroken", description="Trains a PyTorch model through faults, with every bit intact.")
    commands = parser.add_subparsers(required=True, metavar="COMMAND")
    for module in (training, planning, reading, replaying, watching, chaos):
        module.register(lambda name, about: commands.add_parser(name, help=about, description=about))
    return parser


def main() -> NoReturn:
    # Else importing NumPy takes tens of megabytes for each core, which a limit on memory counts.
    os.environ["OPENBLAS_NUM_THREADS"] = "1"
    try:
        flags = command_line().parse_args()
        sys.exit(flags.command(flags))
    except UnbrokenError as error:
        print(f"unbroken: {error}", file=sys.stderr)
        sys.exit(error.status)
    except KeyboardInterrupt:
        sys.exit(128 + signal.SIGINT)
    except BrokenPipeError:
        os._exit(128 + signal.SIGPIPE)
