"""Checks evictions against the faults themselves, whatever any coordinator knows of them.

A worker that is stopped or cut off is reported within a deadline of its own fault, and a worker that no fault touched
is not reported. Nothing here reads the state of a coordinator or a watcher.
journal/deadline.md shows why the allowances cannot be avoided.
"""

import math
from collections import Counter, defaultdict
from dataclasses import dataclass
from typing import TYPE_CHECKING

from tests.simulation.checks.evictions import has_reason
from tests.simulation.checks.terms import Term
from tests.simulation.network import Cut
from tests.simulation.world import DEADLINE, Process, Violation
from unbroken.comm.messages import Route
from unbroken.coordinator.liveness import SILENCES, Reason
from unbroken.events import Event, Evicted, LaidOut

if TYPE_CHECKING:
    from tests.simulation.coordinator import Leader
    from tests.simulation.host import Host
    from tests.simulation.run import Run
    from tests.simulation.worker import Worker

_LOOK = DEADLINE / 50
_ELECTION = 0.7 * DEADLINE
"""From the end of an obstacle: two doubt timeouts, and the time that hosts get to find the winner."""
_TRIAL, _LONG_TRIAL = 0.3 * DEADLINE, 0.55 * DEADLINE
"""How much longer that takes for a winner that half of the workers do not reach, and for one after a long vacancy."""
_FINDING = 0.25 * DEADLINE
"""A winner that etcd has named for so long knows that every healthy host has found it."""
_AFTERMATH = DEADLINE
"""For so long after a fault has ended, it may still be the cause of an eviction."""
_UNHEARD = Reason.SILENT, Reason.STALE, Reason.NEVER_REPORTED


@dataclass
class _Owed:
    since: float
    leader: "Leader"
    witnesses: list["Host"]
    """The hosts that could know of the worker, and have run ever since."""


