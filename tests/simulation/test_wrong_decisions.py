"""No worker applies a result that the coordinator has computed wrongly."""

import math
from collections.abc import Callable
from typing import Any

import pytest
from msgspec.structs import replace

from tests.simulation.script import Script
from tests.simulation.test_disputes import allow_failure
from tests.simulation.test_witnesses import before_step_9
from unbroken import events
from unbroken.comm import messages as m
from unbroken.coordinator import votes
from unbroken.coordinator.commit import CommitProtocol
from unbroken.numerics.step_result import StepResult, combine_step_stats


def spoil_factor(is_wrong: Callable[[], bool], monkeypatch: pytest.MonkeyPatch) -> None:
    def combine(*arguments: Any) -> StepResult | None:
        result = combine_step_stats(*arguments)
        return replace(result, factor=math.nextafter(result.factor, 1)) if is_wrong() else result

    monkeypatch.setattr(votes, "combine_step_stats", combine)


def refusals(script: Script) -> int:
    return sum("does not follow from" in warning.message for warning in script.events(events.Warned))


@pytest.mark.parametrize(("hosts", "stages"), [((1,), 1), ((0, 2, 2), 2), ((1, 1, 1), 3)])
@pytest.mark.parametrize("sent_in", [m.Work, m.Quiesce])
def test_one_wrong_factor_costs_one_attempt(
    hosts: tuple[int, ...], stages: int, sent_in: type, monkeypatch: pytest.MonkeyPatch
) -> None:
    script = before_step_9(hosts, stages, steps=14)
    spoil_factor(lambda: not refusals(script), monkeypatch)
    if sent_in is m.Quiesce:
        monkeypatch.setattr(CommitProtocol, "_layout_should_change", lambda _: not refusals(script))
    script.finish()
    assert refusals(script) == 1 and not script.evicted() and not script.events(events.Restored)


def test_a_wrong_factor_dies_with_its_coordinator(monkeypatch: pytest.MonkeyPatch) -> None:
    script = before_step_9((0, 2, 2), 2, steps=14)
    script.declare("kill_coordinator")
    faulty = script.leader
    spoil_factor(lambda: script.leader is faulty, monkeypatch)
    script.until_command(m.Work)
    script.until(lambda: any(worker.protocol.report().problem for worker in script.run.workers.values()))
    faulty.kill()
    script.finish()
    assert not script.events(events.Restored)


def test_a_coordinator_that_is_always_wrong_saves_the_last_good_step_and_is_named(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    script = before_step_9((0, 2, 2), 2, steps=14)
    allow_failure(script)
    spoil_factor(lambda: True, monkeypatch)
    script.until(script.run.is_over)
    assert "the coordinator, h0," in script.events(events.Failed)[0].message
    assert script.events(events.Saved)[-1].step == script.events(events.Stepped)[-1].step == 8
