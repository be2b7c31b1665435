# `verify` passed a missing evaluation, and any optimizer state in repeated steps

Severity: wrong answer. Status: fixed.

**How it showed.** After a resume with another held-out set, the old set's evaluation of the last step stood for the new one's. After another `lr_scheduler`, a checkpoint of a step that both had trained, and a worker's state before its update, were held only to the weights.

**Found by.** An independent tester.

**Cause.** Both allowed for a change of the future by comparing less.

**Fix.** Each period needs its own evaluations. Each schedule's states and checkpoints are compared in full with that schedule's evidence, or with the earlier one's from which they were loaded. A second hash without the scheduler's record would have cost time in every step, and stored runs lack it.
`replay` still compares only weights with the workers of an earlier schedule. A wrong optimizer state there shows in the weights of the next step.

**Cost.** None.

**Test.** `test_verify_still_fails_a_replica_that_differs` and `test_verify_takes_no_earlier_evaluation_for_one_that_a_changed_job_has_lost` in `tests/checkpoint/test_futures.py`
