"""What a host settles before it starts any worker: its job, its run, its address and its right to take part."""

import errno
import fcntl
import ipaddress
import os
import resource
import socket
import time
from collections.abc import Callable
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import TypeVar

import msgspec
import psutil

from unbroken.coordinator.election import Election, is_coordinated, lease_seconds
from unbroken.errors import Refused, UnbrokenError, error_for
from unbroken.exact.digests import digest
from unbroken.exact.identity import Survey
from unbroken.host.forker import DataChecker, Forker, Surveyed, Surveyor
from unbroken.saves.record import Status, read_run, read_status
from unbroken.saves.store import Store, StoreError, open_store
from unbroken.wire.etcd import Etcd, EtcdAway, EtcdDenies
from unbroken.wire.settings import Settings

T = TypeVar("T")

_PATIENCE = 12
"""Deadlines for which a starting host waits for etcd or the store."""
_STATUS_SECONDS = 3.0
"""A live coordinator has rewritten its status within this time."""
_EXPIRY_SECONDS = 1.5
"""What etcd may take to remove an entry whose lease has run out."""


def memory_share(workers: int) -> int:
    """The default of `--memory`. It leaves some slack below a process's own limits too, since plans are estimates."""
    total = psutil.virtual_memory().total
    for path in ("/sys/fs/cgroup/memory.max", "/sys/fs/cgroup/memory/memory.limit_in_bytes"):
        with suppress(OSError, ValueError):
            total = min(total, int(Path(path).read_text()))
    limits = [resource.getrlimit(kind)[0] for kind in (resource.RLIMIT_AS, resource.RLIMIT_DATA)]
    return int(0.85 * min([total / max(workers, 1), *(limit for limit in limits if limit > 0)]))


def survey_job(forker: Forker, settings: Settings) -> Survey:
    answer = os.memfd_create("unbroken-survey")
    with open(answer, "rb") as file:
        forker.start(Surveyor(settings), answer).wait()
        data = os.pread(answer, os.fstat(file.fileno()).st_size, 0)
    if not data:
        raise Refused(f"The job file {settings.job.path} ended its process while it was loaded.")
    result = msgspec.msgpack.decode(data, type=Surveyed)
    if result.survey is None:
        raise error_for(result.status, result.message)
    return result.survey


def changed_data(forker: Forker, store: Store, settings: Settings, alone: bool) -> str:
    """How the data set differs from what the run trained on, or "". A host that joins a live run does not wait."""
    if not alone and settings.from_save is None and _is_recent(read_status(store)):
        return ""
    with open(os.memfd_create("unbroken-data"), "rb") as answer:
        forker.start(DataChecker(settings), answer.fileno()).wait()
        return os.pread(answer.fileno(), 4096, 0).decode()


def _is_recent(status: Status | None) -> bool:
    """Whether a coordinator may still be rewriting it."""
    return status is not None and status.live and time.time() - status.time <= 10 * _STATUS_SECONDS


def patiently(attempt: Callable[[], T], deadline: float, warn: Callable[[str], None]) -> T:
    """Hosts start in any order, so etcd and the store may not be up yet."""
    end, warned = time.monotonic() + _PATIENCE * deadline, False
    while True:
        try:
            return attempt()
        except (EtcdAway, StoreError) as error:
            if time.monotonic() > end or isinstance(error, EtcdDenies):
                raise Refused(str(error)) from None
            if not warned:
                warn(f"Waiting to start. {error}")
            warned = True
            time.sleep(0.2)


def claim_directory(store: Store, directory: str, held: ExitStack, alone: bool) -> None:
    """Makes it if need be. `run` and `reference` must be `alone` in it."""
    try:
        open_store(directory, make=True)
        if alone:
            _lock(directory, held)
            _refuse_if_live(store, directory)
    except StoreError as error:
        raise Refused(str(error)) from None


