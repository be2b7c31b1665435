# The event of a skipped step had the loss 0

Severity: wrong answer. Status: fixed.

**How it showed.** A chart of `--json` or `history` fell to 0 at each skipped step, unless its author knew of `skipped`.

**Found by.** An independent tester of jobs, who saw that zero in `status`.

**Cause.** The stored event has zeros as placeholders, and both commands printed it as it was.

**Fix.** They print null for `loss` and `grad_norm`. The stored history is unchanged.

**Cost.** A program that reads those fields of a job with `on_nonfinite="skip"` must take null.

**Test.** `tests/worker/test_skipping.py`
