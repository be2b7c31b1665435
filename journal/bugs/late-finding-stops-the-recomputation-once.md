# A finding that is marked after the new timeline's coordinator has read the history can stop the run once

Severity: broken promise. Status: open.

**How it showed.** The run has gone back, and a host that was left behind then marks a finding. The coordinator still compares its recomputed steps with the wrong ones,
exits 2, and suspects an edit of the job. Nothing wrong is recorded, the checkpoints in doubt stay aside, and the same line succeeds the next time.

**Cause.** A coordinator reads the results that it must reproduce once.

**Fix.** None. Reading them again only narrows the gap, since the mark may come after the recomputation has already differed. Until it comes, stopping is right.

**Test.** `tests/agent/test_going_back.py::test_a_late_finding_frees_a_coordinator_that_has_read_the_history`, expected to fail.

**Cost.** None.
