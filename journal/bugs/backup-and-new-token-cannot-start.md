# A backup on another mount could not be resumed with a new token

Severity: crash or hang. Status: fixed.

**How it showed.** Each of two refusals named a `--forget-run` that did not satisfy the other.

**Found by.** An independent tester of [the fix](token-change-flag-begins-a-second-run.md). No release had this bug.

**Cause.** The flag has one value, and the backup and the token had a name each.

**Fix.** The name of the backup also allows a new token, until it is spent.

**Test.** `tests/agent/test_whose_store.py::test_so_is_one_that_hides_an_old_copy_and_one_flag_then_allows_that_and_a_new_token`.

**Cost.** None.
