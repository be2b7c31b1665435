# The documented alert never fired for a run that had never saved

Severity: broken promise. Status: fixed.

**How it showed.** The store took small files and no shard.

**Cause.** `unbroken_save_age_seconds` existed only after a checkpoint.

**Fix.** Until then it counts from the run's start.

**Test.** `tests/observe/test_save_age.py::test_until_the_first_checkpoint_the_age_counts_from_the_start`

**Cost.** None.
