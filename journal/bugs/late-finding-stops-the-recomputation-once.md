# A finding that is marked after the new timeline's coordinator has read the history can stop the run once

Severity: broken promise. Status: fixed.

**How it showed.** The run has gone back, and a host that was left behind then marks a finding. The coordinator still compares its recomputed steps with the wrong ones,
exits 2, and suspects an edit of the job.

**Cause.** A coordinator read the results that it must reproduce once.

**Fix.** While it computes recorded steps again on a later timeline, it looks for new marks at each flush, so at least once a second, and then reads the history again.
If a step differs before the mark is found, the run still stops. That is right: for all it knows, the job was edited.

**Test.** `tests/agent/test_going_back.py::test_a_late_finding_frees_a_coordinator_that_has_read_the_history`.

**Cost.** A few small reads a second, until the run is past the recorded steps.
