# `replay` on a live run called a checkpoint damaged that the run had merely cleaned up

Severity: wrong answer. Status: fixed.

**How it showed.** It exited 1, and advised going back with `--from-save`.

**Cause.** It chose the checkpoint before the preflight, and read it seconds later.

**Fix.** If the checkpoint no longer counts, it says that it was cleaned up, and exits 2.

**Test.** `tests/observe/test_replay.py::test_a_checkpoint_that_is_cleaned_up_while_the_job_loads_is_not_called_damaged`.

**Cost.** None.
