# Fitting the planner's cost model to real runs

The planner chooses the stages, the cuts and the data-parallel groups with a formula (`plan/cost_model.py`) whose constants were guesses. Its inputs are
layer times from a short preflight, which under load once put 6 equal blocks on one stage and 2 on another. We fitted the constants to measurements, made the
preflight's timing steadier, corrected it with the times of real steps, and tried a wider search, which lost. The predicted step time is within the target of 15%
on one machine, but misses it in 7 of 13 recorded runs, all on separate hosts, by up to 37%.

"The ideal" below is the summed speed of one plain PyTorch loop on each core. The scripts and result files that this entry names are in `benchmarks/` at commit `fae5830`.

## Constants

These come from the races on local-12 (`results/races.txt`). They are rough, and only have to rank layouts.

| constant | guess | now | from |
|---|---|---|---|
| a message within a host, for each end | 1,500 MB/s | 600 | going from one model chunk a stage to two and four cost 0.75 ms in other threads for each message of 256 KiB, and more in the passes |
| a message between hosts | 400 MB/s | 350 | that, plus 1.1 ns a byte for encryption. Not checked on a cluster |
| clearing, norm, update and hashes | 600 MB/s | 350 | 20-30 ms for 6.4 MB of sums |
| the share of the bubble that splitting backward passes removes | up to 0.6 | 0.1, or 0.35 in a V | a simulated timeline of the schedule (`schedule.timeline` at the time), with 12% added to a split pass |

