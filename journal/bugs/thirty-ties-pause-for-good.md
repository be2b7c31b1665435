# After thirty attempts that all differ, no sound host ends the pause

Severity: the run waits. Status: open.

**How it showed.** In seed 47000000199 of the simulation, two hosts got wrong sums until the run paused. Twenty-four sound hosts then joined one by one, and the pause went on, with the advice to add a host.

**Found by.** The simulation, in one of about 800 seeds with wrong hosts. At `fd492f3f` that seed takes another course, and passes.

**Cause.** By reading: `FailureCounter.keep_differing` gives each new machine more attempts, but caps all attempts at thirty. That rule is older than this find.

**Fix.** None yet.

**Test.** `tests/simulation/test_open_seeds.py::test_sound_hosts_end_a_pause_after_many_ties` is expected to fail.
