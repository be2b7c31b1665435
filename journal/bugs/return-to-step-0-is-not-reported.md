# A run went back to step 0 without a `restored` event

Severity: missing event. Status: fixed.

**How it showed.** The coordinator and all workers were killed before the first checkpoint. The host's events went from step 20 to step 1.

**Found by.** An independent tester, which is a model.

**Cause.** A coordinator told a restore from a start by the previous layout, which only workers remember.

**Fix.** It asks whether the launch has reported any step. [Hosts now tell it that too](../what-an-order-owes.md). It costs nothing.

**Test.** `tests/simulation/test_orders.py::test_a_save_waits_for_the_steps_that_the_run_has_lost`.
