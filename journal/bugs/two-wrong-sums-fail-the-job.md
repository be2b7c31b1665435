# Two transient wrong sums in one step can fail a sound job

Severity: crash or hang. Status: open.

**How it showed.** In the simulation's seed 5000306, two of three workers each got one wrong sum in step 1, and all hosts were stopped in between. The run then failed, and blamed the job or a machine.
It was one of 2,900 new seeds of that range. The seed passes at af57592, though it may be another run there.

**Cause.** Not established. Probably `Recovery.settle` takes the right result for a third different one, since it matches neither side.

**Fix.** None was attempted.

**Test.** `tests/simulation/test_bad_hosts.py::test_two_transient_wrong_sums_in_one_step_do_not_fail_the_job` is expected to fail.

**Cost.** The run exits 1. Run the same command again.
