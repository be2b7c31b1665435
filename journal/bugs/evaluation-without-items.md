# An evaluation without items had the loss 0

Severity: wrong answer. Status: fixed.

**How it showed.** With all labels masked, `status` showed `eval loss 0.0000`.

**Found by.** An independent tester of the operator's tools.

**Cause.** The sum was divided by 1, as in a step.

**Fix.** Its loss is null, also when a stored run's event is read, so a resume still matches it.

**Cost.** None.

**Test.** `tests/worker/test_evaluation.py::test_an_evaluation_without_items_has_no_loss_even_in_a_stored_run`
