# A joiner whose clock was ahead replaced a live run's learning rates

Severity: crash or hang. Status: fixed.

**How it showed.** A host that was 30 s ahead was let in with other rates for later steps, and recorded them. Hosts with the run's own job were then refused.

**Found by.** An independent tester, by reading.

**Cause.** The check of the data guessed whether the run was live, from the status's time and its own clock.

**Fix.** The rates are compared as a host joins a launch, and recorded by the host that has made one (`agree_on_rates`). No clock is read. So a restart with new rates just after a kill is no longer refused either.

**Cost.** None.

**Test.** `tests/agent/test_launch_search.py::test_only_a_new_launch_brings_other_rates_whatever_the_clocks_say`
