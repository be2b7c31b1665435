# A metric that counted no items was reported as 0

Severity: wrong answer. Status: fixed.

**How it showed.** The loss of a rare source was 0.0 in each step without such an example, and the charts averaged those zeros in.

**Found by.** An independent tester of jobs.

**Cause.** A metric was divided by 1 if its count was 0, as the step's loss is.

**Fix.** It is null. Stored runs have a number there, so a metric that has a value on only one side is not compared.

**Cost.** A metric that is not finite in only one of two computations of a step no longer stops a resume by itself.

**Test.** `tests/observe/test_true_reports.py::test_a_metric_without_items_has_no_value_and_contradicts_no_stored_zero`
