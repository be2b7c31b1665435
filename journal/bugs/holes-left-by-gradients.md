# A worker with many equal layers exceeded the plan in some runs

Severity: broken promise. Status: fixed.

**How it showed.** After [the fix of the plan](worker-exceeds-the-plan.md), one worker with 60 layers of 9 MiB and three micro-batches took 3,562 MiB against a
plan of 3,115, in one run of six.

**Cause.** Aligning a weight's gradient leaves a scrap of memory on each side. glibc's `tcache` and fast bins gave those scraps to the next small objects, such as a
spot check's recording, which stay. The gradient's hole was then too small to align the next layer's, so each layer left one.

**Fix.** Both caches are off in the processes of a job, also if the user has set other `GLIBC_TUNABLES`. 100 recorded layers left 32 to 79 holes, and now 2 or 3
in each of 50 runs. Turning off either cache alone was not enough.

**Test.** `tests/worker/test_heap.py::test_the_recordings_of_spot_checks_pin_no_holes`, and `tests/worker/test_full_workers.py::test_training_keeps_to_the_plan`
with one worker

**Cost.** Small allocations are slower. A step of 30 layers of width 16 took about a tenth longer, and one of `examples/gpt.py` no longer that we could measure.
