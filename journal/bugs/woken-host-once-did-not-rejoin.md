# A coordinator that woke in a backup took the ledger for damaged

Severity: crash or hang. Status: fixed.

**How it showed.** `test_a_host_that_was_frozen_while_a_backup_was_put_back_rejoins_without_its_state[a checkpoint]` failed once in the full suite, at `bda01376`. The woken host exited, and never joined the new one. 108 plain repeats passed.

**Found by.** The suite. An audit hook then froze the real host at a new line of code in each run, just before a request to the store. One of 83 such runs exited 1 with "The run's ledger is damaged".

**Cause.** The coordinator was frozen between two requests of one reading, as between the snapshot and the entry that it names. It got the first answer from the old directory and the second from the backup.
Only its own `Ledger` knows that a backup has been put back, and only on the way to a success. The status is read without it. The output of the suite's failure was lost, so we know only that this cause gives the same failure in the same test.

**Fix.** The coordinator reads its own ledger before it fails the run for anything that it has found in the store. `Ledger.read` likewise looks for its last entry before it reports damage. The host then starts again, and joins.

**Test.** `tests/agent/test_backups.py::test_a_coordinator_that_wakes_in_a_backup_does_not_fail_the_run` and `tests/agent/test_backups.py::test_a_backup_that_is_put_back_during_a_reading_is_not_taken_for_damage`. The fault test is unchanged. With the fix, 60 more runs with that hook all rejoined.

**Cost.** Two requests before a failure, and one fewer for each new entry.
