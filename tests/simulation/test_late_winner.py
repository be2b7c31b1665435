"""A host that has slept through the run's end elects itself, while the other hosts are exiting."""

import pytest

from tests.simulation.test_findings import CoordinatorHarness
from unbroken import events
from unbroken.checkpoint.manifest import Manifest
from unbroken.comm import messages as m
from unbroken.coordinator.coordinator import Coordinator
from unbroken.coordinator.effects import Emit


@pytest.mark.parametrize("has_finished", [True, False])
def test_it_reports_no_dismissed_worker_before_it_has_read_the_store(has_finished: bool) -> None:
    def has_evicted() -> bool:
        emitted = [effect.event for effect in machine.effects() if isinstance(effect, Emit)]
        return any(isinstance(event, events.Evicted) for event in emitted)

    machine = Coordinator(CoordinatorHarness().machine.config)
    machine.tick(0.1, 0)
    table = m.Sightings(0, {"h-0-0": m.Sighting(0, False, 0)})
    machine.hear_host(m.HostHeartbeat("sleeper", 0, m.SequenceNumber(0, 0), sightings=table))
    assert "h-0-0" in machine.membership.awaited
    machine.hear_host(m.HostHeartbeat("h", 0, m.SequenceNumber(0, 0), pulse=m.Pulse("h")))
    machine.tick(0.2, 0)
    assert not has_evicted()
    machine.found(Manifest(machine.config.profile.steps, {}, (), {}) if has_finished else None)
    machine.tick(0.3, 0)
    assert has_evicted() != has_finished
