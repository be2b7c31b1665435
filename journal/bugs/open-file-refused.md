# A data set that kept a file open was refused

Severity: broken promise. Status: fixed.

**How it showed.** It read a header once, and then seeked for each example. The preflight blamed layer 0.

**Cause.** The preflight's forks shared the file's offset, but each had its own copy of Python's buffer.

**Fix.** Each fork reopens the files that are open only for reading, at the same offset.

**Test.** `tests/agent/test_job_processes.py::test_a_data_set_may_keep_a_file_open`

**Cost.** None.
