"""A run's encrypted sockets, on loopback and in the test's own process."""

import secrets
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager

from msgspec.structs import replace

from unbroken.exact.arithmetic import Arithmetic, JobFile
from unbroken.plan.wishes import Wishes
from unbroken.wire.settings import Cadence, Settings
from unbroken.wire.sockets import Keys, Network

TOKEN = secrets.token_hex(16)
KEYS = Keys(TOKEN, "run")


@contextmanager
def network_of(keys: Keys, folder: str = "") -> Iterator[Network]:
    job, wishes = JobFile("", (), Arithmetic("native", 1)), Wishes(1, None, "auto")
    settings = Settings(job, "", 1, wishes, 1, 2.0, Cadence(1), "zeromq", bind="127.0.0.1", advertise="127.0.0.1")
    network = Network(keys, replace(settings, folder=folder))
    with ExitStack() as held:
        held.callback(network.context.destroy, 0)
        yield network
