# An export lacks sparse buffers, and extra state that is not one tensor

Severity: broken promise. Status: cannot be fixed.

**How it showed.** It is a documented limit. `load_state_dict` raises for the missing keys. With `strict=False` all weights load, and the rest stays as the builder made it.

**Found by.** Not recorded.

**Cause.** A safetensors file holds only dense tensors, and `load_state_dict` gets what the file holds. A dense copy cannot be copied into a sparse buffer,
and `set_extra_state` would get a tensor in the place of its object.

**Fix.** None. An independent audit tried each form that the file could have. `safetensors` refuses to write a sparse tensor. With a dense copy, `load_state_dict` raises even with
`strict=False`, so the weights would no longer load. With `assign=True` it loads, but the buffer turns dense. And whatever is stored as `_extra_state`, the user's `set_extra_state`
gets a tensor. So no file makes `load_state_dict(load_file(...))` right. It would take a loader of our own.
An independent reader has checked this argument.

**Test.** `tests/numerics/test_extra_state.py::test_every_export_loads_strictly`, which is expected to fail.

**Cost.** None.
