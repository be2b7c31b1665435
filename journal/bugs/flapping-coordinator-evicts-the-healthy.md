# A coordinator whose link flaps reports the other hosts' workers as evicted

Severity: broken promise. Status: open.

**Found by.** An independent tester of recorded clusters.

**Cause.** Probably a lease that is renewed while the link is up lets a coordinator report although it has been replaced. Thirty scripted runs of the simulation did not show it.

**Fix.** None yet.

**Test.** There is none yet.
