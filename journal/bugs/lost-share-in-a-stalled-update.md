# A stop in a stalled update saves nothing if a holder is lost too

Severity: lost work. Status: open. It is what remains of [a regression](first-stall-of-all-holders-saves-nothing.md).

**How it showed.** The update of four replicas never ended, the host of one was killed or frozen, and the stop that followed saved no step. With whole copies it saves the step before.

**Found by.** An independent reader of the changed tests.

**Cause.** With three or more holders, each layer state is copied by [only one of them](../earlier-state.md#shares). At fd492f3f every holder copied all.

**Fix.** None yet. Two copies of each layer state would outlast one loss, at twice the cost.

**Cost.** The steps since the last checkpoint are computed again.

**Test.** `tests/simulation/test_single_losses.py::test_a_stop_in_a_stalled_update_saves_although_one_holder_is_lost` is expected to fail.
