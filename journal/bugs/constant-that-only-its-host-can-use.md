# Another constant is accepted if the job raises with the run's, or if its object cannot be copied

Severity: wrong answer. Status: open.

**How it showed.** A run began with the constant 2 in each batch, and was resumed with 3. The loss looked it up, for rare examples, in a table that had only the host's own value. The run warned at its start, and exited 0 with other bits.

**Found by.** An independent tester of [an earlier fix](other-constant-taken-for-a-mark.md).

**Cause.** The batch cannot be computed with the run's value, so there is nothing to compare.

**Fix.** If the job raises, none is possible without stopping sound jobs. A job that finds its scratch folder or a handle by its rank raises in the same way, and has the right bits. The two differ only in what the table holds, which is outside the batch.

**Left to try.** The argument holds for a job that raises, but says nothing of an object that cannot be copied. The run's value could be put into that object itself, in a process that is then thrown away.

**Test.** `tests/agent/test_data_check.py::test_another_constant_is_refused_although_the_job_raises_with_the_run_s` is expected to fail.

**Cost.** Heed the warning that names the value.
