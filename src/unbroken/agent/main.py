"""Starts an agent, for `unbroken run` and `unbroken join`. `run_agent` lists the stages."""

import math
import random
import time
from collections.abc import Callable, Sequence
from contextlib import ExitStack, suppress
from functools import partial

import zmq

from unbroken import events
from unbroken.agent import going_back, job_checks, resuming
from unbroken.agent import startup_checks as checks
from unbroken.agent.addresses import with_addresses
from unbroken.agent.connections import AgentConnections
from unbroken.agent.coordinator_client import CoordinatorClient
from unbroken.agent.copies import CopyCheck
from unbroken.agent.event_feed import FinishWatcher
from unbroken.agent.fork_client import CheckerRole, ForkClient, RelayRole, WorkerRole
from unbroken.agent.host import Host, open_host
from unbroken.agent.relay import RelayProcess
from unbroken.agent.spot_checks.dispatcher import CheckDispatcher
from unbroken.agent.spot_checks.marking import Marker
from unbroken.agent.stop_election import StopElection
from unbroken.agent.supervisor import StopSignals, Supervisor
from unbroken.agent.worker_processes import WorkerProcesses
from unbroken.checkpoint import catalog, ledger
from unbroken.checkpoint.notes import HostNotes, Notes
from unbroken.checkpoint.records import unmarked
from unbroken.checkpoint.records.run import record_later_rates, status_time, stored_run
from unbroken.checkpoint.store import StoreError
from unbroken.checkpoint.store.probe import require_exclusive_create
from unbroken.comm.etcd import EtcdAway
from unbroken.comm.messages import Finding
from unbroken.comm.settings import Credentials, Settings
from unbroken.comm.shared_flags import shared_flags
from unbroken.comm.sockets import Keys, Network
from unbroken.comm.system import REAL_SYSTEM, set_urgent
from unbroken.coordinator.binding import Binding, new_salt
from unbroken.coordinator.election import Candidacy, Election
from unbroken.coordinator.registration import Registered, Registration
from unbroken.errors import MustStartAgain
from unbroken.preflight.fingerprint import PreflightResult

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
    signals = StopSignals(settings.stop_timeout)
    with ExitStack() as stack:
        is_out_of_time = partial(signals.has_waited, settings.stop_timeout)
        host = open_host(settings, token, show, fork_client_type, stack, is_out_of_time)
        last_written = time.time()
        with suppress(StoreError):
            last_written = status_time(host.store) or last_written

        # Check the job by itself, and then against the run in --dir.
        job = job_checks.check_job(host)
        _wait_for_the_store(host)
        job = job_checks.recheck_job(host, job)
        host.retry(partial(_deliver_findings_unless_etcd_is_away, host))
        host.retry(partial(resuming.check_from_save, host))
        is_new = host.retry(lambda: stored_run(host.store)) is None
        run = host.retry(partial(job_checks.match_run, host, job.preflight))
        preflight = host.retry(partial(job_checks.agree_with_other_hosts, host, job.preflight))
        started_event = partial(resuming.started_event, host, preflight.profile.steps, dashboard)
        started = host.retry(started_event)

        # Find the cluster.
        keys = Keys(token, run.id)
        election, binding = Election(host.etcd, run.id, keys), Binding(host.etcd, run.id, keys)
        registration = Registration(host.etcd, token, settings.directory)
        copy_check = CopyCheck(host.store, election, registration, binding, settings.directory, last_written)
        salt = _check_the_cluster(host, election, binding, copy_check, started, is_new)
        if not isinstance(salt, str):
            host.retry(partial(resuming.announce, host, started, settings.from_save))
            host.feed.put(salt)
            return 0
        credentials = Credentials(run.id, token, salt)
        network, may_stand = _open_the_network(host, credentials, election)

        # Only a host that has passed every check may change the run.
        host.retry(partial(record_later_rates, host.store, preflight))
        went_back = host.retry(partial(resuming.go_back_if_due, host, started))
        timeline = went_back.timeline if went_back else host.retry(partial(ledger.read, host.store)).timeline
        started = went_back or host.retry(started_event)
        host.retry(partial(resuming.announce, host, started, settings.from_save))
        if not host.is_local:
            host.retry(partial(resuming.exit_with_shared_failure, host, launched))
        start = host.retry(partial(resuming.take_up_the_run, host, started, timeline))
        _warn_of_risks(host)

        supervisor = _assemble(host, credentials, network, election, preflight, job.checker, start, signals)
        supervisor.client.may_stand = may_stand
        if not host.is_local:
            _keep_watch(host, supervisor, copy_check, registration)
        return _supervise(host, supervisor)


