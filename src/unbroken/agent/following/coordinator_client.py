"""Finds the coordinator through etcd, receives the run's events from it, and starts a candidate if it is gone.

A coordinator's *claim* is its entry in etcd. A host that hears nothing marks the claim as *doubted*, and a live
coordinator clears the mark, unless the doubt comes from a side of a higher *rank* (standing.py). A claim whose doubt
stands is replaced, whether its coordinator is dead or has made way.

In a failover, `tend` notices the loss, and `_poll_etcd` reads the claim and asks `_is_dead`. `_consider` then connects
to a new coordinator, or calls `_stand`.

A coordinator that lacks etcd cannot see that another has been elected, so its hosts watch etcd in its place.
"""

import math
import queue
import random
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from functools import partial

import msgspec
import zmq

from unbroken.agent.following.connections import AgentConnections
from unbroken.agent.following.election_backoff import ElectionBackoff, backoff
from unbroken.agent.following.fruitless_terms import FruitlessTerms
from unbroken.agent.following.standing import Doubt, Standing
from unbroken.agent.processes.fork_client import CandidateRole, Child, ForkClient
from unbroken.comm import messages as m
from unbroken.comm import timings
from unbroken.comm.etcd import EtcdAway
from unbroken.comm.knocking import Knock, knock
from unbroken.comm.system import REAL_SYSTEM, Inbox
from unbroken.coordinator.election import (
    Candidacy,
    Claim,
    Elected,
    Election,
    Leadership,
    Notice,
    Resigned,
    lease_seconds,
)
from unbroken.errors import Refused, WentBack
from unbroken.events import Event, Saved

# As multiples of the deadline.
_HEARTBEAT = 0.1
_LOCAL_SILENCE_LIMIT = 0.6  # After this much silence, a coordinator on this same host is replaced.
_WATCH_INTERVAL = 0.01  # Between two looks for a rival. Training goes on meanwhile, so they must cost little.
_UNREACHED = 3  # By now a coordinator that has never answered would have been replaced, if it were dead.
_TAKE_OVER = 12  # After a host has taken over, it declines for so long, and twice as long each time. It may be unfit.

_KEEPALIVE_SECONDS = 20
"""Between idle polls of etcd in a large run. On some networks, a path that is idle for 30 s takes seconds to reopen."""
_CANDIDATE_INTERVAL = 0.5  # Seconds between two candidates of one host, which gives the first time to win.
_RECONNECTION_SECONDS = 3.0  # After a cut, the connection to the coordinator may be back so much later than etcd.
_INCUMBENT_SECONDS = 5.0  # At most so long, a starting host waits for a coordinator that has no claim.

_FROM_CANDIDATE = msgspec.msgpack.Decoder(Elected | Resigned)


