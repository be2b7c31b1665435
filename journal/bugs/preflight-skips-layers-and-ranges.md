# The preflight missed a fault in the fourth of like layers, and a gradient between two ranges of layers

Severity: wrong answer. Status: fixed.

**How it showed.** Both were documented limits. A builder that made its sixth layer differently passed. So did an auxiliary loss of value 0 in a global, if the model was compared a few layers at a time.

**Cause.** Layers counted as alike by their builder and their weights' shapes. The plain loop cuts its graph between ranges, and gave up comparing gradients when autograd raised.

**Fix.** Layers are alike only if their modules' classes and plain settings are equal too. A range whose graph leads to a parameter of an earlier range is refused.

Two parameters in one NumPy array still passed if they were in different ranges, since the first range's memory may have been freed and reused. On finding such addresses,
the plain loop now builds the earlier layer again. It gets the same addresses only if they are shared (`test_memory_that_numpy_owns_is_found_in_a_model_that_no_process_can_hold`).

**Test.** `tests/preflight/test_hidden_state.py::test_each_is_refused_with_the_layer_and_the_reason`, `tests/preflight/test_hidden_state.py::test_a_gradient_through_a_global_is_found_in_a_model_that_no_process_can_hold`

**Cost.** Layers that number themselves each get the whole preflight.
