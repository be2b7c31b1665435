"""Starts an agent, for `unbroken run` and `unbroken join`: makes the start-up checks, then runs the supervisor."""

import math
import random
import tempfile
import time
from collections.abc import Callable, Sequence
from contextlib import ExitStack, suppress
from functools import partial

import zmq
from msgspec.structs import replace

from unbroken import events
from unbroken.agent import going_back, last_failure
from unbroken.agent import startup_checks as checks
from unbroken.agent.addresses import check_addresses, with_addresses
from unbroken.agent.connections import AgentConnections
from unbroken.agent.coordinator_client import CoordinatorClient
from unbroken.agent.copies import CopyCheck
from unbroken.agent.etcd_server import EtcdServer
from unbroken.agent.event_feed import EventFeed, FinishWatcher
from unbroken.agent.fork_client import CheckerRole, DataCheckRole, ForkClient, RelayRole, WorkerRole
from unbroken.agent.linux import adopt_orphans, allow_many_descriptors
from unbroken.agent.relay import RelayProcess
from unbroken.agent.spot_checks.dispatcher import CheckDispatcher
from unbroken.agent.spot_checks.marking import Marker
from unbroken.agent.spot_checks.source_snapshot import read_sources
from unbroken.agent.stop_election import StopElection
from unbroken.agent.supervisor import StopSignals, Supervisor
from unbroken.agent.worker_processes import WorkerProcesses
from unbroken.checkpoint import catalog, timelines
from unbroken.checkpoint.manifest import describe_beyond_the_end
from unbroken.checkpoint.notes import HostNotes, Notes
from unbroken.checkpoint.records import in_doubt, unmarked
from unbroken.checkpoint.records.fingerprints import read_hashing
from unbroken.checkpoint.records.footprints import agree_on_footprint, like_footprint, read_footprints
from unbroken.checkpoint.records.logs import coordinators, highest_term
from unbroken.checkpoint.records.run import (
    open_registered,
    read_bits,
    read_status,
    record_later_rates,
    register_run,
    status_time,
    stored_run,
    turn_away_older_hosts,
    with_early_revision,
    with_run_revision,
)
from unbroken.checkpoint.store import Store, StoreError, open_store
from unbroken.checkpoint.store.timeouts import for_host
from unbroken.comm.etcd import Etcd, EtcdAway
from unbroken.comm.messages import Finding, first_term, term_of
from unbroken.comm.settings import Credentials, Settings
from unbroken.comm.shared_flags import shared_flags
from unbroken.comm.sockets import Keys, Network
from unbroken.comm.system import REAL_SYSTEM, set_urgent
from unbroken.coordinator.binding import Binding, new_salt
from unbroken.coordinator.election import Candidacy, Election
from unbroken.coordinator.registration import Registered, Registration
from unbroken.errors import Damaged, MustStartAgain, Refused, WentBack, error_for
from unbroken.numerics.job_file import JobFile
from unbroken.plan.planner import Planner
from unbroken.preflight.fingerprint import BitsIdentity, PreflightResult
from unbroken.preflight.profile import JobProfile

_SETTLE_SECONDS = 0.5  # How long a new cluster waits for more hosts before its first layout.
_NOTED_COORDINATORS = 1000  # A note must stay small.


