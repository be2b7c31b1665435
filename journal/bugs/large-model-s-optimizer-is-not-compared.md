# In a large model, an `optimizer` that rewrites weights by their size and by other layers only gets a warning

Severity: wrong answer. Status: open.

**How it showed.** An `optimizer` scales the weights above some width by the number of layers. Beyond 8 million elements, the run warns on standard error that it could not be compared, and trains otherwise than a plain loop.

**Found by.** The author of [the fix for smaller models](whole-model-optimizer-missed.md).

**Cause.** No process may hold the whole model, so the comparison is made on cut parameters, on which such code does not act, or fails.

**Fix.** In part. The first, the middle and the last layer are now compared at their real sizes, each among stand-ins for the others. If one differs, the job gets the whole model's optimizer.
The warning remains if each layer that differs is another one, has a parameter of over 16 million elements, or differs only when other layers come first, and if `optimizer` fails on stand-ins. Refusing those jobs would refuse sound ones.

**Test.** `tests/preflight/test_whole_optimizer.py::test_a_large_model_whose_optimizer_scales_by_size_trains_rightly_or_is_refused` is expected to fail. `test_a_large_model_s_layers_are_compared_at_their_real_sizes` has the fixed part.

**Cost.** A job that got the warning builds three layers five more times, and its earlier run is refused if it trained wrongly. Initialise weights in the builders.
