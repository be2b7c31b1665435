# A new coordinator paused for ever a run whose workers were just large enough

Severity: crash or hang. Status: fixed.

**How it showed.** A test's `--memory` was within 2 MiB of the plan. In one run of nine, the second host found that the job did not fit, and paused. A host that
restarted could be refused likewise, with the command that had trained.

**Cause.** Each host measures what PyTorch and the job take by themselves, and planned with its own figure. That varies by a few MiB.

**Fix.** The first host records its figure in the store. A host that measures within 16 MiB of a recorded figure uses that one, for its own check and as the
coordinator. A host that differs by more has other libraries or limits, and records its own, so it still judges the workers by a figure that is not theirs.

**Test.** `tests/worker/test_full_workers.py::test_a_host_that_measures_a_little_more_leads_and_joins_full_workers`

**Cost.** A small file in `fingerprints/`, and four small reads when a host starts. A host's plan can be up to 16 MiB under its own measurement.
