# A host that woke after --from-save made the run fail with "the checkpoint is damaged"

Severity: crash or hang. Status: fixed.

**How it showed.** One host was frozen, and the others were started again with `--from-save`. When it woke, every host exited 1 for a missing
manifest.

**Cause.** Its workers told the new coordinator of a saved step, whose checkpoint had been set aside.

**Fix.** [Timelines](old-host-undoes-from-save.md). Workers of an earlier one are not heard.

**Test.** `tests/agent/test_going_back.py::test_a_frozen_host_rejoins_without_its_state_and_the_same_line_then_resumes`

**Cost.** None beyond that of timelines.
