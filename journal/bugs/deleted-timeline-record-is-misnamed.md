# A deleted timeline record was reported as too many elections

Severity: broken promise. Status: fixed.

**How it showed.** An independent audit deleted the first log of timeline 1. A host then advised `--from-save` with `--timeline 1`. That began timeline 1 a second
time, with the first one's checkpoints still counting, even those after the step that was asked for.

**Cause.** Timelines are read by name until one is absent, so the run seemed to be on timeline 0, with a term too high for it.

**Fix.** A term of a timeline that has no record is reported as damage, with the file's name. Going back checks that first.

**Test.** `tests/agent/test_going_back.py::test_the_deleted_entry_of_a_timeline_is_named_and_no_other_takes_its_place`

**Cost.** Going back lists the history once more.
