# A write through `.data` to a hook's huge tensor was not saved

Severity: wrong answer. Status: fixed.

**How it showed.** A hook wrote 30 norms into a tensor of two million elements through `.data`, and clipped by them later. A resumed run ended with other bits, and no warning.

**Found by.** An independent tester of this fix.

**Cause.** [To save time](logging-hook-slows-every-step.md), so large a tensor counted only by samples and by autograd's count of its changes. Such a write can miss both.

**Fix.** Every tensor is hashed in full again.

**Test.** `tests/checkpoint/test_held_state.py::test_one_write_to_a_huge_tensor_through_data_is_saved`

**Cost.** A constant of 200 MB in one layer's hook again [makes a step take some 150 ms](large-constant-in-a-hook-is-slow.md).
