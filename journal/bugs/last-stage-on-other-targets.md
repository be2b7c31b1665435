# The first and the last stage loaded different batches, and the run trained on the mixture

Severity: wrong answer. Status: fixed.

**How it showed.** Labels went bad in the copy of the host with the last stage. The run finished with wrong weights, and the history described the sound labels.

**Cause.** Both stages hashed each batch, but only the first stage's hash was used.

**Fix.** Every load's hash is in its worker's vote. If two differ, the step is tried once more, and then the run stops with status 2 and names the workers and the examples.

**Test.** `tests/coordinator/test_inputs.py::test_a_host_whose_data_goes_stale_stops_the_run`

**Cost.** A bad copy on one of only two hosts stops the run, since they cannot show which of them is right.

**What an independent audit found.** One bad host stopped a run of any size. Now every worker loads the disputed micro-batch in the second attempt. Hosts that most hosts outvote exit 2, and the step is computed anew without them. They must exit, or they could later train alone. A majority of newcomers outvotes no earlier host, since newcomers may share one stale image; a new coordinator takes all hosts for equally old. Tests: `tests/coordinator/test_inputs.py::test_a_host_that_is_outvoted_exits_and_the_others_compute_the_step_anew`, `tests/coordinator/test_inputs.py::test_who_is_outvoted`. If a spot check happens to sample the bad batch, the run still ends in doubt, as after any failed check.

**What a second audit found.** If one of two hosts died between a difference and the second attempt, the survivor's batch was applied, although it was known to be disputed. Now the run exits 2, as it would have with both, unless the survivor's second read differs from its first. Test: `tests/coordinator/test_inputs.py::test_a_host_does_not_win_a_dispute_by_surviving_the_other`. A new coordinator does not know of the dispute, so after a failover the survivor is [a host that trains alone](large-data-set-on-a-host-alone.md), and there is only the warning.

**What a third audit found.** A dispute was remembered after the hosts had agreed. If the host with the bad read died later, and the survivor came to the same step again from a checkpoint, the run exited 2. Agreement now settles it. Test: `tests/coordinator/test_inputs.py::test_a_settled_dispute_does_not_stop_a_survivor_that_computes_the_step_again`.
