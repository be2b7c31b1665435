# A cut between two workers is overlooked after a layout that never stood

Severity: broken promise. Status: fixed.

**How it showed.** A worker that reached no peer was given a place. Another fault interrupted that layout, and the quiesce took long. The worker was not evicted within the deadline.

**Found by.** The simulation, with seed 43000000422.

**Cause.** During a quiesce, only the cuts between workers of the last layout that stood were counted.

**Fix.** Those of the last layout that was assigned count.

**Test.** `tests/simulation/test_bad_hosts.py::test_a_cut_is_ended_in_time_although_its_layout_never_stood`

**Cost.** None.
