# `replay` blamed a sound worker if its own copy of the data differed

Severity: wrong answer. Status: fixed.

**How it showed.** One example was edited after a sound run. `replay` exited 1, and named a worker as having miscalculated.

**Found by.** An independent tester of the operator's tools.

**Cause.** It compared only the sampled examples, and not the hashes of the batch and the rates that the history has.

**Fix.** It compares those when a step differs, and exits 2 if they do.

**Test.** `tests/observe/test_replay.py::test_no_worker_is_blamed_if_the_data_has_changed_since`.

**Cost.** None.
