# A restarted worker held the run up while it computed every rate since its host had started

Severity: broken promise. Status: fixed.

**How it showed.** `learning_rate` took 50 ms, and the only worker was killed at step 800. The run stood for 31 s, and the pause grew with the host's uptime.

**Found by.** An independent tester of [the fix that caused it](schedules-take-turns-beyond-the-table.md).

**Cause.** A worker's running hash of its own rates died with it, so the next one began at the end of the preflight's table.

**Fix.** A worker keeps those hashes in a file in memory, which its host hands to the worker that replaces it (`numerics/own_rates.py`).
That one computes them again only if the job's files have changed, or if it gets another rate for the last of those steps.

**Test.** `tests/agent/test_data_check.py::test_a_restarted_worker_computes_the_rates_again_only_if_the_last_was_another`

**Cost.** One more file descriptor for each worker, and beyond the table three system calls and 4 bytes for each step.
A worker still computes the rates of the steps in which neither it nor its predecessors had a part, as when it was a spare.
