# A refused `--from-save` closed a run to the earlier release

Severity: broken promise. Status: fixed.

**How it showed.** `--from-save 15` was refused, since a run of the earlier release had no such checkpoint. That release then refused a plain resume, and said that the run had been taken back.

**Found by.** An independent tester of [an earlier fix](older-host-undoes-from-save.md).

**Cause.** The marker that stops older versions was written before the checkpoint was looked for.

**Fix.** It is written just before the timeline begins.

**Test.** `tests/agent/test_launch_search.py::test_a_start_that_is_refused_changes_nothing`.

**Cost.** None.
