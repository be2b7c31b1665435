# A resume without `--keep-saves` deletes checkpoints, and lost hosts leave no recent one but the newest

Severity: lost work. Status: fixed.

**How it showed.** A resume without the flag pruned six checkpoints to three. After many faults, another run had those of steps 2178, 2568 and 20000.

**Found by.** An independent audit.

**Cause.** Each coordinator pruned by its own host's flag. And the two places beside the newest both went to the spot checks of a lost host.

**Fix.** The ledger records the flag, and only the ledger decides. A run of an older version keeps as many as it has. The checkpoint before the newest is [recent](../checkpoints-under-churn.md#which-checkpoints-to-keep).

**Test.** `tests/checkpoint/test_retention.py::test_a_run_remembers_what_it_was_told_to_keep`, `tests/checkpoint/test_retention.py::test_the_checkpoint_before_the_newest_is_recent_although_a_lost_host_holds_old_ones`.
