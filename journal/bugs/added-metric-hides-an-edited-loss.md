# An added metric hid an edit of the loss

Severity: wrong answer. Status: fixed.

**How it showed.** A resume raised `steps`, added a metric, and changed a number in a term of the loss that begins at step 3. It exited 0 with the bits of neither job.

**Found by.** An independent tester of the fix for [allowed changes](allowed-changes-are-refused.md).

**Cause.** After an edit of the metrics, only the values that the loss holds were compared. Its code was left out, with its literals and the functions that it calls, so the edited number passed for the one that had moved `steps`.

**Fix.** The loss is compiled again without its metrics, and that function is hashed in full. Refusing only edits of the code would have missed an argument that chooses between two functions.

**Cost.** Each start parses the loss's file twice more.

**Test.** `tests/preflight/test_compared_settings.py::test_an_added_metric_hides_no_edit_of_the_loss`
