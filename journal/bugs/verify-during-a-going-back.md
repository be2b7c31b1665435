# `verify` reported a lost checkpoint if the run went back while it read

Severity: broken promise. Status: fixed.

**How it showed.** A `--from-save` was obeyed while `verify` read the evidence. It exited 1, and a second `verify` exited 0.

**Found by.** An independent tester of the operator's tools.

**Cause.** It had read the history of one timeline, and listed the checkpoints of the next.

**Fix.** It begins again if the timeline has changed.

**Test.** `tests/observe/test_verify.py::test_everything_that_reads_a_record`.

**Cost.** None.
