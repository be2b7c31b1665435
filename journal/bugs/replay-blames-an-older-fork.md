# `replay` blamed a worker for an older fork's first weights

Severity: broken promise. Status: fixed.

**How it showed.** For a fork of 0.3.0 with `--weights-only`, whose `optimizer` zeroes biases, `replay` exited 1.

**Found by.** An independent tester of the operator's tools.

**Cause.** That version let `optimizer` overwrite the parent's weights, and this one does not.

**Fix.** If an older fork's workers began with other weights, `replay` exits 2 and says why.

**Cost.** None.

**Test.** `tests/golden/test_revision_2.py::test_replay_blames_no_worker_for_the_first_weights_of_an_older_fork`
