# The job's own optimizer is refused if its groups come from a configuration

Severity: broken promise. Status: open.

**How it showed.** Step 1 says that `optimizer.param_groups[0]` has changed, and is shared by all layers.

**Found by.** The author of [the fix for stock optimizers](groups-shared-between-layers.md).

**Cause.** PyTorch keeps the dictionaries that it is given.

**Fix.** None yet. A copy would go wrong in silence if the job's code also holds the dictionary.

**Cost.** None.

**Test.** `tests/preflight/test_ordinary_jobs.py::test_groups_may_come_from_a_configuration`, which is expected to fail for such an optimizer.
