# The clean-up deletes an operator's copy, archive or export in `saves/`

Severity: lost work. Status: fixed.

**How it showed.** `saves/step-000000010.bak/`, `saves/step-000000010.tar.gz` and an export inside a checkpoint's folder were gone after the next checkpoint.

**Found by.** An independent tester of the operator's tools.

**Cause.** Every path that began like a step's folder, and that no manifest named, was taken for a dead attempt's shard.

**Fix.** Only files directly in a step's folder are deleted.

**Test.** `tests/checkpoint/test_timelines.py::test_a_clean_up_spares_what_an_operator_has_put_beside_a_checkpoint`.

**Cost.** None.
