# After thirty attempts that all differ, no sound host ends the pause

Severity: the run waits. Status: fixed.

**How it showed.** In seed 47000000199 of the simulation, two hosts got wrong sums until the run paused. Twenty-four sound hosts then joined one by one, and the pause went on, with the advice to add a host.

**Found by.** The simulation, in one of about 800 seeds with wrong hosts. At `fd492f3f` that seed takes another course, and passes.

**Cause.** There were two. `FailureCounter.keep_differing` capped all attempts at thirty, whoever joined afterwards. And the thirty were futile: from the third on, two machines agreed and only the last differed.
But all three had been sides of the first two ties. So none could clear another while anyone differed, and none was trusted enough to train without the rest.

**Fix.** Workers that were the only sides in two attempts in a row, against two other parties, sit the next one out. The seed now needs no pause. Beyond thirty attempts, each new machine brings six more.

**Cost.** None.

**Test.** `tests/simulation/test_bad_machines.py::test_a_machine_that_two_former_sides_keep_outvoting_is_left_out`, `tests/simulation/test_bad_machines.py::test_a_sound_host_ends_a_pause_after_thirty_ties`.
