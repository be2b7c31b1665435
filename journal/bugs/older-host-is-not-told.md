# A host from before the salted keys is not told why it cannot join

Severity: crash or hang. Status: open.

Fixed unless the coordinator has `--ports`. The status is that of the rest.

**How it showed.** A host of fae5830 joined a run that fae5830 had begun and that today's hosts had resumed. It printed `started`, and then nothing. The run trained on.
When it was made to win an election, the others replaced it after 5 s, and lost no step.

**Found by.** A trial of fae5830 beside today's hosts.

**Cause.** The keys of the connections now have [a salt](copies-of-a-run-share-their-keys.md), so its handshake fails. Before that change, it got the coordinator's refusal and exited 2.

**Fix.** The older code cannot be changed, but it compares the `library` in `arithmetic.json` with its own. A `join` that resumes a run of revision 1 adds "with a later version of Unbroken" to that. The older host then exits 2, and shows those words.
For the other hosts, the coordinator of such a run opens a second port with the old keys, which only refuses. The claim leads them there (`coordinator/older_hosts.py`).

**What remains.** With `--ports`, an older host that has no workers, was already running, or joins a `run`. The range need have no room for a second port, and a worker that finds none is restarted for ever.

**Test.** None.

**Cost.** One more open port in a run of revision 1. fae5830 cannot resume such a run, even before its first new checkpoint. Stop all hosts before you upgrade any.

**Since then.** There is [only one arithmetic](../one-arithmetic.md). The second port and the mark in `arithmetic.json` went with revision 1, since they only served hosts that are two versions behind. Upgrade all hosts together.
