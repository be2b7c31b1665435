# In a large model, an `optimizer` that rewrites weights by their size and by other layers only gets a warning

Severity: wrong answer. Status: open.

**How it showed.** An `optimizer` scales the weights above some width by the number of layers. Beyond 8 million elements, the run warns on standard error that it could not be compared, and trains otherwise than a plain loop.

**Found by.** The author of [the fix for smaller models](whole-model-optimizer-missed.md).

**Cause.** No process may hold the whole model, so the comparison is made on cut parameters, on which such code does not act, or fails.

**Fix.** None yet. Refusing every job that cannot be compared would refuse sound ones. Left to try: compare one real layer at a time, among stand-ins for the others.

**Test.** `tests/preflight/test_whole_optimizer.py::test_a_large_model_whose_optimizer_scales_by_size_trains_rightly_or_is_refused` is expected to fail.

**Cost.** Initialise weights in the builders.
