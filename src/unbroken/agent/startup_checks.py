"""The checks that an agent makes before it starts any worker: the run directory, the token and the ports."""

import errno
import fcntl
import os
import socket
import time
from collections.abc import Callable
from contextlib import ExitStack, suppress
from pathlib import Path

import msgspec
import psutil

from unbroken.agent.addresses import Unreachable, describe_unreachable
from unbroken.checkpoint.catalog import has_reached, last_confirmed, saved_steps
from unbroken.checkpoint.notes import HostNotes, Notes
from unbroken.checkpoint.records import unmarked
from unbroken.checkpoint.records.run import Status, open_registered, read_run, read_status, stored_run
from unbroken.checkpoint.store import Store, StoreError, open_store
from unbroken.checkpoint.store.timeouts import for_host
from unbroken.comm.etcd import Etcd, EtcdAway
from unbroken.comm.settings import Credentials, Settings
from unbroken.comm.shared_flags import SharedFlags
from unbroken.comm.sockets import Keys, Network
from unbroken.coordinator.binding import Binding, ClusterNotes, new_salt
from unbroken.coordinator.election import Election, is_coordinated, lease_seconds
from unbroken.coordinator.registration import Registered, Registration
from unbroken.errors import Refused
from unbroken.numerics.digests import digest

_STATUS_SECONDS = 3.0  # A live coordinator rewrites its status within this time.
_EXPIRY_SECONDS = 1.5  # How long etcd may take to remove an entry whose lease has expired.
_FAILOVER_SECONDS = 10.0  # How long a host with other flags waits for a run that seems live to show that it is.
_MOUNTS = HostNotes("mounts")


def claim_directory(store: Store, directory: str, stack: ExitStack, alone: bool) -> None:
    """Creates the run directory if needed. With `alone` (`run` and `reference`), refuses one that is in use."""
    try:
        for_host(store).ask("make", directory, lambda: open_store(directory, make=True))
        if directory.startswith("s3://") and "\\" in directory and read_run(store) is None:
            raise Refused("Choose an S3 prefix without a backslash, since some servers cannot list one.")
        if alone:
            _lock(directory, stack)
            _refuse_if_live(store, directory)
    except StoreError as error:
        raise Refused(str(error)) from None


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


def _refuse_if_live(store: Store, directory: str) -> None:
    """Detects a live run that the lock cannot: one made of `join`s, or one on another machine."""
    status = read_status(store)
    if status is None or not status.live:  # Its age proves nothing, since another machine's clock wrote it.
        return
    if status.host != socket.gethostname() or not refuses_connections(status.coordinator):
        time.sleep(_STATUS_SECONDS)
        if (later := read_status(store)) and later.live and later.time != status.time:
            raise _in_use(directory)


def is_unmounted(store: Store, etcd: Etcd, token: str, settings: Settings) -> bool:
    """Whether --dir holds no run on this host, although other hosts are training in it.

    If the user deleted it to start over, etcd holds at most a dead coordinator's claim, so this waits for that to
    expire.
    """
    seconds = 2 * lease_seconds(settings.deadline) + _EXPIRY_SECONDS  # Large runs double the lease.
    return not _wait_until(lambda: read_run(store) or not is_coordinated(etcd, token, settings.directory), seconds)


def require_run(store: Store, directory: str) -> None:
    if read_run(store) is None:
        raise StoreError(
            f"Other hosts are training in {directory}, but it holds no run on this one: "
            "check that it is mounted, or stop them first if you mean to begin again."
        )


def require_registered_run(store: Store, registration: Registration, settings: Settings) -> None:
    """Raises unless --dir holds what etcd remembers of it. A mount may yet come, so the caller retries."""
    try:
        registered = _remembered(store, registration, settings)
    except EtcdAway:
        if read_run(store) is None:
            raise
        return  # The run may have finished, and its etcd with it. Otherwise `register` makes the comparison.
    if not _gives_way(registered, store, registration, settings):
        # Beside a coordinator, the history is left to the check for copies, and to `register`.
        _compare(store, registered, settings, bool(registered and registration.has_coordinator(registered.run)))


