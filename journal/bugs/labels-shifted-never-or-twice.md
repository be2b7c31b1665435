# A causal model's unshifted labels trained in silence

Severity: wrong answer. Status: fixed.

**How it showed.** With `token_loss` and transformers' usual `labels`, the loss fell quickly, since the model learnt to copy its input.

**Cause.** `token_loss` takes targets that are shifted already, and a loss does not see the input.

**Fix.** The preflight calls the job's loss with logits that hold their own positions, and so learns which token each position is trained to predict, even if the job's
loss cuts or shifts its arguments before it calls ours. It refuses if that is the current token with `token_loss` or PyTorch's `cross_entropy`, or the token after the next with `model.loss`.
Only positions at which the right and the wrong token differ count. At least 16 of them, and nine in ten, must show the mistake.
A model with `is_causal: false`, a loss that calls neither ours nor PyTorch's `cross_entropy`, and a first layer that the job has wrapped are not checked.

**Test.** `tests/integrations/test_any_model.py::test_labels_must_be_shifted_exactly_once`

**Cost.** A right job loads one more micro-batch, and one of the held-out set.
