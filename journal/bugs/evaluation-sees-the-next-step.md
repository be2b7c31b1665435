# An evaluation sees values that the next step has left

Severity: wrong answer. Status: open.

**How it showed.** `collate` or a layer set a value from `current_step()` in training. The evaluation of step 3 gave 4.5799, and the plain loop's 3.8166. A spot check may stop such a run.

**Found by.** An independent tester of jobs and connectors.

**Cause.** A worker evaluates a step after the passes of the next one.

**Fix.** None yet. Evaluating before the passes would not help a worker that has just resumed, or a spot check.
aa7f3071 began each evaluation with the last load of its step, and a training pass over held-out examples. That gave the right values, but the audit then saw a step train on examples out of turn, so it was undone.
Left to try: repeat the step's own last micro-batch, and only for jobs that call `current_step()`.

**Test.** `tests/worker/test_evaluation.py::test_an_evaluation_has_the_values_that_its_own_step_has_left` is expected to fail.
