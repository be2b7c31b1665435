# Any Hugging Face decoder, by its own `forward`

## The problem

The adapter rewrote `forward` for five model types. It had no masks, no packed documents, no balance loss and no adapters, and two wrong answers had come from
details that the rewrite missed (`is_causal`, and a head of its own). transformers 5.27 has 204 causal types. Stored runs pin each layer's outputs by hash, so for
those five types and plain tokens, exactly one tensor had to go on passing between layers, under the same names.

## Options

| option | verdict |
|---|---|
| More rewrites | Each would repeat the model's masks, scales and caps, and fall behind. |
| transformers' `base_model_pp_plan` | Only 108 types declare one, and it does not say what the model computes between its modules. |
| The first layer computes every block's arguments and passes them down | It changes what passes between layers, so no stored run would resume. Masks of sequence length squared would cross the network. |
| **Each layer runs the model's `forward` with stubs for all other blocks** | Chosen. Only the batch's own mask and positions travel, and only if it has them. |

The block itself is called outside the model's `forward`, with the arguments that its stub caught. So a job that wraps or replaces `layer.block` keeps working.

## How we know that the layers are the model

The first idea was to compare logits on a shrunken configuration. It was not built: shrinking needs a table of some 100 settings and special cases
(`tests/integrations/tiny_models.py` has it), and it still fails for 10 types. A shrunken model can also lack what the real one has: Inkling 2 first needs an
earlier block's output at block 7.

Instead a trial runs the real configuration with stubs that return random numbers, and with weights that take no memory. A layer's shell has NaN for all
that it does not own, and must reproduce its block's arguments bit for bit. The same trial finds what must be passed: the tokens, a block's further outputs, and tensors
that the first layer computes for later blocks. It takes 0.07 s for 30 blocks. It cannot see inside a block, so two checks run in each pass: the blocks are called in order, and none
grows a container that is not passed on. A hidden channel between blocks would escape both. `python -m tests.integrations.all_types` looks for one in every type.

| of 204 types | first design | with early tensors and shared dictionaries |
|---|---|---|
| equal to transformers' loop | 168 | 184 |
| refused | 17 | 10 |
| no tiny model that transformers itself trains | 19 | 10 |

Equal means three steps with losses within 1e-4, and the first loss and gradient norm within 1e-5 of their value, on plain, padded and packed batches as far as the model takes them.
Some tiny configurations were mended between the two columns. The second added Gemma 3n, Gemma 4, Zamba, RoFormer and CPM-Ant.

## What the comparison found

- Falcon-H1's model sets a buffer inside its blocks. So a stub shows its block's modules to the model's initializer, though not to `forward`: BigBird's and RWKV's `forward` change their blocks, and must fail.
- `from_pretrained` unfreezes the sinusoidal positions of Marian and Pegasus, and the loss differed by 1.7e-4 at step 2. We now do the same.
- `from_pretrained` zeroes Youtu's embedding of the padding token, unlike the files. We keep the files' values.
- Five types differed by 1e-5 or more at step 3 and not at step 1. Their tiny models had gradient norms of up to 155. With clipping, and a smaller initial scale for CPM-Ant, they agree.
- With a sliding window exactly as long as the sequence, transformers builds a mask where the rewrite had none. The shell widens the window by one, to keep the kernel that those runs had.
- The preflight's plain loop loads batches with code of its own, and took a mapping's keys for the input and the target.

## Cost

The five old types keep their bits: 191 combinations of type, length, dtype, dropout, RoPE and `is_causal` gave the hashes of 11de66a, and a stored run of each resumed.

To ask the model for a block's arguments takes about 0.2 ms with warm caches, for transformers' decorators and its mask logic. We guessed that this would cost `examples/llama.py` 1.5%.
Timed alternately on a quiet machine, its reference step took 550 ms (518 to 566) against 516 ms (508 to 520) at 11de66a, three runs each. So a block now keeps its last arguments,
if the trial shows that they follow from the shape alone. That excludes OPT, which draws a random number before each block, so that a hit would change the bits.
The step has not been timed again since. The embedding and the head, and blocks on batches of changing length or with a mask, still pay the 0.2 ms.

Under `torch.compile`, only the block is compiled. The embedding, the head and the rotary angles run eagerly, so an older run that compiled whole layers may have other bits, and its resume is then refused.