def run_agent(
    settings: Settings,
    token: str,
    show: Callable[[events.Event], None],
    fork_client_type: type[ForkClient] = ForkClient,
    dashboard: str | None = None,
    launched: float = math.inf,
) -> int:
    """Returns the exit status. With no `settings.etcd` this is `run`, which starts its own etcd on loopback.

    `launched` is the Unix time at which the command began.
    """
    signals, local = StopSignals(settings.stop_timeout), not settings.etcd
    with ExitStack() as stack:
        settings = replace(check_addresses(settings), folder=_socket_folder(stack))
        adopt_orphans()
        allow_many_descriptors()
        fork_client = fork_client_type(settings.job.arithmetic)
        stack.callback(fork_client.close)
        if server := EtcdServer() if local else None:
            stack.callback(server.stop)
            settings = replace(settings, etcd=server.endpoint, bind="127.0.0.1", advertise="127.0.0.1")
        etcd = Etcd(settings.etcd, timeout=max(0.5, settings.deadline / 5))
        store = for_host(open_store(settings.directory), settings.deadline)
        feed = EventFeed(store, show)
        stack.callback(feed.close, partial(signals.has_waited, settings.stop_timeout))
        # Check the job, then the run directory.
        saved, footprints, last_written = 0, list[int](), time.time()
        with suppress(StoreError):
            settings = replace(settings, job=with_run_revision(settings.job, store))
            saved, footprints = _saved_step(store), read_footprints(store)
            last_written = status_time(store) or last_written
        preflight = checks.preflight_job(fork_client, settings, saved)
        sources = read_sources(preflight)
        _fitting_profile(preflight, like_footprint(footprints, preflight.profile.footprint), settings)
        retry = partial(checks.retry_until_available, deadline=settings.deadline, warn=feed.warn)
        checks.claim_directory(store, settings.directory, stack, alone=local)
        registration = Registration(etcd, token, settings.directory)
        if not local:
            retry(lambda: checks.require_registered_run(store, registration, settings))
        if not local and retry(lambda: checks.is_unmounted(store, etcd, token, settings)):
            retry(lambda: checks.require_run(store, settings.directory))
        file, lacks_rates = retry(lambda: with_run_revision(settings.job, store)), False
        if not saved and (saved := retry(lambda: _saved_step(store))):
            lacks_rates = not preflight.rates.after(min(saved, preflight.profile.steps))
        if file != settings.job or lacks_rates:  # The store came late.
            settings = replace(settings, job=file)
            preflight = checks.preflight_job(fork_client, settings, saved)
        bits = retry(lambda: read_bits(store))
        settings, preflight = _as_the_run_began(settings, preflight, bits, fork_client, saved)
        checker = CheckerRole(settings, preflight, sources)
        lasting_etcd = None if local else etcd
        deliver_findings = partial(checks.deliver_findings, store, lasting_etcd, token, settings.directory)
        retry(lambda: _unless_etcd_is_away(deliver_findings))  # The run may have finished, and its etcd with it.
        flag = settings.from_save
        if flag is not None and not retry(lambda: going_back.is_due(store, flag, settings.timeline, settings.retract)):
            retry(lambda: going_back.refuse_if_spent_and_advised(store, flag))
            settings = replace(settings, from_save=None)
        retry(lambda: in_doubt.refuse_if_in_doubt(store, settings.from_save))
        data_check = DataCheckRole(settings, preflight.rates, live=not local)
        unchecked: list[str] = []  # These warnings wait for `started`, since a host that is refused prints no event.
        changed_inputs = partial(checks.changed_inputs, fork_client, store, data_check, unchecked.append)
        is_new = retry(lambda: stored_run(store)) is None
        run = retry(lambda: register_run(store, preflight, settings.workers > 0, changed_inputs))
        feed.store = store = for_host(open_registered(settings.directory, run.id), settings.deadline)
        footprint = retry(lambda: agree_on_footprint(store, preflight.profile.footprint))
        preflight = replace(preflight, profile=_fitting_profile(preflight, footprint, settings))
        if hashing := retry(lambda: read_hashing(store)):
            preflight = replace(preflight, hashed=hashing.hashed, notes=hashing.notes, constants=hashing.constants)
            preflight = replace(preflight, profile=replace(preflight.profile, hashing_is_agreed=True))
        started = retry(lambda: _started_event(settings, preflight.profile.steps, store, dashboard))
        # Check the token and the network.
        keys = Keys(token, run.id)
        election, binding = Election(etcd, run.id, keys), Binding(etcd, run.id, keys)
        finish = FinishWatcher(store, settings, preflight.profile.steps)
        bind = partial(checks.bind, store, binding, settings, registration)
        status = partial(checks.last_status, store, settings)
        flags = shared_flags(settings, preflight.profile.steps)
        same_flags = partial(checks.refuse_other_flags, flags, election, status, feed.warn)
        copy_check = CopyCheck(store, election, registration, binding, settings.directory, last_written)
        if local:
            binding.renew(salt := new_salt())
        else:
            retry(lambda: finish.run_unless_finished(lambda: checks.refuse_wrong_token(election, settings.deadline)))
            retry(lambda: finish.run_unless_finished(copy_check.refuse_a_copy))
            one_cluster = partial(checks.require_one_cluster, store, binding, settings, set())
            retry(lambda: finish.run_unless_finished(one_cluster))
            retry(lambda: finish.run_unless_finished(same_flags))
            salt = retry(lambda: finish.run_unless_finished(bind)) or ""
            retry(lambda: finish.run_unless_finished(deliver_findings))
            forgotten = partial(checks.forgotten_timeline, store, registration, settings)
            if (left := retry(lambda: finish.run_unless_finished(lambda: forgotten(copy_check.is_live())))) is not None:
                retry(lambda: going_back.resume_backup(store, started, left))
            register = partial(checks.register, store, registration, Registered(run.id, provisional=is_new), settings)
            retry(lambda: finish.run_unless_finished(lambda: register(copy_check.is_live())))
            if finish.event:
                retry(lambda: _announce(started, flag, settings.retract, store, feed))
                feed.put(finish.event)
                return 0
            settings = retry(lambda: with_addresses(settings))
        checks.check_ports(settings)
        set_urgent(True)
        credentials = Credentials(run.id, token, salt)
        network = Network(Keys(token, run.id, salt), settings)
        network.listen(zmq.PULL)[0].close()  # Refuses a bad --bind once, rather than in each worker.
        may_stand = local or retry(lambda: checks.can_coordinate(network, election, unchecked.append))
        # Only a host that has passed every check may close the run to older versions, or take it back.
        if not local:
            retry(lambda: turn_away_older_hosts(store, run))
        retry(lambda: record_later_rates(store, preflight))
        go_back = partial(going_back.go_back, store, replace(started, retract=settings.retract), settings.timeline)
        start = None if settings.from_save is None else retry(go_back)
        settings = replace(settings, from_save=None)
        timeline = start.timeline if start else retry(lambda: timelines.current(store))
        started = start or retry(lambda: _started_event(settings, preflight.profile.steps, store, dashboard))
        retry(lambda: _announce(started, flag, settings.retract, store, feed))
        if failure := None if local else retry(lambda: last_failure.shared_failure(store, launched)):
            feed.put(failure)
            raise error_for(failure.status, failure.message)
        resumes = retry(lambda: last_failure.resume_after_failure(store))
        for warning in unchecked:
            feed.warn(warning)
        _warn_of_risks(settings, etcd, feed, local)
        term = retry(lambda: _highest_term(store, timeline))
        earlier = retry(lambda: coordinators(store))
        candidacy = _candidacy(settings, credentials, preflight.profile, term, started, local)
        last = None if local else retry(status)
        candidacy = replace(candidacy, timeline=timeline, stopped=last.generation if last and not last.live else 0)
        role = partial(WorkerRole, settings, credentials, preflight)
        workers = WorkerProcesses(settings, fork_client, role, feed.warn)
        candidacy = replace(candidacy, agent=workers.name)
        start_relay = partial(RelayProcess, fork_client, RelayRole(settings, credentials))
        connections = AgentConnections(workers.name, random.random(), network, settings, feed.warn, start_relay)
        client = CoordinatorClient(connections, election, fork_client, candidacy, feed.warn)
        client.may_stand = may_stand
        if last and last.live:
            client.try_first(last.coordinator)
        checkers = CheckDispatcher(partial(fork_client.start, checker), connections.poller, settings, feed.warn)
        finish = FinishWatcher(store, settings, preflight.profile.steps)
        finish.resumes = resumes
        if not local:
            finish.watch(lambda: client.silence, timeline)
        places = checks.places_for_findings(lasting_etcd, credentials, settings.directory, is_patient=True)
        if HostNotes.have_hung():
            feed.warn(f"{unmarked.SILENT_HOME} If one turns up later, it stops the run.")
            unmarked.deliver_in_the_background(places[0], store)
            moved = unmarked.NotesOfOtherPaths(run.id, settings.directory, store, is_patient=True)
            unmarked.deliver_in_the_background(moved, store)
        marker = _marker(store, places, candidacy, lambda: [*earlier, *client.followed], feed.warn)
        stop_election = StopElection(store, client, settings, flags)
        REAL_SYSTEM.start("stop-election", stop_election.run, is_vital=True)
        parts = workers, checkers, client, feed, signals, server, finish, marker, stop_election
        supervisor = Supervisor(candidacy, *parts)
        if not local:
            REAL_SYSTEM.start("copy-check", partial(copy_check.watch, supervisor.refuse))
            confirmed = retry(lambda: catalog.last_confirmed(store))
            mount = checks.mount_of(settings.directory)
            registration.keep_note(
                lambda: Registered(run.id, *max(confirmed, (timeline, supervisor.reported_save))),
                partial(checks.note_mount, settings.directory, mount),
            )
            stack.callback(registration.note_leaving, run.id, mount)
        signals.graceful = True
        try:
            return supervisor.run()
        except MustStartAgain as error:
            signals.graceful = False
            if signals.received:
                return 128 + signals.received
            fork_client.close()
            retry(lambda: going_back.refuse_to_follow_after_a_finding(store, timeline))
            feed.warn(str(error))
            set_urgent(False)
            raise