class CoordinatorClient:
    """The agent's view of the coordinator. A background thread polls etcd while that is lost, or lacks etcd."""

    def __init__(
        self,
        connections: AgentConnections,
        election: Election,
        fork_client: ForkClient,
        candidacy: Candidacy,
        warn: Callable[[str], None],
    ) -> None:
        self.connections = connections
        self.seen = m.SequenceNumber(0, 0)  # This host's position in the coordinator's stream of events.
        self.followed: list[int] = []  # The first generations of the coordinators that it has had events from.
        self.candidates: list[Child] = []
        """This host's live candidates. All but the last have been replaced, and will notice that when they wake."""
        self.may_stand = True
        self.must_leave: m.Leave | None = None
        self.may_exit = False  # Set once a coordinator has recorded that this host has left.
        self.crashed: list[Child] = []
        """The candidates that have crashed or been killed, until the supervisor takes them."""
        self._winner: Child | None = None
        self._election, self._fork_client, self._warn = election, fork_client, warn
        self._candidacy = candidacy
        self._deadline = candidacy.settings.deadline
        self._watcher = connections.watcher
        self._connected_to = ""  # The address that last answered, until its connection closes.
        self._answered = ""  # The coordinator's address that last answered, even if its connection has closed.
        self._incumbent = ""  # The address of a coordinator that may be alive without a claim.
        self._has_warned = False
        self.standing = Standing(self._deadline, has_workers=candidacy.settings.workers > 0)
        self._now = self._heard = self._lost_at = 0.0
        self._stand_at = 0.0  # The earliest time at which this host may stand again.
        self._take_over_at, self._take_overs = 0.0, 0
        self._doubt, self._fruitless = Doubt(election), FruitlessTerms(self._deadline)
        self._own_doubt = 0, 0.0  # The generation of the claim that this host has doubted for a refusal, and when.
        self._side = 0  # A copy of `Watcher.side`, for the thread that polls etcd.
        self._etcd_is_away = False
        self._etcd_back_at = -math.inf  # When etcd first answered after a failure. Infinite until it does.
        self._lost, self._needs_etcd = threading.Event(), threading.Event()
        self._lost.set()
        self._needs_etcd.set()
        self._notices = queue.SimpleQueue[Notice]()
        self._inbox = self._start_etcd_poller()

    @property
    def silence(self) -> float:
        """Seconds since the coordinator was last heard."""
        return self._now - self._heard

    @property
    def is_lost(self) -> bool:
        """Whether this host is looking for a coordinator."""
        return self._lost.is_set()

    @property
    def hosts(self) -> int:
        """The number of hosts in the run, as far as this one knows."""
        return self._candidacy.hosts

    @property
    def heartbeat_seconds(self) -> float:
        return _HEARTBEAT * self._deadline

    @property
    def lacks_etcd(self) -> bool:
        """Whether the coordinator is lost, and no other can be elected."""
        return self._lost.is_set() and self._etcd_is_away

    @property
    def _doubt_timeout(self) -> float:
        return timings.doubt_seconds(self._deadline, self._candidacy.hosts)

    @property
    def _backoff(self) -> ElectionBackoff:
        jitter = 0 if self.connections.relaying or self.connections.coordinating else self.connections.jitter
        has_workers = self._candidacy.settings.workers > 0
        is_cold = bool(self._watcher.watchers) and not self._has_open_paths
        # After an outage of the network, all hosts would poll so often. Their workers' deadline is over by then.
        needs_a_relay = self.connections.is_last_sibling and self.silence < self._deadline
        is_watcher = self._watcher.is_appointed
        return backoff(self.hosts, jitter, has_workers, self._deadline, is_watcher, is_cold, needs_a_relay)

    @property
    def _has_open_paths(self) -> bool:
        return self._watcher.is_appointed or (self.connections.coordinating and self.silence < _KEEPALIVE_SECONDS)

    @property
    def _backoff_elapsed(self) -> bool:
        return self._now - self._lost_at >= self._backoff.candidacy_delay

    @property
    def _election_is_overdue(self) -> bool:
        """Whether a first candidate has had its time. If it has not won, etcd may be refusing writes."""
        return self._now - self._lost_at > self._backoff.candidacy_delay + self._doubt_timeout + _CANDIDATE_INTERVAL

    def tend(self, now: float, ready: dict[object, int]) -> list[Event]:
        """Handles what the last poll found `ready`, and returns the run's new events."""
        self._now = now
        self._tend_candidates()
        if self._inbox.bell in ready:
            self._inbox.run()
        connections = self.connections
        events = [event for address, message in connections.receive(now) for event in self._take(address, message)]
        if dropped := connections.dropped():
            self._connected_to = ""
        self.standing.note_workers(self._watcher.pulse.silences.keys())
        if any(isinstance(event, Saved) for event in events):
            self.standing.note_save()
        self._fruitless.note(len(self.followed), events)
        if connections.is_lost(now, dropped or self.silence > self._doubt_timeout) and not self._lost.is_set():
            self._lost_at = now
            self._lost.set()
        if self._lost.is_set() or (self._watcher.lacks_etcd and connections.is_direct):  # Others follow their relays.
            self._side = self._watcher.side
            self._needs_etcd.set()
        else:
            self._needs_etcd.clear()
        connections.tend_roll_calls(now, self.is_lost)
        if notice := self._watcher.notice(has_relays=bool(connections.relays)):
            self._notices.put(notice)
        evictions = self._watcher.take_evictions()
        # In a large run, a hundred evictions must not each bring the coordinator a heartbeat from every host.
        is_small, own = connections.table.turns == 1, self._watcher.pulse.silences
        connections.heartbeat_due |= any(is_small or event.worker in own for event in evictions)
        return [*events, *evictions]

    def try_first(self, routes: m.RouteTable, door: str) -> None:
        """For a host that starts, and whose proof was taken at the address `door`.

        A live coordinator's claim can lapse, and its own hosts would not notice that.
        """
        self.connections.was_let_in = door == routes.coordinator
        self.connections.learn(routes)
        if not (self.connections.was_let_in and self._refuses(door)):
            self._incumbent = routes.coordinator

    def mark_run_started(self) -> None:
        self._candidacy = msgspec.structs.replace(self._candidacy, started=None)

    def abstain(self, turns: int) -> None:
        """Leaves the coming elections to the other hosts, for longer with more `turns`."""
        self._stand_at = self._now + 2 * turns * self._doubt_timeout

    def note_store(self, works: bool) -> None:
        """Takes the outcome of a request of this host's own. Any thread may call this."""
        self._inbox.post(lambda: self.standing.note_store(works, self._now))

    def follow_without_etcd(self, claim: Claim) -> None:
        """For a coordinator that only the store names. Any thread may call this."""

        def follow() -> None:
            if self.lacks_etcd:
                self._record_term(claim.generation)
                self._connect(claim.address)

        self._inbox.post(follow)

    def _take(self, address: str, message: m.EventBatch | m.Ping | m.Refusal) -> tuple[Event, ...]:
        """Returns a batch's unseen events. A batch that does not follow on from the last one is ignored."""
        if isinstance(message, m.Refusal):
            raise Refused(message.message)
        if isinstance(message, m.Ping):  # It answers a short heartbeat, and is as good as an empty batch.
            if message.stamp is None or message.stamp.generation != self.seen.generation:
                return ()
            message = m.EventBatch(self.seen, (), catching_up=True, hosts=self.hosts, time=message.stamp.time)
        if not self.connections.answered(address, message, self._now):
            return ()
        self.must_leave, self.may_exit = message.must_leave or self.must_leave, message.may_exit or self.may_exit
        if message.take_over:
            self._take_over(message.take_over)
        self._watcher.hear_coordinator(message)
        self._record_hosts(message.hosts)
        if message.rank:
            self.standing.hear(message.after.generation, message.rank)
        if message.catching_up:  # Other batches do not show that the coordinator hears this host.
            self._note_answer(address)
        if message.after != self.seen and not message.catching_up:
            return ()
        same = message.after.generation == self.seen.generation
        self.followed += [] if same else [message.after.generation]
        known = max(self.seen.number - message.after.number, 0) if same else 0
        self.seen = m.SequenceNumber(message.after.generation, message.after.number + max(len(message.events), known))
        return message.events[known:]

    def _take_over(self, revision: int) -> None:
        """The coordinator is starved or shares a core with workers, and will resign when it finds this host's claim."""
        if not self._candidacy.settings.workers and self._now >= self._take_over_at:
            self._take_over_at = self._now + _TAKE_OVER * self._deadline * 2**self._take_overs
            self._take_overs += 1
            self._stand(revision)

    def _note_answer(self, address: str) -> None:
        self._heard, self._incumbent = self._now, ""
        self._connected_to, self._own_doubt = address, (0, 0.0)
        if address == self.connections.coordinator:
            self._answered = address
        self._lost.clear()
        self._etcd_is_away, self._etcd_back_at = False, -math.inf  # It is asked anew at the next loss.

    def _tend_candidates(self) -> None:
        """Reads the messages of this host's candidates, and removes the candidates that have exited."""
        for child in list(self.candidates):
            while data := child.listen():
                match _FROM_CANDIDATE.decode(data):
                    case Elected() as elected:
                        self._follow_own(child, elected)
                    case Resigned() as resigned:
                        self._take_resignation(resigned)
            if (status := child.poll()) is not None:
                self.candidates.remove(child)
                if status and (child is self._winner or not child.gave_up):
                    self.crashed.append(child)

    def _follow_own(self, candidate: Child, elected: Elected) -> None:
        """Unless this host follows a newer coordinator already. Two candidates can both win if etcd is wiped."""
        self._record_term(elected.generation)
        route = self.connections.route
        if route is not None and route.generation > elected.generation and not self._lost.is_set():
            candidate.kill()  # If this host switched to the older one, only etcd could lead it back.
        else:
            self._winner = candidate
            self.connections.note_own_coordinator(elected.address)
            self._connect(elected.address)

    def _take_resignation(self, resigned: Resigned) -> None:
        if resigned.refusal:
            raise Refused(resigned.refusal)
        self._record_term(resigned.generation)
        if resigned.lacks_store:
            self._warn("This host cannot write to the store, so another host will run the coordinator.")
            self.abstain(turns=1)
        if resigned.lacks_port and self.silence > _LOCAL_SILENCE_LIMIT * self._deadline:
            for child in self.candidates:  # --ports need only have room for one of them.
                if child is self._winner or child.frozen:
                    child.kill()

    def _start_etcd_poller(self) -> Inbox:
        inbox = Inbox()
        self.connections.poller.register(inbox.bell, zmq.POLLIN)
        REAL_SYSTEM.start("etcd-poller", partial(self._poll_etcd, inbox))
        REAL_SYSTEM.start("notices", partial(self._post_notices, inbox))
        return inbox

    def _post_notices(self, inbox: Inbox) -> None:
        """Has a thread of its own, so that it delays no election."""
        while True:
            self._post_notice(inbox.post)

    def _post_notice(self, post: Callable[[Callable[[], None]], object]) -> None:
        notice = self._notices.get()
        if self._notices.empty():  # Otherwise it is outdated.
            with suppress(EtcdAway):
                others = self._election.post(notice, lease_seconds(self._deadline))
                post(partial(self._watcher.board.read, notice, others))

    def _poll_etcd(self, inbox: Inbox) -> None:
        away_since, warned = None, False
        while True:
            self._wait_until_needed()
            if not self._lost.is_set():
                with suppress(EtcdAway):
                    self._watch_for_a_rival(inbox.post)
                self._lost.wait(_WATCH_INTERVAL * self._deadline + self._backoff.poll_interval)
                continue
            if self._now - self._lost_at < self._backoff.first_poll:
                time.sleep(0.02)
                continue
            try:
                began, leadership = time.monotonic(), self._look()
                latency, is_dead = time.monotonic() - began, self._is_dead(leadership)
                if (is_dead or leadership.claim is None) and self._election_is_overdue:
                    self._election.check_writable()
                self._etcd_is_away = False
                inbox.post(partial(self._consider, leadership, is_dead))
                # A starting host does not yet know the run's size, so it polls less often if etcd is slow.
                time.sleep(0 if self.connections.route else min(4 * latency, 1))
                away_since, warned = None, False
            except EtcdAway as error:
                away_since, self._etcd_is_away = away_since or time.monotonic(), True
                if not warned and time.monotonic() - away_since > self._deadline:
                    warned = True
                    self._warn(f"This host has no coordinator, and cannot elect one. {error}")
            time.sleep(random.uniform(0.02, 0.06) * (1 + min(self.silence / 2, 5)) + self._backoff.poll_interval)

    def _look(self) -> Leadership:
        try:
            leadership = self._election.look()
        except EtcdAway:
            self._etcd_back_at = math.inf
            raise
        self._etcd_back_at = min(self._etcd_back_at, self._now)
        return leadership

    def _wait_until_needed(self) -> None:
        while not self._needs_etcd.wait(random.uniform(0.5, 1) * _KEEPALIVE_SECONDS):
            if timings.timeout_scale(self._candidacy.hosts) > 1:
                with suppress(EtcdAway):
                    self._election.look()

    def _watch_for_a_rival(self, post: Callable[[Callable[[], None]], object]) -> None:
        """Another coordinator would evict this host's workers, so the host goes over to it if it can reach it.

        Otherwise it doubts the claim, which a coordinator of a lower rank lets stand. If the doubt is cleared
        the host stays, so that a newcomer that nobody can reach does not stop the run.
        """
        leadership, route = self._election.look(), self.connections.route
        if not ((claim := leadership.claim) and route and claim.generation != route.generation):
            return
        if self._lost.is_set():
            return
        if self._accepts(claim.address):
            post(partial(self._leave_for, claim, route.generation))
        elif self._doubt_stands(claim, leadership.revision, self._now - self._deadline):
            post(partial(self._leave_for, claim, route.generation, leadership.revision))

    def _leave_for(self, claim: Claim, left: int, replace_at: int | None = None) -> None:
        """The workers stay with the coordinator of generation `left` until the next one answers."""
        if not self._lost.is_set() and claim.address != self.connections.coordinator and self.seen.generation == left:
            self._record_term(claim.generation)
            self._connect(claim.address)
            self._lost.set()
            if replace_at is not None:
                self._stand(replace_at)

    def _is_dead(self, leadership: Leadership) -> bool:
        has_died = self._has_died(leadership)  # Even during the backoff, this confirms the death to the others.
        return self._backoff_elapsed and (has_died or self._stays_in_doubt(leadership))

    def _has_died(self, leadership: Leadership) -> bool:
        """Whether the coordinator's port refuses connections. An open connection spares this possibly slow probe.

        A firewall refuses them too. So this counts only on this machine, or for a port that has answered, if confirmed.
        """
        if (claim := leadership.claim) is None or claim.address == self._connected_to:
            return False
        is_local = claim.address.rpartition(":")[0] == self._candidacy.settings.advertise
        is_refused = (is_local or claim.address == self._answered) and self._refuses(claim.address)
        return is_refused and (is_local or self._death_is_confirmed(claim, leadership.revision))

    def _death_is_confirmed(self, claim: Claim, revision: int) -> bool:
        """Doubts the claim. True if another host has done so first, or the coordinator misses its turn to clear it."""
        generation, doubted_at = self._own_doubt
        if claim.doubted:
            return generation != claim.generation or self._now - doubted_at > self._doubt_timeout / 2
        if generation == claim.generation:
            self._answered = ""  # It lives, so its refusals prove nothing.
        elif not self._leaves_the_doubt_to_others and self._election.doubt(claim, revision):
            self._own_doubt = claim.generation, self._now
        return False

    @property
    def _leaves_the_doubt_to_others(self) -> bool:
        """Whoever doubts first must wait longest, and a large run's host without workers should be first to stand."""
        is_spare = not self._candidacy.settings.workers and self.connections.table.turns > 1
        return is_spare and self._now - self._lost_at < _CANDIDATE_INTERVAL / 2

    def _refuses(self, address: str) -> bool:
        """A method, so that the simulation can answer it without a network."""
        return knock(address) is Knock.REFUSED

    def _accepts(self, address: str) -> bool:
        """A method for the same reason as `_refuses`."""
        return knock(address) is Knock.ACCEPTED

    def _stays_in_doubt(self, leadership: Leadership) -> bool:
        """Marks a silent coordinator's claim as doubted. True once the coordinator has failed to clear that in time."""
        claim = leadership.claim
        if claim is None or claim.address != self.connections.coordinator or self.silence < self._doubt_timeout:
            return False
        return self._doubt_stands(claim, leadership.revision, self._heard)

    def _doubt_stands(self, claim: Claim, revision: int, earliest: float) -> bool:
        rank = self.standing.rank_against(claim, self._now, self.silence, self._side, is_led=not self.is_lost)
        if self._now - self._etcd_back_at < _RECONNECTION_SECONDS and self._accepts(claim.address):
            rank = m.Rank()  # A cut has just healed, and this host is about to rejoin. Nobody need make way for it.
        return self._doubt.stands(claim, revision, rank, self._now, earliest, self._doubt_timeout)

    def _consider(self, leadership: Leadership, dead: bool) -> None:
        """Connects to the coordinator that etcd names, or stands for election against it."""
        if not self._lost.is_set():
            return None
        claim = leadership.claim
        self.connections.note_etcd(self._now)
        if claim is None and self._incumbent and self.silence < min(self._deadline, _INCUMBENT_SECONDS):
            return self._connect(self._incumbent)
        if claim is not None:
            self._record_term(claim.generation)
            self._incumbent = ""
            if not self.connections.route:
                self._record_hosts(claim.hosts)
            self.connections.learn(claim.routes)
            if not dead and claim.address != self.connections.coordinator:
                return self._connect(claim.address)
        frozen = self.connections.coordinating and self.silence > _LOCAL_SILENCE_LIMIT * self._deadline
        self._watcher.board.read_claim(leadership, is_vacant=claim is None or dead or frozen)
        if claim is not None and not (dead or frozen):
            self._warn_if_unreached(claim)
        elif not (self._connected_to and self._fruitless.outwaits(self.silence)):
            self._stand(leadership.revision)
        return None

    def _warn_if_unreached(self, claim: Claim) -> None:
        is_unreached = self.silence > _UNREACHED * self._deadline and not claim.doubted
        if is_unreached and not self.connections.route and not self._has_warned:
            self._has_warned = True
            self._warn(f"This host cannot reach the coordinator at {claim.address}. Check the firewall and the routes.")

    def _stand(self, revision: int) -> None:
        """Starts a candidate process, which tries to replace the etcd entry at `revision`."""
        if not (self.may_stand and self._backoff_elapsed) or self._now < self._stand_at:
            return
        self._stand_at = self._now + _CANDIDATE_INTERVAL
        candidacy = msgspec.structs.replace(
            self._candidacy,
            revision=revision,
            vacancy=self.silence,
            routes=self.connections.table,
            made=time.monotonic(),
            predecessor=self.standing.generation,
            inherited=self.standing.rank,
            etcd_logins=self._election.etcd.logins,
            has_open_paths=self._has_open_paths,
        )
        self.candidates.append(self._fork_client.start(CandidateRole(candidacy)))

    def _record_term(self, generation: int) -> None:
        if m.timeline_of(generation) > self._candidacy.timeline:
            raise WentBack  # This host's own candidate says so once the ledger has fenced it.
        term = max(self._candidacy.term, m.term_of(generation))
        self._candidacy = msgspec.structs.replace(self._candidacy, term=term)

    def _record_hosts(self, hosts: int) -> None:
        if hosts != self._candidacy.hosts:
            self._candidacy = msgspec.structs.replace(self._candidacy, hosts=hosts)

    def _connect(self, address: str) -> None:
        is_own = address == self.connections.own_coordinator
        if address != self.connections.coordinator and (is_own or self.connections.may_dial):
            with suppress(zmq.ZMQError):  # A malformed address counts as unreachable.
                self.connections.connect(address)
            self._connected_to, self._heard, self._lost_at = "", self._now, self._now
