# With `--exchange torch`, a link that dropped large packets stopped the run for minutes

Severity: crash or hang. Status: fixed.

**How it showed.** One path lost every packet of over 1,400 bytes. There was no step and no eviction for 184 s, at a deadline of 5 s.

**Found by.** An independent tester of faults in the network.

**Cause.** Pings use only the transport's connections. Gloo's had only a timeout of twelve deadlines, which had to pass three times.

**Fix.** While a transfer waits, the worker asks the kernel whether one of its connections has been sending one packet again for half a deadline, and at least 3 s. If so, the group fails. The same run went on after 17 s. A shorter timeout would have failed large transfers on slow links.

**Cost.** A transfer that is kept waiting makes the worker look through its sockets up to four times per deadline.

**Test.** `tests/comm/test_stalled_gloo.py`.
