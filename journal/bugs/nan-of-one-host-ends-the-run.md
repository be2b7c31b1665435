# A NaN from one faulty host ends the run

Severity: crash or hang. Status: fixed.

**How it showed.** One host's loss or gradient is not finite, and the others would get a finite one. The run exits 1, and waits for a user to give `--from-save`.

**Found by.** An independent reviewer.

**Cause.** The host is known to compute passes wrongly, and no replica has checked its earlier gradients. So the run has to go back, and only a host's start could do that.

**Fix.** The step is tried once more without that machine. If the number is then finite, [the run bars the machine and goes back by itself](../evidence.md#going-back-by-itself).
If the machine could not be spared for the second attempt, nothing tells it from a job that is not deterministic, and the run stops as before.

**Test.** `tests/simulation/test_going_back.py::test_a_host_that_alone_gets_a_number_that_is_not_finite_is_left_out`, `tests/simulation/test_going_back.py::test_a_number_that_is_not_finite_stops_the_run_if_its_machine_was_needed`,
`tests/simulation/test_going_back.py::test_a_job_that_fails_each_first_attempt_at_a_step_gets_only_one_machine_barred`.

**Cost.** A job that diverges on several hosts fails one attempt later. A passing NaN costs the machine, and at least 100 steps.
