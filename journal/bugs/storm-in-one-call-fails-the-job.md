# Kills from outside fail a sound job if they keep striking one call and no step gets through

Severity: broken promise. Status: open.

**How it showed.** A step took 3.6 s on one worker, nearly all in the data set. One of three workers got SIGKILL every 1.4 s or so. After 29 kills the run exited 1, and blamed the data set. With one worker it took ten.

**Cause.** This is the cost of [ending a call that is killed every time](killed-call-is-retried-for-ever.md). A host cannot see who sent a SIGKILL, so eight attempts in one call at one step look the same either way. The loss of a whole host never counts.

**Fix.** None. Counting only the kernel's kills would bring back the endless loop wherever another program enforces the memory limit. Excusing a step that had succeeded before would do so after a restore. The same command resumes the run, with the same bits.

**Test.** `tests/agent/test_loops.py::test_kills_from_outside_do_not_fail_the_job_even_if_all_strike_one_call` is expected to fail.

**Cost.** None.
