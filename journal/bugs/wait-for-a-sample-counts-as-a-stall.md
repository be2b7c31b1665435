# A worker that waited for the copy of a large sample was evicted

Severity: broken promise. Status: fixed.

**How it showed.** With a frozen table of 2 GiB and `--deadline 1`, the only worker was evicted before step 1 as "stuck in the work between two calls into the job". `11de66a` did not have this bug.

**Cause.** Another thread copies a large layer's weights for a spot check. The training thread waited for that copy without ever waking up, which is how the stall timer recognises a blocked thread.
The budget for spot checks also left frozen weights out, so the table was copied in every step.

**Fix.** The wait wakes up, as the training thread's other waits do. Frozen weights count towards a layer's size.

**Test.** `tests/worker/test_stall_timer.py::test_the_wait_for_a_copy_of_a_large_sample_is_no_stall`
