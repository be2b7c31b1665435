# Spot checks skipped the evaluations of compiled layers

Severity: wrong answer. Status: fixed.

**How it showed.** A fault that showed only in a compiled layer's evaluation gave a wrong held-out loss, and nothing noticed.

**Cause.** [A checker never compiled for an evaluation](spot-checks-ignore-count-and-evaluations.md), since its shapes would change how the checker compiles training passes.

**Fix.** The checker keeps the compiler's memory of the evaluations' shapes apart from that of training. A worker may have compiled for other dynamic sizes, so after a difference the checker compiles the layer anew,
with all sizes static and with all dynamic. The difference counts only if both give the checker's first result. If they do not, that layer's evaluations are skipped, with a warning.

**Test.** In `tests/preflight/test_recompute.py`: `test_a_compiled_layer_s_evaluation_is_compared`, `test_an_evaluation_that_a_worker_compiled_for_dynamic_shapes_is_no_finding` and `test_checking_an_evaluation_does_not_change_how_training_passes_are_compiled`.

**Cost.** Each checker compiles each such layer once more.
