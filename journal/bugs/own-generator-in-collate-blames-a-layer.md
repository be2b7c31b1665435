# A `collate` with its own generator was refused with a false cause

Severity: broken promise. Status: fixed.

**How it showed.** The message said that layer 0 "trains differently after an evaluation".

**Found by.** An independent tester of jobs and connectors.

**Cause.** Each trial of the first or last layer loads its batch anew. The first trials can have the same draws by chance, and a later one then blamed what it was testing.

**Fix.** When repeated passes or evaluations of such a layer differ, the first batch is loaded up to 16 more times. If it differs, the message names `collate` and the data set.

**Cost.** Those loads, for a job that is refused anyway.

**Test.** `tests/preflight/test_unsteady_batches.py`
