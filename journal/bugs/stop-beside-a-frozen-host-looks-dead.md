# A stop beside a frozen host is not recorded as a stop

Severity: crash or hang. Status: fixed.

**How it showed.** One of four hosts was frozen, and `unbroken stop` came within the deadline. The other hosts saved and exited, and `status` then said that the run had been killed.
In one of six trials `stop` also exited 1, although its checkpoint had the last step. Nothing was lost.

**Found by.** An independent tester, a model.

**Cause.** The frozen worker has not been evicted yet, so the leaving coordinator expects a successor, and its last status is a live one.
The exit status probably comes from an order that is answered during the recovery, without a step: `LiveRun.stop` then takes a dead run for one that has not saved.

**Fix.** A coordinator that leaves under a standing order to stop, with every step saved, writes `stopped`. A frozen host obeys the same order when it wakes.

**Test.** `tests/cli/test_orders.py::test_a_stop_beside_a_frozen_host_is_recorded_as_a_stop`.
