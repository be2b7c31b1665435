"""The one record of which hosts have had faults, and so of who is left out. Workers keep a copy for a successor.

A fault is open until the run has got past it. Meanwhile the work is retried without a host whose faults repeat. If that
works, the host was to blame, and it is barred for a back-off that doubles with each relapse. A host that is left out
stays live: it still sends state that only it holds, and has a place again as soon as the others are too few.
failure_counter.py reads the same record, to decide when the job is to blame.
"""

import math
from collections import Counter
from collections.abc import Callable, Collection, Iterable, Sequence, Set
from typing import NamedTuple

from msgspec.structs import replace

from unbroken.comm import messages as m
from unbroken.comm.messages import Fault, FaultKind, Scope


class _Rule(NamedTuple):
    avoid_after: float
    """How many attempts must have had such a fault before a retry does without the host."""
    bar_after: float = math.inf
    first_backoff: float = 0
    max_backoff: float = 0
    """Both in deadlines. They are the longer, the more a relapse costs the run."""


_RULES: dict[FaultKind, _Rule] = {
    "raised": _Rule(1, 3, 6, 48),
    "hung": _Rule(2, 3, 1, 48),
    "crashed": _Rule(2, 3, 1, 48),
    "corrupt": _Rule(2, 3, 0.25, 48),
    "wrong": _Rule(2, 2, 3, 768),
    "lost": _Rule(3, 4, 1, 48),
    "nan": _Rule(1),
    "unread": _Rule(2),
    "unwritten": _Rule(1),
    "cut": _Rule(math.inf),
    "refused": _Rule(math.inf),
}
_RECENT_STEPS, _RECENT_DEADLINES = 100, 60
"""A closed fault, or a bar that has ended, is forgotten when both have passed. For an exception, only steps count.

A bar for wrong results is never forgotten: its workers return, but need a replica until the user takes the run back.
So do those of any later host on that machine.
"""
_KEPT, _CARRIED, _SUMMARY_LENGTH = 256, 64, 300
"""Limits on the faults that are remembered, and on what the commands carry, since a bug can hit every worker."""
_ATTEMPTS_KEPT = 16
"""Within those limits, there is room for at least so many attempts."""


def scopes_of(worker: str) -> list[Scope]:
    """From the widest to the narrowest. A fault that nobody is known to have caused has no worker, and no scope."""
    return list(enumerate((m.machine_of(worker), m.host_of(worker), m.slot_of(worker)))) if worker else []


def within(scope: Scope, workers: Iterable[str]) -> set[str]:
    return {worker for worker in workers if worker.startswith(scope[1]) and scope in scopes_of(worker)}


def _host_of(scope: Scope) -> str:
    """Empty for a whole machine."""
    level, name = scope
    return {m.HOST: name, m.SLOT: name.rpartition("-")[0]}.get(level, "")


def attempts(faults: Iterable[Fault]) -> int:
    return len({fault.generation for fault in faults})


def by_scope(faults: Iterable[Fault]) -> dict[Scope, list[Fault]]:
    found: dict[Scope, list[Fault]] = {}
    for fault in faults:
        for scope in scopes_of(fault.worker):
            found.setdefault(scope, []).append(fault)
    return found


def sole_attempts(faults: Iterable[Fault]) -> Counter[Scope]:
    """For each scope, the attempts in which nobody outside it had one of these faults."""
    common: dict[int, set[Scope]] = {}
    for fault in faults:
        if fault.generation not in common:
            common[fault.generation] = set(scopes_of(fault.worker))
        elif common[fault.generation]:
            common[fault.generation].intersection_update(scopes_of(fault.worker))
    return Counter(scope for scopes in common.values() for scope in sorted(scopes))


def _evidence(faults: Sequence[Fault]) -> list[int]:
    """The indices of the claims in open disputes. Those that only repeat a claim of their machine come last."""
    steps = {fault.claim.step for fault in faults if fault.claim and fault.status == m.OPEN}
    seen, repeats = Counter[object](), {}
    for index, fault in enumerate(faults):
        if fault.claim and fault.status != m.CLOSED and fault.claim.step in steps:
            seen[key := (m.machine_of(fault.worker), fault.claim)] += 1
            repeats[index] = seen[key]
    return sorted(repeats, key=repeats.__getitem__)


