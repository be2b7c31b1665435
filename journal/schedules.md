# Choosing a pipeline schedule

On the local-12 benchmark each pipeline has 4 stages and 16 micro-batches, so 1F1B idles for 3 parts in 19 at best. Its first measurement was 56% of
the ideal, the summed speed of one plain PyTorch loop on each core. We compared 1F1B, the interleaved schedule, and two zero-bubble schedules, `zb-h1` and `zb-v`.
On one machine `zb-v` won, with 0.689 of the ideal against 0.629 for 1F1B, and on 64 hosts `zb-h1` won. So the default, `--schedule auto`, lets the planner pick.

Our `zb-v` has two model chunks a stage, laid out in a V. It splits only the last three backward passes or fewer into an input-gradient pass and a deferred weight-gradient pass.
It is hardly ahead of `interleaved`, so the gain comes from the V. The scripts and result files that this entry names are in `benchmarks/` at commit `fae5830`.

## What a model said

A throw-away simulation of 4 stages and 16 micro-batches, in which passes cost the same in every schedule, gave these shares of the ideal:

| 1F1B | two chunks a stage, in a V | four chunks a stage | a V with the last 8 backward passes split |
|---|---|---|---|
| 0.83 | 0.905 | 0.95 | 0.955 |

In that model a V beat a loop, our order of passes beat forward-first and backward-first by up to 7 points, and in-flight limits of twice
the minimum beat the minimum by 2 to 4.

## What real runs said

In a race, the variants take turns at running a few steps each. At commit `fae5830`, where local-12 is called `desk`:

```
python benchmarks/race.py desk --turns 6 "--schedule 1f1b" "--schedule zb-h1" "--schedule interleaved" "--schedule zb-v"
```

| local-12 | share (single turns) | passes, ms | bubble, all-reduce and commit, ms | peak MiB |
|---|---|---|---|---|
| 1f1b | 0.629 (0.57-0.67) | 1,123 | 298 | 459 |
| zb-h1 | 0.639 (0.58-0.71) | 1,142 | 254 | 457 |
| interleaved | 0.686 (0.60-0.81) | 1,127 | 169 | 491 |
| zb-v | 0.689 (0.60-0.83) | 1,179 | 114 | 489 |

All four ended on the same hash. Every race is in `races.txt`. Differences below
about two points are noise: one variant got 0.674 and 0.691 on the two halves of the machine at the same time.

At `d07a98e` on Intel, with five turns for 12 workers and four for 11, the order was much the same
(`races-d07a98e.jsonl`). The machine was busier for the race of 11.

| local-12 | share, 12 workers | peak MiB | share, 11 workers | peak MiB |
|---|---|---|---|---|
| 1f1b | 0.666 (0.63-0.69) | 468 | 0.599 (0.57-0.64) | 494 |
| zb-h1 | 0.651 (0.57-0.72) | 476 | 0.596 (0.57-0.63) | 492 |
| interleaved | 0.696 (0.62-0.75) | 506 | 0.625 (0.57-0.69) | 590 |
| zb-v | 0.702 (0.66-0.75) | 503 | 0.620 (0.54-0.71) | 587 |

There a zb-v worker spent 606 ms of a step in passes, and 96 on all else. The ideal's whole step is 498 ms. So the passes
alone cap the share at 82%.

| other jobs, two or three turns | 1f1b | interleaved | auto |
|---|---|---|---|
| gru | 0.709 | 0.785 | 0.800 (zb-v) |
| convnet | 0.694 | not run | 0.699 and 0.639 (zb-h1) |

On convnet the cuts decide, not the schedule: see [planner.md](planner.md).

## On cluster-64

Commit `cf5634e`, on 64 one-core virtual machines: one run each of 10 timed steps. Shares are relative to plain PyTorch with
[our GEMM](gemm.md). The planned memory is that of `unbroken plan` for 64 equal hosts, without the memory for repairs.

| | share | workers' peaks, MiB | planned, MiB | the fullest worker |
|---|---|---|---|---|
| 1f1b | 48.5% | 501 to 1,708 | 503 to 1,718 | 1% under |
| interleaved | 48.8% | 840 to 1,467 | 1,140 to 1,169 | 25% over |
| zb-v | 48.6% | 891 to 1,292 | 1,139 to 1,168 | 11% over |
| zb-h1 | 51.6% | 483 to 1,784 | 503 to 1,718 | 4% over |

`auto` chose `zb-h1`, and its three runs got 49.9 to 52.2%. So `zb-h1` leads, and we cannot rank
the others. A V is no longer ahead. It sends twice as many messages, which weigh more now that passes are short.
With PyTorch's slower GEMM `auto` chose `zb-v`, and its fullest worker peaked at 1,253 to 1,581 MiB in three runs. We did not look into why single workers
exceed the plan in a V. The hosts differ in speed, so their quotas of micro-batches are not the equal ones of this plan.

## Wrong guesses

- **Splitting the last eight passes.** A split pass costs more: it walks the graph in Python, keeps its activations, and
  comes back to them when they are cold. In one process, splitting 8 of 16 took the passes from 1.07 to 1.14 times
  a plain loop. The first whole run with eight got 56%, against 65% with none. With a cost of 12% for each split pass,
  a simulated timeline (`schedule.timeline` at the time) gives 0.908, 0.926, 0.936, 0.941, 0.938 and 0.916 for 0, 1, 2, 3, 4 and 8 splits. So model chunk `i` now
  splits its last `i` passes, and at most one fewer than there are stages.
- **Four chunks a stage.** Twice the messages cost more than the smaller bubble gained: 0.665 against 0.674, and 560 MiB against 488.
- **Lower in-flight limits, for warmer caches.** 1.2 times the minimum saved 40 MiB and no time in passes: 0.668 against 0.691.
