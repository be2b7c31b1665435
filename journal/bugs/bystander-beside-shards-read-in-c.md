# A file that another program wrote beside shards that are read in C stopped the run

Severity: broken promise. Status: fixed.

**How it showed.** A data set read its files through a library in C. Another program wrote a file with the same suffix in that folder during a load. The run pinned it, and exited 2 when it changed.

**Found by.** An independent tester.

**Cause.** inotify does not say which process has opened a file, and every opening counted as a read.

**Fix.** The watch also notes writes. A file that has only ever been opened and written, and never read, is no data. Ignoring every file that is written would also ignore an edit of the data.
Pinning a file only at its second opening would not help against a log, which is opened again and again.

**Cost.** If another program also reads its file during a load, that looks just like the data set's own read of edited data. The file must then be named in `unpinned_files`, as the message says.

**Test.** `test_another_program_may_write_beside_shards_that_are_read_in_c` and the test after it, in `tests/data/test_start.py`.
