# TensorBoard and the dashboard showed the losses of retracted steps for good

Severity: wrong answer. Status: fixed.

**How it showed.** After a failed spot check and `--from-save`, `history` had the recomputed losses, and the charts the wrong ones.

**Cause.** Both took the first report of each step, and dropped later ones as repeats.

**Fix.** The history's readers leave out what a later timeline retracts. When a timeline begins, the dashboard starts its summary again, and the
TensorBoard files are written anew. Steps that an older version retracted stay in the charts.

**Test.** `tests/observe/test_going_back.py::test_retracted_steps_give_way_to_the_recomputed_ones`

**Cost.** Both read the whole history once more.
