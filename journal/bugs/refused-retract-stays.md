# A refused `--retract` had gone back all the same, and the next resume deleted every checkpoint

Severity: lost work. Status: fixed.

**How it showed.** `--from-save 0 --retract` with other rates for untrained steps exited 2. The plain command then began at step 0.

**Found by.** An independent tester of the operator's tools.

**Cause.** The host checked the job again after going back, when [the history was hidden](pending-retraction-hides-the-history.md), and refused it. Only a coordinator ever undid a going back.

**Fix.** That job is no longer refused. And a host that goes back, but then cannot launch, undoes that itself.

**Cost.** None. A host that is killed, or loses the store, just after going back has still gone back.

**Test.** `tests/agent/test_failed_going_back.py`
