# A file that another program writes beside shards that are read in C stops the run

Severity: broken promise. Status: open.

**How it showed.** A data set read its files through a library in C. Another program wrote a file with the same suffix in that folder during a load. The run pinned it, and exited 2 when it changed.

**Found by.** An independent tester.

**Cause.** inotify does not say which process has opened a file.

**Fix.** If the data set names its files one by one, only those count. If it holds only their folder, none yet. Ignoring every file that is written would also ignore an edit of the data.

**Test.** `tests/data/test_start.py::test_another_program_may_write_beside_shards_that_are_read_in_c` is expected to fail.

**Cost.** Name the file in `unpinned_files`, as the message says. No wrong step counts.
