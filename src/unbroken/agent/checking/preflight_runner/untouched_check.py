"""Runs the two sides of preflight/untouched/ in fresh processes, each within a worker's memory."""

from collections.abc import Callable, Iterator, Sequence
from contextlib import closing, contextmanager
from dataclasses import dataclass, replace
from functools import partial

import psutil

from unbroken.agent.checking.preflight_runner.side_by_side import SideBySide
from unbroken.agent.checking.preflight_runner.subprocesses import (
    RESERVED_BYTES,
    Limits,
    limit_growth,
    supervisor,
)
from unbroken.cutting.outline import Outline
from unbroken.device.interface import default_device
from unbroken.errors import JobFailed
from unbroken.job import Job
from unbroken.numerics.model import Model, empty_model
from unbroken.preflight.untouched.comparison import cases_of, compare, warning
from unbroken.preflight.untouched.sides import Attempt, Case, Outcome, Side

_PASSES = 3  # A side's time for one outcome is about that of so many calls for each layer.
_SMALL_DIVISOR = 16


@contextmanager
def comparing(
    job: Job, outline: Outline | None, limits: Limits, others: SideBySide
) -> Iterator[Callable[[], list[str]]]:
    """Gives a function that waits for the comparison's warnings, or raises its refusal.

    That of a small module runs beside the `others`. A larger one needs their memory, so it begins when asked for.
    """
    if outline is None:
        yield list
        return
    has_cores = others.has_room_for_two(0) and not default_device().runs_ahead
    is_small = outline.weight_bytes <= limits.memory // _SMALL_DIVISOR
    has_two_workers = others.has_room_for_two(limits.memory // 2)  # The other checks get half of the workers' memory.
    processes = 2 if has_cores and (is_small or has_two_workers) else 1
    process = supervisor("the whole module", _Check(job, outline, limits, processes).run, list[str])
    if not (has_cores and is_small):
        yield lambda: [one for warnings in process.items() for one in warnings]
        return
    process.start()
    try:
        yield process.receive
    finally:
        process.end()


@dataclass(frozen=True)
class _Check:
    job: Job
    outline: Outline
    limits: Limits
    processes: int
    """How many sides may run at once."""

    def run(self) -> list[str]:
        cases, warnings = list[Case](), list[str]()
        for case in cases_of(self._model(), self.outline.weight_bytes):
            if error := self._error_of_loading(case):  # That is for its step to report, if the run gets there.
                warnings.append(warning(f"the pass {case}", error))
            else:
                cases.append(case)
        return warnings + compare(self._run_sides, cases, self.outline.weight_bytes, self._free_bytes())

    def _model(self) -> Model:
        model = empty_model(self.job)
        model.calls.awaits_data = False
        return model

    def _free_bytes(self) -> int:
        device = self._model().device
        if device.runs_ahead:  # The builder needs as much of the host's memory.
            return min(self.limits.memory - device.process_bytes, int(psutil.virtual_memory().available))
        return max(self.limits.memory - int(psutil.Process().memory_info().rss) - RESERVED_BYTES, 0)

    def _error_of_loading(self, case: Case) -> str:
        """A side may take long for each case. So a load that hangs is found here, with the usual timeout."""
        process = self.limits.subprocess(lambda _: "the data set", lambda: [case.load(self._model()).hash], int)
        try:
            list(process.items())
        except JobFailed as error:
            return str(error)
        return ""

    def _run_sides(self, sides: Sequence[tuple[type[Side], Attempt]]) -> list[list[Outcome]]:
        layers = len(self.outline.layers)
        limits = replace(self.limits, call_timeout=_PASSES * layers * self.limits.call_timeout)
        with closing(pool := SideBySide(self.processes, 0, layers)):
            work = (partial(self._outcomes, side, attempt, self._free_bytes()) for side, attempt in sides)
            pieces = [pool.add(limits.subprocess(lambda _: "the comparison", one, Outcome)) for one in work]
            return [_collected(pool.results(piece)) for piece in pieces]

    def _outcomes(self, side: type[Side], attempt: Attempt, free_bytes: int) -> Iterator[Outcome]:
        model = self._model()
        if not model.device.runs_ahead:
            limit_growth(free_bytes + RESERVED_BYTES)
        return side(model, self.outline, attempt).outcomes()


def _collected(results: Iterator[Outcome]) -> list[Outcome]:
    outcomes: list[Outcome] = []
    try:
        for outcome in results:
            outcomes.append(outcome)
    except JobFailed as error:
        if len(outcomes) <= 1:  # Before the first pass has ended, the likely cause is an allocation that failed.
            outcomes.append(Outcome(error=str(error), lacks_memory=True))
    return outcomes
