# A tie ends the run although a host that was mended could help to break it

Severity: crash or hang. Status: fixed.

**How it showed.** Six hosts trained in three stages. One made wrong updates and was mended. Then a second did, and the coordinator's host was killed.
The successor paired the two sides of the tie three more times, and the run exited 1. No reported bit was wrong.

**Found by.** An independent audit (seed 3701).

**Cause.** A tie was broken only by a layout without both sides. A host that was wrong lately stays doubted, so the others counted as too few.

**Fix.** After a second tie, workers change places so that another host computes the disputed result. A side whose claim that host reproduces is cleared, even if the same attempt ties again.

**Test.** `tests/simulation/test_disputes.py::test_a_mended_host_helps_to_break_a_later_tie`

**Cost.** One more restore, and one more layout just before the disputed step.
