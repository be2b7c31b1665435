# A worker that was slow again soon after it had recovered stayed out ever longer

Severity: broken promise. Status: fixed.

**How it showed.** One of four replicas was very slow for 8 s, three times, with five good steps between. After the third time it had no work for 42 s, at a deadline of 5 s.

**Found by.** An independent audit, with the script for [an earlier bug](briefly-slow-worker-stays-out.md).

**Cause.** The wait for another chance doubles until the worker has proved to be no longer slow. That took ten samples, or twenty short steps. The load of the machine was not the cause.

**Fix.** Two samples in a row are proof enough, as they are of slowness.

**Test.** `tests/coordinator/test_layer_drift.py::test_a_worker_that_is_slow_again_soon_after_it_has_recovered_waits_no_longer_for_that`

**Cost.** A worker that keeps changing between fast and very slow is tried every two deadlines, and each try can slow about two steps.
