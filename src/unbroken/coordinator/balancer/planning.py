"""Keeps a long plan from holding up the coordinator's loop.

A short plan is made at once. For a longer one the state machine gets `StillPlanning`, and asks again at its next ticks.
Meanwhile the server calls `work`, which takes a turn of the loop after each slice of the search. So there is no second
thread, and no input ever arrives while the state machine is in the middle of another.
"""

from collections import deque
from collections.abc import Callable
from contextlib import suppress
from typing import NamedTuple

from unbroken.plan.budget import FULL_WORK, Budget, scaled
from unbroken.plan.candidate import WorkerSpec
from unbroken.plan.layout import Layout
from unbroken.plan.planner import Plan, Planner

SHORT_WORK = 150_000
"""So much of a `Budget` may be spent within one turn of the loop, which is about a tenth of a second."""
THOROUGH_WORK = 10 * FULL_WORK
"""The budget of a search that nobody waits for."""
_KEPT_PLANS = 16
"""One layout can take several plans, if results are in dispute. Each attempt at it asks for all of them again."""


class StillPlanning(Exception):
    """Ask again later."""


class Request(NamedTuple):
    """The arguments of `Planner.plan`. `work` is its budget."""

    planner: Planner
    workers: tuple[WorkerSpec, ...]
    previous: Layout | None = None
    keep_shape: bool = False
    fewest_spares: bool = False
    work: float = FULL_WORK

    def budget(self, after_slice: Callable[[], None]) -> Budget:
        return Budget(scaled(self.work, len(self.workers)), after_slice)

    def solve(self, budget: Budget) -> Plan:
        return self.planner.plan(self.workers, self.previous, self.keep_shape, self.fewest_spares, budget)


class Planning:
    def __init__(self) -> None:
        self.is_sliced = False
        """Set by a server that calls `work`. Without one, every plan is made at once."""
        self.pending: Request | None = None
        self._finished: deque[tuple[Request, Plan]] = deque(maxlen=_KEPT_PLANS)
        self._unused: tuple[Request, Plan] | None = None
        """The last long plan, until somebody has asked for it again."""

    def plan(self, request: Request) -> Plan:
        """Raises `StillPlanning` unless the plan is short, or has been finished since it was first asked for."""
        if self._unused and self._unused[0] == request:
            self._unused = None
        for earlier, plan in self._finished:
            if earlier == request:
                return plan
        if self.pending:
            raise StillPlanning
        if overtaken := self._adapt_the_unused(request):
            self._finished.append((request, overtaken))
            return overtaken

        def give_up_if_long() -> None:
            if self.is_sliced and budget.spent > SHORT_WORK:
                self.pending = request
                raise StillPlanning

        budget = request.budget(give_up_if_long)
        return request.solve(budget)

    def _adapt_the_unused(self, request: Request) -> Plan | None:
        """Workers have come or gone during the last plan. If that began each plan anew, none might ever end."""
        unused, self._unused = self._unused, None
        if unused is None or unused[0] != request._replace(workers=unused[0].workers):
            return None
        return request._replace(previous=unused[1].layout, keep_shape=True).solve(Budget(SHORT_WORK))

    def cancel(self, request: Request) -> None:
        if self.pending is request:
            self.pending = None
        if self._unused and self._unused[0] is request:
            self._unused = None

    def work(self, take_turn: Callable[[], bool]) -> None:
        """Makes the pending plan, if any. `take_turn` runs one turn of the loop, and says whether the loop goes on."""
        if (request := self.pending) is None:
            return

        def between_slices() -> None:
            if not take_turn() or self.pending is not request:
                raise _Cancelled

        with suppress(_Cancelled):
            self._unused = request, request.solve(request.budget(between_slices))
            self._finished.append(self._unused)
            self.pending = None


class _Cancelled(Exception):
    pass
