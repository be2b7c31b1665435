"""What a cut-off coordinator reports counts only if the other hosts show it while the cut lasts."""

from unittest.mock import Mock

import pytest

from unbroken import events
from unbroken.chaos.driver import Driver
from unbroken.chaos.faults import InjectedFault


@pytest.mark.parametrize(
    ("order", "heals", "counts"), [((0, 1), False, True), ((1, 0), False, True), ((0, 1), True, False)]
)
def test_it_does_not_matter_which_host_is_read_first(order: tuple[int, int], heals: bool, counts: bool) -> None:
    cuts = {0: InjectedFault(10, "cut", (0,), None, coordinator=True)}
    driver, event = (
        Driver(Mock(), Mock(log=[], isolation=cuts.get), 1, Mock()),
        events.Evicted(11, "h2-a-0-0", "silent"),
    )
    for host in order:
        driver._receive(host, event)
        if heals:
            cuts.clear()
    assert driver.observed.run_events == [event] * counts
