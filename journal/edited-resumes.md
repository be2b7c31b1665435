# Resuming after an edit that the preflight misses

The preflight tries each layer once and samples at most 512 examples. `tests/jobs/edited.py` has a million examples, and
edits one thing at one step. We trained 12 steps, made the edit, and resumed to step 14.

| edit | resume | at 31758e7 | now |
|---|---|---|---|
| an example of step 10 | `--from-save 8`, or 0 | exit 0; `verify` fails three promises | refused, and no file changes |
| an example of step 3 | plain | exit 0; **`verify` passes**, though the run trained on two data sets | refused, and no file changes |
| a layer, on step 10's input only | `--from-save 8` | exit 0; three promises fail | exit 2 at step 10, before its update |
| the optimizer, at step 10 only | `--from-save 8` | the same | exit 2 after step 10's update, which is not recorded |
| a held-out example | `--from-save 8` | exit 0; one promise fails | exit 2 at the first evaluation |

## Options

| option | why, or why not |
|---|---|
| Hash the whole data set at the start | It takes as long as an epoch's loading, on every host, and sees no edit to code. Not built. |
| Recompute the steps before going back | One process would need the whole model, and the time of all workers together. Not built. |
| **Record a hash of each batch, and load the batches again on a resume** | It finds edited data before any checkpoint is given up. |
| **Compare each recomputed step with the history** | It finds any edit that changes a recorded result, also in runs of older versions. But it finds it only after `--from-save` has set aside the newer checkpoints. |

We do the last two. The hash is of the collated micro-batch, and costs 10 µs for the GPT example and 15 µs for the convnet:
0.005% and 0.012% of a micro-batch on one core. A step's hashes are summed, so the layout does not matter. The sum goes into the history, not into
the workers' evidence, so that one function (`results_that_count`) decides which steps still bind the run. Steps that a spot check put in doubt do not.

The check before a resume covers about 24,000 examples a second for the GPT, and 5,000 for the convnet. It gets 1 s, or 60 s with `--from-save`,
and it loads the job once more. A host that joins a live run skips it.

## What we had missed

- Comparing hashes after the update is not enough: by then the workers have written evidence that contradicts the old. So the loss, count and norm
  are compared before the commit. An edited optimizer shows only afterwards. The `failed` event then names the step as `rejected`, and `verify` leaves out that evidence.
- We took this for a fault of `--from-save`. A plain resume recomputes steps too, and so does `reference` in a directory that has a record.

## A refused resume destroyed checkpoints

`--from-save` removed the newer manifests at once, and their shards before its first checkpoint. If an edit then showed, the run
exited 2, and all progress since the older checkpoint was lost. We chose among these by reasoning.

| option | why, or why not |
|---|---|
| Leave the newer checkpoints in place until the run has passed them | The newest checkpoint would not be the run's, and a failover or a restore would jump to it, though it may be the damaged one. |
| Keep all their shards beside the new ones | A store with room for four checkpoints would take no more. |
| **Keep their shards within `--keep-saves`, and put the manifests back on a refusal** | Until the run saves, nothing is removed. After that the usual rotation applies, but spares the newest. |

Checkpoints in doubt are not kept, since the run may compute their steps with other results. While one is set aside, there is
room for one fewer of the run's own, so the checkpoint that a spot check names may be older than usual.

## Limits

An edit to an example that only steps beyond the time limit used is not noticed, nor one to code that only steps before the checkpoint reached.
A `collate` that leaves bytes uninitialised would give a false refusal.