Messages became cheaper after this, and the constants were left until [shared memory came](one-machine.md#schedules). With these constants, `--schedule auto` takes zb-v with two chunks a stage on local-12 and
gru, where zb-v won both races, and zb-h1 on convnet. The predicted share of the ideal on local-12 is 0.76; races gave 0.69 to 0.75.

**Corrected on [64 hosts](offloading.md).** A second chunk a stage added 0.5 s to a worker's passes, for 128 more messages of 512 KiB
sent or received, so a message between hosts now counts at 150 MB/s. Bubbles count 1.4 times, as measured on local-12, and steps
on separate hosts 1.1 times. The formula also left out that a small group needs several rounds of passes to give every worker of a large group its first input. That is why
it once proposed a group of 32 beside groups of four.

## Steadier timing in the preflight

- The clock stops while the thread waits for a core (`/proc/thread-self/schedstat`).
- Layers with the same builder, arguments and sizes get their median time, whatever each measured. The first and last
  layers are left out, since they include the data set and the loss.

Since then every run of local-12 and gru began with even cuts, also in preflights at a load average above 100 on 32 cores.

## Real steps correct the preflight

Layers that all differ have nothing to be compared with, and three preflights of convnet once gave three sets of cuts. So
workers' votes now carry each layer's median time, and after two steps the coordinator plans from those times
(`coordinator/balancer/calibration.py`). Equal layers that several groups hold tell a slow group from an expensive layer. Without such
layers, the workers of one machine are assumed to be equally fast, and for separate hosts we assume half of that.

We built this, found that six preflights had all been close, and took it out again. Then a run of convnet, whose preflight must have
timed the first layer far too high, swung between steps of 1.4 s and 2.7 s. The error was taken for the speed of that group's workers, and
moved with them to other stages. We reproduced it by adding 30 ms to that layer during the preflight alone, on 12 cores, in two runs each:

| | layouts in 14 steps | the last steps, s |
|---|---|---|
| without the correction | 4 and 6 | 1.38-1.48, and still swinging |
| with it | 2 and 2 | 1.17-1.30 |

For the same reason, on one machine a whole group that is less than 1.35 times slower than predicted is not treated as slow.

Two steps, once, proved too few: see [the bug](bugs/wrong-layer-time-is-blamed-on-workers.md). Layers are now timed in every step.

## A wider search lost

Simulated annealing over cuts and groups (commit `74936ae`) found layouts that the formula rated up to 17% better on uneven models. On
convnet they were no faster: 1.30 to 1.43 s a step until the first change of layout, against 1.31 to 1.47 in two runs and about 1.65 in a third without annealing, on a
noisy machine. Their first step was 0.8 s longer, and the search blocked the coordinator for 0.1 s. The search had only found the formula's errors.

## Hosts that share a kernel

Under `unbroken chaos`, local-12's twelve hosts have twelve names, so the planner chose the layout for separate machines: `zb-h1` at 0.75 to 0.85 s a
step, where `zb-v` took 0.70 to 0.73 under `unbroken run`. Messages now count as cheap wherever the kernel's boot id is the same. Measuring
their cost would be better than either constant. The constant for separate hosts comes from a network that runs on the hosts' own cores.

## The time to plan

Planning runs in the coordinator's event loop, so it must be quick. It grew with the square of the layers, and [a deep model never started](bugs/deep-model-stalls-the-coordinator.md).
These are processor seconds for made-up profiles with 2,048 micro-batches, in one run each on a busy machine. "After a fault" adapts the last layout while the workers wait. A search runs beside a step.

| layers | workers | stages | first plan, before | now | after a fault | search, before | now |
|---|---|---|---|---|---|---|---|
| 34 | 1,000 | 13 | 0.28 | 0.11 | 0.006 | 0.33 | 0.14 |
| 130, with tight memory | 1,000 | 41 | 21.1 | 0.65 | 0.013 | 10.4 | 0.29 |
| 5,000 | 4 | 2 | not run | 0.08 | 0.03 | | 0.06 |
| 5,000 | 1,000 | 14 | | 0.42 | 0.09 | | 0.49 |
| 5,000, with tight memory | 1,000 | 85 | | 1.2 | 0.04 | | 1.5 |

- **Costs on demand** removed the tables. Alone with the next item, they left 7.8 s for the search of the fourth row.
- **A search among about 64 places.** Evenly spread places would not do: with tight memory they can need a stage more than there are workers, and the run would pause.
  So an exact breadth-first search for the fewest stages adds its cuts. The predicted step of the second row became 0.8% longer.
- **Workers that hold the same layers are counted together.** Equal sets of 400 names had been compared element by element, for every worker of every candidate. That took the 7.8 s to 0.4.
- **Fewer depths are tried when they are large.** That took the last row's search from 3.6 s to 1.5, with the same predicted step.

Before the last item, 600 random jobs of up to 24 layers got exactly the plans that they had before. That item applies only from about 14 stages.
We did not move planning to a thread: it would hold the GIL all the same, and the simulation relies on a coordinator without threads.

## Memory

On an Intel machine, a local-12 worker in zb-v was predicted at 627 MiB and peaked at 612. That prediction leaves out what
repairs may keep. The AMD machine's workers peaked at 490 MiB; we did not read its prediction, which starts from a
footprint measured on each host.

## The plan against real runs

`predicted.py` compares the step time that `unbroken plan` predicts with a run's median. The target is an error of at most 15%.

Each job was run once, for 4 to 8 timed steps, on a machine that was fairly quiet.

| job | workers | predicted, s | measured, s | error |
|---|---|---|---|---|
| local-12's model, batch 48 | 1 | 1.59 | 1.68 | -5% |
| local-12's model, batch 96, in 3 stages | 3 | 1.23 | 1.26 | -2% |
| local-12's model, batch 96 | 4 | 0.94 | 0.94 | -1% |
| gru | 3 | 3.91 | 3.55 | +10% |
| convnet | 3 | 4.24 | 4.17 | +2% |
| 8 blocks of width 512 | 4 | 1.08 | 0.94 | +15% |

Where the plan misses:

- **It knows nothing of other programs.** An earlier round of these six met load averages of up to 157, and two of
  them were off by -51% and -72%.
- **On cluster-64,** the predicted step was 1.25 times the ideal step. With the ideal of 5.36 s in the first runs on 64 hosts, that makes 6.7 s,
  against 9.3 measured: **-28%**. With the raised constants it is 1.54 times, or -11%, but they were fitted to such hosts.

## Large tensors are cheaper by the byte

Steps of wide models were predicted 72% too long or more. The rates for updates and all-reduces came from local-12's blocks, whose 1.6 MB of
gradient sums cost mostly a fixed time for each tensor and each message. With 432 MiB of sums, the update and hashes ran at about 1,200 MB/s, and the all-reduce
at 2,400 between one host's workers. Between hosts of one busy machine the all-reduce had run at 900.

So only the first 2 MiB of a layer state's sum count at the old rates. The rest counts at 1,200 MB/s for updates, and 1,500 for all-reduces
within a machine. A count of tensors would be more direct, but this rule needs no new field in the profile, and leaves the plans for local-12, cluster-64 and cluster-512
exactly as they were. Our first guesses, 800 and 900, still gave +30% in the first row below, to which the rates were then fitted.

| job, one run each | workers | measured, s | error before | error now |
|---|---|---|---|---|
| 4 blocks of width 1,536 | 4 | 1.89 | +77% | -8% |
| 3 blocks of width 1,024, in one stage | 3 | 1.59 | +72% | -7% |
| 8 blocks of width 512, sequence 64 | 4 | 0.80 | +32% | -8% |

**Between separate hosts, large transfers are no faster.** In [large-model](large-model.md), the slowest workers all-reduced 1.8 GB in 11 to 12 s, which is
the 150 MB/s that the planner assumed. That run's median step was 16.6 s. On one of its hosts, the plan said 17.2 s before (+3%), and 15.7 with
updates at 800 MB/s (-6%). The final rate takes 0.4 s more off that (-8%), by arithmetic and not by another run.

## Every recorded run

The formula took separate hosts to be 1.1 times slower, however many there were and however few micro-batches each had. Now it models a host's speed
as a random walk, and a step waits for the slowest host. The one constant comes from [a model that replays a trace](large-runs.md#the-wait-for-the-slowest),
in which it was 0.50 to 0.66 for 16 or 32 micro-batches a worker, on 64 and 512 hosts. High in-flight limits now count for 7%, not 4%.

`predicted.py recorded` profiles a job on the local machine, and scales its passes by how fast plain PyTorch was on the recorded run's hosts
(`results/predicted.jsonl`, medians of three). Where a run was traced, we also gave the formula the passes' real times, as a coordinator
has them after two steps. **The target of 15% is missed in 7 of these 13.**

| | measured, s | from the ideal | from the trace, before | now |
|---|---|---|---|---|
| local-12 on Intel, and on AMD | 0.70, 1.20 | -1%, -13% | | |
| convnet, gru | 1.37, 1.29 | +10%, -9% | | |
| cluster-64 with PyTorch's GEMM | 9.09 | -7% | -11% | 0% |
| cluster-64, zb-v | 5.55 | -13% | -4% | +6% |
| cluster-64, zb-h1 and 1f1b | 5.52, 5.76 | **-22%, -24%** | -10% | -5% |
| cluster-512 on 8, 16 and 32 hosts | 7.89, 6.96, 8.28 | **-30%, -25%, -24%** | | |
| on 512 | 9.59 | **-35%** | -23% | -10% |
| on 997 | 6.06 | **-37%** | | |

So the predicted waits are now about right, and the rest of the error is in the passes. All seven misses ran on AMD hosts with our GEMM, where a pass in a run took much longer than
the ideal suggests. We do not know how much of that a preflight on such a host would see, since none was recorded, and on
cluster-512's hosts the GEMM's gain was never measured. We did not add a factor for it.

**The target is still missed on large-model.** Its step is mostly the all-reduce, and the plan now says 16.0 s. Three runs of that one job on such hosts took 16.6, 18.7 and
23.6 s, and no prediction could be within 15% of all three. In the last run, state also moved at half the speed. The plan does not measure the network,
so a slow network has to be described with `link`.
