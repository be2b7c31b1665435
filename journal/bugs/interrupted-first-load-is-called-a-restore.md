# A new run whose first load was interrupted reported `restored`

Severity: broken promise. Status: fixed.

**How it showed.** A test of joins failed on a busy machine, with `restored 0` before the run's first layout.

**Found by.** CI.

**Cause.** The workers' inventories named the layout that they had begun to load, and the coordinator took that for one that had trained.

**Fix.** The event needs a checkpoint, a reported step, or a layout that this coordinator has put in force. **Cost.** None.

**Test.** `tests/simulation/test_last_holders.py::test_a_first_layout_that_is_given_up_before_any_step_is_no_restore`.
