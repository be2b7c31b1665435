"""What every stage of an agent's start needs: the flags, the store, etcd, the fork server and the output."""

import random
import tempfile
from collections.abc import Callable
from contextlib import ExitStack
from dataclasses import dataclass, field
from functools import partial
from typing import TypeVar

from msgspec.structs import replace

from unbroken import events
from unbroken.agent.etcd_server import EtcdServer
from unbroken.agent.following.event_feed import EventFeed
from unbroken.agent.joining.addresses import Unreachable, check_addresses
from unbroken.agent.processes.fork_client import ForkClient
from unbroken.agent.processes.linux import adopt_orphans, allow_many_descriptors
from unbroken.checkpoint.one_reading import OneReadingStore
from unbroken.checkpoint.records.run import open_registered
from unbroken.checkpoint.store import StoreError, open_store
from unbroken.checkpoint.store.timeouts import START_DEADLINES, for_host
from unbroken.comm.etcd import Etcd, EtcdAway, EtcdDenies
from unbroken.comm.settings import Settings
from unbroken.coordinator.crowd import Crowd
from unbroken.data.pins import DataPlan
from unbroken.errors import Refused
from unbroken.retrying import keep_trying

T = TypeVar("T")


@dataclass
class Host:
    """The stages of the start complete `settings` and narrow `store`, so keep no copy of either."""

    settings: Settings
    token: str = field(repr=False)
    store: OneReadingStore
    etcd: Etcd
    crowd: Crowd
    etcd_server: EtcdServer | None
    """The private etcd of `unbroken run`."""
    fork_client: ForkClient
    feed: EventFeed
    stack: ExitStack
    """Closes when the agent exits."""
    held_warnings: list[str] = field(default_factory=list)
    """These are shown after `started`, since a host that is refused prints no event."""
    data_plan: DataPlan = field(default_factory=DataPlan)
    """What the check of the data has found, for the workers."""
    place: float = field(default_factory=lambda: random.uniform(0, 1))
    """Of the hosts that start together, the share that goes before this one."""
    look_seconds: float = 0.0
    """In a crowd of starting hosts, the usual time between two of this host's looks at etcd and the store."""

    @property
    def is_local(self) -> bool:
        """True for `unbroken run`, whose etcd ends with this host."""
        return self.etcd_server is not None

    def retry(self, attempt: Callable[[], T]) -> T:
        """Repeats all of `attempt` while etcd or the store is away."""
        return retry_until_available(attempt, self.settings.deadline, self.feed.warn, self.look_seconds)

    def retry_with_one_reading(self, attempt: Callable[[], T]) -> T:
        """Likewise, for checks that can share what they read from the store."""
        return self.retry(self.store.one_reading()(attempt))

    def use_only_run(self, run: str) -> None:
        """From now on the store counts as away unless it holds this run."""
        self.feed.store = for_host(open_registered(self.settings.directory, run), self.settings.deadline)
        self.store = OneReadingStore(self.feed.store)


def open_host(
    settings: Settings,
    token: str,
    show: Callable[[events.Event], None],
    fork_client_type: type[ForkClient],
    stack: ExitStack,
    is_out_of_time: Callable[[], bool],
) -> Host:
    """Starts the host's helpers. With no `settings.etcd`, these include an etcd on loopback."""
    settings = replace(check_addresses(settings), folder=_socket_folder(stack))
    adopt_orphans()
    allow_many_descriptors()
    fork_client = fork_client_type(settings.job.arithmetic, job=settings.job)
    stack.callback(fork_client.close)
    server = None if settings.etcd else EtcdServer(token=token)
    if server:
        stack.callback(server.stop)
        settings = replace(settings, etcd=server.endpoint, bind="127.0.0.1", advertise="127.0.0.1")
    etcd = Etcd(settings.etcd, timeout=max(0.5, settings.deadline / 5), token=token)
    store = for_host(open_store(settings.directory), settings.deadline)
    feed = EventFeed(store, show)
    stack.callback(partial(feed.close, is_out_of_time))
    crowd = Crowd(Etcd(settings.etcd, timeout=settings.deadline, token=token), token, settings.directory)
    if settings.workers and not server:
        crowd.enter()
        stack.callback(crowd.leave)
    return Host(settings, token, OneReadingStore(store), etcd, crowd, server, fork_client, feed, stack)


def retry_until_available(
    attempt: Callable[[], T], deadline: float, warn: Callable[[str], None], spread: float = 0.0
) -> T:
    """Retries `attempt` while etcd or the store is unreachable. Hosts and services may start in any order.

    Each retry waits up to `spread` seconds longer, at random.
    """
    away = EtcdAway, StoreError, Unreachable

    def may_pass(error: Exception) -> bool:
        return isinstance(error, away) and not isinstance(error, EtcdDenies)

    try:
        seconds = START_DEADLINES * deadline
        return keep_trying(attempt, may_pass, seconds, lambda error: warn(f"Waiting to start. {error}"), spread)
    except away as error:
        raise Refused(str(error)) from None


def _socket_folder(stack: ExitStack) -> str:
    try:  # If the disk turns read-only later, the folder stays. That is no failure of the run.
        return stack.enter_context(tempfile.TemporaryDirectory(prefix="unbroken-", ignore_cleanup_errors=True))
    except OSError as error:
        raise Refused(f"Cannot make a temporary folder: set TMPDIR to one that can be written. {error}") from None
