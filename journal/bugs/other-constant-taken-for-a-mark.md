# A constant in a host's batches was taken for a mark, although the model used it

Severity: wrong answer. Status: fixed.

**How it showed.** Every batch has the weight 2 on the first host and 3 on another. The loss applies it only to rare targets, and the first batch has none. The second host only warned.
A text that changed while a worker lived was adopted with no warning. So was a number that changed after its host had started and before a worker's first load.

**Found by.** Its author, as what an earlier fix left open.

**Cause.** A process hashes its own constant as the run's. Only the fingerprint of the first batch showed whether the model uses it.

**Fix.** A process that has such a constant loads each micro-batch a second time, and puts the run's constant into a copy of it. The first and the last layer, with the loss, compute both, in training and in evaluations.
If the results differ, the run exits 2 before the step is applied. Otherwise the backward pass goes on from the run's.

If the job raises with the run's value, that names something which only the first host has, such as a folder. The process then keeps its own. So it does within an object that cannot be copied, or that has a `__del__`.
What a layer reads through such a name is outside the batch, like [any file that a layer reads](layer-reads-the-clock.md).

**Test.** In `tests/agent/test_data_check.py`: `test_another_constant_that_only_later_batches_use_is_refused`, `test_another_constant_is_refused_if_only_the_examples_are_hashed`, `test_the_backward_pass_has_the_run_s_constant`,
`test_a_mark_may_name_what_only_its_own_process_has` and `test_the_loss_may_change_an_object_beside_a_mark`.

**Cost.** Only in a process with a mark: one more load, and one more forward pass of the first and the last layer. A job is stopped if it looks something up by its mark, and gets another result without an error for another process's.

**Since then.** [Pinned data](../pinned-data.md) has replaced the mechanism, and its tests in `tests/data/` those of the tests above that no longer exist.
