"""A run's encrypted sockets, on loopback and in the test's own process."""

import secrets
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager

from msgspec.structs import replace

from unbroken.comm.settings import Cadence, Settings
from unbroken.comm.sockets import Keys, Network
from unbroken.device.arithmetic import Arithmetic
from unbroken.numerics.job_file import JobFile
from unbroken.plan.layout import LayoutConfig

TOKEN = secrets.token_hex(16)
KEYS = Keys(TOKEN, "run")


@contextmanager
def network_of(keys: Keys, folder: str = "") -> Iterator[Network]:
    job, layout_config = JobFile("", (), Arithmetic("native", 1)), LayoutConfig(1, None, "auto")
    settings = Settings(
        job, "", 1, layout_config, 1, 2.0, Cadence(1), "zeromq", bind="127.0.0.1", advertise="127.0.0.1"
    )
    network = Network(keys, replace(settings, folder=folder))
    with ExitStack() as held:
        held.callback(network.context.destroy, 0)
        yield network
