

**Cause.** A worker's speed came only from the time of its passes. All hosts shared one rate for their links, which was measured once. Only links between sites were measured as the run went on.

**Fix.** Slow flows give suspects, speed tests decide, and the planner prices the link: see [thin-links.md](../thin-links.md). A warning and `unbroken status` name the host. Its workers send state only if no other holder has it.

**Cost.** One system call for each remote peer in a step, and a rare speed test in a healthy run. Votes, reports and decisions have new fields.

**Test.** `tests/simulation/test_open_slowdowns.py::test_a_host_with_a_thin_link_costs_little_more_than_one_that_is_gone`, whose thin link now also reports its delays, as a kernel would.
`tests/coordinator/test_thin_links.py` has other places, one-way links, several thin hosts, 1,000 hosts, noise and a failover. `tests/comm/test_link_meter.py` reads real sockets, and `tests/simulation/test_stuck_transfers.py` has steps and loads that never end.
