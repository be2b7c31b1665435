# After a failover, a stop in a stalled update saved nothing

Severity: lost work. Status: fixed.

**How it showed.** All three replicas stalled in an update, and the coordinator was killed. `unbroken stop` exited 0 with no checkpoint. After SIGTERM the hosts waited 14 s, and failed.

**Found by.** An independent tester of the core, which is a model.

**Cause.** The successor read no order until it had a layout or a pause, and by then the hosts had replaced the hung workers.
And it counted only live workers as leaving, so it took a stop of evicted ones for a hand-over, whose emergency checkpoint comes after 27 s.

**Fix.** It reads orders once all hosts and workers have found it, and an evicted worker that waits to exit counts as leaving. It costs nothing.

**Test.** `tests/simulation/test_orders.py::test_a_stop_saves_the_state_of_evicted_workers_in_time`.
