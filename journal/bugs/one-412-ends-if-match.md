# One 412 let a repeated write cut the history

Severity: lost work. Status: fixed.

**How it showed.** A gateway sent a write twice and passed on the 412. A later repeat then took steps out of the history.

**Found by.** An independent tester of the stores.

**Cause.** The client took that 412 for a server that cannot compare ETags, and sent If-Match no more.

**Fix.** A 412 counts only if the write has not landed, and only three in a row end If-Match.

**Cost.** One more request after a 412. A server that cannot compare costs two more segments.

**Test.** `tests/checkpoint/test_store.py::test_only_a_server_that_keeps_failing_true_comparisons_is_spared_them`.
