# A job that fails loses the steps since its last checkpoint

Severity: lost work. Status: fixed.

**How it showed.** A step's loss was not finite. The run exited 1 without a checkpoint, and 59 good steps were lost. So they were after an exception, a timeout or a difference in the data.

**Found by.** An independent audit.

**Cause.** A failure ended the run at once, although the step that failed had changed no parameter.

**Fix.** The run quiesces, has the holders save the last agreed step, and only then reports the failure. `reference` saves that step if the state still has its hashes.

**Test.** `tests/simulation/test_endings.py::test_the_step_before_one_that_is_not_finite_is_saved`, `tests/simulation/test_endings.py::test_the_step_before_one_that_always_raises_is_saved`,
`tests/agent/test_loops.py::test_losses_whose_sum_overflows_fail_the_job_after_the_step_before_is_saved`.

**Cost.** A failure is reported one checkpoint later, or after `--stop-timeout` if the store is away.