def register(
    store: Store, registration: Registration, own: Registered, settings: Settings, is_live: bool = False
) -> None:
    # Only against a lone host, or one host with a private copy that is further could stop a whole cluster.
    if (found := registration.look()) and found.run == own.run and (found.alone or found.name == settings.forget_run):
        own = Registered(own.run, *last_confirmed(store))
    if (remembered := _remembered(store, registration, settings)) and (found is None or remembered.is_ahead_of(found)):
        _compare(store, remembered, settings, is_live)
    registered = registration.register(own._replace(alone=True), settings.forget_run)
    if _gives_way(registered, store, registration, settings):
        registered = registration.register(own, forget=registered.run)
    _compare(store, registered, settings, is_live)
    registration.note(seen := Registered(own.run, *last_confirmed(store)))
    note_mount(settings.directory, mount_of(settings.directory), seen)
    registration.note_return()


def forgotten_timeline(
    store: Store, registration: Registration, settings: Settings, is_live: bool = False
) -> int | None:
    """If --dir holds a backup that --forget-run allows, the timeline that the run had reached."""
    last = _remembered(store, registration, settings) if settings.forget_run else None
    if last is None or (last.name, last.run) != (settings.forget_run, stored_run(store)):
        return None
    return last.timeline if lacks(store, last, is_live) else None


def lacks(store: Store, entry: Registered, is_live: bool) -> str:
    """What the store's copy of the run lacks, or "". A live history grows all the time, so a cache may lack its end."""
    if not has_reached(store, entry.timeline, entry.step):
        return f"the checkpoint of step {entry.step}"
    return "its latest steps" if not is_live and entry.unsaved and entry.unsaved.is_missing_from(store) else ""


def _remembered(store: Store, registration: Registration, settings: Settings) -> Registered | None:
    """etcd's entry, or this host's note if etcd has missed a checkpoint. A note does not count against a live run."""
    entry, noted = registration.look(), _noted(store, registration, settings)
    is_missed = entry and noted and noted.is_ahead_of(entry) and not registration.has_coordinator(entry.run)
    return noted if entry is None or is_missed else entry


def _noted(store: Store, registration: Registration, settings: Settings) -> Registered | None:
    """None also if the run had ended here, and is now gone from the very same mount. It was deleted, then."""
    if (noted := registration.noted()) and noted.run != stored_run(store):
        return None if registration.has_left(noted.run, mount_of(settings.directory)) else noted
    return noted or _noted_on_another_mount(settings.directory)


def _noted_on_another_mount(directory: str) -> Registered | None:
    """The run that this machine last saw in --dir with any token and etcd, if that path now leads to another place."""
    with suppress(msgspec.DecodeError):
        mount, noted = msgspec.json.decode(_MOUNTS.get(_path_on_this_machine(directory)), type=tuple[str, Registered])
        return noted if mount != mount_of(directory) else None
    return None


def note_mount(directory: str, mount: str, own: Registered) -> None:
    if not directory.startswith("s3://"):  # A bucket is never mounted late.
        _MOUNTS.write(_path_on_this_machine(directory), msgspec.json.encode((mount, own)))


def _path_on_this_machine(directory: str) -> str:
    return digest(os.fsencode(f"{socket.gethostname()} {os.path.abspath(directory)}"))


def mount_of(directory: str) -> str:
    """Names the place that --dir leads to on this machine. That changes if a mount is missing."""
    if directory.startswith("s3://"):
        return os.environ.get("AWS_ENDPOINT_URL", "")
    path = Path(os.path.realpath(directory))
    mounts = [mount[:3] for mount in psutil.disk_partitions(all=True) if path.is_relative_to(mount.mountpoint)]
    return f"{socket.gethostname()} {path} {mounts}"


def _gives_way(registered: Registered | None, store: Store, registration: Registration, settings: Settings) -> bool:
    """Whether a lone host is training a new run in --dir, where this host has the cluster's earlier one."""
    if registered is None or not registered.provisional:
        return False
    if stored_run(store) in (None, registered.run, settings.forget_run) or not saved_steps(store):
        return False
    return not _may_be_a_leftover(read_status(store), settings) and registration.has_coordinator(registered.run)


