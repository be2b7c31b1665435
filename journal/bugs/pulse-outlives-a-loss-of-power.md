# After a loss of power, a dead coordinator's pulse got the real directory refused as a copy

Severity: broken promise. Status: fixed.

**How it showed.** All hosts and an etcd with `--election-timeout 5000` were killed. The first host to return had the store at another path than the last coordinator, and exited 2: "This run is live in another directory".

**Found by.** An independent tester of [the fix that caused it](fresh-copy-of-a-live-run.md).

**Cause.** A pulse that lasted for 6 s counted as renewed. But etcd raises a lease to 1.5 election timeouts, and a new leader gives it its full time again, and more.

**Fix.** A pulse counts only if its lease's remaining time falls more slowly than the clock, within one of etcd's terms.

[Launches](../launches.md) have since replaced that code.

**Test.** `tests/agent/test_launch_search.py::test_a_restart_waits_only_as_long_as_the_last_launch_may_be_alive`

**Cost.** Two more requests to etcd in such a check. With such an etcd, a start just after a kill can take 6 s longer.
