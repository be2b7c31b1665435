# The preflight of a layer with thousands of parameters seems to hang

Severity: crash or hang. Status: fixed.

**How it showed.** A layer with 12,000 small parameters got no result in 150 s. On busy cores, runs of two steps with 500, 1,500 and 4,500 took 14, 28 and 160 s.

**Found by.** An independent tester of the workers' data path, as a lead.

**Cause.** The probe described all of the optimizer's groups once for each parameter. It also compared each parameter of one build with each of the next.

**Fix.** It describes the groups once, and compares two sets. The check for shared memory still compares all pairs, which was 3% of the old time with 4,000 parameters.

**Test.** `tests/preflight/test_many_parameters.py`

**Cost.** None.
