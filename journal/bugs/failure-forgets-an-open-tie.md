# A run that fails in a tie forgets it, and the faulty side then finishes alone

Severity: wrong answer. Status: fixed.

**How it showed.** Two machines tie twice, and the run is stopped. The faulty one resumes alone and exits 1. Started once more, it finishes with wrong bits.

**Found by.** An independent tester of this fix: [a tie outlasts a stop](stop-forgets-an-open-tie.md).

**Cause.** Its unconfirmed attempts counted as ties, and `failed` ended all claims.

**Fix.** Claims outlast a failure. A lone side also [pauses before it computes anything](restarted-side-trains-alone.md). If the checkpoint is of the step just before the disputed one, [it pauses after its attempts](last-side-with-two-workers-ends-the-run.md).

**Test.** `tests/simulation/test_disputes.py::test_a_failure_ends_no_tie`.

**Cost.** After a failure in a tie between machines, a resume on one machine needs `--from-save`, even if the job was mended or the faulty machine removed. The error says so.
