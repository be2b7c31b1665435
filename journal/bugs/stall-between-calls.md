# A training thread that stalled outside a timed call was never evicted

Severity: crash or hang. Status: fixed.

**How it showed.** A signal handler of the job, or `len(dataset)`, did not return on one worker. It went on reporting, and the whole run waited for ever.

**Cause.** Only named calls into the job were timed, and each step asked for the data set's length outside them.

**Fix.** Every wait of the training thread wakes up regularly. A thread that neither does that nor uses the processor for a deadline counts as hung (`worker/stall_timer.py`), and so does one that spins or polls in the job's code, or holds the GIL, for 24 deadlines. Workers take the lengths from the preflight.

**Test.** `tests/worker/test_stall_timer.py::test_a_worker_that_stalls_between_calls_is_evicted_and_replaced`, and the others in that file.

**Cost.** A waiting worker wakes five times in a deadline. Code of the job outside the named calls, such as `get_extra_state`, that blocks for longer than the deadline now needs `--call-timeout`.
