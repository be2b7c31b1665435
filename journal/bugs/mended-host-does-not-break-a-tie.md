# A tie ends the run although a host that was mended could help to break it

Severity: crash or hang. Status: open.

**How it showed.** An independent audit (seed 3701) had six hosts in three stages. One made wrong updates and was mended. Then a second did, and the coordinator's host was killed.
The successor paired the two sides of the tie three more times, and the run exited 1. No reported bit was wrong.

**Cause.** A host that was wrong lately stays doubted, so the hosts outside the tie count as too few for a pipeline.

**Fix.** None was attempted. The layout could pair each side of the tie with another worker, or a third worker could repeat only the disputed update.

**Test.** `tests/simulation/test_known_issues.py::test_a_mended_host_helps_to_break_a_later_tie` is expected to fail.

**Cost.** The run exits 1. Remove the bad host, and resume.
