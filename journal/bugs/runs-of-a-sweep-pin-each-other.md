# Runs that started side by side pinned each other's records as data

Severity: crash or hang. Status: fixed.

**How it showed.** With the corpus beside `runs/`, a run exited 2 because a sibling's `status.json` had changed.

**Found by.** An independent tester of jobs and recipes.

**Cause.** To find reads in C, a start watches all folders below the data's, and inotify does not say who has read a file. Only the run's own directory was left out. A standard stream that was open for reading and writing also counted as a database.

**Fix.** The files of any run are left out, and so are the standard streams.

**Test.** `tests/data/test_neighbours.py::test_another_run_s_records_are_no_data`

**Cost.** None.
