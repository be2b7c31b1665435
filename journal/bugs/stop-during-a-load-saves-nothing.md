# A stop saves nothing while a layout is being loaded

Severity: lost work. Status: fixed.

**How it showed.** Every host got SIGTERM while workers built slow layers, or fetched state over a slow link. The load outlasted `--stop-timeout`, and no checkpoint was written. It was enough to signal one host a second before the others, since its hand-over began a load.

**Found by.** An independent tester of the core.

**Cause.** A stop abandoned a long step, but never an `Assign`.

**Fix.** If no pipeline will be left and the state is unsaved, a load is abandoned after a fiftieth of `--stop-timeout`. The holders then write the checkpoint without a layout, as in a pause.
A worker that is in a builder answers from another thread, [as in a long pass](stop-in-a-long-pass-saves-nothing.md). The load goes on if a worker cannot write to the store, since it may bring the state to one that can.

**Since then.** [Emergency checkpoints](../emergency-checkpoints.md) have replaced that fix.

**Test.** `tests/simulation/test_stops.py::test_a_stop_does_not_wait_for_a_long_load`, `tests/simulation/test_stops.py::test_a_stop_goes_back_to_its_load_if_only_the_newcomers_can_write`,
`tests/agent/test_stopping.py::test_a_stop_checkpoints_although_a_hand_over_is_waiting_for_a_builder`.

**Cost.** Such a checkpoint's shards wait in `TMPDIR`. A hand-over to hosts that stay still waits for its load.
