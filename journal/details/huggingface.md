# Hugging Face models in detail, at `bbf2f81a`

These passages [left the manual](../manual.md), and are not kept up to date.

## The model

The layers are the embedding, each block, and the head. Each runs its part of the model's own `forward` and reads only its
own weights, so no process holds the whole model.

| argument | meaning |
|---|---|
| `source` | A folder with `config.json` and safetensors files, a name on the hub, or a configuration such as `LlamaConfig(...)` for new weights. If it has an adapter, or is one, the job starts with that merged into the weights. In 16 bits, that rounds small changes away. |
| `peft=LoraConfig(...)` | Trains only adapters: LoRA, DoRA, IA3, LoHa or LoKr, with any `modules_to_save`. |
| `pretrained=False` | New weights for the configuration in a folder or on the hub. |
| `dtype=torch.bfloat16` | The type of the weights. The default is float32, whatever type the files have, and `"auto"` takes the configuration's. To compute in bfloat16 with float32 weights, give the job `precision="bf16-mixed"` instead. |
| `attn_implementation="eager"` | Or `"sdpa"`, as in `from_pretrained`. |
| `revision="..."` | A commit, tag or branch on the hub. A host that has it in its cache does not look for a newer one. |
| any other | Overrides a value of the configuration, as in `from_pretrained`. |

Keep the model's folder, or the hub's cache, on every host for as long as the run lasts: each worker builds its layers from it.
As in transformers, a head that differs from the embedding in the files is not tied, whatever `tie_word_embeddings` says. Nor is it if the source's adapter changes either.

## Batches and the loss

The input is a tensor of tokens, or a mapping with `input_ids` and any of `attention_mask` and `position_ids`. A whole batch may
be one mapping, as transformers' collators give. Its `labels` are then the target. A target of -100 is ignored.

| your targets are | use |
|---|---|
| the input tokens, as transformers' `labels` | `loss=model.loss`, which shifts them |
| the next tokens, as in `(tokens[:-1], tokens[1:])` | `loss=token_loss`, from `unbroken.huggingface` |

A job that mixes these up is refused before step 1.

- **Packed documents** stay apart if `position_ids` start again at each one and there is no `attention_mask`, as with
  `DataCollatorWithFlattening`. That is transformers' rule, and so are its gaps: recurrent blocks, such as Mamba's, and some older models ignore the boundaries.
- **A mixture of experts** gets its balance loss if its configuration has `output_router_logits=True`, as in transformers. Most
  published ones have False, so pass it to `CausalLM`. Both losses then add each micro-batch's balance loss, weighted by its number of targets.
  A loss of your own gets `(logits, balance loss times its coefficient)`.

## Export

Each start of a run records the model's configuration, its tokenizer's files and its settings for `generate`. `export --huggingface` writes them
with the weights, and needs neither the job nor the model's folder.

- With `peft`, the export is the adapter, for `AutoPeftModelForCausalLM.from_pretrained`. It names the model that the run's latest start had.
- Unless that name is sure to give the run's model, the model is written too. Load such an export with `AutoModelForCausalLM.from_pretrained`. That is so if:
  - the model's weights were new, its source had an adapter, or a value of its configuration was overridden;
  - its folder is not on the exporting machine, or no longer has the run's weights and configuration;
  - a fork names another model than an ancestor did, or has an ancestor that trained the base or is gone.
- `output_router_logits` is False in an export, since `generate` fails with it on a padded batch. Pass it again for a loss that includes the balance loss.
- If the job has changed the code, hooks, settings, constants or order of the model's layers, or has patched transformers, the export is refused, since transformers would compute something else. So it is if loading would undo a setting, as with `sliding_window` without `use_sliding_window`. `--changed-layers` overrides that.
- `--step N` picks another kept checkpoint, and `--dtype bfloat16` converts the weights, except those that transformers keeps in float32. `unbroken.huggingface.export(DIR, OUT, step=..., dtype=...)` does the same.
- `--huggingface MODEL` takes the tokenizer from the folder MODEL instead: for a run that began from a bare configuration, or a tokenizer that the job has changed, as with a `pad_token`. MODEL must have the run's configuration.
- A run that began before there were such records is refused. Repeat its `run` command once, even if it has finished. That checks the job against the run, and records it.

## What is refused

As it loads, `CausalLM` traces the model's `forward`, and refuses a model whose layers would compute something else.
Of the 204 causal types in transformers 5.27, 184 train with the losses of transformers' own loop, to within 1e-4, and 10 are refused.
The other 10, most of which need images or sound, were not compared. `python -m tests.integrations.all_types` repeats that on tiny models.

| refused | because |
|---|---|
| RWKV, BigBird, Reformer, XLM, X-MOD, HRM, Dory, Inkling 2 | The model changes its blocks or runs them several times, or a block needs the outputs of several others. |
| `model.loss` for BART, ProphetNet and a dozen similar decoders | Their own loss is not that of the next token. Use `token_loss`. |
| Dynamic RoPE, LayerDrop | A result would depend on earlier inputs, or a layer on another's random draw. |
| Quantized checkpoints, models with remote code | They are not transformers' own modules with floating-point weights. |
| A source whose adapter resizes the vocabulary, adds a bias, or is of a kind in the next row | It cannot be merged layer by layer. |
| Prompt tuning, PiSSA and other adapters that need the whole model | No process holds it. |
