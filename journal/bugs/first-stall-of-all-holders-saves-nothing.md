# A stop saves nothing during the first update that stalls on most of a stage's holders

Severity: lost work. Status: fixed. It was a regression, which we had accepted for speed.

**How it showed.** The update of two or three of three replicas never ended, and the stop that followed saved no step. At fd492f3f it saved the step before.

**Found by.** An independent reader of the changed tests.

**Cause.** With three or more holders of every stage, or a lone GPU, workers [no longer copied their state](../earlier-state.md) before an update,
unless that runs the job's own code or the last one was slow. So PyTorch's own optimizer must stall for the first time, on all holders but one.

**Fix.** Each layer state is copied by one of its holders, while that waits for its peers. The [shares](../earlier-state.md#shares) make up the step before.

**Cost.** Each worker copies a third of its state or less, mostly in idle time. The shares needed [all their holders](lost-share-in-a-stalled-update.md).

**Test.** `tests/agent/test_stopping.py::test_three_replicas_save_the_step_before_the_first_stall_of_pytorch_s_own_optimizer`,
`tests/simulation/test_single_losses.py::test_the_shares_make_up_the_step_before_an_update_that_stalls_on_most_holders`.
