# A bad host still ends the run if nothing shows which host it is

Severity: crash or hang. Status: open.

**How it showed.** A host that garbles tensors between stages ends the run with status 1, and nobody is named. Wrong updates or sums end it too, with the workers named, if the run has only two hosts. They may if two hosts are wrong at once.

**Found by.** The simulation.

**Cause.** The checksum of the tensors is one sum over all workers. Between two hosts, nothing can show which is right. Two wrong hosts look like a job that is not deterministic.

**Fix.** [A third host now breaks any tie](pair-with-one-other-host-stays-tied.md). To go on with one of two hosts could give wrong bits. Checksums could be kept for each link, which was not attempted.

**Test.** `tests/simulation/test_known_issues.py::test_a_host_that_garbles_tensors_between_stages_is_left_out` is expected to fail.

**Cost.** The run exits 1. Remove the bad host, and resume.
