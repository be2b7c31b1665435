# A group's count of steps fell behind in a layer that some batches did not use

Severity: wrong answer. Status: fixed.

**How it showed.** An Adam counted in `group["step"]`, and skipped a group without gradients. In the plain loop other layers keep that count going. The losses differed from step 11 on, with exit 0.

**Found by.** An independent tester of jobs.

**Cause.** Every trial gave every parameter a gradient at every step.

**Fix.** The preflight leaves each layer, and each of its groups, without gradients for three updates, and notes those that then differ from the whole model's optimizer. The run stops when such a set gets a gradient after a step without. Jobs that use every layer, or drop one for good, still train.

**Test.** The code and its test went with the trials. See [the sealed update](../sealed-update.md), and `tests/numerics/test_sealed_update.py`.

**Cost.** Up to 90 updates of the whole model's miniature, for an optimizer that is not PyTorch's own. A checkpoint's notes list the idle sets, which changes no hash.
