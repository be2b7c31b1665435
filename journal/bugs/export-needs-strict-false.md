# An export lacks sparse buffers, and extra state that is not one tensor

Severity: broken promise. Status: fixed.

**How it showed.** `load_state_dict` raises for the missing keys. With `strict=False` all weights load, and the rest stays as the builder made it.

**Found by.** Not recorded.

**Cause.** A safetensors file holds only dense tensors, and `load_state_dict` gets what the file holds. A dense copy cannot be copied into a sparse buffer,
and `set_extra_state` would get a tensor in the place of its object.

**Fix.** No file makes `load_state_dict(load_file(...))` right, as an independent audit showed by trying each form. So there is a loader of our own,
`unbroken.exports.load_export`. The export has the flattened extra state in `extra_state.safetensors`. The loader restores that, leaves sparse buffers and
other constants as their builders made them, and refuses any other missing or spare key.

**Test.** `tests/numerics/test_extra_state.py::test_every_export_loads_strictly` and `test_an_export_names_what_only_its_loader_loads`.

**Cost.** None.
