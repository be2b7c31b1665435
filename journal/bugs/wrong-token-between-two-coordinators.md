# A host with a wrong token is not refused while the run has no coordinator

Severity: security. Status: open.

**How it showed.** `join` passes its check of the token, and so goes on to train apart, in the same store.

**Cause.** Only a coordinator's claim, or a recent reservation, shows that another token is in use. Nothing lasting may bind it, since a stopped run may change its token.

**Fix.** None was attempted. Each live host could keep a signed entry in etcd.

**Test.** `tests/test_security.py::test_a_wrong_token_is_refused_while_the_run_is_between_two_coordinators` is expected to fail.

**Cost.** Give every host its token from one source.