def _may_be_a_leftover(status: Status | None, settings: Settings) -> bool:
    """Whether a run may lie on this host's own disk: no other machine had a part in it, and nor had this cluster."""
    if status is None:
        return True
    machines = {status.host, *(worker.host for worker in (status.layout.workers if status.layout else ()))}
    return status.etcd != settings.etcd and machines == {socket.gethostname()}


def _compare(store: Store, registered: Registered | None, settings: Settings, is_live: bool) -> None:
    found = stored_run(store)
    if registered is None or registered.is_forgotten(settings.forget_run, found):
        return
    if found != registered.run:
        holds, name = f"run {found}" if found else "no run", registered.run
    elif lacking := lacks(store, registered, is_live):
        holds, name = f"a copy from before {lacking}", registered.name
    else:
        return
    raise StoreError(
        f"This cluster keeps run {registered.run} in {settings.directory}, but on this host that holds {holds}: "
        f"check that it is mounted. If you deleted or replaced it on purpose, add --forget-run {name}."
    )


def refuse_wrong_token(election: Election, deadline: float) -> None:
    """Refuses to start if hosts with a different UNBROKEN_TOKEN lead this run."""
    lease = lease_seconds(deadline)
    if not _wait_until(lambda: election.reserve(lease), lease + _EXPIRY_SECONDS):  # A dead claim expires by then.
        raise Refused(
            "UNBROKEN_TOKEN is not the token of the live run: use the one that its other hosts have. "
            "If --dir is a copy of that run, give it another etcd instead."
        )


def bind(store: Store, binding: Binding, settings: Settings, registration: Registration | None = None) -> str:
    """Returns the salt of the run's keys. Refuses another token than the run's, unless the run was stopped."""
    notes, name = _salt_notes(settings), digest(os.fsencode(socket.gethostname()))  # Two clusters may share a home.
    run, _, noted = notes.get(name).decode(errors="replace").partition(" ")
    while (found := binding.look())[0] is None:
        change = binding.name_of_change()
        last = _remembered(store, registration, settings) if registration and settings.forget_run else None
        is_meant = settings.forget_run == change or (last and last.is_forgotten(settings.forget_run, binding.run))
        if found[1] and not is_meant and (status := read_status(store)) and status.live:
            if binding.look() != found:  # Another host has just changed the token.
                continue
            raise Refused(
                "UNBROKEN_TOKEN is not the token of this run, which has not been stopped: use the one that its other "
                f"hosts have. If they are all gone, and you mean to change the token, add --forget-run {change}."
            )
        unmarked.deliver_if_agreed(binding.unverified_notes(), store, settings.from_save)
        binding.take(noted if run == binding.run else new_salt(), found[1])
    if (run, noted) != (binding.run, found[0]):
        notes.write(name, f"{binding.run} {found[0]}".encode())
    return found[0]


def _salt_notes(settings: Settings) -> HostNotes:
    directory = settings.directory
    location = directory.rstrip("/") if directory.startswith("s3://") else os.path.abspath(directory)
    return HostNotes(f"salts/{digest(os.fsencode(f'{settings.etcd} {location}'))}")


def deliver_findings(store: Store, etcd: Etcd | None, token: str, directory: str) -> None:
    """Marks the failed spot checks that were only noted, since the run was stopped while its store was away."""
    if run := stored_run(store):
        store = for_host(open_registered(directory, run))
        unmarked.deliver(unmarked.NotesOfOtherPaths(run, directory, store), store)
        for notes in places_for_findings(etcd, Credentials(run, token), directory):
            unmarked.deliver(notes, store)


def places_for_findings(
    etcd: Etcd | None, credentials: Credentials, directory: str, is_patient: bool = False
) -> list[Notes]:
    """`etcd` is None if it ends with this host."""
    run, own = credentials.run, unmarked.on_this_host(credentials.run, directory, is_patient)
    return [own, ClusterNotes(etcd, run, Keys(credentials.token, run))] if etcd else [own]


