# Packed documents saw each other in many types of model

Severity: wrong answer. Status: fixed.

**How it showed.** A packed batch in Jamba had the loss 5.0920, and its documents alone had 5.1631. The manual said that they stay apart.

**Found by.** An independent tester, a model.

**Cause.** transformers' own loop does the same. A recurrence, a convolution, a model's own mask or its own positions ignore the boundaries.

**Fix.** If a job's batches mark documents, the preflight runs a row of two through the real embedding and the first block of each kind. No gradient may cross
the boundary, and the second document must be embedded as it is alone. Otherwise the job is refused, and told to pad.
Of 185 types, the 57 that leak in transformers' own logits are refused, and no other. No list of types is kept.

**Not chosen.** The first layer could unpack the row, and the head pack the logits again. That is padding with other words, and every worker would need the verdict before it builds a layer.

**A false refusal.** At first, any batch with `position_ids` was refused for such a model. An independent tester showed a sound run that could not resume.
If the first batches have no boundary, the workers now get the verdict, and stop at the first batch that has one.

**Cost.** One block of each kind is built once more, and only for packed jobs. A stored run that leaked exits 2, and names the fork.

**Test.** `tests/integrations/test_as_from_pretrained.py`, and `test_it_trains_as_in_transformers` in `tests/integrations/test_any_model.py`.
