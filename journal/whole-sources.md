# A model's source is loaded whole, or refused

**The problem.** `CausalLM` checked that the files had every weight, and never the reverse. A checkpoint in FP8 whose `config.json` did not say so trained from the raw numbers without their scales:
the first loss was 4.9185 for 4.7604. A `config.json` with too few blocks or without biases dropped those in silence too.

**The result.** Every tensor in the files must reach the model, and every parameter must be stored in 16 bits or more.

| option | outcome |
|---|---|
| Look for each quantizer's file, such as `hf_quant_config.json` | Not built. It covers one tool at a time. |
| Warn, as `from_pretrained` does | Not built. The run would still train another model. |
| Refuse what is not read, and print the `ignored_tensors` that accept it | Chosen. |

Four kinds of tensor are not counted:

- Those that transformers itself ignores for the type, such as GPT-2's masks and the heads for predicting several tokens.
- The model's constant buffers, and `masked_bias`. Older versions of transformers saved both, and today's reports them for GPT-Neo.
- A second copy of a weight with the same values, as under each name of a tie.
- Those that the job has left out by a setting, as with `num_hidden_layers=1`. The folder's own configuration must read them.

## Adapters in 16 bits

A merge rounds each weight, which for a small change gives the old one ([the measurements](bugs/merge-into-bfloat16-loses-training.md)). Rounding at random moved the loss further from transformers',
and keeping the adapter apart would need exports with two adapters. So the merge is refused, and float32 with `precision="bf16-mixed"` is advised.
`round_adapter=True` merges as before, so that a run which began that way keeps its bits.
