# Hosts of unequal memory, and racks

**Problem.** The planner took every worker to be as small as the smallest that it used. An independent audit showed two results on real processes.
Hosts with room for 10, 3 and 3 of 12 blocks paused. And a seventh host with 7% less memory turned three stages of two into seven stages of one, so the next crash cost a restore.

**Result.** The first pool trains, and in the second the newcomer is a spare and the crash costs no restore. Equal workers get the same layouts as before, in the same time.

## Whether a pipeline fits

The order of the workers matters, since layers differ, so the question is as hard as bin packing.

| option | verdict |
|---|---|
| Largest worker first, each taking all that fits | Not built. It fails whenever a large head needs the large worker last. |
| Round sizes down to a few classes | Not built. It pauses a run that fits, which is the bug. |
| Search sets of used workers, each with a bit mask of the places that they reach (`plan/packing.py`) | Chosen. |

Of the workers that reach the same places, only the smallest is tried, so alike workers add no states. Each stage keeps the 1,024 states that waste least, which is all of them for twelve workers.
Beyond that, with many different sizes, it can miss a pipeline that only just fits. The tests compare it with a search of every worker for every chunk (`tests/plan/every_pipeline.py`).
The same search on every second worker says whether every stage can have two replicas.

Our first answer to "what would fit" counted the present workers towards `--stages`, even those without room for any layer. Five of 150 random pools showed that.

## Which layout

1. Plan as if all were as large as the largest. If that layout suits the real workers just as well, it is the answer. Real hosts of one type differ by a few MiB, and must not pay for a second search.
2. Otherwise compare the previous layout with newcomers only where they fit, the old search for up to three teams of the larger workers, and cuts fitted to groups of like workers (`plan/unequal.py`).
3. A layout that still has all its workers gives way only to one that is neither slower nor has more layers on one worker. Among the rest, any layout with replicas everywhere beats any without.

We did not count lone stages for rule 3. One large host that holds everything has one, so it could never have shared its work with three small ones.

Times are processor seconds on a loaded machine, for 1,000 workers on separate hosts, 80 blocks and 2,048 micro-batches. Step times are the cost model's.

| workers' memory | a new plan | after a loss | predicted step | placed |
|---|---|---|---|---|
| 8 GiB, at bbf2f81a (nine runs, in turn with the next row) | 0.17 to 0.33, median 0.25 | 0.011 | 107.8 s | 1,000 |
| 8 GiB | 0.17 to 0.32, median 0.19 | 0.010 | 107.8 s | 1,000 |
| 8 GiB, plus up to 20 MiB | 0.24 to 0.38 | 0.02 | 107.6 s | 1,000 |
| 3, 8 or 16 GiB | 0.57 to 0.63 | 0.06 | 128 s | 634 |
| anything from 1 to 12 GiB | 1.4 to 1.8 | 0.14 | 181 s | 667 |

1,448 plans for random jobs and equal workers, with losses and joins, were identical to those of bbf2f81a.

What we tried for the last two rows:

| variant | 3, 8 or 16 GiB | 1 to 12 GiB |
|---|---|---|
| Cuts for the smallest worker, as before | 1,631 s | 3,154 s |
| Groups of equal size with fitted cuts, and teams above the two widest gaps in size | 128 s | 228 s, planned in 1.7 to 2.4 s |
| Instead two workers a stage, and the rest to the busiest stage that they fit | 128 s | 266 s |
| Also cuts with room for twice the in-flight limit, a team without the smallest third, and no search of far deeper teams | 128 s | 181 s |

We had guessed that fitted cuts would win in large pools. They win in small ones: 2,756 s against 2,909 s on 24 workers of three sizes.
In large ones, leaving the smallest third out wins. Unequal groups raise the in-flight limits of the small groups, which then fit only a limit that the cost model prices at 1.8 times.
Cuts that knew the final group sizes could use those spares.

## Racks

The swap that gives a group a second machine now also gives it a second rack (`plan/spreading.py`), and a layout with a group in one rack counts as twice as slow.
A rack with fewer hosts than there are stages cannot be in every group. Its workers then witness the other stages, which needed no new protocol.
On real processes, three hosts of a second rack joined three of a first. Killing the whole first rack during a step then cost no restore (one run).

## Kubernetes

| option | verdict |
|---|---|
| A Job with `backoffLimitPerIndex` | Each index still waits twice as long after each loss, which a long run on spot hosts takes to ten minutes. |
| A StatefulSet | It does not replace a pod on an unreachable node until somebody deletes that. |
| A Deployment | Chosen. It never ends by itself, so a small Job scales it to zero when the run has finished. |

None of this has run on a cluster.

## `plan` for other hardware

A job file's passes were timed on the machine at hand, whatever `flops` said. Scaling those times by a measured matrix product would keep the processor's overheads, so `plan` counts the operations instead.
A Llama of 6.7 billion parameters, with 1,048,576 tokens a step on 64 workers of 400 TFLOP/s, gets an ideal step of 1.64 s. Six operations for each parameter and token give 1.65 s.

## What is left

[Newcomers and large pools](newcomers-and-churn.md) and [sites](sites.md) came later, and replace the rules and figures above where they differ.

- Workers below 0.3 of the typical speed are still left out even if they are a stage's second replica.
- A spare is never a witness.
