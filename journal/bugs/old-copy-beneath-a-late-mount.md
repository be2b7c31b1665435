# With a new etcd or token, an old copy beneath a late mount was resumed

Severity: lost work. Status: fixed.

**How it showed.** A run had saved step 301 on a mount. The mount was late for the next job, which restored step 22 from the disk beneath, and reported checkpoints there.

**Found by.** An independent tester of [the fix](slurm-token-changes-at-each-requeue.md).

**Cause.** The note of the mount had only the step at which the host had started.

**Fix.** It follows each checkpoint.

**Test.** `tests/agent/test_whose_store.py::test_so_is_one_that_hides_an_old_copy_and_one_flag_then_allows_that_and_a_new_token`.

**Cost.** One more small write to the host's notes for each checkpoint.
