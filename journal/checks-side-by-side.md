# Checks side by side

## The problem

SmolLM2-135M-Instruct needed 39 s to `started` on 12 cores, and used one of them. In one timeline on a busy machine:

| phase | seconds |
|---|---|
| importing PyTorch, and loading the job | 4.3 |
| probing 30 blocks, each in full, since each builder has another index | 19 |
| probing the embedding and the head | 4.0 |
| the plain loop, and the layers in isolation | 6.4 |
| the held-out set | 3.7 |
| loading the job again for the check of the data | 1.4 |

The workers then loaded the job a third time. The floor is one import, one load, the builds and a step.

## What was built

**A survey.** A layer's probe needs only the outputs of the layer before it. So one process runs the layers forward, and each probe starts when its inputs are known. The plain loop and the held-out set start when the survey ends.
Verdicts are taken in the old order, so a job gets the same refusal. Each probe's outputs must equal the survey's, which also covers the repeats that the plain loop leaves out. The processes share half of the workers' memory.

**A library's blocks are alike,** whatever their position, if the job has not changed or patched them. A job's own `partial(Block, index)` is still checked in full, since its builder may do anything with that number.
These two took `started` from 39.5 to 9.3 s, and from 19.3 to 11.7 s on llama-12 (one run each, on a busy machine).

**Early loads.** If the job takes over 0.5 s to load, the workers and the check of the data load it beside the preflight. They begin after the first load has ended, which may fill a cache. A load that fails is repeated in a new process, which reports it.
The check of the data then ended 0.4 s after the preflight, and not 1.5 to 1.7.

**A host remembered what had passed,** in a note on its own disk. That did nothing for a new host, and [a verdict in the store](shared-verdicts.md) has replaced it.

**`plan` of a large model** times one layer of each kind, and says that it leaves the checks to the run. A Llama of 7B parameters with 2,048 tokens took 43 s on one busy core. The full probe of a block has 19 forward and 9 backward passes, so no number of cores would bring that under a minute.

## What else was considered

| option | why not |
|---|---|
| Training while the checks run | A refusal must come before `started`. |
| Deleting checks that the spot checks repeat | Each refuses before step 1 what those find late or never. None was deleted. |

## Wrong guesses

- **Wrapping `os.stat` shows which files a layer tests for.** An inner watch replaced the wrapper, so a layer that became inexact once a flag file existed passed from memory. The test found it. There is now one audit event for all.
- **Progress can always be printed.** Tests and scripts expect an empty standard error. A terminal gets a line every 5 s, and a file every minute.
