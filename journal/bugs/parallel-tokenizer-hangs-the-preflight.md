# A tokenizer with threads hung the preflight

Severity: crash or hang. Status: fixed.

**How it showed.** With `TOKENIZERS_PARALLELISM=true`, a job that tokenized as it loaded and in `collate` stalled for 150 s, and the message blamed layer 0.

**Found by.** An independent tester of users' files.

**Cause.** A fork lacks its parent's threads, and the variable told the tokenizer to use them all the same.

**Fix.** Each fork of a process that has loaded the job sets the variable to false. Workers keep their threads.

**Cost.** The preflight tokenizes with one thread.

**Test.** `tests/preflight/test_ordinary_jobs.py::test_a_job_may_hold_an_npz_file_and_a_tokenizer_with_threads`
