# Live hosts wrote their evidence into a backup that was put back

Severity: wrong verdict. Status: fixed.

**How it showed.** After a resume of that backup with an earlier decay, `verify` failed the sound run for good.

**Found by.** An independent tester of the operator's tools, which is a model.

**Cause.** A worker's evidence passed no fence, and had a later generation than any that the backup knew.

**Fix.** A worker reads the ledger before its regular write of evidence, and writes none once its launch has lost the run. The write that precedes a checkpoint has no time for that, and needs a coordinator that has missed the swap too.

**Cost.** Two small reads for each worker, at most every five seconds, on the writer's thread.

**Test.** `tests/observe/test_operating.py::test_a_superseded_worker_writes_no_evidence`.
