# One reset of a worker's connection to the coordinator loses all unsaved steps

Severity: lost work. Status: fixed.

**How it showed.** A worker that was alone in its stage had its connection reset. The run restored step 0 within 0.2 s, although the process lived and was back 0.8 s later. During a stop, nothing was saved.

**Found by.** An independent tester of the core.

**Cause.** A closed connection counted as a death, so the quiesce gave up the missing layers at once.

**Fix.** A quiesce that lacks unsaved state first waits for the evicted workers that would complete it (`_recall_holders` in `coordinator/commit.py`), and they return with no backoff.
The wait ends after 0.4 deadlines, or as soon as the worker's port accepts no connection (`FindDead`). A worker is recalled at most three times with no step in between.

**Test.** `tests/simulation/test_last_holders.py::test_a_reset_connection_causes_no_restore`, and the three tests after it.

**Cost.** After a crash, a restore begins one refused connection later, or 0.1 s later if the machine has vanished. A worker whose port the coordinator cannot reach within 0.1 s still counts as dead.
