"""Starts an agent, for `unbroken run` and `unbroken join`. `run_agent` lists the stages."""

import math
import random
import signal
from collections.abc import Callable
from contextlib import ExitStack, suppress
from functools import partial

from msgspec.structs import replace

from unbroken import events
from unbroken.agent.checking import finding_notes, job_checks
from unbroken.agent.checking.spot_checks.dispatcher import CheckDispatcher
from unbroken.agent.checking.spot_checks.marking import Marker
from unbroken.agent.following.connections import AgentConnections
from unbroken.agent.following.coordinator_client import CoordinatorClient
from unbroken.agent.following.event_feed import FinishWatcher
from unbroken.agent.following.relay import RelayProcess
from unbroken.agent.host import Host, open_host
from unbroken.agent.joining import going_back, resuming
from unbroken.agent.joining import startup_checks as checks
from unbroken.agent.joining.addresses import with_addresses
from unbroken.agent.joining.last_entry import Memory
from unbroken.agent.joining.last_stop import WasStopped
from unbroken.agent.joining.launch_search import Glimpse
from unbroken.agent.joining.launch_watch import LaunchWatch
from unbroken.agent.joining.launching import Entrance, Membership
from unbroken.agent.joining.mounts import refuse_a_bare_mount_point, require_configured_mounts
from unbroken.agent.joining.order_keys import leave_order_key
from unbroken.agent.joining.turns import await_turn
from unbroken.agent.processes.fork_client import CheckerRole, ForkClient, RelayRole, WorkerRole
from unbroken.agent.processes.worker_processes import WorkerProcesses
from unbroken.agent.supervisor import StopSignals, Supervisor
from unbroken.checkpoint import forgotten
from unbroken.checkpoint.notes import HostNotes
from unbroken.checkpoint.records import unmarked
from unbroken.checkpoint.records.run import RunRecord, stored_run
from unbroken.checkpoint.records.shown_steps import StepNote
from unbroken.checkpoint.store.probe import require_exclusive_create
from unbroken.checkpoint.store.timeouts import for_host
from unbroken.comm import token_certificate
from unbroken.comm.etcd import EtcdAway
from unbroken.comm.messages import Finding
from unbroken.comm.settings import Settings
from unbroken.comm.sockets import Keys, Network
from unbroken.comm.system import REAL_SYSTEM, set_urgent
from unbroken.coordinator.election import Candidacy, Election, has_claim
from unbroken.errors import LedgerLost, MustStartAgain, error_for
from unbroken.preflight.fingerprint import PreflightResult

_SETTLE_SECONDS = 0.5  # How long a new cluster waits for more hosts before its first layout.
_NOTED_COORDINATORS = 1000  # A note must stay small.


def run_agent(
    settings: Settings,
    token: str,
    show: Callable[[events.Event], None],
    fork_client_type: type[ForkClient] = ForkClient,
    dashboard: str | None = None,
    began: float = math.inf,
) -> int:
    """Returns the exit status. With no `settings.etcd` this is `run`, which starts its own etcd on loopback.

    `began` is the Unix time at which the command began.
    """
    signals = StopSignals(settings.stop_timeout)
    with ExitStack() as stack:
        is_out_of_time = partial(signals.has_waited, settings.stop_timeout)
        host = open_host(settings, token, show, fork_client_type, stack, is_out_of_time)
        memory = Memory(host.etcd, token, settings.directory, settings.forget_run)
        glimpse = Glimpse() if host.is_local else Glimpse.take(host.store)

        # Check the job by itself, and then against the run in --dir.
        job = job_checks.check_job(host)
        await_turn(host)
        _wait_for_the_store(host, memory)
        job = job_checks.recheck_job(host, job)
        host.retry(partial(_deliver_findings_unless_etcd_is_away, host))
        run = host.retry_with_one_reading(partial(_match_run, host, job.preflight))
        job_checks.share_checks(host, job)
        job = job_checks.for_the_run(job, run, settings.directory)
        preflight = host.retry(partial(job_checks.agree_with_other_hosts, host, job.preflight))
        announcer = resuming.Announcer(host, preflight.profile.steps, dashboard, settings.from_save)

        # Join the live launch, or make one.
        _check_the_network(host)
        try:
            membership = Entrance(host, memory, run.id, preflight, announcer, glimpse, began).enter()
        except WasStopped:
            return _report_the_stop(host)
        if not isinstance(membership, Membership):
            host.retry(announcer.announce)
            return _report_the_end(host, membership)

        # Take part in it.
        leave_order_key(membership.credentials, stack)
        with membership.beacon.signalling():
            start = host.retry_with_one_reading(partial(_take_up_the_run, host, membership, announcer))
            _warn_of_risks(host)
            resuming.tell_of_a_new_future(host, membership.state)
        return _supervise(host, _assemble(host, memory, membership, preflight, job.checker, start, signals))


