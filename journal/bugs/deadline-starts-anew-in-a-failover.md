# A worker's deadline started anew when the coordinator changed

Severity: broken promise. Status: fixed.

**How it showed.** A frozen worker was evicted after 6.0 to 6.3 s, at a deadline of 5 s, if the coordinator froze, crashed or was stopped meanwhile. At a deadline of 1 s, a frozen coordinator's own workers were evicted after 1.35 s.

**Cause.** A successor knew names but no durations, evicted only after it had gathered the others, and was elected no sooner when an eviction was due.

**Fix.** The [roster](../deadline.md#the-roster) carries each silence, and hosts shorten their doubt timeouts as an eviction nears. [One case is left](election-outlasts-the-rest-of-a-deadline.md).

**Test.** `tests/simulation/test_failovers.py::test_a_coordinator_that_fails_late_in_a_silence_costs_no_time`, `tests/simulation/test_failovers.py::test_every_pair_of_faults_keeps_the_promise`, `tests/coordinator/test_deadline.py::test_a_frozen_worker_s_deadline_outlives_the_coordinator`

**Cost.** A coordinator that stalls for 0.5 s just as an eviction is due is replaced.
