# An edit goes unnoticed if `collate` opens the file in C, by a path that nothing holds

Severity: wrong answer. Status: open.

**How it showed.** The data set gives only an index, and `collate` computes a path from it and reads that file in C. No pin covers the file, unless a start finds it in a folder that the job holds as a text.
0.4.0 refused such a job if its trial saw the reads. Name the files in `data_files`, or put their paths in the examples.

**Found by.** The author of [the pins of examples](../example-pins.md), by reading.

**Cause.** Those pins cover what the data set returns. The count of bytes that refused this job also refused sound ones, and is gone.

**Fix.** None yet. Left to try: count only the bytes that `collate` reads, and then pin its result for fixed pairs of examples.

**Test.** `tests/data/test_example_pins.py::test_a_file_that_collate_reads_by_a_hidden_path_is_pinned` is expected to fail.
