# A tie ends the run if the other hosts cannot hold the pipeline alone

Severity: crash or hang. Status: fixed.

**How it showed.** Three hosts train in two stages, and one of the pair always makes a wrong update. The run exits 1 after four ties, and names both.

**Found by.** The simulation.

**Cause.** A tie was broken only by a layout without both sides.

**Fix.** After a second tie, the third host changes places with one side for the disputed step. That side is then alone, and its results are dropped unless the third host confirms its claim.

**Test.** `tests/simulation/test_disputes.py::test_a_third_worker_breaks_a_tie_although_it_cannot_hold_the_pipeline_alone`, `tests/simulation/test_disputes.py::test_so_it_does_long_after_a_checkpoint`, `tests/coordinator/test_bad_hosts.py::test_a_third_host_breaks_a_tie_although_it_cannot_hold_the_pipeline_alone`

**Cost.** Three restores.
