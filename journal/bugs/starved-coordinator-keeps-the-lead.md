# A coordinator that gets too little of a core keeps the lead beside an idle host

Severity: broken promise. Status: fixed.

**How it showed.** A coordinator [shared a core with 16 busy workers](../relays.md#on-a-real-network) and got a sixth of it. That run had 2,663 false evictions. In a simulation of three workers, such a coordinator halves the speed of short steps for good, though a host without workers is idle.

**Found by.** Our own run on a cluster.

**Cause.** A coordinator is replaced only if it falls silent. It hands over by itself only above 250 workers, and only from a host with workers to one without (`is_spare` in coordinator/watchers.py, and `Coordinator.may_hand_over`). Its waits for a core play no part in that.

**Fix.** A coordinator adds up its pauses, and the time for which the kernel says that it waited for a core (coordinator/starvation.py). If that is half of four deadlines, it invites a host without workers on another machine to take over, at any size.
It waits for no calm moment, since its own delays may prevent one. A host that has taken over declines for twelve deadlines, and twice as long each time, so two starved hosts do not trade the lead for ever.
A host with workers is not invited: nothing shows that it would do better.

**Cost.** One failover.

**Test.** `tests/simulation/test_open_slowdowns.py::test_a_starved_coordinator_makes_way_for_an_idle_host` and `tests/coordinator/test_starvation.py`.
