# Errors and crashes in the job's code can go uncounted

Severity: broken promise. Status: fixed.

**How it showed.** A job that always raises is retried for as long as the coordinator changes every two attempts. A crash whose report is lost with a relay is never counted.

**Cause.** The counts are only in the coordinator's memory. A host sends each incident once, and nothing acknowledges it.

**Fix.** The record of blame travels in the commands, and workers give it to a successor. A host repeats each incident for three deadlines, and the coordinator counts it once.

**Test.** `tests/simulation/test_bad_hosts.py::test_a_job_that_always_raises_fails_although_the_coordinator_keeps_changing`, `tests/agent/test_incidents.py::test_a_crash_is_reported_again_if_its_heartbeat_was_lost_with_a_relay`

**Cost.** Commands carry up to 64 recent faults.
