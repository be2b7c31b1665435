# Two transient wrong sums in one step can fail a sound job

Severity: crash or hang. Status: fixed.

**How it showed.** Two of three workers each got one wrong sum in step 1, and all hosts were stopped in between. The run then failed, and blamed the job or a machine.

**Found by.** The simulation (seed 5000306).

**Cause.** Only the outvoted results were remembered, and not the majority's. When one worker then got the right sum alone, that looked like a third different result, which ended the run.

**Fix.** The record of blame keeps the result that won. A third result no longer ends the run at once: it is one more claim, and counts if another host confirms it.

**Test.** `tests/simulation/test_bad_hosts.py::test_two_transient_wrong_sums_in_one_step_do_not_fail_the_job`

**Cost.** A job whose update differs on every worker may take one more attempt to fail.
