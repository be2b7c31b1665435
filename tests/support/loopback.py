"""A run's encrypted sockets, on loopback and in the test's own process."""

import secrets
import select
import threading
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager

from msgspec.structs import replace

from unbroken.comm.connections import PeerConnections
from unbroken.comm.links import Record
from unbroken.comm.settings import Cadence, Settings
from unbroken.comm.sockets import Keys, Network
from unbroken.device.arithmetic import Arithmetic
from unbroken.numerics.job_file import JobFile
from unbroken.plan.layout import LayoutConfig

TOKEN = secrets.token_hex(16)
KEYS = Keys(TOKEN, "run")


@contextmanager
def network_of(keys: Keys, folder: str = "", port: int = 0) -> Iterator[Network]:
    job, layout_config = JobFile("", (), Arithmetic("native", 1)), LayoutConfig(1, None, "auto")
    settings = Settings(
        job, "", 1, layout_config, 1, 2.0, Cadence(1), "zeromq", bind="127.0.0.1", advertise="127.0.0.1"
    )
    network = Network(keys, replace(settings, folder=folder, ports=(port, port) if port else None))
    with ExitStack() as held:
        held.callback(network.context.destroy, 0)
        held.enter_context(network.on_close)
        yield network


class RawPeer:
    """A member of the run that sends whatever records it is told to, and keeps those that it gets."""

    def __init__(self, network: Network) -> None:
        self.connections = PeerConnections(network, "raw", 2.0)
        self.address = self.connections.address
        self.received: list[tuple[bytes, bytes]] = []
        self.lock = threading.Lock()
        """Hold it to use `connections`, or to freeze this peer."""
        self._stopped = threading.Event()
        (thread := threading.Thread(target=self._run, daemon=True)).start()
        network.on_close.callback(thread.join)
        network.on_close.callback(self._stopped.set)

    def send(self, address: str, header: bytes, frame: bytes = b"", name: str = "") -> None:
        with self.lock:
            self.connections.dial(name or address, address)
            self.connections.send(name or address, Record(header, frame))

    def _run(self) -> None:
        while not self._stopped.is_set():
            poller = select.poll()
            for source in (self.connections.chores, self.connections.arrivals):
                poller.register(source, select.POLLIN)
            poller.poll(20)
            with self.lock:
                self.connections.do_chores()
                self.received += [(bytes(head), bytes(frame)) for head, frame in self.connections.receive() if head]
                self.connections.tend()
        self.connections.close()
