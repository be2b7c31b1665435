# `CausalLM` began with other weights than `from_pretrained`

Severity: wrong answer. Status: fixed.

**How it showed.**

- With `tokenizer=`, Gemma 3n gave all new tokens the row of token 0 in its second table, and exited 0. Gemma 4 raised an `IndexError`.
- New rows were rounded to bfloat16 if the source was stored so. SmolLM2's first loss was 4e-3 off.
- In 16 bits, the weights that `from_pretrained` keeps in float32 were rounded. That concerns 33 types, most of them for a router's bias.
- A dictionary for a nested configuration, such as `text_config`, crashed.
- An export lacked the processor's files with `tokenizer=`, kept the source's `eos_token_id` despite an override, and kept the truncation of the tokenizer's last call.

**Found by.** Independent testers, models. A sweep of all causal types then found that transformers pads the bias of a tied head with zeros, where we took the mean.

**Cause.** We repeated what transformers does for most models, instead of asking the model.

**Fix.** The configuration comes from `resize_token_embeddings` on the skeleton, and the types from the model's own plan. If the resized shapes do not follow from
that configuration, added tokens are refused: that is so for Marian, Moshi, CPM-Ant and DeepSeek V4.

**Cost.** A stored run keeps its rows and types. One of Gemma 3n or 4 with added tokens has other shapes now, so neither a resume nor a fork takes it. It still exports.

**A wrong judge.** The tester's script holds Gemma 4's fifth loss to 3e-4 of transformers'. But six seeds of transformers' own noise on the new rows give 4.1460 to 4.1508.
With the exact mean in its rows, transformers has our losses in all five decimals. The test compares with that.

**Still so.** peft's loaders read the base model's settings for `generate`, and so miss a new end token in an export of adapters alone. The manual says so.

**Test.** `tests/integrations/test_as_from_pretrained.py`, and `python -m tests.integrations.all_types` for every type.
