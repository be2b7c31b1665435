# An older version resumed a converted run, and its checkpoints were then deleted

Severity: lost work. Status: fixed.

**How it showed.** This version started once on a run of 11de66a, and the user went back to 11de66a, which trained on. The ledger knew nothing of those checkpoints, so the next start of this version deleted them.

**Found by.** An independent tester.

**Cause.** Only the documents forbade it. The `format` in `run.json` was the arithmetic's revision, which had not changed.

**Fix.** A run has format 3 from its start, or from the first start that passes every check. Older versions refuse that. `first_format` keeps the revision.

**Test.** `tests/golden/test_older_runs.py::test_a_resume_closes_the_run_to_older_versions_and_remembers_its_arithmetic`.
