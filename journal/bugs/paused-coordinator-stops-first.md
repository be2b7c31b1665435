# A run that a cut has paused is not saved if its coordinator's host is stopped first

Severity: lost work. Status: fixed.

**How it showed.** Two hosts were cut off from each other. The coordinator's host had no workers, and was stopped a second before them. Nothing was saved.

**Found by.** An independent tester of [the fix](stop-after-a-cut-saves-nothing.md).

**Cause.** An evicted holder is recalled only once a worker is leaving. By then the only host that both reach has gone.

**Fix.** No holder is recalled. Each writes its layers to an [emergency checkpoint](../emergency-checkpoints.md), when the coordinator asks for one or when its own host is stopped.

**Test.** `tests/simulation/test_last_holders.py::test_a_coordinator_that_is_stopped_first_saves_a_run_that_a_cut_has_paused`
