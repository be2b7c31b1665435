# A coordinator that kept crashing was replaced for ever

Severity: crash or hang. Status: fixed.

**How it showed.** Two finite losses had a sum that overflowed. The run had 85 coordinators in 45 s, and no event said why.

**Cause.** `math.fsum` raised in the coordinator, and a host ignored how its coordinator had ended.

**Fix.** Such a sum fails the job as any loss that is not finite does, whatever the order of its terms. A host keeps its coordinators' crashes until the next step, and tells every coordinator of them. It leaves elections to others after the second. Three crashes on hosts other than the worst fail the run, as do four in `run`, and a host exits after eight. SIGKILL counts only if the kernel has just killed a process for lack of memory.

**Test.** `tests/agent/test_loops.py::test_a_coordinator_that_keeps_crashing_fails_the_run`, and its neighbours for several hosts, one bad host and the overflow.

**Cost.** A field in the heartbeat.
