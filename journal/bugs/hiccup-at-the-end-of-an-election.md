# A short stall that begins at the end of an election gets its worker evicted

Severity: broken promise. Status: open.

**How it showed.** The coordinator's host was cut off, and a successor was elected 1.74 s later. A worker froze for 2.25 s just before that, at a deadline of 5 s. It was evicted 2.1 s into its stall.

**Found by.** The simulation, with seed 46000000562.

**Cause.** During an election a worker has nobody to report to. The successor cannot tell when in that time it stopped, and counts its silence from the start, or another worker's eviction would be late.

**Fix.** None was attempted. If an election and a stall together last a deadline, no rule can be right for both cases. This one lasted 0.8 deadlines.
Left to try: evicting such workers at 0.85 to 0.9 deadlines, in place of 0.76. That leaves less room for a worker that had stopped unnoticed before the coordinator did, so it needs runs with real processes at a deadline of 1 s.

**Test.** `tests/simulation/test_known_issues.py::test_a_hiccup_that_begins_at_the_end_of_an_election_evicts_nobody` is expected to fail.

**Cost.** A needless `evicted` event. If the worker had no replica, the run goes back to the last checkpoint, and computes the same bits again. `make simulate` fails at that seed.
