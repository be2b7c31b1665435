# Refusing a resume after an edit that the preflight misses

A user may edit the data or the code and then resume, and the run would no longer equal any uninterrupted run. The preflight misses some edits, because it tries each layer
once and samples at most 512 examples. We considered hashing the whole data set, and recomputing old steps before resuming. We chose to record a hash of each batch and check it on a resume, and to compare every
recomputed step with the history. All five edits that we tried used to exit 0, and now all are refused or stopped. The hashes cost about 0.01% of a micro-batch.

## The problem

`tests/jobs/edited.py` has a million examples, and edits one thing at one step. We trained 12 steps, made the edit, and resumed to step 14.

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
| Recompute the steps before resuming from an older checkpoint | One process would need the whole model, and the time of all workers together. Not built. |
| **Record a hash of each batch, and load the batches again on a resume** | It finds edited data before any checkpoint is given up. |
| **Compare each recomputed step with the history** | It finds any edit that changes a recorded result, also in runs of older versions. But it finds it only after `--from-save` has withdrawn the newer checkpoints. |

We do the last two. The hash is of the collated micro-batch, and costs 10 µs for the GPT example and 15 µs for the convnet:
0.005% and 0.012% of a micro-batch on one core. A step's hashes are summed, so the layout does not matter. The sum goes into the history, not into
the evidence that workers write for `verify`, so that one function (`binding_results`) decides which recorded steps the run must still reproduce. Steps that a spot check put in doubt are exempt.

The check before a resume covers about 24,000 examples a second for the GPT, and 5,000 for the convnet. Its time limit is 1 s, or 60 s with `--from-save`,
and it loads the job once more. A host that joins a live run skips it.

## What we had missed

- Comparing hashes after the update is not enough: by then the workers have written evidence that contradicts the old evidence. So the loss, count and norm
  are compared before the commit. An edited optimizer shows only afterwards. The `failed` event then names the step as `rejected`, and `verify` leaves out that evidence.
- We thought that only `--from-save` had this problem. A plain resume recomputes steps too, and so does `reference` in a directory that has a record.

## A refused resume destroyed checkpoints

`--from-save` removed the newer manifests at once, and their shards before its first checkpoint. If an edit then showed, the run
exited 2, and all progress since the older checkpoint was lost. We chose among these options by reasoning, without measurements.

| option | why, or why not |
|---|---|
| Leave the newer checkpoints in place until the run has passed them | The newest checkpoint would not be the run's, and a failover or a restore would jump to it, though it may be the damaged one. |
| Keep all their shards beside the new ones | A store with room for four checkpoints would take no more. |
| **Keep their shards within `--keep-saves`, and put the manifests back on a refusal** | Until the run saves, nothing is removed. After that the usual rotation applies, but spares the newest withdrawn checkpoint. |

Checkpoints that a spot check put in doubt are not kept, since the run may compute their steps with other results. While a withdrawn checkpoint is kept, there is
room for one fewer of the run's own, so the checkpoint that a spot check tells the user to go back to may be older than usual.

## Limits

Two kinds of edit go unnoticed: an edit to an example of a step that the check does not reach within its time limit, and an edit to code that only steps before the checkpoint ran.
A `collate` that leaves bytes uninitialised would give a false refusal.

These limits have since been narrowed: see [stale copies of the data](bugs/stale-copy-of-the-data.md), [other rates](bugs/resume-with-other-rates.md) and [uninitialised padding](bugs/uninitialised-padding-blocks-a-resume.md).