def _thinned(faults: Sequence[Fault], limit: int) -> list[Fault]:
    """The latest faults. But an attempt that hit many workers keeps only a share, so that attempts can be counted.

    Up to half of the room goes to the claims of open disputes, however old they are.
    """
    seen, ranks = Counter[tuple[str, int]](), {}
    for index, fault in reversed(list(enumerate(faults))):
        seen[fault.kind, fault.generation] += 1
        ranks[index] = max(seen[fault.kind, fault.generation], limit // _ATTEMPTS_KEPT)
    ranks |= dict.fromkeys(_evidence(faults)[: limit // 2], 0)
    return [faults[index] for index in sorted(sorted(ranks, key=ranks.__getitem__)[:limit])]


def _spare(groups: Sequence[Set[str]], avoided: Set[str], can_spare: Callable[[Set[str]], object]) -> set[str]:
    """Adds each group in turn to the `avoided`, if the run can spare it. It tries many at once, as asking is slow."""
    wanted = set(avoided).union(*groups)
    if len(wanted) == len(avoided) or can_spare(wanted):
        return wanted
    if len(groups) == 1:
        return set(avoided)
    half = len(groups) // 2
    return _spare(groups[half:], _spare(groups[:half], avoided, can_spare), can_spare)


def _key(fault: Fault) -> tuple[object, ...]:
    return m.slot_of(fault.worker) or fault.claim, fault.kind, fault.call if fault.kind == "cut" else fault.generation


def _subject(claim: m.DisputedResult) -> tuple[int, str, str]:
    """What a claim is about. A verdict on another result of the same step says nothing about it."""
    return claim.step, claim.of, claim.name


def _is_outdated(known: Fault, copy: Fault) -> bool:
    """The history knows less about who ran beside a worker than the workers' copies do."""
    return (known.status, len(known.beside)) < (copy.status, len(copy.beside))


class Blame:
    def __init__(self, deadline: float, clock: Callable[[], float]) -> None:
        self._deadline, self._clock = deadline, clock
        self._faults: dict[tuple[object, ...], Fault] = {}
        self._bars: dict[Scope, m.Bar] = {}
        self._changed = False
        self.is_complete = False
        """Whether the ledger has been read. Until then, the record has only what the workers remember."""

    @property
    def faults(self) -> list[Fault]:
        """Oldest first."""
        return [fault for fault in self._faults.values() if fault.status != m.CLEARED]

    def note(self, fault: Fault) -> bool:
        """Returns whether the fault is new. A slot has at most one of each kind in a generation."""
        if _key(fault) in self._faults:
            return False
        self._faults[_key(fault)] = replace(fault, time=self._clock(), summary=fault.summary[:_SUMMARY_LENGTH])
        self._changed = True
        if len(self._faults) > _KEPT:
            self._faults = {_key(kept): kept for kept in _thinned(list(self._faults.values()), _KEPT)}
        return True

    def has(self, fault: Fault) -> bool:
        return _key(fault) in self._faults

    # Who is left out.

    def avoided(self, workers: Set[str], usable: Callable[[Set[str]], object]) -> set[str]:
        """The `workers` to leave out: whole hosts if the rest are `usable`, and otherwise single workers."""
        if not (suspects := self._suspects()):
            return set()
        members: dict[Scope, set[str]] = {scope: set() for scope in suspects}
        for worker in workers:
            for scope in filter(members.__contains__, scopes_of(worker)):
                members[scope].add(worker)
        # The rest must do without the doubted. So both sides of a tie are left out, or else they check each other.
        trusted = workers - self.doubted(workers)
        return _spare(list(members.values()), set(), lambda avoided: usable(trusted - avoided))

    def doubted(self, workers: Collection[str]) -> set[str]:
        """The `workers` that may train only where a replica checks them."""
        return self._caught(workers) | self.successors(workers)

    def successors(self, workers: Collection[str], narrowest: int = m.SLOT) -> set[str]:
        """The `workers` whose host may be one with a bar for wrong results, started again.

        Each start of a host has a new name. So only a host that ran at the same time is known to be another.
        """
        found = set[str]()
        for bar in self.offenders():
            if m.MACHINE < bar.scope[0] <= narrowest:
                host = _host_of(bar.scope)
                on_its_machine = within((m.MACHINE, host.rpartition("-")[0]), workers)
                found.update(worker for worker in on_its_machine if m.host_of(worker) not in (host, *bar.beside))
        return found

    def _caught(self, workers: Collection[str]) -> set[str]:
        """The `workers` whose results have been wrong repeatedly."""
        wrong = by_scope(fault for fault in self.faults if fault.kind == "wrong")
        scopes = [scope for scope, faults in wrong.items() if scope[0] == m.SLOT and attempts(faults) > 1]
        scopes += [scope for scope, bar in self._bars.items() if bar.kind == "wrong"]
        return {worker for scope in scopes for worker in within(scope, workers)}

    def in_dispute(self, workers: Iterable[str]) -> set[str]:
        """The `workers` whose result differed from a replica's in a step that the run has yet to get past."""
        slots = {m.slot_of(fault.worker) for fault in self.faults if (fault.kind, fault.status) == ("wrong", m.OPEN)}
        return {worker for worker in workers if m.slot_of(worker) in slots}

    def on_doubted_hosts(self, workers: Collection[str]) -> set[str]:
        """The `workers` whose host or machine was barred for wrong results. Only another party can check them."""
        scopes = [scope for scope, bar in self._bars.items() if bar.kind == "wrong" and scope[0] != m.SLOT]
        return {worker for scope in scopes for worker in within(scope, workers)} | self.successors(workers, m.HOST)

    def party_of(self, worker: str) -> str:
        """Its host. But the hosts of a machine that was barred for wrong results cannot check each other."""
        return m.machine_of(worker) if self.was_proved_wrong(m.machine_of(worker)) else m.host_of(worker)

    def was_proved_wrong(self, machine: str) -> bool:
        """Whether the whole machine has been barred for wrong results."""
        bar = self._bars.get((m.MACHINE, machine))
        return bar is not None and bar.kind == "wrong"

    def unwitnessed(self, dp_groups: Iterable[Collection[str]]) -> set[str]:
        """The doubted workers that no replica would check. A host has one vote, however many of a group it has."""
        groups = list(dp_groups)
        alone = [worker for group in groups if len(group) == 1 for worker in group]
        of_one_party = [worker for group in groups if len(set(map(self.party_of, group))) == 1 for worker in group]
        return self.doubted(alone) | self.on_doubted_hosts(of_one_party)

    def cuts(self, present: Iterable[tuple[str, str]]) -> Callable[[str], list[int]]:
        """Counts how many hosts a worker's host is or was lately cut off from, and how many workers it itself."""
        pairs = [(fault.worker, fault.call) for fault in self.faults if fault.kind == "cut"]
        pairs += [pair for one, other in present for pair in ((one, other), (other, one))]
        counts = Counter(end for of in (m.host_of, m.slot_of) for end, _ in {(of(a), of(b)) for a, b in pairs})
        return lambda worker: [counts[m.host_of(worker)], counts[m.slot_of(worker)]]

    def _suspects(self) -> list[Scope]:
        """Those with the most open faults come first. So if the wrong one is left out, the two soon change places."""
        ranks = {scope: (0, 0, 0) for scope, bar in self._bars.items() if self._clock() < bar.since + bar.seconds}
        for scope, faults in by_scope(fault for fault in self.faults if fault.kind != "cut").items():
            still_open = [fault for fault in faults if fault.status == m.OPEN]
            repeats = scope in self._bars or any(
                _count(faults, f.kind) >= _RULES[f.kind].avoid_after for f in still_open
            )
            if scope in ranks or (still_open and repeats):
                ranks[scope] = attempts(still_open), attempts(faults), faults[-1].generation
        return sorted(ranks, key=lambda scope: (-ranks[scope][0], scope[0], -ranks[scope][1], -ranks[scope][2]))

    # Getting past a fault.

    def claims(self) -> dict[Fault, m.DisputedResult]:
        """The sides of all disputes, including those that were cleared."""
        return {fault: fault.claim for fault in self._faults.values() if fault.claim}

    def first_nan(self, step: int) -> Fault | None:
        return next((f for f in self.faults if (f.kind, f.step, f.status) == ("nan", step, m.OPEN)), None)

    def confirm(self, right: m.DisputedResult) -> None:
        """Clears those who claimed this result. If nobody did, it is kept as a cleared fault of no worker."""
        if not (sides := [fault for fault, claim in self.claims().items() if claim == right]):
            self.note(Fault("", "wrong", right.step, 0, claim=right, status=m.CLEARED))
        for fault in (fault for fault in sides if fault.status != m.CLEARED):
            self._faults[_key(fault)], self._changed = replace(fault, status=m.CLEARED), True

    def completed(self, step: int, placed: Collection[str]) -> list[tuple[m.Bar, Fault]]:
        """The `placed` workers have voted on `step`. Returns the new bars, widest first, each with its last fault."""
        closed = self._close(lambda fault: fault.step <= step and fault.kind != "unwritten")
        self._forget(step)
        # An exception that these workers had too, in the same call and step, says nothing about another host.
        # Nor does one in a step that nobody has completed yet.
        shared = {(f.call, f.step) for f in self.faults if f.kind == "raised" and f.worker in placed}
        own = [f for f in self.faults if f.kind != "raised" or (f.step <= step and (f.call, f.step) not in shared)]
        recent, bars = by_scope(own), []
        for scope, faults in sorted(by_scope(closed).items()):
            # The gravest kind decides, since a bar for wrong results must not give way to one for an exception.
            fault = max(reversed(faults), key=lambda fault: _RULES[fault.kind].max_backoff)
            rule = _RULES[fault.kind]
            repeats = _count(recent.get(scope, ()), fault.kind, by_step=fault.kind == "raised") >= rule.bar_after
            relapsed = scope in self._bars and fault.kind in (self._bars[scope].kind, "wrong")
            if (repeats or relapsed) and not within(scope, placed):
                # One wrong result prolongs another kind of bar, but it takes two for a lasting doubt.
                kind = fault.kind if repeats else self._bars[scope].kind
                bars.append((self._bar(scope, kind, step), fault))
        return bars

    def postpone(self, beyond: int, until: int) -> None:
        """The open faults in results that are dated `beyond` that step get the date `until`, if that is later."""
        for key, fault in self._faults.items():
            is_a_result = fault.kind in ("corrupt", "wrong") or fault.call == "garbled"
            if is_a_result and fault.status == m.OPEN and beyond < fault.step < until:
                self._faults[key], self._changed = replace(fault, step=until), True

    @property
    def has_unwritten(self) -> bool:
        return any(fault.kind == "unwritten" and fault.status == m.OPEN for fault in self._faults.values())

    def readmit_writers(self, but: Iterable[str] = ()) -> None:
        """Ends the absence of the workers that had held up a checkpoint."""
        slots = set(map(m.slot_of, but))
        self._close(lambda fault: fault.kind == "unwritten" and m.slot_of(fault.worker) not in slots)

    def lacks_witness(self, workers: Iterable[str], step: int) -> None:
        """No layout has a replica for these workers. They wait out a back-off before the next one is tried."""
        for worker in workers:  # A bar for wrong results would leave the sound side of a tie doubted.
            is_wrong = self._caught([worker]) and not self.in_dispute([worker])
            self._bar(scopes_of(worker)[m.SLOT], "wrong" if is_wrong else "corrupt", step)

    def _bar(self, scope: Scope, kind: FaultKind, step: int) -> m.Bar:
        rule, last = _RULES[kind], self._bars.get(scope)
        seconds = max(2 * last.seconds if last else 0, rule.first_backoff * self._deadline)
        kind = "wrong" if last and last.kind == "wrong" else kind
        seconds = min(seconds, rule.max_backoff * self._deadline)
        bar = m.Bar(scope, kind, step, self._clock(), seconds, self._beside(scope))
        self._bars[scope], self._changed = bar, True
        return bar

    def _beside(self, scope: Scope) -> tuple[str, ...]:
        """For `Bar.beside`."""
        host = _host_of(scope)
        of_faults = (fault.beside for fault in self._faults.values() if m.host_of(fault.worker) == host)
        of_bars = (bar.beside for bar in self._bars.values() if _host_of(bar.scope) == host)
        return tuple(sorted(set[str]().union(*of_faults, *of_bars))) if host else ()

    def _close(self, is_over: Callable[[Fault], bool]) -> list[Fault]:
        closed = [replace(fault, status=m.CLOSED) for fault in self.faults if fault.status == m.OPEN and is_over(fault)]
        self._faults |= {_key(fault): fault for fault in closed}
        self._changed |= bool(closed)
        return closed

    def _forget(self, step: int) -> None:
        long_ago = self._clock() - _RECENT_DEADLINES * self._deadline
        faults = {
            key: f
            for key, f in self._faults.items()
            if f.status == m.OPEN or step - f.step < _RECENT_STEPS or (f.kind != "raised" and f.time > long_ago)
        }
        bars = {
            scope: bar
            for scope, bar in self._bars.items()
            if bar.kind == "wrong" or step - bar.step < _RECENT_STEPS or bar.since + bar.seconds > long_ago
        }
        if len(faults) < len(self._faults):  # What they proved must outlast them.
            bars |= {
                bar.scope: replace(bars.get(bar.scope, bar), kind="wrong", beside=bar.beside)
                for bar in self.offenders()
            }
        self._changed |= len(faults) < len(self._faults) or len(bars) < len(self._bars)
        self._faults, self._bars = faults, bars

    # Surviving a failover. `wall` is the Unix time.

    def record(self, wall: float) -> m.BlameRecord:
        faults = tuple(_thinned(list(self._faults.values()), _CARRIED))
        return m.BlameRecord(faults, tuple(self._bars.values()), wall - self._clock(), self.is_complete)

    def news(self, wall: float) -> m.BlameRecord | None:
        """The record, if it has changed since the last call."""
        changed, self._changed = self._changed, False
        return self.record(wall) if changed else None

    def inherit(self, record: m.BlameRecord, wall: float) -> None:
        """Merges in a worker's copy. If the two coordinators' clocks differ, a bar lasts at most its length again."""
        now = self._clock()
        shift = record.epoch - (wall - now)
        for fault in record.faults:
            if (known := self._faults.get(_key(fault))) is None or _is_outdated(known, fault):
                self._faults[_key(fault)] = replace(fault, time=min(fault.time + shift, now))
        for bar in record.bars:
            if (last := self._bars.get(bar.scope)) is None or (last.step, last.seconds) < (bar.step, bar.seconds):
                self._bars[bar.scope] = replace(bar, since=min(bar.since + shift, now))

    # Surviving every process: see evidence.py.

    def offenders(self) -> list[m.Bar]:
        """The bars for wrong results. A worker that was proved wrong twice has one at once, if of no length."""
        judged = {_subject(claim) for fault, claim in self.claims().items() if fault.status == m.CLEARED}
        lost = (f for f in self.faults if f.claim and (f.status == m.CLOSED or _subject(f.claim) in judged))
        wrong = by_scope(lost)
        found = {
            scope: m.Bar(scope, "wrong", faults[-1].step - 1, faults[-1].time, 0.0, self._beside(scope))
            for scope, faults in wrong.items()
            if scope[0] == m.SLOT and attempts(faults) > 1
        }
        return list((found | {scope: bar for scope, bar in self._bars.items() if bar.kind == "wrong"}).values())

    def seconds_left(self, bar: m.Bar) -> float:
        """Negative once the bar has ended."""
        return bar.since + bar.seconds - self._clock()

    def recall_bar(self, scope: Scope, step: int, seconds_left: float, beside: tuple[str, ...] = ()) -> None:
        """Takes a bar for wrong results from the ledger."""
        last, rule = self._bars.get(scope), _RULES["wrong"]
        if last is None or last.kind != "wrong" or last.step < step:
            seconds = min(max(seconds_left, rule.first_backoff * self._deadline), rule.max_backoff * self._deadline)
            since = self._clock() + min(seconds_left - seconds, 0.0)
            self._bars[scope] = m.Bar(scope, "wrong", step, since, seconds, beside)

    def may_have_missed(self, machine: str) -> bool:
        """Whether the ledger may have wrong results of this machine, while the record has none."""
        if self.is_complete:
            return False
        return not any(fault.kind == "wrong" and m.machine_of(fault.worker) == machine for fault in self.faults)

    def mark_complete(self) -> None:
        self.is_complete = self._changed = True


def _count(faults: Iterable[Fault], kind: FaultKind, by_step: bool = False) -> int:
    return len({fault.step if by_step else fault.generation for fault in faults if fault.kind == kind})
