# Gemma 3 and ModernBERT, as a `model`, stop at the first batch with padding

Severity: broken promise. Status: fixed.

**How it showed.** The first micro-batch had no padding and a later one had. The run stopped there, with a message that named the line.

**Found by.** An independent tester, a model.

**Cause.** What passes between two layers is learnt from the first micro-batch, in which both masks were `None`. The second mask must later pass a layer that does not use it.

**Fix.** Once a pass has left the trial's path, a layer [passes on all that `forward` can still reach](../state-not-bytecode.md#what-is-passed-on).

**Test.** `tests/test_open_finds.py::test_a_model_with_two_kinds_of_mask_takes_a_later_batch_with_padding`.