class PromiseCheck:
    def __init__(self, run: "Run") -> None:
        self._run, self._world = run, run.world
        self.terms: dict[Leader, Term] = defaultdict(lambda: Term(size=self._size))
        self._size = 0
        self._joined_at: dict[str, float] = {}
        """When a coordinator first heard each worker, or first did again after an eviction."""
        self._away: set[str] = set()
        self._met_at: dict[str, float] = defaultdict(lambda: -math.inf)
        """When each host last had a coordinator, unless it uses a relay. Then it knows only its own workers."""
        self._listed_at: dict[str, float] = {}
        """When a `layout` event last listed each worker."""
        self._in_touch: dict[tuple[Leader, str], list[list[float]]] = defaultdict(list)
        """The spans of time in which a worker heard a coordinator, and its reports kept arriving there."""
        self._touched_at: dict[str, float] = {}
        self._cuts: dict[Cut, float] = {}
        """When each cut was last in force."""
        self._cut_looks: Counter[Cut] = Counter()
        self._lossy_at = self._obstructed_at = self._failed_at = -math.inf
        self._hidden_at = self._long_vacancy_at = -math.inf
        self.findable: Leader | None = None
        """The last coordinator that all hosts have had the time to find."""
        self._unfound: Counter[tuple[str, str]] = Counter()
        """For a coordinator and a host: at how many looks the first had etcd, and the second had not."""
        self._links: dict[tuple[str, str], float] = {}
        self._failed = 0
        """How many coordinators have stopped or been replaced."""
        self._owed: dict[str, _Owed] = {}
        self._settled: set[str] = set()
        """The workers whose present fault has been reported, or need not be."""
        self._world.after(_LOOK, None, self._look)

    def evicted(self, leader: "Leader", event: Evicted) -> None:
        worker, recent = self._run.workers[event.worker], self._world.now - _AFTERMATH
        self._owed.pop(worker.name, None)
        self._settled.add(worker.name)
        self._away.add(worker.name)
        self._links = {link: since for link, since in self._links.items() if worker.name not in link}
        if not any(has_reason(event, r) for r in (*SILENCES, Reason.CUT_OFF, Reason.STUCK, Reason.RESTARTED)):
            return  # Errors and corruption have checks of their own.
        if self._is_touched(worker) or max(self._touched_at.get(worker.name, -math.inf), self._lossy_at) > recent:
            return
        others: list[Process] = [leader]
        if has_reason(event, Reason.DEAF):  # Its wording begins as that of a cut between two workers does.
            others += self._run.workers.values()
        elif has_reason(event, Reason.CUT_OFF):
            others = list(self._run.workers.values())
        elif self._run.network.connects(leader, self._run.etcd) or self._could_not_find(leader, event):
            others.append(self._run.etcd)  # Its host needs etcd to find this coordinator.
        cuts = [cut for cut, time in self._cuts.items() if time > recent]
        if (line := worker.line) and line in self._run.leaders.values() and self._host_hears(worker, line):
            # Its host sees no reason to look for another, so a long cut from this one keeps it silent.
            looks = sum(self._cut_looks[cut] for cut in cuts if _separates(cut, worker, line))
            others += [line] * (looks * _LOOK > DEADLINE / 3)
        if not any(_separates(cut, worker, other) for cut in cuts for other in others):
            raise Violation("healthy", f"no fault touched {worker.name}, which was evicted: {event.reason}")

    def published(self, leader: "Leader", event: Event) -> None:
        if not (isinstance(event, Evicted) and event.time < self._listed_at.get(event.worker, -math.inf)):
            self.terms[leader].take(event, self._world.now)  # A copy from before the worker's return excuses nothing.
        if isinstance(event, LaidOut):
            self._size = len(event.workers)
            self._listed_at |= {worker.id: self._world.now for worker in event.workers}
        if isinstance(event, Evicted) and event.is_copy and any(has_reason(event, reason) for reason in _UNHEARD):
            spans = self._in_touch[leader, event.worker]
            if any(start <= event.time < end + DEADLINE / 3 for start, end in spans):
                raise Violation("healthy", f"{leader.name} had just heard {event.worker}, and repeats its eviction")

    def heard(self, leader: "Leader", name: str, age: float) -> None:
        """A worker that is back, is heard and stops again has a new fault, even if all that falls between two looks.

        The report shows that the worker heard the coordinator `age` seconds ago.
        """
        term, spans, now = self.terms[leader], self._in_touch[leader, name], self._world.now
        term.heard_at[name] = now
        if name in self._away or name not in self._joined_at:
            self._away.discard(name)
            self._joined_at[name] = now - _LOOK * leader.alive  # If it died of that report, it has told no host.
        is_fresh = age < DEADLINE / 5
        if is_fresh and spans and now - spans[-1][1] < DEADLINE / 5:
            spans[-1][1] = now
        elif is_fresh:
            spans.append([now, now])
        worker, owed = self._run.workers[name], self._owed.get(name)
        back_at = max(worker.thawed_at, now - age - _LOOK if age < _LOOK else -math.inf)
        if owed and owed.since < back_at and not self._is_cut_off(worker):
            owed.since = self._world.now if worker.running else worker.stopped_at

    def _look(self) -> None:
        run, now, network = self._run, self._world.now, self._run.network
        self._world.after(_LOOK, None, self._look)
        self._cuts |= dict.fromkeys(network.cuts, now)
        self._cut_looks.update(set(network.cuts))
        if network.loss or network.lateness or network.delays:
            self._lossy_at = self._obstructed_at = now
        self._touched_at |= {name: now for name, worker in run.workers.items() if self._is_touched(worker)}
        for host in run.hosts:
            line = run.leaders.get(host.followed.address) if isinstance(host.followed, Route) else host.followed
            if line is None:
                self._met_at.pop(host.name, None)
            elif host.running and line.running and network.connects(host, line):
                self._met_at[host.name] = now
        if run.leaders and not run.checks.ending:
            self._follow(leader := next(reversed(run.leaders.values())))
            self._judge(leader)
            self._judge_links(leader)

    def _follow(self, leader: "Leader") -> None:
        """Notes what keeps any coordinator from evicting in time. One failover does not, unless the run is large."""
        run, now, is_large = self._run, self._world.now, self.terms[leader].is_large
        failed = sum(not other.running or other is not leader for other in run.leaders.values())
        if failed > self._failed:
            if now - self._failed_at < DEADLINE or failed > self._failed + 1 or is_large:
                self._obstructed_at = self._long_vacancy_at = now
            self._failed_at = now
        self._failed = failed
        has_etcd = not run.network.cuts or all(run.network.connects(h, run.etcd) for h in run.hosts if h.running)
        if not has_etcd and leader.running and run.network.connects(leader, run.etcd):
            self._unfound.update((leader.name, h.name) for h in run.hosts if not run.network.connects(h, run.etcd))
        if not (has_etcd and leader.running and run.network.connects(leader, run.etcd)):
            self._hidden_at = now
        elif min(now - self._hidden_at, leader.awake - leader.eviction_check.elected) > _FINDING and not is_large:
            self.findable = leader
        if not has_etcd and not (leader.running and leader is self.findable):
            self._obstructed_at = self._long_vacancy_at = now
        # A coordinator that misses half of the workers must first rule out that it is cut off itself.
        on_trial = now < max(self._failed_at + _TRIAL, self._long_vacancy_at + _LONG_TRIAL)
        if on_trial or not run.network.connects(leader, run.etcd):
            expected = [w for w in run.workers.values() if w.running or self._just_stopped(w) or w.name in self._owed]
            if 2 * sum(worker.running and run.network.connects(worker, leader) for worker in expected) <= len(expected):
                self._obstructed_at = now

    def _judge_links(self, leader: "Leader") -> None:
        """A cut between two workers that need each other, and are otherwise well, must cost one of them its place."""
        run, now = self._run, self._world.now
        layouts = run.checks.placed if run.network.cuts and not self.terms[leader].has_ended else {}
        placed = map(run.workers.__getitem__, layouts[max(layouts)] if layouts else ())
        well = {w for w in placed if not self._is_touched(w) and run.network.connects(w, leader)}
        well = {w for w in well if not self.terms[leader].is_reported(w.name)}
        cut = ((w.name, p.name) for w in well for p in w.transport.peers if p in well and not run.network.reaches(p, w))
        self._links = {link: self._links.get(link, now - _LOOK) for link in sorted(cut)}
        for (worker, peer), since in self._links.items():
            if now > max(since + DEADLINE, self._obstructed_at + _ELECTION):
                raise Violation("deadline", f"{worker} has been cut off from {peer} for a deadline, and both are in")

    def _judge(self, leader: "Leader") -> None:
        run, now, term = self._run, self._world.now, self.terms[leader]
        gone = {name for name, worker in run.workers.items() if self._is_gone(worker)}
        self._settled &= gone
        self._owed = {name: owed for name, owed in self._owed.items() if name in gone}
        for name in sorted(gone - self._settled - self._owed.keys()):
            worker = run.workers[name]
            had_its_event = not worker.alive and term.was_reported(name, worker.stopped_at)
            if term.takes_part(name) and not (worker.protocol.leaving or had_its_event):
                met = [h for h in run.hosts if h.name == worker.host or self._met_at[h.name] >= self._joined_at[name]]
                witnesses = [host for host in met if host.running]
                since = now - _LOOK if worker.running else worker.stopped_at
                self._owed[name] = _Owed(since, leader, witnesses)
            else:
                self._settled.add(name)
        for name, owed in list(self._owed.items()):
            worker = run.workers[name]
            is_beside = owed.leader is leader and worker.host == leader.host
            if is_beside and now - worker.stopped_at <= _LOOK and not self._is_cut_off(worker):
                owed.since = worker.stopped_at  # It trained on through a cut, and stopped just as that healed.
            can_elect = any(host.running and run.network.connects(host, run.etcd) for host in run.hosts)
            if (
                is_beside
                and worker.running
                and leader.running
                and run.network.connects(worker, leader)
                and not can_elect
            ):
                owed.since = now  # It works with the only coordinator that there can be.
            owed.witnesses = [h for h in owed.witnesses if h.running and run.network.connects(h, leader)]
            worker = run.workers[name]
            if worker.host == leader.host and not (worker.running or run.network.cuts):
                # A cut that it shared with the coordinator has ended since the last look. Its stop is a new fault.
                owed.since = worker.stopped_at if now - worker.stopped_at <= _LOOK else owed.since
            has_left = worker.dismissed and worker.protocol.leaving  # It may have woken and left between two looks.
            if has_left or not owed.witnesses or term.has_ended:
                del self._owed[name]
                self._settled.add(name)
            elif now > max(owed.since + DEADLINE, self._obstructed_at + _ELECTION):
                raise Violation("deadline", f"{name} has been gone for {now - owed.since:.2f} s, and is not evicted")

    def _could_not_find(self, leader: "Leader", event: Evicted) -> bool:
        """Whether the worker's host lacked etcd while the others had the time to find this coordinator there."""
        looks = self._unfound[leader.name, self._run.workers[event.worker].host]
        return has_reason(event, Reason.NEVER_REPORTED) and looks * _LOOK > _FINDING

    def _host_hears(self, worker: "Worker", leader: "Leader") -> bool:
        hosts = (host for host in self._run.hosts if host.name == worker.host)
        return leader.running and any(self._run.network.connects(host, leader) for host in hosts)

    def _just_stopped(self, process: Process) -> bool:
        return self._world.now - process.stopped_at < 2 * DEADLINE

    def _is_touched(self, worker: "Worker") -> bool:
        return not worker.running or worker.hung_since is not None or worker.misses_commands

    def _is_gone(self, worker: "Worker") -> bool:
        return not worker.running or self._is_cut_off(worker)

    def _is_cut_off(self, worker: "Worker") -> bool:
        """From etcd and all other hosts."""
        if not (run := self._run).network.cuts:
            return False
        others = [host for host in run.hosts if host.name != worker.host and host.running]
        return bool(others) and not any(run.network.connects(worker, other) for other in (run.etcd, *others))


def _separates(cut: Cut, one: Process, other: Process) -> bool:
    a, b = {one.name, one.host}, {other.name, other.host}
    return bool((a & cut.sources and b & cut.targets) or (b & cut.sources and a & cut.targets))
