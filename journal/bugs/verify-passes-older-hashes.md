# `verify` passed a run of 0.2 whose hashes of the batches were damaged

Severity: wrong answer. Status: fixed.

**How it showed.** The resume then exited 1.

**Found by.** An independent tester of the operator's tools.

**Cause.** `verify` did not read those files.

**Fix.** It does, for as long as a resume would.

**Cost.** None.

**Test.** `tests/checkpoint/test_advice.py::test_the_hashes_of_a_run_without_pins_are_checked`
