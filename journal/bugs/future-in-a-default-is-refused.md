# A future that was chosen in a default, or written with a slash, was refused

Severity: broken promise. Status: fixed.

**How it showed.** `decay_at: int = 10**9` was edited to 12, or `--set late=90/10` gave new weights. Each resume exited 2.

**Found by.** An independent tester.

**Cause.** A default that is no literal stayed in the pinned code, apart from its argument. Every text with a slash was taken for a path.

**Fix.** Such a default goes with its argument, and the one test for paths decides. A stored run keeps the old rule, since its hashes would otherwise show a change that nobody made.

**Cost.** None.

**Test.** `tests/checkpoint/test_futures.py::test_a_future_may_be_chosen_in_a_default_or_be_written_with_a_slash`
