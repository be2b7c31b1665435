"""A stand-in for a host's agent. relayed/host.py replaces most of it with the real classes."""

from contextlib import suppress
from dataclasses import dataclass
from typing import TYPE_CHECKING

from tests.simulation.coordinator import STOP_TIMEOUT, Leader
from tests.simulation.etcd import ElectionClient
from tests.simulation.store import Client
from tests.simulation.worker import OVERRUN, Worker
from tests.simulation.world import DEADLINE, Process
from unbroken.agent.following.standing import Doubt, Standing
from unbroken.agent.following.watcher import Watcher
from unbroken.checkpoint import ledger
from unbroken.checkpoint.records.logs import highest_term
from unbroken.checkpoint.store import StoreError
from unbroken.comm import messages as m
from unbroken.comm.etcd import EtcdAway
from unbroken.comm.timings import doubt_seconds
from unbroken.coordinator.election import Candidacy, Leadership, lease_seconds

if TYPE_CHECKING:
    from tests.simulation.run import Run

_TICK, _WATCH = DEADLINE / 10, DEADLINE / 100
_LATENCY = 0.004
_DOUBT = doubt_seconds(DEADLINE)


@dataclass
class _Slot:
    """The place of one worker, which is restarted under a new name whenever it dies."""

    name: str
    worker: Worker | None = None
    starts: int = 0
    overrun: int = 0