def _wait_for_the_store(host: Host, memory: Memory) -> None:
    directory = host.settings.directory
    find = partial(for_host(host.store).ask, "find", directory)
    host.retry(partial(find, partial(require_configured_mounts, directory)))
    host.retry(partial(find, partial(refuse_a_bare_mount_point, directory, host.settings.etcd)))
    checks.claim_directory(host.store, directory, host.stack, host.is_local, host.settings.deadline, host.feed.warn)
    if not host.is_local:
        host.retry(partial(_check_what_is_remembered, host, memory))
        host.retry(partial(_refuse_a_ledger_that_is_behind, host))
    host.retry(partial(require_exclusive_create, host.store, directory))


def _check_what_is_remembered(host: Host, memory: Memory) -> None:
    try:
        memory.check(host.store, may_join=True)
    except EtcdAway:
        # The run may have finished, and its etcd with it. A host that goes on to launch checks again.
        if stored_run(host.store) is None:
            raise
    except LedgerLost:  # This refusal names the way on.
        forgotten.refuse_if_behind(host.store, host.settings.directory)
        raise


def _refuse_a_ledger_that_is_behind(host: Host) -> None:
    """Before anything is written. While the run is live, a ledger can only seem behind, in a mount's cache."""
    if (run := stored_run(host.store)) is None:
        return
    with suppress(EtcdAway):
        if has_claim(host.etcd, run):
            return
    try:
        forgotten.refuse_if_behind(host.store, host.settings.directory)
    except LedgerLost:
        if not has_claim(host.etcd, run):
            raise


def _deliver_findings_unless_etcd_is_away(host: Host) -> None:
    with suppress(EtcdAway):  # Likewise.
        finding_notes.deliver(host.store, None if host.is_local else host.etcd, host.token, host.settings.directory)


def _match_run(host: Host, preflight: PreflightResult) -> RunRecord:
    resuming.check_from_save(host)
    return job_checks.match_run(host, preflight)


def _take_up_the_run(host: Host, membership: Membership, announcer: resuming.Announcer) -> resuming.Start:
    announcer.announce(started := membership.went_back or announcer.event())
    return resuming.take_up_the_run(host, started, membership.state.timeline)


def _check_the_network(host: Host) -> None:
    if not host.is_local:
        host.settings = host.retry(partial(with_addresses, host.settings))
    checks.check_ports(host.settings)


def _report_the_end(host: Host, ending: events.Finished | events.Failed) -> int:
    host.feed.put(ending)
    if isinstance(ending, events.Failed):
        raise error_for(ending.status, ending.message)
    return 0


def _report_the_stop(host: Host) -> int:
    host.feed.warn("`unbroken stop` has stopped the run since this host began. The same command resumes it.")
    return 128 + signal.SIGTERM


def _warn_of_risks(host: Host) -> None:
    for warning in host.held_warnings:
        host.feed.warn(warning)
    if host.settings.exchange == "torch":
        host.feed.warn(
            "--exchange torch sends tensors without encryption or authentication, so it is used only while all workers "
            "have loopback addresses. Otherwise the run uses --exchange zeromq, which gives the same bits. "
            "For a network that you trust, give --exchange torch-insecure."
        )
    elif host.settings.exchange == "torch-insecure":
        host.feed.warn(
            "--exchange torch-insecure sends activations and gradients without encryption or authentication. "
            "Use it only on a network that you trust, or use --exchange zeromq (see SECURITY.md)."
        )
    is_users_own = not (host.is_local or host.settings.etcd.startswith(token_certificate.SCHEME))
    with suppress(EtcdAway):
        if is_users_own and (version := host.etcd.version()) in ("3.5.0", "3.5.1", "3.5.2"):
            host.feed.warn(
                f"etcd {version} can lose writes in a crash. That costs an election here, but do upgrade it."
            )


