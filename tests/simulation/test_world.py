"""A simulated run depends on its seed alone, and not on how fast the machine is."""

import sys
import time
from collections.abc import Callable
from functools import partial

import pytest

from tests.simulation.run import simulate
from tests.simulation.scenario import FINDINGS, GOING_BACK, RELAYED
from unbroken.comm.system import System


@pytest.mark.parametrize("seed", [1, 2, 3, RELAYED[0], GOING_BACK, FINDINGS[0]])
def test_a_simulated_run_reads_no_real_clock(seed: int, monkeypatch: pytest.MonkeyPatch) -> None:
    readers: set[str] = set()

    def noting(clock: Callable[..., float], *arguments: int) -> float:
        readers.add(sys._getframe(1).f_globals["__name__"])
        return clock(*arguments)

    for name in ("time", "monotonic", "perf_counter", "process_time", "thread_time", "clock_gettime"):
        for form in (name, f"{name}_ns"):
            monkeypatch.setattr(time, form, partial(noting, getattr(time, form)))
    monkeypatch.setattr(System, "monotonic", staticmethod(time.monotonic))
    assert not simulate(seed).check
    assert [name for name in readers if name.startswith(("unbroken.", "tests.simulation."))] == []
