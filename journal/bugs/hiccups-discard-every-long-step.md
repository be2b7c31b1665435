# Without repairs, a host's short stalls keep a long step from ever ending

Severity: crash or hang. Status: fixed.

**How it showed.** Three replicas had `--no-repair` and steps of 36 s. One host stalled for 0.7 s every 25 s. Two minutes had no step and no warning.
A stage that lacks the memory for repairs may fare the same without the flag, though with one such stage of two, steps still ended.

**Found by.** An independent tester, at `d14d9341`.

**Cause.** Under half a second of silence gets a worker suspected, whatever that costs (`Coordinator._detect_failures`). The quiesce discards the step's passes. It waits for those under way, so the worker is back before its end, and keeps its place.
Patience rises only with three false alarms in a minute (`Membership.unresponsive`), and coordinator/stalls.py leaves a worker out only if its stalls take a fifth of the time. Neither counts the work that was lost.

**Fix.** [After a false alarm such stalls are outwaited, and only steps make the coordinator forget them](../patience.md).

**Cost.** A real freeze of a host that keeps stalling is suspected later.

**Test.** `tests/simulation/test_hiccups.py::test_long_steps_end_although_a_host_has_a_hiccup_in_each`, the three tests after it, and `tests/coordinator/test_patience.py`.
