# A stop in a stalled update saves nothing if a holder is lost too

Severity: lost work. Status: fixed. It was what remained of [a regression](first-stall-of-all-holders-saves-nothing.md).

**How it showed.** The update of four replicas never ended, the host of one was killed or frozen, and the stop that followed saved no step. With whole copies it saves the step before.

**Found by.** An independent reader of the changed tests.

**Cause.** With three or more holders, each layer state was copied by [only one of them](../earlier-state.md#shares). At fd492f3f every holder copied all.

**Fix.** [Two holders on different machines](../earlier-state.md#two-copies) copy each layer state. A stop has the second write it only if the first does not.

**Cost.** Twice the copying, nearly all in idle time. [The loss of two machines](two-lost-shares-in-a-stalled-update.md) remains.

**Test.** `tests/simulation/test_single_losses.py::test_a_stop_in_a_stalled_update_saves_although_one_holder_is_lost`, and `test_the_shares_outlast_the_loss_of_any_one_machine` beside it.
