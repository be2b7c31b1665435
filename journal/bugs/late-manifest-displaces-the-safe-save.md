# A manifest that arrived after its checkpoint was pruned took the place of the old checkpoint

Severity: lost work. Status: fixed.

**How it showed.** A write that was answered with 504 was carried out 110 steps later. The run kept that manifest for a failed spot check, and deleted
the real checkpoint. `verify` passed.

**Cause.** A manifest alone, or a receipt alone, counted as a checkpoint.

**Fix.** Only the newest checkpoint may lack either. One that has both and no shards is pruned.

**Test.** `tests/checkpoint/test_counting.py::test_a_write_that_arrives_after_its_checkpoint_was_pruned_displaces_no_other`

**Cost.** `verify` does not miss an older checkpoint whose whole folder was deleted by hand.
