# A stop could not save 10 kB in a minute, at 2 s a request

Severity: lost work. Status: fixed.

**How it showed.** S3 answered every request after 2 s. The stop ran out of time, and the run resumed from step 0.

**Found by.** An independent tester of the stores.

**Cause.** A checkpoint took over forty requests in a row. Most only read the ledger and run.json again before a write.

**Fix.** A commit reads the ledger once, since creating the entry shows whether that reading still holds. On a slow server, run.json is read beside the request before a write. An emergency checkpoint of a small model now takes about twenty requests in a row, and a stop no longer waits for the commit of an earlier step.

**Test.** `tests/simulation/test_emergency.py::test_no_worker_exits_in_the_middle_of_a_commit_to_a_slow_store`.

**Cost.** If a request takes over 0.4 s, a host may write for the time of two more requests after another run has taken its prefix.
