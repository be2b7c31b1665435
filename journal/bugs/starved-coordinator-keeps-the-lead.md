# A coordinator that gets too little of a core keeps the lead beside an idle host

Severity: broken promise. Status: open.

**How it showed.** A coordinator [shared a core with 16 busy workers](../relays.md#on-a-real-network) and got a sixth of it. That run had 2,663 false evictions. In a simulation of three workers, such a coordinator halves the speed of short steps for good, though a host without workers is idle.

**Found by.** Our own run on a cluster.

**Cause.** A coordinator is replaced only if it falls silent. It hands over by itself only above 250 workers, and only from a host with workers to one without (`is_spare` in coordinator/watchers.py, and `Coordinator.may_hand_over`). Its waits for a core play no part in that.

**Fix.** None was tried. Hand over at any size once the coordinator's own delays have been a large share of several steps.

**Test.** `tests/simulation/test_open_slowdowns.py::test_a_starved_coordinator_makes_way_for_an_idle_host` is expected to fail. It pauses the coordinator, and shows the lost speed, not the evictions.
