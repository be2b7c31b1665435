# A host with other rates could take a live run back

Severity: lost work. Status: fixed.

**How it showed.** `join --from-save` with an edited job made the next launch, and all running hosts exited 2.

**Found by.** An independent tester of the fixes.

**Cause.** The comparison of the rates had moved to after the going back.

**Fix.** A host that finds a live launch compares its rates and batch sizes first.

**Cost.** None.

**Test.** `tests/agent/test_launch_search.py::test_a_host_with_other_rates_cannot_take_a_live_run_back`
