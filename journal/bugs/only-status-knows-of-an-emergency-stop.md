# Only `status` knows of a stop that its coordinator did not record

Severity: broken promise. Status: fixed.

**How it showed.** After a stop that saved without a coordinator, or on a store that takes 5 s a request, the record still says `training`. So the dashboard shows a dead run, and a resume ignores a return to an earlier `--keep-saves`.

**Found by.** An independent reader of the tests.

**Cause.** `status` derives the stop by itself.

**Fix.** A checkpoint's entry in the ledger says if it was written for a stop. `read_status` shows that stop, unless a coordinator has since said how the run is doing.
Other hosts may outlive a stop, so whoever must know whether the run is alive still reads the status as it was written.

**Cost.** None: it takes no request.

**Test.** `tests/checkpoint/test_troubled_stores.py::test_every_reader_of_the_status_learns_of_a_stop`, `tests/checkpoint/test_status_writer.py::test_a_stop_s_checkpoint_shows_the_stop_unless_the_run_has_outlived_it`
