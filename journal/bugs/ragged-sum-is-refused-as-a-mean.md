# A sum over a ragged or packed batch was refused as a mean

Severity: broken promise. Status: fixed.

**How it showed.** Three losses with lists as targets, or with all documents in one row, were refused. A mean over such a list was accepted.

**Found by.** An independent tester of jobs and connectors.

**Cause.** The trial doubled each tensor's first dimension, which does not double such a batch. The check then guessed from the operations.

**Fix.** Before it guesses, it also doubles the lists that have an item for each example, and the length of a single row.

**Cost.** Up to two more calls of the loss in the preflight.

**Test.** `tests/preflight/test_mean_loss.py::test_a_sum_over_a_ragged_batch_is_told_from_a_mean`