class Host(Process):
    """Restarts its workers, follows the coordinator, stands for election, and hands over its state when it stops."""

    _worker, _leader = Worker, Leader

    def __init__(self, run: "Run", name: str, workers: int) -> None:
        super().__init__(run.world, name, name)
        self.run, self.size = run, workers
        self.timeline = run.checks.timelines.current
        self.term = m.first_term(self.timeline)
        self.powered = self.may_stand = True
        self._seeking = self._watching = False
        self.stopping_since: float | None = None
        self._slots = [_Slot(f"{name}-{index}") for index in range(workers)]
        self._ballot = ElectionClient(run.etcd, self)
        self._doubt = Doubt(self._ballot)
        self.watcher, self._is_alert = Watcher(name, DEADLINE), False
        self._line: Leader | None = None
        self.followed: Leader | None = None
        self._heard = self._stand_at = self._tried_store_at = 0.0
        self.standing = Standing(DEADLINE, has_workers=workers > 0)
        self.world.after(self.world.random.random() * _TICK, self, self._tick)

    @property
    def workers(self) -> list[Worker]:
        return [slot.worker for slot in self._slots if slot.worker and slot.worker.alive]

    @property
    def leaders(self) -> list[Leader]:
        return [leader for leader in self.run.leaders.values() if leader.home is self and leader.alive]

    @property
    def _silence(self) -> float:
        return self.awake - self._heard

    def has_frozen_worker(self) -> bool:
        return not all(worker.running for worker in self.workers)

    def kill(self, quietly: bool = False) -> None:
        for process in (*self.workers, *self.leaders):
            process.kill(quietly)
        self.powered = not quietly
        super().kill()

    def stop(self) -> None:
        """As on SIGTERM."""
        self.stopping_since = self.awake
        for worker in self.workers:
            self.world.after(0, worker, worker.leave)

    def stand(self, revision: int) -> None:
        self.world.after(self.world.about(0.05), self, self._elect, revision, self.awake - self._heard)

    def abstain(self) -> None:
        """Leaves the next election to the other hosts."""
        self._stand_at = self.awake + 2 * _DOUBT

    def _tick(self) -> None:
        # As `FinishWatcher` does, for a host that finds no coordinator.
        looks = self.awake - self._heard > 3 * DEADLINE and self.timeline < self.run.checks.timelines.current
        told = self.term >= m.first_term(self.timeline + 1)
        if told or (looks and self.run.network.connects(self, self.run.storage)):
            return self.start_again()
        for slot in self._slots:
            self._tend(slot)
        self.listen()
        if self.stopping_since is not None:
            waited, silence = self.awake - self.stopping_since, self.awake - self._heard
            if not self.workers or silence > 2 * DEADLINE or waited > STOP_TIMEOUT:
                return self._retire()
        return self.world.after(_TICK, self, self._tick)

    def _retire(self) -> None:
        for worker in self.workers:
            worker.kill()
        for leader in self.leaders:
            leader.retire()
        super().kill()

    def start_workers(self) -> None:
        """For scripts. Otherwise each worker starts at a random one of the next ticks."""
        for slot in self._slots:
            self._start(slot)

    def _start(self, slot: _Slot) -> None:
        slot.worker = worker = self._worker(self.run, f"{slot.name}-{slot.starts}", self.name)
        slot.starts, slot.overrun = slot.starts + 1, 0
        self.run.workers[worker.name] = worker
        worker.tell_host_of_death = lambda: self.world.after(0, self, self._hurry_heartbeat)
        worker.follow(self.followed)

    def _hurry_heartbeat(self) -> None:
        self.listen()

    def _tend(self, slot: _Slot) -> None:
        worker = slot.worker
        if worker is None or not worker.alive:
            if worker and worker.crashed and (line := self._line) and self.run.network.reaches(self, line):
                line.post(line.machine.incident, m.Incident(slot.name, "a layer", worker.transport.generation, 0))
            if self.stopping_since is None and self.world.chance(0.7):
                self._start(slot)
        elif worker.hung_since is not None:
            was, slot.overrun = slot.overrun, int((worker.awake - worker.hung_since) / DEADLINE)
            if slot.overrun > was and (line := self._line) and self.run.network.reaches(self, line):
                line.post(
                    line.machine.incident, m.Incident(slot.name, "a layer", worker.transport.generation, slot.overrun)
                )
            if slot.overrun >= 2:
                worker.kill()

    def listen(self) -> None:
        """Exchanges a heartbeat with the coordinator, or asks etcd for another if there is no answer."""
        line = self._line
        self._tend_watcher()
        self.standing.note_workers(self.watcher.pulse.silences.keys())
        if self._reaches_the_coordinator():
            self._heard = self.awake
            heartbeat = m.HostHeartbeat(
                self.name, len(self.workers), m.SequenceNumber(0, 0), has_frozen_worker=self.has_frozen_worker()
            )
            line.watched_by(self, self.watcher.add_to(heartbeat, self.name, is_lost=line is not self.followed))
            if line is not self.followed:
                self.followed = line
                for worker in self.workers:
                    self.world.after(0, worker, worker.follow, line)
            elif self.watcher.lacks_etcd and not self._watching:
                self._watch()
        elif line is not self.followed or not line or self._refuses(line) or self._silence > _DOUBT:
            self._try_the_store(self.awake, self._silence)
            with suppress(EtcdAway):
                self._consider(self._ballot.look())
            if not self._seeking:
                self._seeking = True
                slowness = 1 + min((self.awake - self._heard) / 2, 5)
                self.world.after(self.world.about(0.04) * slowness, self, self._seek)

    def _try_the_store(self, now: float, silence: float) -> None:
        """As `LaunchWatch` does with the beacon."""
        storage = self.run.storage
        if min(silence, now - self._tried_store_at) > DEADLINE / 5 and self.name not in storage.silent_to:
            self._tried_store_at = now
            self.standing.note_store(self.run.network.connects(self, storage), now)

    def hear_coordinator(self, batch: m.EventBatch) -> None:
        self._tick_watcher()
        self.watcher.hear_coordinator(batch)

    def _tick_watcher(self) -> None:
        now, workers = self.world.now, self.workers
        silences = {worker.name: worker.silence for worker in workers}
        hung = [w.name for w in workers if w.hung_since is not None and w.awake - w.hung_since > OVERRUN]
        if set(hung) - self.watcher._hung_since.keys():  # An agent reports the incident at once.
            self.world.after(0, self, self._hurry_heartbeat)
        known = len(self.watcher._evictions)
        self.watcher.tick(now, now, silences, dict.fromkeys(hung, "a layer"))
        for event in self.watcher._evictions[known:]:
            self.run.note_verdict(self, event)
            self.world.after(0, self, self._hurry_heartbeat)

    def _tend_watcher(self) -> None:
        """A stand-in for roll_calls.py. To save time, it ticks as often as an agent only when that can matter."""
        watcher = self.watcher
        self._tick_watcher()
        watcher.take_evictions()
        if call := watcher.roll_call():
            self.world.paths["roll called"] += 1
            for host in self.run.hosts:
                if host is not self and self.name in host.watcher.answers_to and self.run.network.reaches(self, host):
                    self.world.after(_LATENCY, host, host._answer_roll_call, self, call)
        if notice := watcher.notice(has_relays=False):
            with suppress(EtcdAway):
                watcher.board.read(notice, self._ballot.post(notice, lease_seconds(DEADLINE)))
        hangs = any(worker.hung_since is not None for worker in self.workers)
        is_needed = watcher.is_calling or (watcher.is_appointed and not self._reaches_the_coordinator())
        if not self._is_alert and (is_needed or hangs or watcher.is_urgent):
            self._is_alert = True
            self.world.after(_WATCH, self, self._stay_alert)

    def _stay_alert(self) -> None:
        self._is_alert = False
        self._tend_watcher()

    def _answer_roll_call(self, caller: "Host", call: m.RollCall) -> None:
        self._tick_watcher()
        attendance = self.watcher.answer(call)
        if self.run.network.reaches(self, caller):
            self.world.after(_LATENCY, caller, caller._hear_attendance, attendance)

    def _hear_attendance(self, attendance: m.Attendance) -> None:
        self.watcher.now = self.world.now
        self.watcher.hear(attendance)

    def _reaches_the_coordinator(self) -> bool:
        return bool((line := self._line) and line.running and self.run.network.connects(self, line))

    def _watch(self) -> None:
        line = self._line
        self._watching = line is self.followed and self.watcher.lacks_etcd and self._silence <= _DOUBT
        if self._watching:
            self.world.after(_WATCH, self, self._watch)
            with suppress(EtcdAway):
                self._watch_for_a_rival(line, self._ballot.look())

    def _watch_for_a_rival(self, line: Leader, leadership: Leadership) -> None:
        if (claim := leadership.claim) is None or claim.generation == line.machine.config.generation:
            return
        if m.timeline_of(claim.generation) != self.timeline:
            self.term = max(self.term, m.term_of(claim.generation))  # If that is a later one, this host starts again.
            return
        rival = self.run.leaders[claim.address]
        if (accepts := self._accepts(rival)) or self._doubt_stands(leadership, self.awake - DEADLINE):
            self.world.note(self.name, "left a coordinator without etcd")
            self.term = max(self.term, m.term_of(claim.generation))
            self._line, self._heard = rival, self.awake
            self.world.after(0, self, self.listen)
            if not accepts:
                self._stand_soon(leadership.revision)

    def _seek(self) -> None:
        self._seeking = False
        self.listen()

    def _refuses(self, leader: Leader) -> bool:
        """Whether a connection to the coordinator would be refused, which proves that it is dead."""
        return not leader.alive and leader.home.powered and self.run.network.connects(self, leader)

    def _accepts(self, leader: Leader) -> bool:
        return leader.alive and self.run.network.connects(self, leader)

    def _stays_in_doubt(self, leadership: Leadership) -> bool:
        claim, line = leadership.claim, self._line
        if line is None or claim.address != line.name or self._silence < _DOUBT:
            return False
        return self._doubt_stands(leadership, self._heard)

    def _doubt_stands(self, leadership: Leadership, earliest: float) -> bool:
        claim, is_led = leadership.claim, self._silence <= _DOUBT
        rank = self.standing.rank_against(claim, self.awake, self._silence, self.watcher.side, is_led)
        self.world.paths["claim doubted"] += not claim.doubted
        return self._doubt.stands(claim, leadership.revision, rank, self.awake, earliest, _DOUBT)

    def _consider(self, leadership: Leadership) -> None:
        claim, silence = leadership.claim, self.awake - self._heard
        if claim is not None and m.timeline_of(claim.generation) != self.timeline:
            left_behind = m.timeline_of(claim.generation) > self.timeline
            return self.start_again() if left_behind else self._stand_soon(leadership.revision)
        dead = claim is not None and (
            self._refuses(self.run.leaders[claim.address]) or self._stays_in_doubt(leadership)
        )
        if claim is not None:
            self.term = max(self.term, m.term_of(claim.generation))
            if not dead and self.run.leaders[claim.address] is not self._line:
                return self._connect(self.run.leaders[claim.address])
        frozen = self._line is not None and self._line.home is self and silence > 0.6 * DEADLINE
        self.watcher.board.read_claim(leadership, is_vacant=claim is None or dead or frozen)
        if claim is None or dead or frozen:
            self._stand_soon(leadership.revision)
        return None

    def start_again(self) -> None:
        if self.alive:
            self.world.note(self.name, "a host that was left behind started again")
            self.kill()
            if self.name.split("-")[0] not in ledger.read(self.run.storage.files).barred_machines:
                self.world.after(self.world.about(1.0), None, self.run.add_host, self.size)

    def _stand_soon(self, revision: int) -> None:
        if self.may_stand and self.awake >= self._stand_at:
            self._stand_at = self.awake + 0.5
            self.stand(revision)

    def _connect(self, leader: Leader) -> None:
        self._line, self._heard = leader, self.awake
        self.listen()

    def _elect(self, revision: int, vacancy: float) -> None:
        term = self.term
        with suppress(StoreError):
            term = max(term, highest_term(Client(self.run.storage, self)))
        if term >= m.first_term(self.timeline + 1):
            return self.start_again()
        past = {"predecessor": self.standing.generation, "inherited": self.standing.rank}
        candidacy = Candidacy(None, None, self.run.profile, revision, term, None, 0.5, vacancy=vacancy, **past)
        leader = self._leader(
            self.run, self, m.first_generation(term + 1, self.world.random.getrandbits(32)), candidacy
        )
        if not leader.lease.win(revision):
            return leader.kill()
        self.world.paths["two coordinators at once"] += any(other.alive for other in self.run.leaders.values())
        self.run.leaders[leader.name], self.term = leader, term + 1
        leader.start()
        return leader.kill() if self._follows_a_later(leader) else self._connect(leader)

    def _follows_a_later(self, leader: Leader) -> bool:
        line = self.followed
        in_touch = line and line is self._line and not self._refuses(line) and self.awake - self._heard <= _DOUBT
        return bool(in_touch) and line.machine.config.generation > leader.machine.config.generation
