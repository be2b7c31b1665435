# `status` called a run dead that had stopped in order on a slow store

Severity: broken promise. Status: fixed.

**How it showed.** At 0.5 s a request, the stop saved in good time, but its last status was never written.

**Found by.** An independent tester of the stores.

**Cause.** The coordinator gave its last records one deadline, however much of `--stop-timeout` was left.

**Fix.** That deadline runs only while the store fails or is silent.

**Test.** `tests/checkpoint/test_troubled_stores.py::test_a_run_saves_stops_and_resumes`.

**Cost.** The host exits later. If `--stop-timeout` ends between the checkpoint and the status, the run is still called dead.
