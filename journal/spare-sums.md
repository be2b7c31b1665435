# Step 1 is computed once

**Problem.** Step 1 expects gradients below 2^10. A loss that is a sum over 512 or 1,024 tokens has larger ones, so SmolLM2 and the main job computed step 1 twice: 25 s of SmolLM2's start, and 11 of the 50 s on 497 hosts.
The new scale is the largest exponent in any micro-batch, and the bits depend on it exactly. [An earlier look](a-shorter-start.md) had found no way round.

## What the gradients look like

We recorded each parameter's exponent in each micro-batch of step 1.

| job | parameters above 2^10 | how far the step's exponent lies above one micro-batch's |
|---|---|---|
| the main job, 300 micro-batches | 2 of 389, the embedding and the head | up to 3 |
| SmolLM2-135M, 48 micro-batches | 27 of 272, with the tied embedding | up to 3 for the embedding, 5 for matrices of 110,000 elements, and 6 for vectors of 576 |
| llama-12 (12 micro-batches), local-12 (48) | none | |

## Options

| option | verdict |
|---|---|
| Guess the scales in the preflight, and verify them afterwards | Not built. Each guess must be exact, and the table shows that two micro-batches cannot tell. |
| Cut the first attempt down to what decides the scales | Not built. The embedding is among those parameters, so only the other weights' gradients would be spared: a third at most. |
| Keep one sum, and a byte for each other scale with that sum modulo 256 | Not built. It is exact and needs an eighth of the memory, but the one sum overflows just when it is needed, and it takes a kernel of its own. |
| Agree on the scales before the all-reduce | Not built. It would spare the second all-reduce, but a fault between the agreement and the sum leaves members at different scales, and each backend would need it. |
| **Sum at the likely scales too, and repeat only the all-reduce** | Chosen. |

We had rejected the last because it doubles a worker's memory. That overlooked two things: step 1 has no optimizer state yet, and only parameters near a limit need further sums.
A parameter's first gradient decides. The rise that it allows for goes from 3 exponents above a million elements to 9 for 576.
Replayed with each micro-batch as a worker's first, a rise of 4 for the middle sizes missed in 1 of SmolLM2's 48 cases, and 5 in none. The main job never missed.
SmolLM2 then holds 0.8 to 1.3 GB of spare sums over all its stages, and the main job up to 0.1 GB. They lie in a mapping of their own, which is returned before the update.

Each vote says whether that worker has every sum that is needed. If one lacks any, all compute the step again, as before. So a miss costs what every such start cost.
The checksums of the all-reduce cover the sum that was moved in, and a spot check repeats the rounding for each spare sum. `reference` still computes twice, and so checks the shortcut.

## What still computes twice

- Workers without room for a repair, since their all-reduce overwrites their own sums. GPUs, since a pass would wait for its first gradient. `--checks all`.
- A tied weight in two stages, if only one of its uses has large gradients, and workers with little spare memory.
  SmolLM2 did compute twice when it was forced into two one-way stages with `--memory 3500MiB`. We did not find out which of the two was the cause.
- Later steps. A LoRA's first matrices get their first gradient in step 2, when the optimizer's state has taken its memory.

SmolLM2 with 48 micro-batches, on three workers in the planner's layout, ran its passes once in 95 s of a busy machine, and had its step 2 s later. Its hash was that of the run that computed twice.
With 6 micro-batches it had the hash of `bbf2f81a`'s reference, and so had the main job's model.
With the main job's model, one worker and two micro-batches, the second round took 0.06 s where the passes had taken 2.7. On many hosts it is one more all-reduce and vote, which we expect to take 1.5 s.
