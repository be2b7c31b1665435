# `export` of a live run began again for ever if checkpoints were cleaned up faster than it read them

Severity: crash or hang. Status: fixed.

**How it showed.** Over a link of 0.5 MB/s, with a checkpoint of 51 MB every 10 s, `export` had printed and written nothing after 420 s.

**Found by.** An independent tester of the operator's tools.

**Cause.** It took the newest checkpoint again whenever its own was deleted, with no limit and no message.

**Fix.** It says so each time, and after five tries exits 2 and names the remedies. It does not pin a checkpoint, since it only reads the store, which may have room for no more than four.

**Test.** `tests/observe/test_verify.py::test_everything_that_reads_a_record`.

**Cost.** An export that would have been lucky at its sixth try must be started again.
