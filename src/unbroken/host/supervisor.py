"""`unbroken run` and `unbroken join`: one host, from its start to its exit status."""

import math
import random
import tempfile
import time
from collections.abc import Callable
from contextlib import ExitStack, suppress
from functools import partial

import msgspec
import zmq

from unbroken import events
from unbroken.coordinator.election import Candidacy, Election
from unbroken.errors import Refused, UnbrokenError, error_for
from unbroken.exact.facts import Facts
from unbroken.host import admission
from unbroken.host.checkers import Checkers
from unbroken.host.crew import Crew
from unbroken.host.etcd_server import EtcdServer
from unbroken.host.feed import Feed
from unbroken.host.forker import Checker, Forker, Relayer, Worker
from unbroken.host.liaison import Liaison
from unbroken.host.linux import adopt_orphans, allow_many_descriptors
from unbroken.host.missed_end import MissedEnd
from unbroken.host.relay import RelayProcess
from unbroken.host.signals import Signals
from unbroken.host.sources import read_sources
from unbroken.host.uplink import Uplink
from unbroken.plan.planner import Planner
from unbroken.saves.catalogue import check_save_exists, saved_steps, set_aside
from unbroken.saves.doubt import refuse_if_in_doubt
from unbroken.saves.logs import highest_term
from unbroken.saves.record import enrol
from unbroken.saves.store import Store, open_store
from unbroken.wire.clock import Stopwatch
from unbroken.wire.etcd import Etcd, EtcdAway
from unbroken.wire.messages import Incident, Watch
from unbroken.wire.priority import set_urgent
from unbroken.wire.settings import Membership, Settings
from unbroken.wire.sockets import Keys, Network

_SETTLE = 0.5
"""Seconds for which a new cluster waits for more hosts before its first layout."""
_BEATS, _TICKS = 10, 100
"""In a deadline."""
_CALM_TICKS = 2.5
"""How many times longer a tick may be while there is nothing to time. On a one-core host each interrupts training."""
_LAST_RELAYING = 0.3
"""The share of the deadline for which a host that ends stays for those that it relays for."""


def host(
    settings: Settings,
    token: str,
    show: Callable[[events.Event], None],
    kind: type[Forker] = Forker,
    dashboard: str | None = None,
) -> int:
    """With no `settings.etcd`, this is `run`: it starts an etcd of its own, and stays on loopback."""
    signals, local = Signals(), not settings.etcd
    with ExitStack() as held:
        adopt_orphans()
        allow_many_descriptors()
        forker = kind(settings.job.arithmetic)
        held.callback(forker.close)
        settings, server = _set_up(settings, held)
        etcd = Etcd(settings.etcd, timeout=max(0.5, settings.deadline / 5))
        store = open_store(settings.directory)
        feed = Feed(store, show)
        held.callback(feed.close)
        survey = admission.survey_job(forker, settings)
        checker = Checker(settings, survey, read_sources(survey))
        Planner(survey.facts, settings.wishes).check(settings.memory)
        patiently = partial(admission.patiently, deadline=settings.deadline, warn=feed.warn)
        admission.claim_directory(store, settings.directory, held, alone=local)
        if not local and patiently(lambda: admission.is_unmounted(store, etcd, token, settings)):
            patiently(lambda: admission.require_run(store, settings.directory))
        patiently(lambda: refuse_if_in_doubt(store, settings.from_save))
        changed_data = partial(admission.changed_data, forker, store, settings, alone=local)
        run = patiently(lambda: enrol(store, survey, settings.workers > 0, changed_data))
        started = patiently(lambda: _started(settings, survey.facts.steps, store, dashboard))
        membership, keys = Membership(run.id, token), Keys(token, run.id)
        election = Election(etcd, run.id, keys)
        end = MissedEnd(store, settings, survey.facts.steps)
        if not local:
            patiently(lambda: end.excuses(lambda: admission.refuse_wrong_token(election, settings.deadline)))
            if end.event:
                feed.put(started)
                feed.put(end.event)
                return 0
            settings = patiently(lambda: _addressed(settings))
        admission.check_ports(settings)
        set_urgent(True)
        network = Network(keys, settings)
        network.listen(zmq.PULL)[0].close()  # Refuses a bad --bind here, and not in each worker.
        feed.put(started)
        _warn_of_risks(settings, etcd, feed, local)
        term = patiently(lambda: highest_term(store))
        candidacy = _candidacy(settings, membership, survey.facts, term, started, local)
        crew = Crew(settings, forker, partial(Worker, settings, membership, survey))
        start_relay = partial(RelayProcess, forker, Relayer(settings, membership))
        uplink = Uplink(crew.name, random.random(), network, settings, feed.warn, start_relay)
        liaison = Liaison(uplink, election, forker, candidacy, feed.warn)
        checkers = Checkers(partial(forker.start, checker), uplink.poller, settings, feed.warn)
        if not local:
            end.watch(lambda: liaison.silence)
        signals.patient = True
        return _Host(candidacy, crew, checkers, liaison, feed, signals, server, end).run()


