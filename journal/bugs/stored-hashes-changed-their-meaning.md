# A stored run could not raise its steps, since two hashes had changed their meaning

Severity: broken promise. Status: fixed.

**How it showed.** A run of commit c2050e42 whose loss holds class weights exited 2 when `STEPS` was raised.

**Found by.** An independent tester of the fixes for [tables](variable-behind-a-table.md) and [configurations](steps-behind-a-configuration.md).

**Cause.** Those fixes hashed more, under names that runs had stored.

**Fix.** The deeper hashes have names of their own. A run that lacks them is compared by the earlier ones, and gets both when its steps next move. Dropping the earlier ones would have left such a run unchecked.

**Cost.** The preflight walks what each layer holds three more times.

**Test.** `tests/preflight/test_compared_settings.py::test_a_hash_that_runs_have_stored_keeps_its_meaning`
