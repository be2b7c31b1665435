# A block that first uses another layer's weight after step 1, and only to choose, chooses wrongly

Severity: wrong answer. Status: fixed.

**How it showed.** From step 3 on, each block of a `model` took the `argmax` of a router that belonged to the whole model. The losses left the plain loop's, and the run exited 0.

**Found by.** An independent tester, a model.

**Cause.** A layer holds the weights that it used on the first micro-batch, and has NaN for the others. Any sum or product then stops the run, but `argmax` or a comparison hides the NaN.

**Fix.** Another layer's parameters now have [a class that refuses such a use](../whole-modules.md), as its buffers have.

**Test.** `tests/cutting/test_late_branches.py::test_a_block_cannot_choose_by_the_stand_in_of_another_layer_s_weight`
