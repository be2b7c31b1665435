# The other side of a split trained on after a failed spot check, and deleted the checkpoint to go back to

Severity: lost work. Status: fixed.

**How it showed.** One side marked the store. The other went on saving, pruned the named checkpoint, and reported `finished`.

**Cause.** A coordinator read the mark only when it looked for a checkpoint.

**Fix.** It reads the mark before every commit and clean-up, and then ends the run.

**Test.** `tests/checkpoint/test_in_doubt.py::test_the_other_side_of_a_split_neither_commits_nor_deletes_a_checkpoint`

**Cost.** A few small reads for each checkpoint.
