# `reference` and `replay` exited 0 in mid-run if the job's code ended its process with status 0

Severity: wrong answer. Status: fixed.

**How it showed.** A layer called `os._exit(0)` at step 1,001 of a million. There was no checkpoint.

**Cause.** Both ran the job's code in the command's own process.

**Fix.** Both run it in a child (`cli/watched.py`), and exit 1 if the child ends with 0 before the command has returned.

**Test.** `tests/observe/test_replay.py::test_a_job_that_ends_its_process_with_status_0_has_not_finished`.

**Cost.** One more process, without PyTorch.

An independent audit found four faults in that fix, and `tests/cli/test_watched.py` has a test for each. Ctrl-C never worked again if the job's code had swallowed the
first one. An inherited, ignored SIGCHLD gave a traceback. The job's orphans stayed zombies until the end. And a child that crashed, or was killed for memory, ended the command with no word.
