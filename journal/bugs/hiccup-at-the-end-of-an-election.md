# A short stall that begins at the end of a slow election gets its worker evicted

Severity: broken promise. Status: open.

**How it showed.** The coordinator's host was cut off, and a successor was elected 1.74 s later. A worker froze for 2.25 s just before that, at a deadline of 5 s. It was evicted 2.1 s into its stall.

**Found by.** The simulation, with seed 46000000562.

**Cause.** During an election a worker has nobody to report to. The successor cannot tell when in that time it stopped, and counts its silence from the start, or another worker's eviction would be late.

**Fix.** In part. After an election of over a quarter of a deadline, such a worker is evicted at 0.82 deadlines, in place of 0.76, unless a peer has missed it for 0.6. That mends the simulation's four seeds, and a stall of 0.45 deadlines in its usual elections.
It remains if the election and the stall together last longer, and with over 128 workers. A later eviction has no room: a one-way cut can be 0.2 deadlines old before the roster lists it.
Left to try: having the peers say when they last heard the worker, even if that was a moment ago.

**Test.** `tests/simulation/test_failovers.py::test_a_hiccup_that_begins_at_the_end_of_an_election_evicts_nobody` passes. `tests/simulation/test_known_issues.py::test_a_hiccup_that_begins_at_the_end_of_a_slow_election_evicts_nobody` is expected to fail, and so is `tests/simulation/test_failovers.py::test_that_holds_for_any_jitter`.

**Cost.** A needless `evicted` event. If the worker had no replica, the run goes back to the last checkpoint, and computes the same bits again.
The fix delays some evictions by 0.06 deadlines. For a worker that no peer watches, and whose one-way cut began just before the coordinator failed, that can use up all the room.
