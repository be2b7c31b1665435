# A data set that depends on its past can pass the spot checks if its examples come from a server

Severity: wrong answer. Status: open.

**How it showed.** It has not been run. With `unpinned=["examples"]`, a data set whose late examples depend on what its process loaded before can train through its first epoch without a word. 0.4.0 has the same rule.

**Found by.** Reading, after [the same showed for every job](../example-pins.md) and was fixed for all others.

**Cause.** A checker that gets another example than the worker's takes that for an edit on the server, and leaves it to the pins. But the worker's load is the pin.

**Fix.** None yet. Left to try: stop the run in either case, and name both causes.

**Test.** None yet, since `tests/jobs/late.py` has no server.
