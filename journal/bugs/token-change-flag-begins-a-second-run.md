# The flag for a change of token switched off the wait for a late mount

Severity: lost work. Status: fixed.

**How it showed.** The `--forget-run` that a change of token had needed stayed on the line. After a loss of power, a host whose mount was late began a new run on its own disk, and reported checkpoints there. The real run's hosts were then refused.

**Found by.** An independent tester of the operator's tools.

**Cause.** The flag took the run's id for a change of token, and the same id means that the run was deleted on purpose.

**Fix.** A change of token has a name of its own, which is a hash of the old token's entry. So it works once, and forgets no run.

**Test.** `tests/test_security.py::test_a_wrong_token_is_refused_while_the_run_is_between_two_coordinators`.

**Cost.** A run's bare id no longer changes the token.
