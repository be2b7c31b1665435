# A short stall that begins at the end of a slow election gets its worker evicted

Severity: broken promise. Status: fixed.

**How it showed.** The coordinator's host was cut off, and a successor was elected 1.74 s later. A worker froze for 2.25 s just before that, at a deadline of 5 s. It was evicted 2.1 s into its stall.

**Found by.** The simulation, with seed 46000000562.

**Cause.** During an election a worker has nobody to report to. The successor cannot tell when in that time it stopped, and counts its silence from the start, or another worker's eviction would be late.

**Fix.** During an election [the watchers](../watchers.md) go on seeing the workers, so a silence counts from its own start.

**Test.** `tests/simulation/test_watchers.py::test_a_hiccup_that_begins_at_the_end_of_a_slow_election_evicts_nobody`, `tests/simulation/test_failovers.py::test_that_holds_for_any_jitter`