def _lock(directory: str, held: ExitStack) -> None:
    """Keeps a second `run` on this machine out, until `held` closes or we die."""
    try:
        if directory.startswith("s3://"):
            name = digest(f"{os.environ.get('AWS_ENDPOINT_URL')} {directory.rstrip('/')}".encode())
            held.enter_context(socket.socket(socket.AF_UNIX)).bind(f"\0unbroken-{name}")
        else:
            held.callback(os.close, descriptor := os.open(directory, os.O_RDONLY))
            fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except OSError as error:
        if isinstance(error, BlockingIOError) or directory.startswith("s3://"):
            raise _in_use(directory) from None
        # Some network file systems have no locks. `_refuse_if_live` still finds a run there.


def _refuse_if_live(store: Store, directory: str) -> None:
    """Finds a run that the lock cannot: one made of `join`s, or on another machine."""
    status = read_status(store)
    if status is None or not _is_recent(status):
        return
    if status.host != socket.gethostname() or not refuses_connections(status.coordinator):
        time.sleep(_STATUS_SECONDS)
        if (later := read_status(store)) and later.live and later.time != status.time:
            raise _in_use(directory)


def is_unmounted(store: Store, etcd: Etcd, token: str, settings: Settings) -> bool:
    """Whether --dir holds no run here, although other hosts are training in it.

    A user who has deleted it to begin again leaves a dead coordinator's claim at most, and that expires.
    """
    end = time.monotonic() + 2 * lease_seconds(settings.deadline) + _EXPIRY_SECONDS  # A crowd's lease is doubled.
    while read_run(store) is None and is_coordinated(etcd, token, settings.directory):
        if time.monotonic() > end:
            return True
        time.sleep(0.2)
    return False


def require_run(store: Store, directory: str) -> None:
    if read_run(store) is None:
        raise StoreError(
            f"Other hosts are training in {directory}, but it holds no run on this one: "
            "check that it is mounted, or stop them first if you mean to begin again."
        )


def refuse_wrong_token(election: Election, deadline: float) -> None:
    end = time.monotonic() + lease_seconds(deadline) + _EXPIRY_SECONDS  # A dead coordinator's claim has gone by then.
    while not election.reserve(lease_seconds(deadline)):
        if time.monotonic() > end:
            raise Refused("UNBROKEN_TOKEN is not the token of the live run: use the one that its other hosts have.")
        time.sleep(0.2)


def check_ports(settings: Settings) -> None:
    """A worker that finds no port would be restarted for ever."""
    if settings.ports is None:
        return
    low, high = settings.ports
    need, free = settings.workers + 1, 0  # One is for a coordinator.
    for port in range(low, high + 1):
        with socket.socket() as probe:
            probe.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)  # So the probe keeps nobody else out.
            try:
                probe.bind((settings.bind, port))
                free += 1
            except OSError as error:
                free += error.errno != errno.EADDRINUSE  # A bad --bind has its own message.
        if free == need:
            return
    raise Refused(f"This host needs {need} free ports, and {low}-{high} has {free}: give --ports a wider range.")


def refuses_connections(address: str) -> bool:
    """Whether the machine is there and says that nothing listens. Silence proves nothing."""
    host, _, port = address.rpartition(":")
    try:
        socket.create_connection((host, int(port)), timeout=0.2).close()
    except (OSError, ValueError, OverflowError) as error:
        return isinstance(error, ConnectionRefusedError)
    return False


def find_address(endpoints: str) -> str:
    """Our address on the way to etcd, which all hosts reach. Loopback only if that is where etcd was said to be."""
    found = []
    for endpoint in endpoints.split(","):
        with suppress(EtcdAway, UnbrokenError):
            found.append(Etcd(endpoint).local_address())
    if not found:
        raise EtcdAway(f"There is no route to etcd at {endpoints}. Check --etcd.")
    names = (endpoint.strip().removeprefix("https://") for endpoint in endpoints.split(","))
    if not all(name.startswith(("127.", "localhost")) for name in names):
        # Debian resolves a machine's own name to loopback, so the route may be loopback's all the same.
        for interface in psutil.net_if_addrs().values():
            found += [entry.address for entry in interface if entry.family == socket.AF_INET]
    return next((address for address in found if not ipaddress.ip_address(address).is_loopback), found[0])


def _in_use(directory: str) -> Refused:
    return Refused(f"A run is using {directory}. Stop it first, add workers to it with `join`, or use another --dir.")
