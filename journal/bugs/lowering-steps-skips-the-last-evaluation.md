# A run whose `steps` was lowered to its saved step finished without evaluating it

Severity: broken promise. Status: fixed.

**How it showed.** The run exited 0, its history lacked the last evaluation, and `verify --against` passed.

**Cause.** A coordinator that found the last step saved finished at once. `verify` asked for the evaluation only if the same coordinator had saved that step.

**Fix.** If the history lacks that evaluation, the workers load the checkpoint and compute it first. `verify` asks for it after every `finished`.

**Test.** `tests/worker/test_evaluation.py::test_a_run_whose_steps_are_lowered_to_a_checkpoint_evaluates_it_once`

**Cost.** Such a run needs workers to finish.
