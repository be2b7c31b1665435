# A fork with --weights-only lost the weights that `optimizer` initialises

Severity: wrong answer. Status: fixed.

**How it showed.** A job whose `optimizer` zeroes the head was forked. The fork began at an untrained model's loss, with exit 0, and `verify` passed.

**Found by.** An independent tester of the operator's tools.

**Cause.** The parent's weights are loaded before `optimizer` runs, so that it can copy them. Nothing undid what it then wrote.

**Fix.** While `optimizer` runs in such a fork, each weight gets the parent's values back before any operator uses it, and again at the end (`numerics/update/kept_weights.py`). Only loading them again afterwards was rejected: a master copy would keep the zeros, and the first update would write them back.

**Cost.** A second copy of one layer's weights while it is built. An affected fork resumes from its checkpoints, but its first steps can no longer be computed again.

**Test.** `tests/observe/test_verdicts.py::test_a_fork_keeps_weights_that_its_optimizer_initialises`
