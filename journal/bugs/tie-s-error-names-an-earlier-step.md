# A tie that ends the run is reported for an earlier step

Severity: broken promise. Status: fixed.

**How it showed.** Step 9 tied again and again. The run restored step 5, lost its coordinator, and ended with "The job failed at step 6".

**Found by.** An independent tester of [another fix](mended-host-fails-at-once.md).

**Cause.** The message named the step after the furthest that this coordinator had seen.

**Fix.** It names the step in dispute.

**Test.** `tests/simulation/test_parties.py::test_a_tie_that_ends_the_run_after_a_restore_names_its_own_step`.

**Cost.** None.
