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

## Pinning what the user wrote

The checks above try the job, and a trial cannot show that an edit is harmless: a weight for a rare class, or a branch for step 10,000, passes them all. Each later guess at which changes matter
left others open. A `--set` passed if it had a slash, followed a failure, or moved only an integer in the data set, and an edit of code was not compared at all.

| option | why, or why not |
|---|---|
| Hash all objects that the `Job` can reach | It misses a setting of PyTorch, a patch of a library and any object in C, and it must guess which values are paths or ranks. Kept only as a second condition, below. |
| Hash the bytes of the files, and the `--set` | A comment would end a run. So would raising `steps` or moving the data, which the manual has always allowed. |
| Store the source, and show the difference | The best message, but a token in a job file would land in a shared bucket. |
| **Hash the syntax trees, the arguments and the files of settings, without what cannot reach a step** | An edit is refused unless a rule says why it is harmless. |

There are two such rules.

1. **The edit lies outside the slice.** Some fields of `Job` change no trained step, or are compared by value for every such step: `steps` and `learning_rate` are examples. They are cut from the tree, and so is each function,
   plain assignment and argument of the job file that nothing else names.
2. **Only paths differ, or one number while `steps` has moved.** This is for `config.steps` from a YAML file, which no slice can follow. With one difference and a new `steps`, that number is what moved it.
   It may have moved more, so the layers, the loss, `collate` and the optimizer must hold the same settings. The data set must hold the same numbers and read the run's files, or else give the same batch for every step so far.

Imports inside functions are followed without running them. A run that has ended without a checkpoint computes and compares every step again, so its next host may pin anew. That keeps the loop of fixing a new job.

What is not pinned: the libraries that the job's code does not import itself. The trials and the hashes of the batches still cover those.
Version 0.2 recorded no code, so its runs are pinned at their next start, and only their `--set` is compared then.

## Variables, files and constants

We first left the environment to the trials, since it is how hosts rightly differ. But a variable that acts on a rare input passes every trial, and so does a teacher whose weight is 0 in step 1. We chose by reasoning, without measurements.

| option | why, or why not |
|---|---|
| Pin every variable that is read | Libraries read dozens, and a job names its log after a host. No list of exceptions would be whole. |
| Refuse a variable only if a setting of a layer, the loss or the optimizer moves with it | Tried first. It misses a read within a pass, which leaves no trace in any setting. |
| **That rule for reads while the job is loaded or built, and a pin for those of the job's own code in a step** | Only the second kind needs the list of names for hosts and launches. The strings in the code find the reads in branches that step 1 does not take. |
| Watch which files libraries open in C while the job is loaded | The folders are not known before, and inotify cannot tell the job from other processes. |
| **Hash the tensors that the layers and the loss hold** | It works for any library and source. Plain tensors are left out if the job's code calls `empty` or the like, since those may differ at each start. |

An independent reader found that the first rule refused an unchanged job whose log held a start time. So it now leaves out values that look like a time, a process id or a host's name.

A file that the first forward pass reads is hashed too. All of this is compared as a host starts. A file that only a later pass reads, or that changes while a host trains, is not seen.

## Data that is edited before its first use

A block is pinned before the first step that reads it counts. If it was edited earlier, no step has read its old contents. Every step so far is then the same on the edited data, and the run equals the reference on that data.
The pins therefore describe one data set, on which the whole run is exact. A pass that pins everything in the background would only move the moment of pinning forward, and could not reach the start either.
It would read terabytes beside the training, so we did not build it.
