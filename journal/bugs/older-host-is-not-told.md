# A host from before the salted keys is not told why it cannot join

Severity: crash or hang. Status: open.

**How it showed.** A host of fae5830 joined a run that fae5830 had begun and that today's hosts had resumed. It printed `started`, and then nothing. The run trained on.
When it was made to win an election, the others replaced it after 5 s, and lost no step.

**Cause.** The keys of the connections now have [a salt](copies-of-a-run-share-their-keys.md), so its handshake fails. Before that change, it got the coordinator's refusal and exited 2.

**Fix.** Not made. The older code cannot be changed, so it would take a second port with the old keys, or a `format` in the older run's `run.json` that fae5830 refuses.

**Test.** `tests/agent/test_newcomers.py::test_a_host_from_before_the_salted_keys_is_told_too` is expected to fail.

**Cost.** Stop all hosts before you upgrade any.