def _assemble(
    host: Host,
    memory: Memory,
    membership: Membership,
    preflight: PreflightResult,
    checker: CheckerRole,
    start: resuming.Start,
    signals: StopSignals,
) -> Supervisor:
    """Builds the parts that the supervisor's main loop tends."""
    settings, fork_client, warn = host.settings, host.fork_client, host.feed.warn
    credentials, schedule = membership.credentials, membership.state.schedule
    preflight = replace(preflight, schedule=schedule)
    checker = replace(checker, preflight=replace(checker.preflight, schedule=schedule))
    set_urgent(True)  # Before any of the threads that carry heartbeats is started.
    keys = Keys(credentials.token, credentials.run, credentials.launch)
    network, election = Network(keys, settings), Election(host.etcd, credentials.run, keys)
    role = partial(WorkerRole, settings, credentials, preflight, checker.sources)
    workers = WorkerProcesses(settings, fork_client, role, warn)
    candidacy = Candidacy(
        replace(settings, keep_every=membership.state.keep_every),
        credentials,
        preflight.profile,
        revision=0,
        term=start.term,
        started=start.event,
        settle=0 if host.is_local else _SETTLE_SECONDS,
        owns_etcd=host.is_local,
        timeline=start.timeline,
        agent=workers.name,
    )
    start_relay = partial(RelayProcess, fork_client, RelayRole(settings, credentials))
    connections = AgentConnections(
        workers.name, random.random(), network, settings, warn, start_relay, place=host.place
    )
    client = CoordinatorClient(connections, election, fork_client, candidacy, warn)
    client.may_stand = membership.may_stand
    if membership.door:
        client.try_first(membership.routes, membership.door)
    checker = job_checks.with_data_plan(checker, host)
    checkers = CheckDispatcher(
        lambda gpu: fork_client.start(replace(checker, gpu=gpu)), connections.poller, settings, warn
    )
    finish = FinishWatcher(host.store, settings, preflight.profile.steps)
    if not host.is_local:
        finish.watch(lambda: client.silence)
    marker = _marker(host, candidacy, lambda: [*start.coordinators, *client.followed])
    watch = LaunchWatch(host, memory, membership, client, finish)
    REAL_SYSTEM.start("launch-watch", watch.run)
    note = StepNote(credentials.run, settings.directory, credentials.launch, workers.name, start.event.from_step)
    host.feed.note_step = note.raise_to
    host.stack.callback(lambda: note.delete_if_saved(watch.saved_step))
    host.stack.callback(watch.leave)
    parts = workers, checkers, client, host.feed, signals, host.etcd_server, finish, marker, watch
    return Supervisor(candidacy, *parts)


def _marker(host: Host, candidacy: Candidacy, coordinators: Callable[[], list[int]]) -> Marker:
    """Records this host's failed spot checks in the store, and notes them elsewhere until that has succeeded."""
    store, credentials, directory = host.store, candidacy.credentials, host.settings.directory
    etcd = None if host.is_local else host.etcd
    places = finding_notes.places(etcd, credentials, directory, is_patient=True)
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
        left_behind = supervisor.candidacy.timeline, supervisor.watch.was_away
        host.fork_client.close()
        refuse = going_back.refuse_to_follow_after_a_finding
        host.retry(partial(refuse, host.store, *left_behind, machine=host.settings.machine))
        supervisor.watch.look()  # A coordinator that has been fenced cannot tell its host why.
        if supervisor.watch.is_stopped:
            return _report_the_stop(host)
        host.feed.warn(str(supervisor.watch.error or error))
        set_urgent(False)
        raise