def _set_up(settings: Settings, held: ExitStack) -> tuple[Settings, EtcdServer | None]:
    """A scratch folder, and an etcd if none was named."""
    server = None if settings.etcd else EtcdServer()
    if server is not None:
        held.callback(server.stop)
        settings = msgspec.structs.replace(settings, etcd=server.endpoint, bind="127.0.0.1", advertise="127.0.0.1")
    folder = held.enter_context(tempfile.TemporaryDirectory(prefix="unbroken-"))
    return msgspec.structs.replace(settings, folder=folder), server


def _started(settings: Settings, steps: int, store: Store, dashboard: str | None) -> events.Started:
    saves = saved_steps(store)
    if settings.from_save is not None:
        check_save_exists(saves + [manifest.step for manifest in set_aside(store)], settings.from_save)
    from_step = max(saves, default=0) if settings.from_save is None else settings.from_save
    if from_step > steps:
        raise Refused(f"The run is saved at step {from_step}, beyond the job's {steps} steps. steps can only rise.")
    return events.Started(time.time(), settings.etcd, from_step, dashboard, steps, settings.from_save is not None)


def _candidacy(
    settings: Settings, membership: Membership, facts: Facts, term: int, started: events.Started, local: bool
) -> Candidacy:
    common = f"{settings.deadline} {settings.exchange}"  # The coordinator refuses a host that differs in these.
    settle = 0 if local else _SETTLE
    return Candidacy(
        settings, membership, facts, common, revision=0, term=term, started=started, settle=settle, owns_etcd=local
    )


def _addressed(settings: Settings) -> Settings:
    """Fills in whichever of --bind and --advertise was left out."""
    if settings.advertise:
        return msgspec.structs.replace(settings, bind=settings.bind or "0.0.0.0")
    address = settings.bind if settings.bind not in ("", "0.0.0.0") else admission.find_address(settings.etcd)
    return msgspec.structs.replace(settings, bind=settings.bind or address, advertise=address)


def _warn_of_risks(settings: Settings, etcd: Etcd, feed: Feed, local: bool) -> None:
    if settings.exchange != "zeromq":
        feed.warn(
            f"--exchange {settings.exchange} sends activations and gradients without encryption or authentication. "
            "Use it only on a network that you trust, or use --exchange zeromq (see SECURITY.md)."
        )
    with suppress(EtcdAway):
        if not local and (version := etcd.version()) in ("3.5.0", "3.5.1", "3.5.2"):
            feed.warn(f"etcd {version} can lose writes in a crash. That costs an election here, but do upgrade it.")


