# A deposed coordinator overwrote the status, even after the run had finished

Severity: crash or hang. Status: fixed.

**How it showed.** `status` said `paused` while the run trained, and later `finished at step 24 of 450`. A coordinator that woke after the end wrote
`training`, and its host, which looks for `finished` there, never exited.

**Cause.** Every coordinator wrote `status.json`, whatever it held.

**Fix.** A status names its generation. A coordinator yields to a later one, unless it has got further itself (`checkpoint/records/status_writer.py`).
A final status is copied to `ending.json`, which no write that was under way can replace with a live one.

**Test.** `tests/checkpoint/test_status_writer.py::test_a_deposed_coordinator_that_is_behind_changes_nothing`,
`tests/checkpoint/test_status_writer.py::test_a_write_that_was_under_way_does_not_hide_the_end`

**Cost.** Two small reads for each status.
