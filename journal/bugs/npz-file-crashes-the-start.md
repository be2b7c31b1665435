# A data set that held an .npz file crashed the start

Severity: crash or hang. Status: fixed.

**How it showed.** `self.data = numpy.load("x.npz")` gave a traceback, and a message that blamed the job.

**Found by.** An independent tester of jobs and connectors.

**Cause.** A proxy within that object raises when `isinstance` asks for its class.

**Fix.** The search for data in memory skips an object that does not tell its class. The file is pinned as a file.

**Cost.** None that shows.

**Test.** `tests/preflight/test_ordinary_jobs.py::test_a_job_may_hold_an_npz_file_and_a_tokenizer_with_threads`
