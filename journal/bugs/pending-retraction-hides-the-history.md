# While a `--retract` was pending, a resume could change the batches of trained steps

Severity: wrong answer. Status: fixed.

**How it showed.** A second `--from-save 20 --retract` doubled the batch from step 30 on. After a return to step 80, only the edited job was accepted, and it went on 800 examples too far.

**Found by.** An independent tester of the operator's tools.

**Cause.** A pending retraction hides the later steps, also from the checks of data, rates and batch sizes.

**Fix.** Those checks read the history as it was before any pending retraction.

**Cost.** None.

**Test.** `tests/checkpoint/test_advice.py::test_a_pending_retraction_hides_no_step_from_the_checks_of_data_and_rates`
