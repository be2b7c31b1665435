"""Workers that were away for a moment. They still have their layers, and need only the updates that they missed.

While one is away, the other holders of its parts keep their last summed gradients. It is taken back at the end of
the step in which it returns.
"""

from collections import Counter
from collections.abc import Iterable, Mapping, Sequence

from unbroken.exact.verdict import Verdict
from unbroken.wire import messages as m


class Returners:
    def __init__(self) -> None:
        self._decisions: dict[int, m.Decision] = {}
        """The last few of our own, by step."""

    def parts_to_keep(self, absent: Iterable[m.Holding], step: int) -> tuple[str, ...]:
        """Of the update that is being decided. A worker may have got one step further than it has told us."""
        recent = (holding for holding in absent if 0 < step - holding.step <= m.KEPT_UPDATES + 1)
        return tuple(sorted({part for holding in recent for part in holding.digests}))

    def decided(self, decision: m.Decision) -> None:
        step = decision.verdict.step
        self._decisions = {s: d for s, d in self._decisions.items() if 0 < step - s < m.KEPT_UPDATES} | {step: decision}

    def nearly_current(self, holding: m.Holding, step: int) -> frozenset[str]:
        """The parts that kept updates can bring to the end of the step under way. `step` is the last agreed one."""
        step += step + 1 in self._decisions
        if not 0 <= step - holding.step < m.KEPT_UPDATES:
            return frozenset()
        missed = [self._decisions.get(s) for s in range(holding.step + 1, step + 1)]
        return frozenset(part for part in holding.digests if all(d and part in d.keep for d in missed))

    def cheapen(
        self, moves: Sequence[m.Transfer], reports: Mapping[str, m.Report], step: int
    ) -> tuple[tuple[m.Transfer, ...], tuple[Verdict, ...]]:
        """Moves updates in place of state, wherever someone has kept them. Also returns the verdicts for those."""
        kept = {w: r.answer.kept for w, r in reports.items() if isinstance(r.answer, m.Inventory) and r.answer.kept}
        given, found = Counter[str](), []
        for move in moves:
            holding, givers = reports[move.taker].holding, []
            missed = range(holding.step + 1, step + 1)
            if move.part in holding.digests and missed and all(s in self._decisions for s in missed):
                givers = [w for w, updates in kept.items() if all((s, move.part) in updates for s in missed)]
            if giver := min(givers, key=given.__getitem__, default=None):
                given[giver] += 1
            found.append(m.Transfer(move.part, giver, move.taker, len(missed)) if giver else move)
        most = max((move.updates for move in found), default=0)
        return tuple(found), tuple(self._decisions[s].verdict for s in range(step - most + 1, step + 1))
