# An evaluation saw values that the next step had left

Severity: wrong answer. Status: fixed.

**How it showed.** `collate` or a layer set a value from `current_step()` in training. The evaluation of step 3 gave 4.5799, and the plain loop's 3.8166.

**Found by.** An independent tester of jobs and connectors.

**Cause.** A worker evaluates a step after the passes of the next one.

**Fix.** An evaluation first repeats the last load of its step, and runs one eager training pass of each layer and the loss with that step's number. Evaluating before the passes would not have helped a worker that has just resumed, or a spot check. The evaluation of the initial weights follows a load of step 1, in `reference` too.

**Cost.** One more load and one more micro-batch of training for each evaluation.

**Test.** `tests/worker/test_evaluation.py::test_an_evaluation_has_the_values_that_its_own_step_has_left`