def last_status(store: Store, settings: Settings) -> Status | None:
    """The status, if this cluster wrote it. A copy of a live run's directory has the original's."""
    status = read_status(store)
    return status if status and _endpoints(status.etcd) & _endpoints(settings.etcd) else None


def require_one_cluster(store: Store, binding: Binding, settings: Settings, seen: set[str]) -> None:
    """Raises while a cluster with another etcd trains in --dir. That may be ending, so the caller retries.

    An etcd that knows the run may be the same one under another name. A copy of the directory has a status that stands.
    So has a cluster in a failover, and `seen` therefore keeps the etcds of those that were found at work.
    """

    def other() -> Status | None:
        status = read_status(store)
        is_other = status and status.live and status.etcd and not _endpoints(status.etcd) & _endpoints(settings.etcd)
        return status if is_other and not binding.look()[1] else None

    if (first := other()) and _wait_until(lambda: seen or other() != first, _STATUS_SECONDS) and (later := other()):
        seen.add(later.etcd)
        raise StoreError(
            f"A cluster with the etcd {later.etcd} is training in {settings.directory}: "
            "give this host that --etcd, or stop the other hosts first."
        )


def _endpoints(etcd: str) -> set[str]:
    return {endpoint.strip() for endpoint in etcd.split(",")}


def refuse_other_flags(
    own: SharedFlags, election: Election, status: Callable[[], Status | None], warn: Callable[[str], None]
) -> None:
    """Refuses to start beside a live run with other flags or another version, even while that has no coordinator.

    What a killed run has left in etcd and in the store looks the same, but does not change. This waits to see which.
    """

    def signs() -> dict[float, str]:
        """For the claim and the status, if they have other flags: a number that a live run changes, and the refusal."""
        claim, last = election.look().claim, status()
        found: dict[float, SharedFlags] = {claim.generation: claim.flags} if claim else {}
        if last and last.live and not (claim and claim.flags == own):
            found[last.time] = SharedFlags(last.job, last.steps)
        return {number: flags.refusal_of(own) for number, flags in found.items() if flags != own}

    def has_ended() -> bool:
        now = signs()
        for number in now.keys() - first.keys():
            raise Refused(now[number])
        return not now

    if (first := signs()) and not _wait_until(has_ended, _STATUS_SECONDS):
        warn("The run had other flags or another version, and was not stopped. Waiting to see if it is still live.")
        _wait_until(has_ended, _FAILOVER_SECONDS - _STATUS_SECONDS)


def can_coordinate(network: Network, election: Election, warn: Callable[[str], None]) -> bool:
    """Whether this host reaches its own address. If not, others may, as through NAT, so it can still join a run."""
    if problem := describe_unreachable(network):
        if election.look().claim is None:
            raise Unreachable(problem)
        warn(f"{problem} It will leave the elections to other hosts.")
    return not problem


def _wait_until(condition: Callable[[], object], seconds: float) -> bool:
    end = time.monotonic() + seconds
    while not (met := bool(condition())) and time.monotonic() <= end:
        time.sleep(0.2)
    return met


def check_ports(settings: Settings) -> None:
    """Refuses a --ports range with too few free ports. A worker that finds none would be restarted for ever."""
    if settings.ports is None:
        return
    low, high = settings.ports
    need, free = settings.workers + 1, 0  # One is for a coordinator.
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


def refuses_connections(address: str) -> bool:
    """Whether the machine actively refuses connections to `address`. A timeout proves nothing, and gives False."""
    return isinstance(_connection_error(address), ConnectionRefusedError)


def accepts_connections(address: str) -> bool:
    return _connection_error(address) is None


def _connection_error(address: str) -> Exception | None:
    host, _, port = address.rpartition(":")
    try:
        socket.create_connection((host, int(port)), timeout=0.2).close()
    except (OSError, ValueError, OverflowError) as error:
        return error
    return None


def _in_use(directory: str) -> Refused:
    return Refused(f"A run is using {directory}. Stop it first, add workers to it with `join`, or use another --dir.")
