# The planner's numbers

**The problem.** The planner ranks layouts by a formula (`plan/drafts.py`), whose constants were guesses. Its inputs are
layer times from a short survey, which under load once put 6 equal blocks on one stage and 2 on another.

## Constants

From the [races](../benchmarks/results/races.txt) on desk. They are rough, and only have to rank layouts.

| constant | guess | now | from |
|---|---|---|---|
| a letter within a host, for each end | 1,500 MB/s | 600 | going from one lap to two and four cost 0.75 ms in other threads for each letter of 256 KiB, and more in the passes |
| a letter between hosts | 400 MB/s | 350 | that, plus 1.1 ns a byte for encryption. Not checked on a cluster |
| clearing, norm, update and hashes | 600 MB/s | 350 | 20-30 ms for 6.4 MB of sums |
| the share of the bubble that splitting removes | up to 0.6 | 0.1, or 0.35 in a V | `schedule.timeline`, with 12% added to a split pass |

Letters became cheaper after this, and the constants were left until [shared memory came](one-machine.md#schedules). With them `auto` takes zb-v with two laps on desk and
gru, which won both races, and zb-h1 on convnet. The predicted share on desk is 0.76; races gave 0.69 to 0.75.

**Corrected on [64 hosts](errands.md).** A second lap added 0.5 s to a worker's passes, for 128 more letters of 512 KiB
sent or received, so a letter between hosts now counts at 150 MB/s. Bubbles count 1.4 times, as measured on desk, and steps
on separate hosts 1.1 times. The formula also left out that a small pool needs several turns to start a large one. That is why
it once proposed a pool of 32 beside pools of four.

## A steadier survey

- The clock stops while the thread waits for a core (`/proc/thread-self/schedstat`).
- Layers with the same builder, arguments and sizes get their median time, whatever each measured. The first and last
  layers are left out, since they include the data set and the loss.

Since then every run of desk and gru began with even cuts, also in surveys at a load average above 100 on 32 cores.

## Real steps correct the survey

Layers that all differ have nothing to be compared with, and three surveys of convnet once gave three sets of cuts. So
votes now carry each layer's median time, and after two steps the coordinator plans from those
(`coordinator/calibration.py`). Equal layers that several pools hold tell a slow pool from a dear layer. Without such
layers, one machine's workers are taken to be alike, and separate hosts half so.

We built this, found that six surveys had all been close, and took it out again. Then a run of convnet, whose survey must have
timed the first layer far too high, swung between steps of 1.4 s and 2.7 s: the error was taken for that pool's speed, and
moved with its workers. With 30 ms added to that layer during the survey alone, on 12 cores, in two runs each:

| | layouts in 14 steps | the last steps, s |
|---|---|---|
| without the correction | 4 and 6 | 1.38-1.48, and still swinging |
| with it | 2 and 2 | 1.17-1.30 |

For the same reason, on one machine a whole pool that is less than 1.35 times off is not believed to be slow.

## A wider search lost

Annealing over cuts and pools (commit `74936ae`) found layouts that the formula rated up to 17% better on uneven models. On
convnet they were no faster: 1.30 to 1.43 s a step until the first change of layout, against 1.31 to 1.47 in two runs and about 1.65 in a third without it, on a
noisy machine. Their first step was 0.8 s longer, and the search held the coordinator for 0.1 s. It had found the formula's errors.

## Hosts that share a kernel

Under `chaos`, desk's twelve hosts have twelve names, so it got the layout for separate machines: `zb-h1` at 0.75 to 0.85 s a
step, where `zb-v` took 0.70 to 0.73 under `run`. Letters now count as cheap wherever the kernel's boot id is the same. Measuring
their cost would be better than either constant, which on separate hosts comes from a network that runs on the hosts' own cores.

## The time to plan

| workers | 12 | 64 | 512 |
|---|---|---|---|
| ms, first plan or after a change of speed | 10-14 | 40-57 | 188-216 |

## Memory

On an Intel machine, a desk worker in zb-v was predicted at 627 MiB and peaked at 612. That prediction leaves out what
repairs may keep. The AMD machine's workers peaked at 490 MiB; we did not read its prediction, which starts from a
footprint measured on each host.

## The plan against real runs

`benchmarks/predicted.py` puts the step of `unbroken plan` beside a run's median. The target is 15%.

Each was run once, for 4 to 8 timed steps, on a machine that was fairly quiet.

| job | workers | predicted, s | measured, s | error |
|---|---|---|---|---|
| desk's model, batch 48 | 1 | 1.59 | 1.68 | -5% |
| desk's model, batch 96, in 3 stages | 3 | 1.23 | 1.26 | -2% |
| desk's model, batch 96 | 4 | 0.94 | 0.94 | -1% |
| gru | 3 | 3.91 | 3.55 | +10% |
| convnet | 3 | 4.24 | 4.17 | +2% |
| 8 blocks of width 512 | 4 | 1.08 | 0.94 | +15% |

Where it misses:

- **It knows nothing of other programs.** An earlier round of these six met load averages of up to 157, and two of
  them were off by -51% and -72%.
- **Rack.** The plan's step was 1.25 times its ideal. With the 5.36 s of the first runs on 64 hosts that makes 6.7 s,
  against 9.3 measured: **-28%**. With the raised constants it is 1.54 times, or -11%, but they were fitted to such hosts.

## Large tensors are cheaper by the byte

Wide models were predicted 72% too long or more. The rates for updates and exchanges came from desk's blocks, whose 1.6 MB of
sums cost mostly by the tensor and the letter. With 432 MiB of sums, the update and hashes ran at about 1,200 MB/s, and the exchange
at 2,400 between one host's workers. Between hosts of one busy machine it had run at 900.

So only the first 2 MiB of a part's sum count at the old rates. The rest counts at 1,200 MB/s for updates, and 1,500 for exchanges
within a machine. A count of tensors would be more direct, but this needs no new fact, and leaves the plans for desk, rack and larkspur
exactly as they were. Our first guesses, 800 and 900, still gave +30% in the first row below, to which the rates were then fitted.

| job, one run each | workers | measured, s | error before | error now |
|---|---|---|---|---|
| 4 blocks of width 1,536 | 4 | 1.89 | +77% | -8% |
| 3 blocks of width 1,024, in one stage | 3 | 1.59 | +72% | -7% |
| 8 blocks of width 512, sequence 64 | 4 | 0.80 | +32% | -8% |

**Between separate hosts, bulk is no faster.** In [oversize](oversize.md), the slowest workers exchanged 1.8 GB in 11 to 12 s, which is
the 150 MB/s that the planner had. Its median step was 16.6 s. On one of its hosts, the plan said 17.2 s before (+3%), and 15.7 with
updates at 800 MB/s (-6%). The final rate takes 0.4 s more off that (-8%), by arithmetic and not by another run.

## Every recorded run

The formula took separate hosts to be 1.1 times slower, however many there were and however few micro-batches each had. Now a host's pace
is a random walk, and a step waits for the worst of them. The one constant comes from [a model that replays a trace](crowds.md#the-wait-for-the-slowest),
in which it was 0.50 to 0.66 for 16 or 32 micro-batches a worker, on 64 and 512 hosts. Wide windows now count for 7%, not 4%.

`benchmarks/predicted.py recorded` surveys a job here, and scales its passes by how fast plain PyTorch was on the run's hosts
(`results/predicted.jsonl`, medians of three). Where a run was traced, we also gave the formula the passes' real times, as a coordinator
has them after two steps. **The target of 15% is missed in 7 of these 13.**

| | measured, s | from the ideal | from the trace, before | now |
|---|---|---|---|---|
| desk on Intel, and on AMD | 0.70, 1.20 | -1%, -13% | | |
| convnet, gru | 1.37, 1.29 | +10%, -9% | | |
| rack with PyTorch's product | 9.09 | -7% | -11% | 0% |
| rack, zb-v | 5.55 | -13% | -4% | +6% |
| rack, zb-h1 and 1f1b | 5.52, 5.76 | **-22%, -24%** | -10% | -5% |
| larkspur on 8, 16 and 32 hosts | 7.89, 6.96, 8.28 | **-30%, -25%, -24%** | | |
| on 512 | 9.59 | **-35%** | -23% | -10% |
| on 997 | 6.06 | **-37%** | | |

So the waits are now about right, and the rest of the miss is in the passes. All seven ran on AMD hosts with our product, where a pass in a run took much longer than
that ideal suggests. We do not know how much of that a survey on such a host would see, since none was recorded, and on
larkspur's hosts the product's gain was never measured. We did not add a factor for it.

**Oversize is still missed.** Its step is mostly the exchange, and the plan now says 16.0 s. Three runs of that one job on such hosts took 16.6, 18.7 and
23.6 s, and no figure is within 15% of all three. In the last, state also moved at half the speed. The plan does not measure the network,
so a slow one has to be described with `link`.
