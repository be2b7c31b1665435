# A hook that only logs made each step slower than the last

Severity: broken promise. Status: fixed.

**How it showed.** With a hook that appends each gradient's norm to a list, a tiny model's step took 70 ms at step 600, and not 12 ms. A constant of 200 MB in a hook made it 150 ms.

**Found by.** An independent tester of this fix.

**Cause.** Since [held state is saved](held-state-lost-at-resume.md), each update copied all that had ever changed, and hashed all else twice.

**Fix.** A list or dictionary with over 100 small entries is looked at only when the state is saved, sent or spot-checked. A hook's tensor of over a million elements, and 16 times the layer's size, counts by 10,000 samples and by autograd's count of its changes.

**Test.** `tests/checkpoint/test_held_state.py::test_an_update_neither_copies_a_long_log_nor_hashes_a_data_set`, and the case "history" of `test_held_state_resumes_with_the_same_bits`.

**Cost.** A long log is still in every checkpoint, but is not hashed. A change to so large a tensor through `.data` or NumPy is seen only once it meets a sample.
