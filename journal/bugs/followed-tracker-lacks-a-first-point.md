# With `--wandb`, a set that a resume adds lacks its first point

Severity: broken promise. Status: open.

**How it showed.** The history and TensorBoard have the new set's evaluation of the step at which the run resumed. The curve in Weights & Biases begins with the next one.

**Found by.** An independent tester.

**Cause.** The first launch has sent that step's row, and the tracker takes nothing more for a step that it has.

**Fix.** None for a run that is followed. `unbroken wandb` sends the point if it logs the whole run afterwards. Left to try: give evaluations an axis of their own.

**Cost.** None.

**Test.** `tests/observe/test_wandb.py::test_a_set_that_a_resume_adds_has_its_first_point`
