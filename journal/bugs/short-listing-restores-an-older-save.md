# A resume believed a listing that lacked the newest checkpoint

Severity: lost work. Status: fixed.

**How it showed.** After `saved 30` the run began at step 20, and at step 0 if `saves/` and `receipts/` were gone. Both exited 0. A clean-up could
also delete the shards of a checkpoint whose manifest was not listed.

**Cause.** The listing was the only source.

**Fix.** The newest step is at least that of `newest-save.json`, which is written before `saved` is reported, and of the history's last `saved` on
this timeline. Manifests, receipts and shards that seem absent are read by name. If they are really gone, the run exits 1.

**Test.** `tests/checkpoint/test_counting.py::test_a_reported_checkpoint_is_found_by_name_or_is_missed`,
`tests/checkpoint/test_counting.py::test_a_clean_up_deletes_no_checkpoint_whose_manifest_and_entry_are_not_listed`, and the simulation's seeds from
41000000000

**Cost.** One small write for each checkpoint. A search for the newest also lists the history.
