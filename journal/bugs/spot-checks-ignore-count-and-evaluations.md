# Spot checks compared neither the loss's count nor any evaluation

Severity: wrong answer. Status: fixed.

**How it showed.** With a running normaliser as the count, 59 of 60 losses differed from the reference's, with exit 0. A held-out loss that a worker had miscalculated was reported as it was.

**Cause.** Samples recorded only the tensors of training passes.

**Fix.** They record the count, and one micro-batch of each layer in every evaluation. The checker builds a new layer for the latter, since a layer may cache its weights in eval mode.

**Test.** `tests/preflight/test_recompute.py`, `tests/agent/test_findings.py::test_a_wrong_evaluation_stops_the_run`

**Cost.** One build and one forward pass of each layer in a checker, for each evaluation.
