# One miscalculated step in the history kept a run from ever resuming

Severity: lost work. Status: fixed.

**How it showed.** A worker without a replica flipped a bit in step 43, which no spot check sampled. The run was killed at step 58. Every resume then computed the right step 43 and exited 2, even with `--from-save 0`.

**Found by.** An independent tester of the core.

**Cause.** Only a failed spot check could retract steps. Every other recorded result was binding for ever.

**Fix.** `--retract`, beside `--from-save`, retracts all later steps through the same mechanism. The message names it. It cannot be automatic: an edit of the job's code also differs from the history in every recomputation.

**Test.** `tests/checkpoint/test_edited_resume.py::test_a_run_whose_history_has_a_miscalculated_step_goes_on_after_retracting_it`, `tests/agent/test_going_back.py::test_retract_is_obeyed_once_even_after_a_plain_going_back_and_vouches_for_no_step`.

**Cost.** One more flag, and `retract` in the `started` event.
