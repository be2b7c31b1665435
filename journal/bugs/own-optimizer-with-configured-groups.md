# The job's own optimizer is refused if its groups come from a configuration

Severity: broken promise. Status: fixed.

**How it showed.** Step 1 says that `optimizer.param_groups[0]` has changed, and is shared by all layers.

**Found by.** The author of [the fix for stock optimizers](groups-shared-between-layers.md).

**Cause.** PyTorch keeps the dictionaries that it is given.

**Fix.** The optimizer gets copies of the groups that outlive the call. If its update can still reach an original, that group stays, and is refused as state that all layers share.

**Cost.** One more walk over what `optimizer` can reach, for each layer with such an optimizer.

**Test.** `tests/preflight/test_ordinary_jobs.py::test_groups_may_come_from_a_configuration` and `test_a_configured_group_that_an_update_reads_by_another_way_is_refused`
