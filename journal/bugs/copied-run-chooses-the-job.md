# `replay` ran whatever job a copy of a stranger's run named

Severity: security. Status: fixed.

**How it showed.** By reading: a copy belongs to whoever made it, and so passed the test of permissions. `export --dcp` did the same.

**Found by.** The project's own review of its security.

**Cause.** Permissions show who can write a record now, and not who wrote it.

**Fix.** Each host notes the job's path and arguments in its home. A recorded job runs only if it has such a note. Otherwise the refusal shows the `--job` and `--set` to add.
A signature with the token was not built. `run` makes a new token for each start, and `export` and `replay` need none, so nobody could check it. Whoever may write to the store can thus still replace the weights. By default that is only its owner.

**Cost.** One small file for each job. A stored run, or one from another home, needs `--job` until it has been started there.

**Test.** `tests/observe/test_replay.py::test_a_copy_of_a_stranger_s_run_chooses_no_code`
