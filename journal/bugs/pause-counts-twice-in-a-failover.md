# A successor counted its predecessor's pause twice, and evicted a worker late

Severity: broken promise. Status: fixed.

**How it showed.** A paused coordinator woke just after it had been replaced, and sent a last roster. A frozen worker was not evicted within the deadline.

**Found by.** The simulation, with seed 48000000829.

**Cause.** That roster had added the pause to the worker's silence. The successor took it for [about as new](frozen-host-s-roster-delays-an-eviction.md) as the copies from before the pause, and added the pause again. The eviction then seemed too late to hurry.

**Fix.** Two copies are alike only if they agree on when the silences began.

**Test.** `tests/coordinator/test_rendezvous.py::test_a_roster_from_just_after_a_pause_does_not_make_that_pause_count_twice`

**Cost.** None.
