# A bad host still ends the run if nothing shows which host it is

Severity: crash or hang. Status: open.

**How it showed.** Three hosts train in two stages, and one of the pair always makes a wrong update. The run exits 1 after four ties, and names both. A host that garbles tensors between stages ends it likewise, and nobody is named.

**Cause.** A tie is broken by a layout without both sides, which takes enough other workers. The checksum of the tensors is one sum over all workers.

**Fix.** None was attempted. To go on with one side of a tie could give wrong bits. A third worker could repeat only the disputed update, and checksums could be kept for each link.

**Test.** `tests/simulation/test_known_issues.py::test_a_third_worker_breaks_a_tie_although_it_cannot_hold_the_pipeline_alone` and `tests/simulation/test_known_issues.py::test_a_host_that_garbles_tensors_between_stages_is_left_out` are expected to fail.

**Cost.** The run exits 1. Remove the bad host, and resume.
