# A large constant in a hook slows every step

Severity: broken promise. Status: fixed.

**How it showed.** A hook holds a tensor of 200 MB that nothing changes. A tiny model's step takes 150 ms.

**Found by.** An independent tester of [the fix for held state](held-state-lost-at-resume.md), which caused it.

**Cause.** What an update changes must be saved. So each tensor that a hook holds is hashed before and after each update, until it changes.

**Tried first.** None yet. A write through a NumPy view leaves no trace in PyTorch, so all the bytes are read to know that an update has not written.

- Samples and autograd's count of changes were tried, and [gave wrong bits](huge-tensor-in-a-hook-not-saved.md).
- PyTorch's copy-on-write was tried. It missed a write through a NumPy view, and a later write cut that view off from the tensor.
- Hashing only at a save, or once in a step, cannot tell an update's write from a pass's. A cache that the data set fills would then be saved, and be put back over another worker's.

Keep such a constant in a global, or in an object that all layers' hooks share. Those are not hashed.

**Left to try.** A write does leave a trace in the page tables. Linux's soft-dirty bits, or write protection by `userfaultfd`, could show which pages of a tensor in the host's memory need hashing again.

**Fix.** Large memory is marked as copy-on-write, with no copy. It is hashed again only if something has asked to write to it, even through `.data`.

**Test.** `test_an_update_does_not_read_a_large_constant` in `tests/numerics/test_update_rules.py`.
