# The check of labels skipped a wrapped first layer, and refused a denoising loss

Severity: wrong answer. Status: fixed.

**How it showed.** Unshifted labels passed if the job wrapped the first layer. A job's own loss that restores lightly corrupted tokens was refused.

**Found by.** Reading the check.

**Cause.** The check took the batch for the tokens, and took 90% of equal targets for a mistake.

**Fix.** A second build of the wrapper shows which tokens it passes on. A loss of the job's own is refused only if every target is its input. Both need all later layers to be the library's.
A loss that calls no cross-entropy, as with `nll_loss` or `gather`, gets logits of zero. Each position's target is then the logit with the most negative gradient.

**Cost.** One more build of a wrapped first layer, and a few calls of such a loss.

**Test.** `tests/integrations/test_own_losses.py::test_unshifted_labels_are_refused`, `tests/integrations/test_any_model.py::test_labels_are_compared_with_what_a_wrapped_first_layer_passes_on` and `test_labels_must_be_shifted_exactly_once`
