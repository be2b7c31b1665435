# A run that was extended kept the rate that its scheduler had for the step after the end

Severity: wrong result. Status: fixed.

**How it showed.** A `LambdaLR` dropped its rate at `steps`. The run finished, and was resumed with more steps. Its first new step had the dropped rate, which an uninterrupted run does not have.

**Found by.** Reading the code, by a model.

**Cause.** A checkpoint holds the rate of the next step, but the table of rates and the samples both ended at the last one.

**Fix.** The table has one more step. If that differs, the new schedule is replayed, or else the resume is refused.

**Test.** `tests/checkpoint/test_futures.py::test_a_checkpoint_s_next_rate_follows_steps_from_a_file_of_settings`.
