# One host's thin link holds the whole run to its speed

Severity: broken promise. Status: open.

**How it showed.** Six hosts trained two stages, and one host's link fell to 5 Mbit/s. Steps then took 5.8 s, against 1.2 s without that host. It kept its place, and neither a warning nor `unbroken status` named it.

**Found by.** An independent tester, at `d14d9341`.

**Cause.** A worker's speed comes only from the time of its passes (`Speeds.observe` in coordinator/balancer/speeds.py). All hosts share one rate for their links, which is measured once (`Balancer._time_layers`). Only links between sites are measured as the run goes on.

**Fix.** None was tried. Measure each host's link as coordinator/balancer/site_links.py does for sites, price it in the plan, and name the host.

**Test.** `tests/simulation/test_open_slowdowns.py::test_a_host_with_a_thin_link_costs_little_more_than_one_that_is_gone` is expected to fail. It delays that host's messages. A fix that reads `Transport.paths` must teach the simulation's stand-in to report the delay.
