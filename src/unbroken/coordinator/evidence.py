"""Keeps the mismatches and the bars for wrong results in the ledger, where they outlive every process.

Two rules make that enough. The run computes nothing further until the ledger has them. And a new coordinator reads them
before it trusts one machine with a stage. So no machine that has been caught trains unchecked for lack of anyone who
remembers. While there is no mismatch, neither a step nor a failover waits for the store.
"""

import math
from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence
from itertools import islice

from msgspec.structs import astuple, replace

from unbroken.checkpoint.ledger import changes as c
from unbroken.checkpoint.ledger.state import LedgerState
from unbroken.checkpoint.records.caught import caught_while_alone
from unbroken.comm import messages as m
from unbroken.coordinator.blame import Blame
from unbroken.coordinator.effects import EffectQueue, RecordEvidence
from unbroken.coordinator.step_log import StepLog
from unbroken.events import Claim
from unbroken.plan.layout import Layout

_BESIDE = 16
"""A claim names at most so many other hosts of its machine."""


def beside(worker: str, others: Iterable[str]) -> tuple[str, ...]:
    """For `Fault.beside`."""
    hosts = dict.fromkeys(m.host_of(other) for other in others if m.machine_of(other) == m.machine_of(worker))
    return tuple(islice((host for host in hosts if host != m.host_of(worker)), _BESIDE))


def missing_from(state: LedgerState, request: RecordEvidence) -> list[c.Change]:
    """What the storage thread appends for a request. That may be a repeat, or a rival may have got further."""
    known = set(state.mismatches)
    claims = tuple(claim for claim in request.claims if claim not in known and claim.step >= state.newest_step)
    return [*([c.Mismatch(claims)] if claims else []), *(bar for bar in request.bars if bar not in state.bars)]


class Evidence:
    def __init__(self, blame: Blame, log: StepLog, out: EffectQueue) -> None:
        self._blame, self._log, self._out = blame, log, out
        self._claims: set[Claim] = set()
        self._bars: dict[m.Scope, int] = {}
        """What the ledger has or is being sent: the claims, and for each scope the step of its last bar."""
        self._pending: list[RecordEvidence] = []
        self._must_read = False
        self._read = LedgerState()
        """What the ledger had before this coordinator wrote to it."""
        self._failing_since = math.inf

    @property
    def holds_up_training(self) -> bool:
        return bool(self._pending) or self._must_read

    @property
    def lacks_store(self) -> bool:
        return self.holds_up_training and self._failing_since < math.inf

    # Writing.

    def record(self) -> None:
        """Asks for whatever the record of blame has and the ledger lacks."""
        claims = tuple(claim for claim in self._open_claims() if claim not in self._claims)
        # An inherited bar is usually in the ledger already, which only reading it can show.
        offenders = self._blame.offenders() if self._blame.is_complete else ()
        bars = tuple(
            c.Bar(bar.scope, bar.step, self._out.wall + self._blame.seconds_left(bar), bar.beside)
            for bar in offenders
            if bar.step > self._bars.get(bar.scope, -1)
        )
        if claims or bars:
            self._claims.update(claims)
            self._bars |= {bar.scope: bar.step for bar in bars}
            self._pending.append(request := RecordEvidence(claims, bars))
            self._out.request(request)

    def recorded(self, request: RecordEvidence) -> None:
        self._pending.remove(request)
        self._failing_since = math.inf

    def store_failed(self, now: float) -> float:
        """Returns the seconds for which the store's failures have held training up."""
        self._failing_since = min(self._failing_since, now) if self.holds_up_training else math.inf
        return max(now - self._failing_since, 0.0)

    def _open_claims(self) -> list[Claim]:
        """The sides of the open mismatches. A claim of no worker stands for a result that two parties confirm."""
        claims = self._blame.claims()
        steps = {claim.step for fault, claim in claims.items() if fault.status == m.OPEN}
        found: dict[Claim, None] = {}
        for fault, claim in claims.items():
            if claim.step in steps and fault.status == m.OPEN:
                found[replace(Claim(fault.worker, fault.generation, *astuple(claim)), results=fault.results)] = None
            elif claim.step in steps and fault.status == m.CLEARED:
                found[Claim("", 0, *astuple(claim))] = None
        return list(found)

    # Reading.

    def allows(self, layout: Layout, inventories: Mapping[str, m.Inventory]) -> bool:
        """False if the layout must wait until the ledger has been read.

        That is if one machine would hold a stage, and none of those workers has trained without a break since some
        coordinator last read the ledger.
        """
        self._must_read = not self._blame.is_complete and any(
            len(set(map(m.machine_of, group))) == 1 and all(inventories[worker].unvetted for worker in group)
            for group in layout.dp_groups
        )
        return not self._must_read

    def late_finding(self) -> m.Finding | None:
        """Against a machine that `allows` has let train alone, if the ledger turns out to have caught it."""
        return caught_while_alone(self._read, self._log.last) if self._log.last else None

    def read(self, state: LedgerState) -> None:
        self._read = state
        self._claims.update(state.mismatches)
        self._bars |= {bar.scope: max(bar.step, self._bars.get(bar.scope, 0)) for bar in state.bars}
        self.recall(state.mismatches, state.newest_step)
        for bar in state.bars:
            self._blame.recall_bar(bar.scope, bar.step, bar.until - self._out.wall, bar.beside)
        self._blame.mark_complete()
        self._must_read, self._failing_since = False, math.inf
        self.record()

    def recall(self, claims: Sequence[Claim], saved: int) -> None:
        """Reopens the mismatches that the run has yet to get past. Their losers are barred only after the next step."""
        together: dict[int, list[str]] = defaultdict(list)
        for claim in claims:
            together[claim.generation].append(claim.worker)
        ahead = (claim for claim in claims if claim.step >= max(saved, self._log.progress))
        for claim in sorted(ahead, key=lambda claim: not claim.worker):  # Confirmed results last, to clear their sides.
            result = m.DisputedResult(claim.step, claim.of, claim.name, claim.value)
            if claim.worker:
                what, hosts = f"replicas got different {claim.of}s", beside(claim.worker, together[claim.generation])
                fault = m.Fault(claim.worker, "wrong", claim.step + 1, claim.generation, "", what, result, beside=hosts)
                self._blame.note(replace(fault, results=claim.results))
            else:
                self._blame.confirm(result)
