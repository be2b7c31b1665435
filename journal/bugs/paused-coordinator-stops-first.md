# A run that a cut has paused is not saved if its coordinator's host is stopped first

Severity: lost work. Status: open.

**How it showed.** Two hosts were cut off from each other. The coordinator's host had no workers, and was stopped a second before them. Nothing was saved.

**Found by.** An independent tester of [the fix](stop-after-a-cut-saves-nothing.md).

**Cause.** An evicted holder is recalled only once a worker is leaving. By then the only host that both reach has gone.

**Fix.** In part, as in that file. Left to try: recalling the holders when the coordinator's own host is stopped.

**Test.** `tests/simulation/test_last_holders.py::test_a_coordinator_that_is_stopped_first_saves_a_run_that_a_cut_has_paused` is expected to fail.

**Cost.** No step that was reported as saved is lost.
