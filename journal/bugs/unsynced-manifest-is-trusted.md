# A new coordinator finished the run on a manifest that was never synced

Severity: lost work. Status: fixed.

**How it showed.** Every fsync of the last checkpoint's folder failed. The successor reported `finished`, and the run exited 0. A retried fsync was
trusted too, though Linux writes nothing the second time.

**Cause.** Any listed manifest counted, with or without a receipt.

**Fix.** A manifest without a receipt is committed again before it finishes the run or displaces an older checkpoint. When `create` finds its own
contents in place, it makes the folder's entry anew.

An independent audit found that this could wait for ever. If the store filled up between a manifest and its receipt, no clean-up could confirm it, and so
none made room. A clean-up that is told that there is no room now prunes first, but keeps the checkpoint before the unconfirmed one, and confirms afterwards.

A second audit found that a live coordinator never began that clean-up. With no room for the receipt, or for `newest-save.json`, it retried its commit for ever.
Now a commit that finds no room starts a clean-up.

**Test.** `tests/checkpoint/test_counting.py::test_a_coordinator_ends_its_commit_although_the_snapshot_has_no_room`,
`tests/checkpoint/test_counting.py::test_a_disk_that_filled_up_after_an_entry_is_pruned_all_the_same`,
`tests/agent/test_whose_store.py::test_a_run_confirms_its_last_checkpoint_and_reference_leaves_that_run_alone`,
`tests/checkpoint/test_counting.py::test_a_write_that_was_never_synced_displaces_no_reported_checkpoint`,
`tests/checkpoint/test_durability.py::test_the_retry_of_a_write_whose_folder_was_not_synced_makes_the_entry_anew`

**Cost.** On such a full store, a failed spot check may have to go back one checkpoint further. While a commit waits for room, each retry starts a clean-up.
