# A run that ended on a borrowed store was shown as dead, and its history lacked the end

Severity: broken promise. Status: fixed.

**How it showed.** etcd was killed, and the coordinator's host lost its mount. The run saved through another host, and finished or was stopped. Then `status` said "dead", and `history` ended before the last `saved`. No checkpoint was lost.

**Found by.** An independent tester of [the fix that borrows the store](no-checkpoints-without-etcd-and-the-coordinators-store.md).

**Cause.** The coordinator wrote its last status and events after its loop had ended, and after it had dismissed the workers. A borrowed store needs both.

**Fix.** The coordinator first writes them through the lender: before it announces the run's end, before it dismisses the lender from a run that stops or pauses, and before it exits.

**Test.** `tests/agent/test_stopping.py::test_a_run_that_ends_on_a_borrowed_store_records_its_end`.

**Cost.** Such a run ends later by those writes, which get one deadline. [If the lender fails just then](lender-fails-at-the-end.md), others are tried.
