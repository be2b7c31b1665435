"""The checks that an agent makes before it starts any worker: the run directory and the ports."""

import errno
import fcntl
import math
import os
import socket
import time
from collections.abc import Callable
from contextlib import ExitStack, suppress

from unbroken.agent.joining.launch_search import Writes
from unbroken.checkpoint import forgotten
from unbroken.checkpoint.catalog import saved_steps
from unbroken.checkpoint.records.run import has_run, read_run, read_written_status
from unbroken.checkpoint.store import Store, StoreError, open_store
from unbroken.checkpoint.store.probe import seconds_between_statuses
from unbroken.checkpoint.store.timeouts import START_DEADLINES, PatientStore, for_host
from unbroken.comm.knocking import Knock, is_frozen, knock_on_all
from unbroken.comm.settings import Settings
from unbroken.errors import Refused
from unbroken.numerics.digests import digest

_STATUS_SECONDS = 3.0  # A live coordinator rewrites its status within this time.
_REWRITTEN = "status.json", "layers.json", "reserve.json", "open-checks.json", "evidence-from.json", "no-coordinator"
"""The files at the top of --dir that a run replaces without reading them."""


def claim_directory(
    store: Store,
    directory: str,
    stack: ExitStack,
    alone: bool,
    deadline: float = 0.0,
    warn: Callable[[str], None] = lambda _: None,
) -> None:
    """Creates the run directory if needed. With `alone` (`run` and `reference`), refuses one that is in use.

    They also refuse one whose ledger is behind. A host of a cluster first waits for its mount.
    """
    try:
        for_host(store).ask("make", directory, lambda: open_store(directory, make=True))
        store = PatientStore(store, START_DEADLINES * deadline, lambda error: warn(f"Waiting to start. {error}"))
        if directory.startswith("s3://") and "\\" in directory and read_run(store) is None:
            raise Refused("Choose an S3 prefix without a backslash, since some servers cannot list one.")
        if alone:
            _lock(directory, stack)
            if has_run(store):
                forgotten.refuse_if_behind(store, directory)
            _refuse_if_live(store, directory, START_DEADLINES * deadline, warn)
        _refuse_to_overwrite(store, directory)
    except StoreError as error:
        raise Refused(str(error)) from None


def _refuse_to_overwrite(store: Store, directory: str) -> None:
    """A run writes its record before these files, so without one they are somebody else's."""
    found = [] if has_run(store) else [name for name in _REWRITTEN if store.get(name) is not None]
    if found and not has_run(store) and not saved_steps(store):
        raise Refused(
            f"{directory} holds no run, but has files that a run would overwrite: {', '.join(found)}. "
            "Move them, or use another --dir."
        )


def is_locked(directory: str) -> bool:
    """Whether a `run` on this machine is using the directory."""
    with suppress(Refused), ExitStack() as stack:
        _lock(directory, stack)
        return False
    return True


def _lock(directory: str, stack: ExitStack) -> None:
    """Keeps out a second `run` on this machine, until `stack` closes or this process dies."""
    try:
        if directory.startswith("s3://"):
            name = digest(f"{os.environ.get('AWS_ENDPOINT_URL')} {directory.rstrip('/')}".encode())
            stack.enter_context(socket.socket(socket.AF_UNIX)).bind(f"\0unbroken-{name}")
        else:
            stack.callback(os.close, descriptor := os.open(directory, os.O_RDONLY))
            fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except OSError as error:
        if isinstance(error, BlockingIOError) or directory.startswith("s3://"):
            raise _in_use(directory) from None
        # Some network file systems have no locks. `_refuse_if_live` still finds a run there.


def _refuse_if_live(store: Store, directory: str, patience: float, warn: Callable[[str], None]) -> None:
    """Detects a live run that the lock cannot: one made of `join`s, or one on another machine."""
    status = read_written_status(store)
    if status is None or not status.live:  # Its age proves nothing, since another machine's clock wrote it.
        return
    addresses = [status.coordinator, *status.addresses]
    if status.host == socket.gethostname() and knock_on_all(addresses) is Knock.REFUSED:
        return
    before = Writes.read(store, status, status.launch)
    if status.has_unsaved_steps and patience and is_frozen(status.coordinator):
        warn(f"Waiting to start. The run may be frozen. Its hosts have {patience:.0f} s to show life.")
        end = time.monotonic() + patience
        while time.monotonic() < end and is_frozen(status.coordinator):
            time.sleep(_STATUS_SECONDS)
    for _ in range(max(math.ceil(seconds_between_statuses(store) / _STATUS_SECONDS), 1)):
        time.sleep(_STATUS_SECONDS)
        if (later := read_written_status(store)) and later.live and Writes.read(store, later, later.launch) != before:
            raise _in_use(directory)


def check_ports(settings: Settings) -> None:
    """Refuses a --ports range with too few free ports. A worker that finds none would be restarted for ever."""
    if settings.ports is None:
        return
    low, high = settings.ports
    need, free = settings.workers + 2, 0  # One is for the agent, and one for a coordinator.
    for port in range(low, high + 1):
        with socket.socket() as probe:
            probe.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)  # So that the probe blocks no other process.
            try:
                probe.bind((settings.bind, port))
                free += 1
            except OSError as error:
                free += error.errno != errno.EADDRINUSE  # A bad --bind has its own message.
        if free == need:
            return
    raise Refused(f"This host needs {need} free ports, and {low}-{high} has {free}: give --ports a wider range.")


def _in_use(directory: str) -> Refused:
    return Refused(f"A run is using {directory}. Stop it first, add workers to it with `join`, or use another --dir.")
