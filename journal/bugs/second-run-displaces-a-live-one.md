# A second `run` displaced a live run on a slow store, or one that was electing

Severity: lost work. Status: fixed.

**How it showed.** With 6 s a write, the same command on another machine took the run, and the first lost over 300 steps. So did a cluster that had no coordinator just then.

**Found by.** Two independent testers.

**Cause.** A start waited a fixed 3 s for a new status, and `run` ignored the beacon of hosts without a coordinator.

**Fix.** A start times its own writes, and waits for as long as thirty would take. `run` watches the same signs as `join`.

**Test.** `tests/checkpoint/test_troubled_stores.py::test_a_second_run_is_refused_although_a_slow_store_delays_the_signs_of_life`.

**Cost.** After a crash, a start on a slow store waits that long. A store that is slow only for the live run can still mislead it.
