# Nobody waits for the same checks twice

**Problem.** Step 1 came 1.3 to 2.0 times as late as the peer's, `Job(model=...)` needed 5 s more than a cut by hand, and on 497 hosts the first layout waited 7 to 9 s for the last tenth.
[spare-sums.md](spare-sums.md) has the other large part, the second attempt at step 1.

## Where the time went

Seconds of one traced start of each on 12 idle cores, at `79db420e`. The wide Llama has SmolLM2's depth, width and vocabulary.

| phase | llama-12 | resumed | the wide Llama | resumed | local-12 as a module | resumed |
|---|---|---|---|---|---|---|
| imports, and loading the job | 5.4 | 4.6 | 4.4 | 4.7 | 2.9 | 3.0 |
| finding the cuts | | | | | 1.9 | |
| the survey, in one process | 2.3 | 1.8 | 2.9 | 3.2 | 2.2 | 2.2 |
| the last layer's probe, beside the plain loop | 4.3 | | 3.0 | | 1.5 | |
| starting the workers | 0.8 | 0.7 | 0.8 | 0.9 | 0.5 | 0.5 |
| building or restoring the layers | 1.9 | 1.5 | 0.8 | 2.2 | 0.7 | 1.3 |
| the first step | 5.8 | 3.2 | 5.1 | 4.3 | 1.5 | 1.6 |

In a survey, the forward passes are only a tenth to two fifths. The rest builds, describes and hashes the layer, which needs no other layer.
A module's layer is slow to build since its builder makes the whole model each time. On one core, the main job's checks took 5.4 s: 1.0 for the survey, 2.7 for the probes and 0.7 for the plain loop.

## What was built

| change | gain by itself, in those timelines |
|---|---|
| **Lanes.** If the survey is slow, up to six processes take turns. Each prepares its next layer while it waits for the outputs of the one before. On a first start, the survey in order still runs beside them, since only there has each layer run after all earlier ones. A resume needs only the lanes. | The survey took 1.2, 1.9 and 0.9 s, and on a resume 1.4, 1.6 and 0.8. The module's plain loop then had less of the cores, and lost 0.5 s. |
| The workers load the job beside the preflight once that takes 0.15 s of a core. The limit was 0.5 s. | 0.4 to 0.6 s for both Llamas. |
| A sketch looks for infinities only if its norm is not finite, and a description of a layer skips classes without a function of the job's. | Perhaps 0.5 s of llama-12's isolated layers, which is within the noise. |
| **A host takes over a verdict that comes during its checks.** It must have the same survey, and the same hashes for all that it has probed and for one layer of each kind. Otherwise it just goes on. | The slowest of the 497 hosts had 0.4 of the mean speed, and made the same checks as the fastest. Not measured on real hosts. |
| A host without workers shares its verdict too. Such hosts often have more cores, and the benchmark starts them 11 s early. | A worker's host then checks as on a resume. On one core, `started` comes after 6 to 7 s in place of 13 to 15. |
| In a crowd, hosts go in the order in which they finish their checks, and the first ones look most often. The order was drawn at random, so all waited for relays on hosts that were still checking. | Not measured by itself. |

Eight files of tests of the preflight, with 212 tests, also passed with lanes forced on.

## Results

Seconds from the command to the first step, with `benchmarks/start.py`, in three alternating rounds on 32 virtual cores. The rows ran at the same time on their own cores, and slowed each other down.
The plain loops ran beside and after the new version, so it had the busier machine. "After" is `3497cecb`, which has other changes to the step too.

| job | start | `79db420e` | after | torchrun | after, over torchrun |
|---|---|---|---|---|---|
| llama-12 | new | 26.3, 21.4, 18.2 | 20.1, 17.5, 17.8 | 14.8, 13.6, 14.3 | 1.36, 1.29, 1.24 |
| | resumed | 19.1, 16.1, 14.3 | 14.5, 14.5, 13.7 | 15.0, 14.6, 14.0 | 0.97, 0.99, 0.98 |
| local-12 | new | 9.8, 9.1, 7.8 | 10.2, 8.4, 8.4 | 11.4, 12.2, 12.2 | 0.89, 0.69, 0.69 |
| | resumed | 12.1, 10.3, 8.6 | 10.0, 9.4, 9.2 | 10.2, 8.8, 9.5 | 0.98, 1.07, 0.97 |
| the same as `Job(model=...)` | new | 18.3, 18.7, 14.9 | 16.4, 16.3, 15.1 | as above | 1.44, 1.34, 1.24 |
| | resumed | 12.6, 13.3, 10.2 | 11.2, 10.9, 10.9 | | 1.10, 1.24, 1.15 |
| the convnet, 4 workers | new | 16.9, 14.0, 13.3 | 15.4, 15.7, 14.1 | 12.4, 12.7, 10.9 | 1.24, 1.24, 1.29 |
| | resumed | 16.5, 12.4, 12.1 | 13.7, 13.0, 12.3 | 12.0, 10.3, 11.4 | 1.14, 1.26, 1.08 |
| the main job's model, 4 micro-batches on one core | new | 38.0, 34.3, 31.0 | 27.9, 24.6, 25.2 | 12.5, 14.0, 10.8 | 2.23, 1.76, 2.33 |
| | resumed | 21.5, 16.8, 15.5 | 19.1, 19.0, 17.9 | 14.4, 11.4, 11.8 | 1.33, 1.67, 1.52 |

**Only the new start on one core lies wholly outside the old range,** since its step 1 is no longer computed twice. The other gains show in the traced timelines, but this series does not resolve them, and the last row may be worse.
The target of 1.2 is met by local-12 and by llama-12's resume. A new start of the others misses it, and so does a single core, where the checks overlap nothing and the spot checks repeat one micro-batch in four.
torchft, which started llama-12 in 9 to 11 s on a quieter machine, was not run. SmolLM2 was not timed on an idle machine.

## What was not built

| option | why not |
|---|---|
| Training beside the checks | Workers need more than the survey knows: the optimizers' plan, sparse gradients, the allowed uses of inputs, and the sizes of the state. And a run would have to be registered, and undone after a refusal. It would gain up to 3 s on llama-12 and 5 on SmolLM2. |
| Splitting the last layer's probe | The plain loop takes as long, and its order is the check. |
| Lanes for finding a module's cuts | About 1 s for 16 blocks. The comparison in order would have to stay as a check, so a deep model would still wait for it. The cause is that each layer's build records the whole model. |
| Starting the checkers early | The first vote waits 0.3 to 0.6 s for them, but at their priority they would get no core before. |

## Wrong guesses

- **That the check of the data took 3 s.** Our tracing wrote a file while the job loaded, so the data no longer counted as pinned, and an epoch was hashed. It takes 0.3 s, and the table leaves it out.
- **That revoking its lease removes a host's key.** After a lost answer the key has an earlier try's lease. One start of 36 hosts had its first layout 86 s after the election, which fits that.
