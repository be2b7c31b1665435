# After --from-save, the metrics named a checkpoint that was set aside, and ignored the new ones

Severity: broken promise. Status: fixed.

**How it showed.** `unbroken_saved_step` stayed at 400 with no checkpoint in the store, and the age and the gradient norm stayed those of that step.

**Cause.** The totals kept the highest step ever reported.

**Fix.** Reports of abandoned checkpoints are left out, and the latest figures follow the new timeline.

**Test.** `tests/observe/test_going_back.py::test_the_latest_figures_are_those_of_the_new_timeline`

**Cost.** None.
