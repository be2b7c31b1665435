# With a long `--stop-timeout`, a stop in a hung update saved nothing without a coordinator

Severity: lost work. Status: fixed.

**How it showed.** The other stage left with the only copy of its earlier step.

**Found by.** An independent tester of the fixes.

**Cause.** The hung stage waited for a share of `--stop-timeout`, and the others for two deadlines.

**Fix.** It waits for one deadline at most.

**Cost.** None.

**Test.** `tests/simulation/test_emergency.py::test_no_stage_leaves_before_that_however_long_the_stop_may_take`
