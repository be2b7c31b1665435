# A constant in a host's batches is taken for a mark, although the model uses it

Severity: wrong answer. Status: open.

**How it showed.** Every batch has the weight 2 on the first host and 3 on another. The loss applies it only to rare targets, and the first batch has none. The second host only warns.
A text that changes while a worker lives is adopted with no warning. So is a number that changes after its host has started and before a worker's first load.

**Cause.** A process [hashes its own constant as the run's](other-mark-of-a-process-in-a-batch.md). Only the fingerprint of the first batch shows whether the model uses it.

**Fix.** None yet. Spot checks on another host find it if they sample a micro-batch that it changes. Left to try: give the model the run's constant in place of the process's own, or compute a micro-batch with both.

**Test.** `tests/agent/test_data_check.py::test_another_constant_that_only_later_batches_use_is_refused` is expected to fail.

**Cost.** None.
