# A process that was forked while its host was briefly stopped never ran, which cost the host its worker

Severity: broken promise. Status: fixed.

**How it showed.** Almost four seconds after a slowdown of its host had ended, a worker was evicted as "stuck in a wait for its host's main process, which does not run". It happened once in 165 faults.

**Found by.** `make storm`, with seed 1000 at 042b4f3a.

**Wrong guess.** The machine's load was about 100, so we blamed starvation. But the agent stood still for 17 s, from the very end of the slowdown. That is the 10 s for which it waits for a fork, and the imports of a new fork server.

**Cause.** A slowdown stops and continues the host's process group every 5 ms. If both signals come during a fork, Linux passes only the SIGSTOP on to the child, since the parent ignores SIGCONT.
After the last pair, nothing woke that child. A loop of bare forks showed it in 9 of 40 tries.

**Fix.** The fork server and its descendants block SIGCONT. It continues them all the same, and now reaches a new child too: 0 of 40.

**Test.** `tests/agent/test_suspension.py`