def _wait_for_the_store(host: Host) -> None:
    settings = host.settings
    checks.claim_directory(host.store, settings.directory, host.stack, alone=host.is_local)
    if not host.is_local:
        registration = Registration(host.etcd, host.token, settings.directory)
        host.retry(partial(checks.require_registered_run, host.store, registration, settings))
        if host.retry(partial(checks.is_unmounted, host.store, host.etcd, host.token, settings)):
            host.retry(partial(checks.require_run, host.store, settings.directory))
    host.retry(partial(require_exclusive_create, host.store, settings.directory))


def _deliver_findings_unless_etcd_is_away(host: Host) -> None:
    with suppress(EtcdAway):  # The run may have finished, and its etcd with it.
        checks.deliver_findings(host.store, None if host.is_local else host.etcd, host.token, host.settings.directory)


def _check_the_cluster(
    host: Host, election: Election, binding: Binding, copy_check: CopyCheck, started: events.Started, is_new: bool
) -> str | events.Finished | events.Failed:
    """Returns the salt of the run's keys, or the run's last event if it has finished and its etcd is gone."""
    if host.is_local:
        binding.renew(salt := new_salt())
        return salt
    store, settings, retry = host.store, host.settings, host.retry
    registration = Registration(host.etcd, host.token, settings.directory)
    finish = FinishWatcher(store, settings, started.steps)
    flags, status = shared_flags(settings, started.steps), partial(checks.last_status, store, settings)
    for check in (
        partial(checks.refuse_wrong_token, election, settings.deadline),
        copy_check.refuse_a_copy,
        partial(checks.require_one_cluster, store, binding, settings, set()),
        partial(checks.refuse_other_flags, flags, election, status, host.feed.warn),
    ):
        retry(partial(finish.run_unless_finished, check))
    salt = retry(lambda: finish.run_unless_finished(partial(checks.bind, store, binding, settings, registration))) or ""
    deliver_findings = partial(checks.deliver_findings, store, host.etcd, host.token, settings.directory)
    retry(lambda: finish.run_unless_finished(deliver_findings))
    forgotten = partial(checks.forgotten_timeline, store, registration, settings)
    if (left := retry(lambda: finish.run_unless_finished(lambda: forgotten(copy_check.is_live())))) is not None:
        retry(lambda: going_back.resume_backup(store, started, left))
    register = partial(checks.register, store, registration, Registered(election.run, provisional=is_new), settings)
    retry(lambda: finish.run_unless_finished(lambda: register(copy_check.is_live())))
    return finish.event or salt


def _open_the_network(host: Host, credentials: Credentials, election: Election) -> tuple[Network, bool]:
    """Also returns whether this host may stand for election."""
    if not host.is_local:
        host.settings = host.retry(partial(with_addresses, host.settings))
    checks.check_ports(host.settings)
    set_urgent(True)
    network = Network(Keys(credentials.token, credentials.run, credentials.salt), host.settings)
    network.listen(zmq.PULL)[0].close()  # Refuses a bad --bind once, rather than in each worker.
    can_coordinate = partial(checks.can_coordinate, network, election, host.held_warnings.append)
    return network, host.is_local or host.retry(can_coordinate)


def _warn_of_risks(host: Host) -> None:
    for warning in host.held_warnings:
        host.feed.warn(warning)
    if (exchange := host.settings.exchange) != "zeromq":
        host.feed.warn(
            f"--exchange {exchange} sends activations and gradients without encryption or authentication. "
            "Use it only on a network that you trust, or use --exchange zeromq (see SECURITY.md)."
        )
    with suppress(EtcdAway):
        if not host.is_local and (version := host.etcd.version()) in ("3.5.0", "3.5.1", "3.5.2"):
            host.feed.warn(
                f"etcd {version} can lose writes in a crash. That costs an election here, but do upgrade it."
            )


