# After any failure, a wrong copy of a large data set was taken for a mend

Severity: wrong answer. Status: fixed.

**How it showed.** A passing error failed the job. It was resumed on a copy with wrong labels in a later step, which was accepted. Also, a true mend by a host that had no time for that sample was refused at the next start.

**Found by.** An independent tester of [the fix](mended-example-is-refused.md). No release had this bug.

**Cause.** Only the list of batches knew that a mend must change the failed step, and a large data set has no list.

**Fix.** Without the list, a changed sample must be in the failed step. A sample of that step that the host has not reached is dropped.

**Test.** `tests/checkpoint/test_edited_resume.py::test_without_a_list_of_batches_only_a_change_to_the_failed_step_is_a_mend`.

**Cost.** In a large data set, a mend that changes only later samples needs [an edit of `arithmetic.json`](../../docs/checkpoints.md).

**Since then.** [Pinned data](../pinned-data.md) has replaced the mechanism, and its tests in `tests/data/` those of the tests above that no longer exist.
