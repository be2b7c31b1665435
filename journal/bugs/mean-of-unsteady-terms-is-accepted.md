# A contrastive or random mean beside a count was accepted

Severity: wrong answer. Status: fixed.

**How it showed.** CLIP's loss, a mean with random negatives, and a plain mean whose first micro-batch had one label all trained with an eighth of their loss and gradient.

**Found by.** An independent tester of jobs and connectors.

**Cause.** The check passed any loss whose value moved when the rows were doubled, and gave up at a count of 0 or 1.

**Fix.** Halved gradients now suffice if the count doubles. Where neither pattern is exact, the check compares the value and the gradient for each counted item, over up to 32 seeds. It refuses if they fall below 0.75 and 0.65 of what they were, by three standard errors: a sum gives 1, and a mean 0.5. At a count of 0 or 1, it tries the targets of up to 15 more micro-batches of step 1.

**Cost.** Up to 66 more passes of the loss before step 1, and none for a loss that doubles exactly. A loss that is mostly a mean and partly a sum is refused too. A first count of 0 or 1 still hides a mean if no other target of step 1 has the same shapes and a higher count.

**Test.** `tests/preflight/test_mean_loss.py::test_terms_that_are_random_or_depend_on_other_rows_must_be_summed`, and the test after it.
