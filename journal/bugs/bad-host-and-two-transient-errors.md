# One bad host fails the job if another has two transient errors in the same step

Severity: crash or hang. Status: open.

**How it showed.** One host always raises in a layer. Another raises twice in a different call, so the retries go back to the bad host, and its third error ends the run.

**Cause.** `Retries.exhausted` excuses the worst host only if another host has raised in the same call.

**Fix.** None was attempted. While other hosts are there, one host's errors alone should not blame the job.

**Test.** `tests/coordinator/test_known_issues.py::test_a_bad_host_does_not_fail_the_job_although_the_other_has_two_transient_errors` is expected to fail.

**Cost.** The run exits 1. Remove the bad host, and resume.
