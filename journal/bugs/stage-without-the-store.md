# One host that is alone in its stage and loses the store stops all checkpoints, or a restore

Severity: lost work. Status: fixed.

**How it showed.** Training went on unsaved for ever, or a restore was retried for ever, although the other hosts could hold the pipeline.

**Cause.** Only a peer replica could write or read in a worker's place, and the planner did not know who lacks the store.

**Fix.** Such a host is left out: when a checkpoint has waited two deadlines for it alone, or after its second failed read. It hands its state over first. The wait doubles until a checkpoint is committed, in case the store is only slow.

**Test.** `tests/coordinator/test_bad_hosts.py::test_the_only_worker_of_a_stage_loses_its_mount`, `tests/simulation/test_bad_hosts.py::test_checkpoints_go_on_although_the_only_worker_of_a_stage_lacks_the_store`, `tests/simulation/test_bad_hosts.py::test_a_restore_does_not_wait_for_a_host_that_lacks_the_store`

**Cost.** A host that cannot write does not train meanwhile.
