# A recipe sees the names that its model has

**The problem.** `CausalLM` gave `optimizer` the names in checkpoints: `0.tokens.weight`, `1.block.mlp.up_proj.weight`, `33.logits.weight`. A recipe for transformers
leaves `embed_tokens` and `lm_head` out of the weight decay or of Muon, and matched neither. An independent audit found losses 0.08 from the plain loop's within 10 steps,
against 3e-7 for a filter that matched. Nothing said so.

**The result.** Each parameter has two names. Checkpoints, hashes and `tied` keep the one from `nn.Sequential(*layers)`. The job's functions and messages get the uncut model's.

| option | outcome |
|---|---|
| Rename the layers' attributes | Not built. The layer's index would stay in front, and every stored checkpoint and step hash would change. |
| A table on the `Job`, found through the builders | Not built. A job that wraps the builders, as to freeze some weights, hides the table, and would miss in silence again. |
| Each piece of a cut model carries an `OwnNames`, which `Model.build` looks for among the layer's modules | Chosen. It survives wrappers, and any other way to cut a model can use it. |

A worker with only the head must name a tied weight after the embedding, so a piece also knows the uncut model's ties. It cannot know of a tie that the job adds, or that the job repeats a block.
The preflight sees all layers, settles those names, and probes again with them. Ordinary jobs are probed once.

The parameters still come in the order of the layers. That differs from transformers' for OPT, whose final norm precedes its blocks. Sorting them would move
the saved places of a job's own optimizer, and so refuse stored runs whose groups are the same.

## Stored runs

- `AdamW(named)` keeps `param_names` in each group, and groups are part of the state hash. So names in the groups of PyTorch's optimizers are turned back into the stored ones.
- The fingerprint was our first guess for finding changed groups. It misses a weight that moves between two groups of one block if the first rate is 0, as in a warm-up.
  So the preflight of a run with a checkpoint makes the optimizers on stand-ins under both names, and compares each weight's settings. A run of revision 4 or earlier is refused if they differ.
- A fork cannot give a layer another kind of optimizer. So a run whose embedding went to Muon by mistake goes on either with a filter that still sends it there, or with `--weights-only`.
- An optimizer of the job's own that keeps the names, as the keys of its state, is refused too.

## A filter on the former names

A new run cannot be refused for that. `"norm" in name` is a recipe for transformers, and it matched GPT-2's `ln_f` only under its former name. Such a job must train as transformers' loop does.
So a text of the job that occurs in a weight's former name and not in its present one gets a warning with both. Calling `optimizer` with the former names would also find computed texts,
but every new job would then be shown names that its model does not have. That price was [paid later](bugs/computed-filter-on-former-names.md), with the last norm left out.
