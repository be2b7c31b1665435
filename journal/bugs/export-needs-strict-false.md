# An export lacks sparse buffers, and extra state that is not one tensor

Severity: broken promise. Status: open.

**How it showed.** It is a documented limit. `load_state_dict` raises for the missing keys. With `strict=False` all weights load, and the rest stays as the builder made it.

**Cause.** A safetensors file holds only dense tensors, and `load_state_dict` gets what the file holds. A dense copy cannot be copied into a sparse buffer,
and `set_extra_state` would get a tensor in the place of its object.

**Fix.** None. It needs a loader of our own beside `load_file`.

**Test.** `tests/numerics/test_extra_state.py::test_every_export_loads_strictly`, which is expected to fail.

**Cost.** None.