def _assemble(
    host: Host,
    credentials: Credentials,
    network: Network,
    election: Election,
    preflight: PreflightResult,
    checker: CheckerRole,
    start: resuming.Start,
    signals: StopSignals,
) -> Supervisor:
    """Builds the parts that the supervisor's main loop tends."""
    settings, fork_client, warn = host.settings, host.fork_client, host.feed.warn
    flags = shared_flags(settings, preflight.profile.steps)
    workers = WorkerProcesses(settings, fork_client, partial(WorkerRole, settings, credentials, preflight), warn)
    last = None if host.is_local else host.retry(partial(checks.last_status, host.store, settings))
    candidacy = Candidacy(
        settings,
        credentials,
        preflight.profile,
        flags.job,
        revision=0,
        term=start.term,
        started=start.event,
        settle=0 if host.is_local else _SETTLE_SECONDS,
        owns_etcd=host.is_local,
        timeline=start.timeline,
        agent=workers.name,
        stopped=last.generation if last and not last.live else 0,
    )
    start_relay = partial(RelayProcess, fork_client, RelayRole(settings, credentials))
    connections = AgentConnections(workers.name, random.random(), network, settings, warn, start_relay)
    client = CoordinatorClient(connections, election, fork_client, candidacy, warn)
    if last and last.live:
        client.try_first(last.coordinator)
    checkers = CheckDispatcher(partial(fork_client.start, checker), connections.poller, settings, warn)
    finish = FinishWatcher(host.store, settings, preflight.profile.steps)
    finish.resumes = start.resumes
    if not host.is_local:
        finish.watch(lambda: client.silence, start.timeline)
    marker = _marker(host, candidacy, lambda: [*start.coordinators, *client.followed])
    stop_election = StopElection(host.store, client, settings, flags)
    REAL_SYSTEM.start("stop-election", stop_election.run, is_vital=True)
    parts = workers, checkers, client, host.feed, signals, host.etcd_server, finish, marker, stop_election
    return Supervisor(candidacy, *parts)


def _marker(host: Host, candidacy: Candidacy, coordinators: Callable[[], list[int]]) -> Marker:
    """Records this host's failed spot checks in the store, and notes them elsewhere until that has succeeded."""
    store, credentials, directory = host.store, candidacy.credentials, host.settings.directory
    etcd = None if host.is_local else host.etcd
    places: Sequence[Notes] = checks.places_for_findings(etcd, credentials, directory, is_patient=True)
    if HostNotes.have_hung():
        host.feed.warn(f"{unmarked.SILENT_HOME} If one turns up later, it stops the run.")
        unmarked.deliver_in_the_background(places[0], store)
        moved = unmarked.NotesOfOtherPaths(credentials.run, directory, store, is_patient=True)
        unmarked.deliver_in_the_background(moved, store)

    def owed(finding: Finding, reached: int) -> unmarked.Unmarked:
        steps = candidacy.profile.steps
        origin = credentials.run, tuple(coordinators()[-_NOTED_COORDINATORS:])
        return unmarked.Unmarked(finding, reached, steps, candidacy.timeline, *origin)

    return Marker(
        lambda *found: owed(*found).mark(store), host.feed.warn, lambda *found: unmarked.note(places, owed(*found))
    )


def _keep_watch(host: Host, supervisor: Supervisor, copy_check: CopyCheck, registration: Registration) -> None:
    run, timeline, directory = (
        supervisor.candidacy.credentials.run,
        supervisor.candidacy.timeline,
        host.settings.directory,
    )
    REAL_SYSTEM.start("copy-check", partial(copy_check.watch, supervisor.refuse))
    confirmed = host.retry(partial(catalog.last_confirmed, host.store))
    mount = checks.mount_of(directory)
    registration.keep_note(
        lambda: Registered(run, *max(confirmed, (timeline, supervisor.reported_save))),
        partial(checks.note_mount, directory, mount),
    )
    host.stack.callback(registration.note_leaving, run, mount)


def _supervise(host: Host, supervisor: Supervisor) -> int:
    """Runs the main loop, and returns the exit status. From here on, a signal means an orderly stop."""
    signals = supervisor.signals
    signals.graceful = True
    try:
        return supervisor.run()
    except MustStartAgain as error:
        signals.graceful = False
        if signals.received:
            return 128 + signals.received
        host.fork_client.close()
        host.retry(partial(going_back.refuse_to_follow_after_a_finding, host.store, supervisor.candidacy.timeline))
        host.feed.warn(str(error))
        set_urgent(False)
        raise
