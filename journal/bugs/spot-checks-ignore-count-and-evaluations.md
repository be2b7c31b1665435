# Spot checks compared neither the loss's count nor any evaluation

Severity: wrong answer. Status: fixed.

**How it showed.** With a running normaliser as the count, 59 of 60 losses differed from the reference's, with exit 0. A held-out loss that a worker had miscalculated was reported as it was.

**Cause.** Samples recorded only the tensors of training passes.

**Fix.** They record the count, and one micro-batch of each layer in every evaluation. The checker builds a new layer for the latter, since a layer may cache its weights in eval mode.

**Test.** `tests/preflight/test_recompute.py`, `tests/agent/test_findings.py::test_a_wrong_evaluation_stops_the_run`

**Cost.** One build and one forward pass of each layer in a checker, for each evaluation.

**Found by an independent audit.** This stopped a sound job at step 1: six compiled layers in two stages on one host. The evaluations took the checker past the compiler's limit of variants, so it ran a training pass eagerly.
Other shapes in an evaluation could likewise make it compile training passes for dynamic shapes. So a checker did not compile for an evaluation, until [it could keep the two apart](compiled-evaluations-not-checked.md).
