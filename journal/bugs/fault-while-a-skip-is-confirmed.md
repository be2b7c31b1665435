# A fault while a skipped step is confirmed can end the run

Severity: crash or hang. Status: fixed.

**How it showed.** With `on_nonfinite="skip"`, two machines in two stages met a step that really was not finite. They swapped places to confirm that, and a worker
was killed meanwhile. After a pause, the first machine computed the loss again, and the run ended with status 1. In the simulation a failover did the same.
If the second machine's only worker was restarting, the step was even skipped on the first machine's word.

**Found by.** An independent tester, once, in a storm of faults. A script then failed in 24 of 45 cases.

**Cause.** The second attempt was derived from the last layout, and from the place that the first worker had there. A fault changes both.

**Fix.** The record of blame names the layer. Every layout for that step, also a repair, gives that layer to other machines. If it cannot, the run waits for their workers that are expected back.

**Test.** `tests/simulation/test_going_back.py::test_so_it_is_although_a_fault_interrupts_the_second_machine`

**Cost.** A pause of up to three deadlines, if the second machine is lost for good at that moment.
