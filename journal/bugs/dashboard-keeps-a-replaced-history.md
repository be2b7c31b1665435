# A dashboard showed a deleted run's losses for the next run in its directory

Severity: wrong answer. Status: fixed.

**How it showed.** A dashboard outlived a run, whose directory was deleted and used for another job. Its chart, held-out loss and counts stayed those of the old run. So they did if a backup was put back.

**Found by.** An independent tester of the operator's tools.

**Cause.** The dashboard reads only what is new, and began again only after `--from-save`.

**Fix.** A segment of the history only grows. So the dashboard begins again if the newest segment that it has read no longer starts with the same bytes.

**Test.** `tests/observe/test_dashboard.py::test_it_forgets_a_history_that_was_replaced`.

**Cost.** Three more reads of a segment in each refresh.
