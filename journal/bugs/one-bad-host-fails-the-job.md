# One host that keeps hanging, crashing or flipping bits ends the run, and the job is blamed

Severity: crash or hang. Status: fixed.

**How it showed.** Every host exited 1 after three timeouts or four corruptions, all on one host, although the others held the whole model.

**Cause.** Faults were counted by worker or not at all by place, and the faulty worker was put straight back into the next layout.

**Fix.** `coordinator/blame.py` records faults by machine, host and worker. A retry does without a host whose faults repeat, and if it succeeds, that host is barred with a back-off. Its faults do not count against the job while the others can hold a pipeline.

**Test.** `tests/coordinator/test_bad_hosts.py::test_a_host_whose_fault_lasts_is_left_out_and_returns_once_mended`, `tests/simulation/test_bad_hosts.py::test_every_run_with_a_bad_host_ends_with_the_right_bits`

**Cost.** A mended host waits out its bar. A faulty job takes up to twice as many attempts to fail.
