# `reference` reported `saved` for a checkpoint that had lost a shard

Severity: lost work. Status: fixed.

**How it showed.** Run again over a damaged checkpoint, it exited 0, and deleted the sound shards that it had just written.

**Cause.** A commit accepted an existing manifest without a look at its shards.

**Fix.** A commit checks that they exist. `reference` reads them, and replaces a damaged checkpoint.

**Test.** `tests/agent/test_whose_store.py::test_reference_makes_its_damaged_checkpoint_anew`,
`tests/checkpoint/test_counting.py::test_a_step_is_not_saved_by_an_earlier_manifest_whose_shards_are_gone`

**Cost.** None.
