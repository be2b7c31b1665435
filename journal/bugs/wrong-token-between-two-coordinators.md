# A host with a wrong token is not refused while the run has no coordinator

Severity: security. Status: fixed.

**How it showed.** `join` passes its check of the token, and so goes on to train apart, in the same store.

**Cause.** Only a coordinator's claim, or a recent reservation, showed that another token is in use.

**Fix.** etcd has a lasting entry for the run, signed with its token (`coordinator/binding.py`), which a coordinator puts back if it is lost. Another token is refused unless the store says that the run has stopped, finished or failed.
A lease for each host would have let a wrong token in while all hosts are frozen. An etcd that was emptied while there is no coordinator knows no token, like a new one.

**Test.** `tests/test_security.py::test_a_wrong_token_is_refused_while_the_run_is_between_two_coordinators`.

**Cost.** To change the token of a cluster that was killed and not stopped, add the `--forget-run` that the refusal names. The coordinator reads the entry five times a deadline.
