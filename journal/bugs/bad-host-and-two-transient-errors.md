# One bad host fails the job if another has two transient errors in the same step

Severity: crash or hang. Status: fixed.

**How it showed.** One host always raises in a layer. Another raises twice in a different call, so the retries go back to the bad host, and its third error ends the run.

**Cause.** `Retries.exhausted` excuses the worst host only if another host has raised in the same call.

**Fix.** One host's errors never blame the job while the others can hold a pipeline. The retry leaves out whoever has the most open faults.

**Test.** `tests/coordinator/test_blame.py::test_a_bad_host_does_not_fail_the_job_although_the_other_has_two_transient_errors`

**Cost.** A faulty job takes up to three more attempts to fail.
