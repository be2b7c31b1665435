"""A successor publishes the steps that it inherits without keeping the workers waiting."""

import pytest

from unbroken import events
from unbroken.comm import messages as m
from unbroken.coordinator.step_log import StepLog
from unbroken.numerics.data_order import DataOrder


@pytest.mark.parametrize(("steps", "looked_up"), [(3, True), (300, False)])
def test_the_examples_of_a_long_outage_are_left_to_the_history_s_readers(steps: int, looked_up: bool) -> None:
    log = StepLog(order := DataOrder(10**6, 64, 8, 0, True))
    inherited = tuple(events.Stepped(0, step, 1.0, 1.0, 1, "hash", 1.0) for step in range(1, steps + 1))
    log.learn(m.Inventory(None, None, m.RecentHistory(inherited, 0), None))
    published = log.publish(m.StateHashes(steps), 0)
    assert [e.examples for e in published] == [order.examples(e.step) if looked_up else None for e in inherited]