class _Host:
    """The loop of a host that has been admitted: it tends its workers and its tie to the coordinator, until the end."""

    def __init__(
        self,
        candidacy: Candidacy,
        crew: Crew,
        checkers: Checkers,
        liaison: Liaison,
        feed: Feed,
        signals: Signals,
        server: EtcdServer | None,
        missed_end: MissedEnd,
    ) -> None:
        self._candidacy, self._crew, self._checkers, self._liaison = candidacy, crew, checkers, liaison
        self._feed, self._signals, self._server = feed, signals, server
        self._missed_end = missed_end
        self._deadline = candidacy.settings.deadline
        self._clock = Stopwatch(self._deadline)
        self._ended: events.Finished | events.Failed | None = None
        self._watch_due = 0.0

    def run(self) -> int:
        self._until(lambda: bool(self._ended or self._signals.received))
        self._liaison.uplink.may_relay = False
        if not self._ended:
            self._hand_over()
        self._liaison.may_stand = False
        self._crew.dismiss()
        self._crew.kill_frozen()
        self._until(lambda: not self._crew.children, 1.2 * self._deadline)
        self._retire_coordinator()
        self._until(lambda: not self._liaison.uplink.in_use, _LAST_RELAYING * self._deadline)
        if isinstance(self._ended, events.Failed):
            raise error_for(self._ended.status, self._ended.message)
        return 0 if self._ended else 128 + self._signals.received

    def _hand_over(self) -> None:
        """The coordinator dismisses our workers once others hold their state, or it is saved."""
        start = self._clock.now

        def done() -> bool:
            self._crew.ask_to_leave()
            if self._clock.now - start > self._deadline:
                self._crew.kill_frozen()
            return bool(self._ended) or not self._crew.children or self._liaison.silence > 2 * self._deadline

        if not self._until(done, self._candidacy.settings.stop_timeout):
            self._feed.warn("Stopping without a hand-over or a save, which took longer than --stop-timeout.")
        self._until(lambda: False, 0.1)  # For the last events.

    def _retire_coordinator(self) -> None:
        candidates = self._liaison.candidates
        for child in candidates:
            child.hang_up()
        patience = 2 * self._deadline if self._ended else self._candidacy.settings.stop_timeout
        self._until(lambda: all(child.frozen for child in candidates), patience)

    def _until(self, done: Callable[[], bool], seconds: float = math.inf) -> bool:
        """Goes on with all the host's duties meanwhile. False if the time ran out."""
        end = self._clock.now + seconds
        while not done():
            if self._clock.now > end:
                return False
            self._tick()
        return True

    def _tick(self) -> None:
        liaison = self._liaison
        ready = dict(liaison.uplink.poller.poll(math.ceil(1000 * self._tick_seconds())))
        now = self._clock.advance(time.monotonic())
        if self._server is not None:
            self._server.revive()
            # A run that has a coordinator trains on without etcd.
            if self._server.trouble and liaison.may_stand and liaison.silence > 2 * self._deadline:
                raise UnbrokenError(f"The run cannot elect a coordinator: {self._server.trouble}")
        incidents = self._crew.tend(now)
        self._checkers.tend(now, self._crew.children, ready)
        for event in liaison.tend(now, ready):
            self._take(event)
        if self._missed_end.event:
            self._take(self._missed_end.event)
        self._crew.follow(liaison.uplink.way)
        if incidents or now >= self._watch_due or liaison.uplink.impatient:
            self._send_watch(now, incidents)

    def _tick_seconds(self) -> float:
        """Short while several workers may have to be moved, one has to be restarted, or a heartbeat is unanswered."""
        tick, until_watch = min(self._deadline / _TICKS, 0.05), self._watch_due - self._clock.now
        answered = self._liaison.silence <= self._deadline / _BEATS - until_watch
        calm = answered and len(self._crew.children) == self._candidacy.settings.workers <= 1
        return max(min(_CALM_TICKS * tick, until_watch), tick) if calm else tick

    def _take(self, event: events.Event) -> None:
        if self._ended or (self._signals.received and isinstance(event, events.Paused)):
            return  # A host that is leaving waits for nobody.
        self._feed.put(event)
        if isinstance(event, events.LaidOut):
            self._liaison.under_way()
        if isinstance(event, events.Finished | events.Failed):
            self._ended, self._watch_due, self._liaison.may_stand = event, 0.0, False

    def _send_watch(self, now: float, incidents: list[Incident]) -> None:
        self._watch_due = now + self._deadline / _BEATS
        crew, candidacy = self._crew, self._candidacy
        steps, seen = candidacy.facts.steps, self._liaison.seen
        watch = Watch(crew.name, candidacy.job, steps, len(crew.children), seen, tuple(incidents))
        self._liaison.uplink.send(watch, now)
