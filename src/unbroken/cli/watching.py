"""The dashboard and TensorBoard: as commands of their own, and beside `run` and `join`."""

import re
import sys
from argparse import ArgumentParser, ArgumentTypeError, Namespace
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager

from unbroken.cli import flags as shared
from unbroken.errors import Refused
from unbroken.events import Event

_ANY = "127.0.0.1:0"
_WHERE = "where to serve the dashboard and /metrics{} (default: any free port on loopback)"


def register(add: shared.AddCommand) -> None:
    dashboard = add("dashboard", "Serve the dashboard and Prometheus metrics of a run, live or past, until Ctrl-C.")
    shared.add_run_argument(dashboard)
    dashboard.add_argument("--dashboard", type=_address, default=_ANY, metavar="[HOST:]PORT", help=_WHERE.format(""))
    dashboard.set_defaults(command=_dashboard)
    tensorboard = add("tensorboard", "Bring the TensorBoard files in DIR/tensorboard up to date with a run's history.")
    shared.add_run_argument(tensorboard)
    tensorboard.set_defaults(command=_tensorboard)


def add_flags(parser: ArgumentParser) -> None:
    add = parser.add_argument_group("watching").add_argument
    add(
        "--dashboard",
        type=lambda text: None if text == "off" else _address(text),
        default=_ANY,
        metavar="[HOST:]PORT",
        help=_WHERE.format(", or off"),
    )
    add("--tensorboard", action="store_true", help="keep TensorBoard files in DIR/tensorboard (default: off)")


@contextmanager
def watch(flags: Namespace, show: Callable[[Event], None]) -> Iterator[tuple[Callable[[Event], None], str | None]]:
    """Starts what the flags ask for. Yields the function to call with each event, and the dashboard's URL."""
    from unbroken.observe.dashboard.address import listen, url_of
    from unbroken.observe.sidecars import keep_tensorboard, serve_on_demand

    directory, url = shared.directory(flags), None
    with ExitStack() as held:
        if flags.dashboard:
            url = url_of(listener := held.enter_context(listen(*flags.dashboard)))
            held.enter_context(serve_on_demand(listener, directory))
        yield held.enter_context(keep_tensorboard(directory, show)) if flags.tensorboard else show, url


def _dashboard(flags: Namespace) -> int:
    from unbroken.observe.dashboard.address import listen, url_of
    from unbroken.observe.dashboard.server import Server
    from unbroken.observe.history import open_run

    try:
        open_run(flags.dir)
    except Refused as error:  # It may be started ahead of the hosts.
        print(f"{error} The dashboard waits for it.", file=sys.stderr)
    with Server(listen(*flags.dashboard), shared.directory(flags)) as server:
        print(url_of(server.socket), flush=True)
        server.serve_forever()
    return 0


def _tensorboard(flags: Namespace) -> int:
    from unbroken.observe.history import open_run
    from unbroken.observe.sidecars import require_tensorboard

    require_tensorboard()
    from unbroken.observe.tensorboard import FOLDER, catch_up

    print(f"{flags.dir.rstrip('/')}/{FOLDER} reaches step {catch_up(open_run(flags.dir)[0])}")
    return 0


def _address(text: str) -> tuple[str, int]:
    match = re.fullmatch(r"(?:\[?([\w.:-]+?)\]?:)?(\d{1,5})", text, re.ASCII)
    if not match or int(match[2]) > 65535:
        raise ArgumentTypeError(f"{text!r} is not a port such as 8080, or an address such as 0.0.0.0:8080")
    return match[1] or "127.0.0.1", int(match[2])
