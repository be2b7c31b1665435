# A failover skipped steps of `--keep-every`

Severity: lost work. Status: fixed.

**How it showed.** The flag came with a later host. After the coordinator was killed, up to 28 such steps were not saved.

**Found by.** An independent tester of the core.

**Cause.** A new coordinator trains before it has read the ledger, and used the value from when its host had joined.

**Fix.** Workers remember the ledger's value with its version, and the highest version counts. Waiting for the ledger would have made every failover wait for the store.

**Cost.** Two numbers in each command.

**Test.** `tests/simulation/test_churn.py::test_so_it_is_if_only_the_ledger_has_the_flag`.
