# With `--checks all`, a run stays paused after its second machine is back

Severity: crash or hang. Status: fixed.

**How it showed.** One of two machines froze, crashed or was lost, and the run paused. It stayed paused when that machine returned or another joined.
And with a very slow second machine, the run was laid out again at almost every step.

**Found by.** The first scripts for that flag in the simulation.

**Cause.** A quiesce took newcomers only if its members could not hold a pipeline, and one machine could. The balancer kept proposing to drop the slow machine, which recovery then refused.

**Fix.** Every pause takes newcomers, whatever its reason. With that flag, the balancer proposes no layout on one machine.

**Test.** `tests/simulation/test_checks_all.py::test_the_run_goes_on_once_the_second_machine_is_back`, `tests/simulation/test_checks_all.py::test_nor_for_being_slow`
