# A quota that stays exceeded leaves a listed checkpoint without its files

Severity: broken promise. Status: fixed.

**How it showed.** After a stop under such a quota, `verify` failed. A resume went on counting that checkpoint among those that it kept.

**Found by.** An independent tester of the fixes.

**Cause.** A store over its quota refuses even the ledger's entry, so the files must go first. Before, such a run never saved again, which was worse.

**Fix.** Such a store takes no record of the deletion, so readers go by what is absent. If exactly one ordinary checkpoint, not the newest, has no file left, the next clean-up prunes it.
`verify` names it and passes, but only if the ledger's snapshot is gone too: that is deleted first, and comes back with the next entry. So a folder that a user has deleted is still reported.

A file of ballast would help only if the quota is exceeded by less than its size.

**Test.** `tests/checkpoint/test_full_stores.py::test_a_store_that_stays_over_its_quota_loses_one_checkpoint_and_the_ledger_learns_of_it_later`, `tests/observe/test_verify.py::test_everything_that_reads_a_record`.

**Cost.** `verify` still calls that checkpoint damaged between a resume and its first checkpoint. If the host was killed among the deletes, it does so until the checkpoint is pruned in its turn.
