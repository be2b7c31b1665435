# Only `status` knows of a stop that its coordinator did not record

Severity: broken promise. Status: open.

**How it showed.** After a stop that saved without a coordinator, or on a store that takes 5 s a request, the record still says `training`. So the dashboard shows a dead run, and a resume ignores a return to an earlier `--keep-saves`.

**Found by.** An independent reader of the tests.

**Cause.** `status` derives the stop by itself.

**Fix.** None yet. Left to try: derive it in `read_status`.

**Test.** `tests/checkpoint/test_troubled_stores.py::test_every_reader_of_the_status_learns_of_a_stop` is expected to fail. Two more cases there fail with `EVERY_STORE=1`.
