# Sixteen refused resumes, or one damaged history file, turned off the check of recomputed steps

Severity: wrong answer. Status: fixed.

**How it showed.** An edited job was refused fifteen times, and then trained on with other results. With one old file of the history cut short, it was not refused at all.

**Cause.** Only the last 16 logs were read, and each refused attempt wrote one. An error in any file discarded all that had been read.

**Fix.** Every log is read. Of a damaged file, the sound lines still count, and the run warns.

**Test.** `tests/agent/test_data_check.py::test_results_stay_binding_however_many_logs_follow_and_whichever_is_damaged`

**Cost.** A new coordinator reads at least one file for each earlier coordinator before its first restore.
