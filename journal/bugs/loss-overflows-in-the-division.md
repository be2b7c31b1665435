# A loss that overflowed in the division by its count was recorded as null

Severity: wrong answer. Status: fixed.

**How it showed.** In a test with a count of 1e-320, the step was accepted with an infinite loss. JSON has `null` for that, which no reader of the history takes.

**Found by.** A review of every float in the store's records.

**Cause.** Only the sums were checked, and not their quotients.

**Fix.** Such a step counts as not finite. The store's records are written with `strict_json.encode`, so any other such number stops its writer.

**Cost.** A record that has a null is encoded twice.

**Test.** `tests/observe/test_true_reports.py::test_a_loss_that_overflows_in_the_division_is_not_finite`
