# A worker with many equal layers still exceeds the plan in some runs

Severity: broken promise. Status: open.

**How it showed.** After [the fix of the plan](worker-exceeds-the-plan.md), one worker with 60 layers of 9 MiB and three micro-batches took 3,562 MiB against a
plan of 3,115, in one run of six. The other five stayed within it. Three replicas with one micro-batch each never showed it.

**Cause.** Not confirmed. Probably each backward pass frees a weight's gradient in the heap, a small allocation pins the hole, and the next aligned gradient does not fit it.

**Fix.** None yet. With `MALLOC_MMAP_THRESHOLD_=1048576` no tensor of that size is in the heap, but every step then faults its pages in again. Untried: glibc
2.38, which reuses such holes; no `tcache` and no fast bins; or the whole first step under `Device.lasting_memory`.

**Test.** `tests/worker/test_full_workers.py::test_training_keeps_to_the_plan`, with one worker, is expected to fail.

**Cost.** Up to 4 bytes for each trained parameter in a tensor of under 32 MiB.
