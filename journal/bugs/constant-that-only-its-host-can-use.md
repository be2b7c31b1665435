# Another constant is accepted if the job raises with the run's, or if its object cannot be copied

Severity: wrong answer. Status: fixed.

**How it showed.** A run began with the constant 2 in each batch, and was resumed with 3. The loss looked it up, for rare examples, in a table that had only the host's own value. The run warned at its start, and exited 0 with other bits.

**Found by.** An independent tester of [an earlier fix](other-constant-taken-for-a-mark.md).

**Cause.** The batch cannot be computed with the run's value, so there is nothing to compare.

**Fix.** No value in a batch is excused any more: see [pinned data](../pinned-data.md). A host whose first batch has another constant is refused as it starts, with the name of that part.
A job that finds its scratch folder by a rank in the batch is refused too, and must take the rank from elsewhere.

**Test.** `tests/data/test_start.py::test_another_constant_is_refused_although_the_job_raises_with_the_run_s`.

**Cost.** A job with a rank, a folder or a time in its batches must drop that in `collate`.