def _unless_etcd_is_away(attempt: Callable[[], None]) -> None:
    with suppress(EtcdAway):
        attempt()


def _marker(
    store: Store,
    places: Sequence[Notes],
    candidacy: Candidacy,
    led: Callable[[], list[int]],
    warn: Callable[[str], None],
) -> Marker:
    def owed(finding: Finding, reached: int) -> unmarked.Unmarked:
        steps, keep = candidacy.profile.steps, candidacy.settings.keep_saves
        origin = candidacy.credentials.run, tuple(led()[-_NOTED_COORDINATORS:])
        return unmarked.Unmarked(finding, reached, steps, keep, candidacy.timeline, *origin)

    return Marker(lambda *found: owed(*found).mark(store), warn, lambda *found: unmarked.note(places, owed(*found)))


def _socket_folder(stack: ExitStack) -> str:
    try:  # If the disk turns read-only later, the folder stays. That is no failure of the run.
        return stack.enter_context(tempfile.TemporaryDirectory(prefix="unbroken-", ignore_cleanup_errors=True))
    except OSError as error:
        raise Refused(f"Cannot make a temporary folder: set TMPDIR to one that can be written. {error}") from None


def _started_event(settings: Settings, steps: int, store: Store, dashboard: str | None) -> events.Started:
    """The `started` event. Refuses a starting step that is beyond the job's end."""
    with suppress(WentBack):  # Then the host that has just gone back does this.
        catalog.settle(store)
    now = time.time()  # Before the store is read, or a checkpoint that is reported meanwhile would seem to be skipped.
    from_step = catalog.newest_step(store) if settings.from_save is None else settings.from_save
    if from_step > steps:
        raise Refused(describe_beyond_the_end(from_step, steps))
    return events.Started(now, settings.etcd, from_step, dashboard, steps)


