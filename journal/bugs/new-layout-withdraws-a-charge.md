# A cut between workers was ended late if the coordinator died during a new layout

Severity: broken promise. Status: fixed.

**How it showed.** A worker had been cut off from its peers for 0.65 deadlines. Another died, and so did the coordinator, just after it had assigned the next layout. The cut then outlasted the deadline.

**Found by.** The simulation, with seed 43000000323 at 2de5588b.

**Cause.** Cuts were judged only among the workers that had taken the latest `Assign`. So each new layout withdrew all charges for a moment, and a successor without a charge takes a cut for 0.4 deadlines old at most.

**Fix.** The ends of a charged cut are judged for as long as they miss each other.

**Test.** `tests/simulation/test_watchers.py::test_a_charge_for_a_cut_outlasts_a_new_layout_in_which_the_coordinator_dies`
