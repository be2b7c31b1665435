# A new coordinator repeats a cut-off host's eviction of a worker that it hears

Severity: broken promise. Status: open.

**How it showed.** In seeds 245 and 8000000202. The simulation's check lets that pass, since the coordinator had heard the worker for less than a deadline.

**Found by.** An independent reader of the tests.

**Cause.** Not traced.

**Fix.** None yet.

**Test.** `tests/simulation/test_open_seeds.py::test_a_new_coordinator_repeats_no_eviction_of_a_worker_that_it_hears` is expected to fail.