def _announce(started: events.Started, from_save: int | None, retract: bool, store: Store, feed: EventFeed) -> None:
    """Shows `started`, and says so if it does not start where --from-save asks."""
    is_spent = from_save not in (None, started.from_step)
    warning = going_back.describe_spent(store, from_save or 0, retract) if is_spent else ""
    feed.put(replace(started, from_save=from_save == started.from_step))
    if warning:
        feed.warn(warning)


def _highest_term(store: Store, timeline: int) -> int:
    status = read_status(store)  # A coordinator that had no event to record has still written this.
    term = max(highest_term(store), first_term(timeline), term_of(status.generation) if status else 0)
    if term + 1 >= first_term(timelines.current(store) + 1):
        timelines.require_records(store, term)
        again = f"--from-save {max(catalog.saved_steps(store), default=0)} --timeline {timeline + 1}"
        raise Refused(f"The run has had too many elections. Resume it from its newest checkpoint with {again}.")
    return term


def _candidacy(
    settings: Settings, credentials: Credentials, profile: JobProfile, term: int, started: events.Started, local: bool
) -> Candidacy:
    common = shared_flags(settings, profile.steps).job
    settle = 0 if local else _SETTLE_SECONDS
    return Candidacy(
        settings, credentials, profile, common, revision=0, term=term, started=started, settle=settle, owns_etcd=local
    )


def _saved_step(store: Store) -> int:
    with suppress(Damaged):  # The checks that follow the preflight report that.
        return max(catalog.saved_steps(store), default=0)
    return 0


def _fitting_profile(preflight: PreflightResult, footprint: int, settings: Settings) -> JobProfile:
    """The job's profile with this footprint. Raises `Refused` if the job then does not fit this host's workers."""
    profile = replace(preflight.profile, footprint=footprint)
    Planner(profile, settings.layout_config).check(settings.memory)
    return profile


def _as_the_run_began(
    settings: Settings, preflight: PreflightResult, bits: BitsIdentity | None, fork_client: ForkClient, saved: int
) -> tuple[Settings, PreflightResult]:
    def again(file: JobFile) -> PreflightResult:
        return checks.preflight_job(fork_client, replace(settings, job=file), saved)

    file, preflight = with_early_revision(settings.job, preflight, bits, again)
    return replace(settings, job=file), preflight


def _warn_of_risks(settings: Settings, etcd: Etcd, feed: EventFeed, local: bool) -> None:
    if settings.exchange != "zeromq":
        feed.warn(
            f"--exchange {settings.exchange} sends activations and gradients without encryption or authentication. "
            "Use it only on a network that you trust, or use --exchange zeromq (see SECURITY.md)."
        )
    with suppress(EtcdAway):
        if not local and (version := etcd.version()) in ("3.5.0", "3.5.1", "3.5.2"):
            feed.warn(f"etcd {version} can lose writes in a crash. That costs an election here, but do upgrade it.")
