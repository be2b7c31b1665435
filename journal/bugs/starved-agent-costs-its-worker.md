# On a crowded machine, a worker was evicted because its agent did not run

Severity: broken promise. Status: open.

**How it showed.** With 12 hosts on four cores and a deadline of 1 s, a worker that no fault had touched was evicted as "stuck in a wait for its host's main process, which does not run". It happened once in 165 faults.

**Found by.** `make storm`, with seed 1000 at 042b4f3a, on a machine whose load was about 100.

**Cause.** Not traced. The agent's main loop stood still for 0.9 s while the worker waited for a spot check. That loop waits for each fork, and a checker is forked at normal priority, so that is our guess.

**Left to try.** Fork a checker at the agent's priority and lower it afterwards, or start processes without waiting.

**Test.** None but that seed.
