# Two hosts with different schedules trained one model together

Severity: wrong answer. Status: fixed.

**How it showed.** One host lowered the rate at step 600 and the other at 610. Each held one stage. The run finished with the weights of neither job, and `verify` passed.

**Cause.** Hosts compared the rates only at steps that are 5% apart, and the stages of a pipeline never compared them.

**Fix.** Each worker votes the rate that it is about to apply, and a running hash of the whole schedule so far, which also covers `lr_scheduler`. The coordinator applies no step on which they differ. A host that joins a live run is refused at once if any step's rate differs.

**Test.** `tests/coordinator/test_inputs.py::test_stages_with_other_targets_or_other_rates_are_told_apart`, `tests/coordinator/test_inputs.py::test_a_host_with_another_schedule_is_refused_long_before_the_rates_part`

**Cost.** The preflight computes every step's rates, for up to 2^20 steps or 10 s past the newest checkpoint. [Beyond that](rates-beyond-the-table.md), hosts compare only `learning_rate`. If two hosts that differ start at the same moment, the run stops at the step where they part.
