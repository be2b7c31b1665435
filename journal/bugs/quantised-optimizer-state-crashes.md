# An optimizer with quantised state crashed the preflight

Severity: crash or hang. Status: fixed.

**How it showed.** torchao's `AdamW8bit` gave a traceback, and then "layer 0 crashed its process, or ran out of memory".

**Found by.** Its author, while trying a reported lead.

**Cause.** Its moments are a subclass of `Tensor` with no memory of its own, so hashing them raised.

**Fix.** If a hash of a layer state fails and that holds such a subclass, the job is refused with the tensor's name. It still cannot be trained.

**Test.** `tests/checkpoint/test_optimizer_state.py::test_state_in_a_tensor_with_no_memory_of_its_own_is_refused`

**Cost.** None.
