# A server that ignores If-None-Match was accepted

Severity: wrong answer. Status: fixed.

**How it showed.** Two hosts both created `run.json`. One exited 2, and the other never trained.

**Found by.** An independent audit.

**Cause.** The documents asked for conditional writes, and nothing tested them.

**Fix.** Every `run` and `join` creates one empty file twice (`checkpoint/store/probe.py`). A mount without hard links is refused there too, by name.

**Test.** `tests/checkpoint/test_store.py::test_a_store_that_creates_a_file_twice_is_refused`.
