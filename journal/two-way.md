# A two-way pipeline, and the order of passes

On the cluster-64 benchmark a third of a step was waiting, and a V-shaped schedule could shrink the pipeline bubble only by doubling the messages. We built a two-way
pipeline, which halves the bubble without sending more activations, and tried other orders of passes and in-flight limits. The two-way pipeline is about 8% faster than `zb-h1` on cluster-64,
and slower on short-64, whose steps are short. Of the other changes, only splitting more backward passes helped.

## How it is built

Chimera and DualPipe run two pipelines in opposite directions over the same workers. For us that is a V on half as many data-parallel
groups, in which a micro-batch moves to the other half of its group at the turn. So it needed one new argument of `assign_micro_batches` in `plan/layout.py`,
and nothing in the scheduler, the repair or the commit. Each micro-batch still passes through `--stages` different workers.
The price is twice the state and twice the all-reduce on each worker.

A review found that in a small group one fast worker can get the same micro-batch in both directions, which breaks the guarantee of `--stages`.
`auto` therefore takes this schedule only with six replicas or more, none of which has over half of the micro-batches.

## How we measured

All figures are from one-core virtual machines (AMD EPYC), 64 at a time. Their speed drifts by 10% in minutes, which drowns a gain of 3% between
two runs. So most options were switched on and off from step to step within one run, in a factorial design, and the step times were regressed on
them. The switches were throw-away edits of one line each. Such a run cannot show an effect that takes more than a step to build up.

## Schedules

One run each, of 25 or 33 timed steps. Rows of one setting ran on the same hosts, one after the other. The ideal is the summed speed of a plain PyTorch loop on every host.

| setting | schedule | groups | median step, s | share of the ideal |
|---|---|---|---|---|
| cluster-64 | `two-way` | 4 of 16 | 6.73 | 58.1% |
| cluster-64 | `zb-h1` | 8 of 8 | 7.31 | 53.7% |
| short-64 | `zb-h1` | 4 of 16 | 1.62 | 30.5% |
| short-64 | `zb-h1` | 6 of 11 | 1.48 | 33.1% |
| short-64 | `zb-h1` | 8 of 8 | 1.41 | 35.1% |
| short-64 | `two-way` | 6 of 11 | 1.51 | 32.4% |

On other hosts, short-64 took about 1.65 s in `two-way` with 4 groups, and 1.68 s in `zb-v` with 6. Its optimum is flat: whatever halves the bubble
doubles either the all-reduce or the activations' messages, and the two cost about the same. On one machine `two-way` lost too ([one-machine.md](one-machine.md)).

## The order of passes and the in-flight limits

The table has the change in step time, so negative is better. Standard errors are 1.4 to 2.2 points.

| option | cluster-64, `two-way` | cluster-64, `zb-h1` | short-64, `zb-h1` |
|---|---|---|---|
| backward passes first | +8.3% | -0.8% | -0.9% |
| forward passes first | +1.1%, and +5.6% in a second run | it is the default | it is the default |
| in-flight limits a third lower | +4.2% | | |
| twice as high | +0.6% | | |
| none at all | +4.1% | +5.2% | +0.2% |
| every backward pass split | +0.7% | | -3.0% with 8 stages, -3.3% with 6, +0.9% with 4 |

Only the last option was kept: between machines the planner now splits twice as many backward passes as the pipeline's drain alone needs.
`benchmarks/step_model.py` (at commit `fae5830`) plays the real scheduler against noisy hosts. In it, 64 combinations of the two constants in the scheduler's
priority, the limits and the splits put our order within one point of the best (70.4% against 71.4%), and backward-first 4 to 6 points behind.
That model values splitting at 2 points on cluster-64.

## Two regressions

The first series that we meant to be final, at `ca7d683`, gave 51.9% (51.6 to 52.7) on cluster-64, against 50.6% for `31758e7` and 51.3% for PyTorch's 1F1B. The gain had gone, for two reasons.

- A threshold that was raised for the GRU on one machine had switched off splitting for these blocks, which defer only 13 to 15% of a backward pass.
- The planner's model had been fitted to seven layouts of short-64 and one of cluster-64. It now rated one stage a worker above `two-way`, and in two runs
  of three it changed to `1f1b` after step 2. The run that stayed got 52.7%.

`582e738` fixes both. The model now counts the slowest group as well as the slowest worker, and groups of 16 even out better than groups of 8.
We had measured options one at a time with the schedule forced, and had not run the defaults again after each merge.

## Wrong guesses

- **A late micro-batch blocks a low in-flight limit, so lifting the limits would help.** Lifting them cost 4 to 5%. We suspect the first use of
  further memory, which is slow on these machines, but did not check.
- **The model's 68% for `two-way` would carry over.** It ranks layouts correctly, and is about 10 points too hopeful.
  Real passes take 1.3 times as long as the ideal's, mostly because of [the network](network-price.md).
