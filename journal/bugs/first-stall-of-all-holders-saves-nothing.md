# A stop saves nothing during the first update that stalls on most of a stage's holders

Severity: lost work. Status: open. It is a regression, which we accepted for speed.

**How it showed.** The update of two or three of three replicas never ended, and the stop that followed saved no step. At fd492f3f it saved the step before.

**Found by.** An independent reader of the changed tests.

**Cause.** With three or more holders of every stage, or a lone GPU, workers [no longer copy their state](../earlier-state.md) before an update,
unless that runs the job's own code or the last one was slow. So PyTorch's own optimizer must stall for the first time, on all holders but one.

**Fix.** None yet. The copy took about 300 ms of llama-12's step, and would be 58 GB a step for a large model.

**Cost.** The steps since the last checkpoint are computed again.

**Test.** `tests/simulation/test_single_losses.py::test_three_parties_save_the_step_before_an_update_that_hangs_on_all[no warning sign]` is expected to fail.
