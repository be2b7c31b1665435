# A model with `is_causal: false` was trained with causal attention

Severity: wrong answer. Status: fixed.

**How it showed.** The loss of step 1 was 2.65, and transformers gave 0.002.

**Cause.** The blocks were called with no mask and no `is_causal`, which the model's own `forward` passes on.

**Fix.** The blocks get `is_causal`, and a sliding window looks both ways.

**Test.** `tests/integrations/test_huggingface.py::test_a_model_that_is_not_causal_gives_the_logits_of_transformers`

**Cost.** A run of revision 1 keeps its old arithmetic.
