# A mean beside a count is accepted if the loss takes only one size of batch

Severity: wrong answer. Status: fixed.

**How it showed.** A loss with `output.view(4, 6, 5)` or `torch.arange(4)` in it returned a mean and a count. The step divided twice, in silence.

**Found by.** An independent audit.

**Cause.** The check gives the loss every row twice. A loss that raised then, or cut the second copy off, got no verdict.

**Fix.** Such a loss is watched in one call. It is refused if it averages over rows or divides by the count, and does not multiply back.
That also refuses a sum with a small mean added, which is accepted once it takes any number of rows.

**Test.** `test_a_mean_beside_a_count_is_refused_with_the_remedy` in `tests/preflight/test_mean_loss.py`, for the fixed shapes, rows and labels.
