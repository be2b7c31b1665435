# An evaluation sees values that the next step has left

Severity: wrong answer. Status: fixed.

**How it showed.** `collate` or a layer set a value from `current_step()` in training. The evaluation of step 3 gave 4.5799, and the plain loop's 3.8166. A spot check may stop such a run.

**Found by.** An independent tester of jobs and connectors.

**Cause.** A worker evaluates a step after the passes of the next one.

**Fix.** The preflight notes which layers' passes call `current_step()`, with the load and the loss at the two ends. Before an evaluation, each of those gets a training pass at the evaluated step, whose results are discarded.
The first layer repeats that step's last micro-batch. The others use held-out inputs, since training ones would need another round through the pipeline.
Evaluating before the passes would not help a worker that has just resumed, or a spot check. aa7f3071 gave every layer of every job a pass over held-out examples. The audit then saw a step train on examples out of turn, so it was undone.
A flag that a step sets, and that no earlier step clears, is [another bug](evaluation-sees-a-lasting-flag.md).

**Cost.** For such layers, one more pass in each evaluation, and three loads at either end. An older run's later evaluations are those of its reference.

**Test.** `tests/worker/test_evaluation.py::test_an_evaluation_has_the_values_that_its_own_step_has_left`
