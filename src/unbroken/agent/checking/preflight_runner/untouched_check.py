"""Runs the two sides of preflight/untouched/ in fresh processes, each within a worker's memory."""

from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager
from dataclasses import dataclass, replace
from functools import partial

import psutil

from unbroken.agent.checking.preflight_runner.subprocesses import (
    RESERVED_BYTES,
    Limits,
    limit_growth,
    supervisor,
)
from unbroken.cutting.outline import Outline
from unbroken.errors import JobFailed
from unbroken.job import Job
from unbroken.numerics.model import Model, empty_model
from unbroken.preflight.untouched.comparison import cases_of, compare, warning
from unbroken.preflight.untouched.sides import Attempt, Case, Outcome, Side

_PASSES = 3  # A side's time for one outcome is about that of so many calls for each layer.
_SMALL_DIVISOR = 16


@contextmanager
def comparing(
    job: Job, outline: Outline | None, limits: Limits, has_spare_core: bool
) -> Iterator[Callable[[], list[str]]]:
    """Gives a function that waits for the comparison's warnings, or raises its refusal.

    That of a small module runs beside the other checks. A larger one needs their memory, so it begins when asked for.
    """
    if outline is None:
        yield list
        return
    process = supervisor("the whole module", _Check(job, outline, limits).run, list[str])
    if not (has_spare_core and outline.weight_bytes <= limits.memory // _SMALL_DIVISOR):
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

    def run(self) -> list[str]:
        cases, warnings = list[Case](), list[str]()
        for case in cases_of(self._model(), self.outline.weight_bytes):
            if error := self._error_of_loading(case):  # That is for its step to report, if the run gets there.
                warnings.append(warning(f"the pass {case}", error))
            else:
                cases.append(case)
        return warnings + compare(self._run_side, cases, self.outline.weight_bytes, self._free_bytes())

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

    def _run_side(self, side: type[Side], attempt: Attempt) -> list[Outcome]:
        timeout = _PASSES * len(self.outline.layers) * self.limits.call_timeout
        produce = partial(self._outcomes, side, attempt, self._free_bytes())
        process = replace(self.limits, call_timeout=timeout).subprocess(lambda _: "its process", produce, Outcome)
        outcomes: list[Outcome] = []
        try:
            with closing(process.items()) as items:
                for outcome in items:
                    outcomes.append(outcome)
                    if outcome.lacks_memory:
                        break
        except JobFailed as error:
            if len(outcomes) <= 1:  # Before the first pass has ended, the likely cause is an allocation that failed.
                outcomes.append(Outcome(error=str(error), lacks_memory=True))
        return outcomes

    def _outcomes(self, side: type[Side], attempt: Attempt, free_bytes: int) -> Iterator[Outcome]:
        model = self._model()
        if not model.device.runs_ahead:
            limit_growth(free_bytes + RESERVED_BYTES)
        return side(model, self.outline, attempt).outcomes()
