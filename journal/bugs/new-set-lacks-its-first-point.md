# TensorBoard lacked the first evaluation of a set that a resume had added

Severity: broken promise. Status: fixed.

**How it showed.** The history had the point, and the curve began later.

**Found by.** An independent tester.

**Cause.** Any second evaluation of a step counted as a repeat.

**Fix.** Evaluations count by set. [One case stays open](followed-tracker-lacks-a-first-point.md) for Weights & Biases.

**Cost.** None.

**Test.** `tests/observe/test_tensorboard.py::test_a_set_that_a_resume_adds_gets_its_first_point_and_no_other_is_repeated`
