# The workers of one host together filled `TMPDIR`

Severity: broken promise. Status: fixed.

**How it showed.** Four workers took it from 420 MiB of free room to none.

**Found by.** An independent tester of the core.

**Cause.** All asked for room in the same instant, each for its own copy.

**Fix.** A worker asks again after each 2 MiB, and gives its copy up if the rest no longer fits. That case now leaves 287 MiB.

**Cost.** A worker without room may begin a copy in vain in every step.

**Test.** `tests/worker/test_earlier_state.py::test_a_copy_gives_way_if_other_workers_fill_the_disk_meanwhile`
