# `--retract` on a live run ended a healthy host

Severity: broken promise. Status: fixed.

**How it showed.** One of four hosts exited 1, and said that it had been away.

**Found by.** An independent tester of the core.

**Cause.** A host followed only while the retraction was pending, which can be shorter than the time between two of its looks at the ledger.

**Fix.** A host knows whether it was frozen or lacked the store. If not, it follows a user's retraction however late it looks.

**Cost.** None.

**Test.** `tests/agent/test_going_back.py::test_only_a_host_that_was_away_stays_out_of_a_retraction_that_is_final`
