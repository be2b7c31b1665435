# A `collate` that clips a stored tensor in place is stopped in the second epoch

Severity: broken promise. Status: open.

**How it showed.** A `TensorDataset` with a `collate` that calls `x.clamp_(0, 0.5)` on each example exits 2 in its second epoch, since "the data set differs". No batch has changed. Use `x.clamp(...)`, in a fork.

**Found by.** Trying the same mistake elsewhere, after [an independent tester found it for objects](stored-examples-get-no-pins.md).

**Cause.** Each load gives a new tuple of new views, so no container shows that the example is stored. Its pin is of the values before the first `collate`.

**Fix.** None yet. Left to try: count an example as stored if two loads share a tensor's memory, and stop pinning in a process once `collate` has changed such a one.

**Test.** `tests/data/test_example_pins.py::test_collate_may_clip_a_stored_tensor` is expected to fail.
