# A resume could not turn `global_batch` into a function, or add a metric with more epochs

Severity: broken promise. Status: fixed.

**How it showed.** Both exited 2, although the docs allow them.

**Found by.** A test that makes every allowed change at once.

**Cause.** A layer's fingerprint sums at another scale if `global_batch` is a function. And the hash that shows whether the loss holds the changed number covered its code too.

**Fix.** Such a job also computes the fingerprint that a number would give, since runs have stored both kinds. After an edit of the metrics, the loss is [compared without them](added-metric-hides-an-edited-loss.md).

**Cost.** With such a `global_batch`, the preflight builds and runs each layer once more.

**Test.** `tests/forks/test_allowed_changes.py`
