# Two copies of one run's directory have the same keys

Severity: security. Status: open.

**How it showed.** Whoever can divert a connection can attach a host of one live copy to the other.

**Cause.** The keys come from the token and the run's id, which a copy keeps.

**Fix.** None was attempted. The path cannot go into the keys, since hosts may mount the store at different places.

**Test.** `tests/test_security.py::test_two_copies_of_a_run_s_directory_have_different_keys` is expected to fail.

**Cost.** Give the copy another token.
