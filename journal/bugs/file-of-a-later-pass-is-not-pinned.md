# A file that only later passes read is not pinned

Severity: wrong answer. Status: open.

**How it showed.** A resume was accepted after an edit of a file that a layer reads only from step 2 on.

**Found by.** Reading what the fix for unpinned variables and files leaves out.

**Cause.** The files of a pass are found in the trials at the start. Data from a server has no file.

**Fix.** In part. A layer that calls `current_step()` is also tried at the last step, half of that, and so on, and at each power of two. Those files are pinned. A file that only other steps read is not.

Pinning every file that a pass opens, as a data set's are, was tried. It stopped a sound job at step 6, when a file appeared that only turns on a layer's printing. The run cannot tell the two kinds apart, since the old contents are gone when it sees the change.

For a server, a written cache or a path that only C knows, a change before an example's first read does no harm: the run equals the reference on the new data. Comparing the hashes of two ordinary reads cannot work,
since an example's random draws and `current_step()` differ in each epoch. Not tried: read each example once more with a fixed seed, and pin that hash. It would double the reads of such a job.

**Cost.** Each start makes up to 2 log2(steps) more forward passes for each kind of layer that calls `current_step()`.

**Test.** `tests/preflight/test_pinned_inputs.py::test_a_file_that_is_read_only_after_step_1_is_refused`. `test_a_file_that_only_one_step_reads_is_refused` is expected to fail.
