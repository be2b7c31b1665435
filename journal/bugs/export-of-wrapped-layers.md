# The export of a model with `checkpoint_wrapper` did not load into that model

Severity: broken promise. Status: fixed.

**How it showed.** `export` exited 0, and `load_state_dict` raised. With `strict=False`, the wrapped modules kept their initial weights.

**Cause.** The export had the names of `named_parameters`, and the wrapper gives its tensors other names in `state_dict`.

**Fix.** The preflight finds each weight and buffer in the layer's `state_dict`, and adds the names that differ to the manifest's aliases. The export uses those.

**Test.** `tests/numerics/test_extra_state.py::test_an_export_has_the_names_of_the_state_dict`

**Cost.** An alias in a manifest may be empty. An older run exports rightly from its next checkpoint on.
