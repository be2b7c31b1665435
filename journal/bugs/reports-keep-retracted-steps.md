# TensorBoard and the dashboard showed the losses of retracted steps for good

Severity: wrong answer. Status: fixed.

**How it showed.** After a failed spot check and `--from-save`, `history` had the recomputed losses, and the charts the wrong ones.

**Cause.** Both took the first report of each step, and dropped later ones as repeats.

**Fix.** The history's readers leave out what a later timeline retracts. When a timeline begins, the dashboard starts its summary again, and the
TensorBoard files are written anew.

An independent audit found that steps which an older version had retracted still showed: 16 wrong losses in a real run of fae5830. Both readers now
find those retractions once, if that version left its `sound-up-to.json`, and TensorBoard's files are written anew.

**Test.** `tests/observe/test_going_back.py::test_retracted_steps_give_way_to_the_recomputed_ones`, `test_steps_that_an_older_version_retracted_give_way_too`

**Cost.** Both read the whole history once more, and once again for an older version's retractions.
