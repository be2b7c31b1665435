# A paused run that held every layer was stopped without a checkpoint

Severity: lost work. Status: fixed.

**How it showed.** A two-way pipeline lost a worker, paused, and got SIGTERM.

**Cause.** Only a layout could write a checkpoint.

**Fix.** A quiesce can name the writers of each layer state. It is sent only after the checks that precede a layout, so a rejected state or one in doubt is not saved.

An independent audit found that a worker at an older step could be named as the writer of a frozen layer, whose hashes never change. It would write to the folder of its own step, and the checkpoint would be reported as saved and then be refused as damaged. Only workers at the checkpoint's step now write.

**Since then.** [Emergency checkpoints](../emergency-checkpoints.md) have replaced that fix.

**Test.** `tests/simulation/test_stops.py::test_a_worker_at_an_older_step_writes_no_frozen_layer_for_a_failed_run`, `tests/agent/test_stopping.py::test_a_paused_run_checkpoints_if_its_workers_hold_every_layer`, `tests/simulation/test_stops.py::test_a_paused_run_that_stops_saves_only_a_whole_and_trusted_state`

**Cost.** A new field in `Quiesce`. The copies wait on the local disk.
