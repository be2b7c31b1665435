# A host that was frozen while a backup was put back once did not rejoin

Severity: broken promise. Status: open.

**How it showed.** `test_a_host_that_was_frozen_while_a_backup_was_put_back_rejoins_without_its_state[a checkpoint]` failed once in the full suite, at `bda01376`. The new host trained on alone, and the woken one never joined it. It had removed its temporary folder, so it seems to have exited. Its output was not kept.

**Found by.** The suite.

**Cause.** Unknown. The case passed in two other runs of the suite, and in 80 runs up to the join, at a load of up to 160. One guess: the coordinator's storage thread wakes within a request, takes the other store for damage, and fails the run before it reads the ledger.

**Fix.** None yet. Left to try: freeze the host at each request to the store, and read the ledger before any failure is reported.

**Test.** None yet, since it has not repeated. The test above is unchanged, and can fail by chance until this is fixed.
