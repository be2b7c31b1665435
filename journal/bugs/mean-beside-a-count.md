# A loss that returns a mean beside a count trains in silence

Severity: wrong answer. Status: fixed.

**How it showed.** With `cross_entropy(output, target), len(target)`, the reported loss and the gradient were too small by a factor of `micro_batch`, and the run exited 0.

**Found by.** An independent audit.

**Cause.** A step divides by the count, and nothing checked that the loss was a sum.

**Fix.** The preflight gives the loss every row twice, and refuses it if its value stays and each row's gradient is halved. See [the design](../pinned-data.md#a-mean-beside-a-count).

**Test.** `tests/preflight/test_mean_loss.py`.

**Cost.** Two more calls of the loss before step 1, or four if its value stays.
