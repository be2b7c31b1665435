# `stop` handed the state over to a host that could not obey it

Severity: lost work. Status: fixed.

**How it showed.** Two hosts each had a whole replica, and the main process of one was frozen while its worker ran. The healthy host handed over to that worker and exited, and nobody saved.
If the frozen one had the coordinator, the run trained on under the standing order.

**Found by.** An independent tester of the fixes, which is a model.

**Cause.** A stop only had each host send itself SIGTERM, so the coordinator took it for a drain of those that obeyed.

**Fix.** While a stop stands, the coordinator begins no step, and saves before it lets a worker go. It then records the stop even if its own host is frozen. It costs nothing.

**Test.** `tests/simulation/test_orders.py::test_a_stop_hands_nothing_over_to_a_host_that_cannot_obey`.
