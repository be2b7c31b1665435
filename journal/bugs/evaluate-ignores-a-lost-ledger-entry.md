# `evaluate` takes an older checkpoint if the ledger has lost its end

Severity: wrong answer. Status: fixed.

**How it showed.** A run of 40 steps had lost its last six entries. `export` exited 1 and asked for a step, but `unbroken evaluate` scored step 30 and exited 0.

**Found by.** An independent tester, a model.

**Cause.** It did not open the store through `forgotten.for_reading`, as `export` does.

**Fix.** It does now.

**Test.** `tests/observe/test_evaluate.py::test_no_older_checkpoint_is_evaluated_in_silence_if_the_ledger_is_behind`.
