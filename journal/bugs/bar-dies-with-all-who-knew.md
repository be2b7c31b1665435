# A barred host trains alone if all who knew of its bar are gone

Severity: wrong answer. Status: open.

**How it showed.** A host is barred for wrong updates. Its worker dies with all the other hosts, and is restarted. It takes over, and trains alone with wrong bits.

**Found by.** Its author, while fixing [a like bug](restarted-worker-misses-its-bar.md).

**Cause.** Bars are kept only by the coordinator and the workers.

**Fix.** None yet. Left to try: recording bars for wrong results in the history.

**Test.** `tests/simulation/test_known_issues.py::test_a_barred_host_that_no_coordinator_has_reached_since_does_not_train_alone` is expected to fail.

**Cost.** Remove a host that a warning names for wrong results.
