# `status` says `dead` of a run that trains while no host reaches the store

Severity: broken promise. Status: open.

**How it showed.** The state is `dead`, and only the detail says that the run may merely lack its store.

**Cause.** `status` goes only by writes to the store.

**Fix.** None was attempted. It could ask the coordinator that the last status names, or say that it cannot tell.

**Test.** `tests/observe/test_status.py::test_a_run_that_trains_without_its_store_is_not_called_dead` is expected to fail.

**Cost.** Look at a host's output before you act on `dead`.
