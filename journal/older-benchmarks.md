# Benchmark results from before `bbf2f81a`

[benchmarks/README.md](../benchmarks/README.md) has the method and the current figures. Each result here names its commit, and "today" means that commit.
`2d19100` and `d5da3ac` were drafts of the redesign (`506cd13`), and are not in the history.

## Results at 42e8323

Commit `42e8323` without faults, on a virtual AMD EPYC (family 25) with 32 cores. There were three rounds of `local.py no-faults SETTING --warm-up 3 --steps 8`.
Every run of Unbroken had the bits of `11de66a`. Each cell has the three rounds in order ([raw results](../benchmarks/results/one-machine.csv)).
**Figures in brackets say nothing:** other tenants took the machine's cores during part of that round.

| | local-12 | llama-12 | local-30 |
|---|---|---|---|
| tokens/s | (17,094), 17,635, 16,759 | (1,199), 1,133, 1,251 | 30,329, 32,051, 31,184 |
| share of the ideal | (110%), 57%, 68% | (117%), 47%, 51% | 71%, 81%, 76% |
| over `11de66a` | (1.65), 1.05, **0.94** | (2.45), 1.18, 1.43 | 1.00, 1.01, 1.03 |
| the peer | torchft without stages | torchft without stages | PyTorch's DualPipeV |
| over the peer | (1.04), 1.06, **0.76** | (2.15), 1.09, 1.26 | 1.02, 1.07, 1.02 |
| targets over `11de66a` and the peer | 1.2 and 1.3: **missed** | 1.45 and 1.4: **missed** | 1.15 and 1.15: **missed** |
| the slowest of 8 steps over the median | (1.15), 1.06, 1.02 | (1.09), 1.15, 1.10 | 1.08, 1.11, 1.04 |
| seconds to step 1 | (8.3), 9.0, 9.9 | (25.6), 15.3, 16.8 | 9.5, 10.1, 10.2 |
| the same at `11de66a` | (14.1), 7.9, 6.9 | (73.1), 31.5, 30.4 | 9.1, 8.9, 8.9 |
| the fullest worker's MiB; at `11de66a` | 509; 505 | 1,440; 1,627 | 561; 550 |

**Only the Llama is clearly faster than at `11de66a`.** The two GPTs are level, and start up to 3 s later.
Two 12-core runs were side by side, so they may have disturbed each other. The peers' schedules were not raced again, and torchft was not run on local-30.
The ideal had micro-batches of 8 on the GPTs, and the better of 2 and 4 on the Llama, where smaller ones need less padding.

## Results on one machine

All machines were virtual, with 32 cores on shared hardware, and **their speed drifts:** a single share can be 10 points off.

![Goodput as a share of the ideal](../benchmarks/results/goodput.svg)

| target | measured | |
|---|---|---|
| 77% of the ideal, with Unbroken's GEMM | 82% (78 to 87), where `31758e7` got 73% (73 to 84) | met |
| 85% of the ideal, with stock MKL | 89% (78 to 97), where `31758e7` got 82% (78 to 92) | met by the median; **one of three runs missed** |
| 1.15 times the better pipelined peer | 1.22 (1.02 to 1.30) with Unbroken's GEMM, and 1.18 (0.99 to 1.42) with stock MKL | met by the median; **one of three rounds missed** in each |
| step 1 at most 5 s later than at `31758e7` | 0.3 to 1.1 s later; on the other jobs at most 4.9 s. The redesign has since added 1.1 s on local-12 | met, before the redesign |
| `unbroken plan` within 15% of the step | 9 to 32% too short: 14% in the median with Unbroken's GEMM, and 23% with stock MKL | **missed in three of six runs** |
| convnet, gru and moe no slower than at `31758e7` | 1.02, 1.01 and 1.06 times as fast, at `e33385f` and `a5a637d` | level, within the noise |
| llama 1.1 times as fast as at `31758e7` | at `2d19100`: 1.24, 1.04, **0.73**, 1.82 (a disturbed baseline) and 1.16, with 1, 1, **14**, 2 and 2 layouts in 26 steps | **missed in two of five runs.** The median is 1.16, or 1.10 without the disturbed round |
| local-12 no slower after the redesign than at `fae5830` | 0.995 (0.97 to 1.01) in eight simultaneous pairs of runs; **0.91** (0.83 to 1.04) in five noisier pairs run in turn | [level in the more precise series](readable-step.md#speed-before-and-after) |
| memory within 20% of the plan | 5% under to 8% over, at `e4b89fd` and `d07a98e` | met |
| repair costs at most 2% | with repair, 1.014 times the speed without; the standard error is 0.007 | met |
| checkpoints cost at most 2% | 0.4% in traces, but whole runs are too noisy to tell | not shown |
| one slow worker costs at most 8 points | 6.3, 7.5 and 8.8, at `d07a98e` | met by the median |
| a storm at 15 s keeps 80% of the speed | 89%, by the medians of two noisy series | met |
| a storm at 60 s keeps 92% | 93.6% (88.6 to 95.3) of a simultaneous run without faults, at `69bb7c4` | met narrowly by the median; **two of six runs missed** |

The journal has the runs behind these rows, for [speed](one-machine.md#the-runs-behind-the-targets) and for [faults](repair.md#the-runs-behind-the-targets).
The other jobs' raw results are [convnet](../benchmarks/results/convnet.jsonl), [gru](../benchmarks/results/gru.jsonl), [moe](../benchmarks/results/moe.jsonl) and [llama](../benchmarks/results/llama.jsonl).

### local-12 without faults

Three rounds of 20 timed steps. Every run of Unbroken had the bits of `31758e7`. **These figures are noisy:** round by round, Unbroken was
1.07 (0.98 to 1.18) times as fast as `31758e7` with its own GEMM, and 1.01 (0.96 to 1.19) with stock MKL. The targets were set on a faster
processor (AMD family 26), where `31758e7` got 64% and 74%. **So this machine accounts for much of the progress towards the targets,** and today's code has not run on that one.

With Unbroken's GEMM on all sides:

|  | runs | share of the ideal | tokens/s | workers that trained | median step, s | p99 step, s | to step 1, s | a worker's peak, MiB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| unbroken (a5a637d) | 3 | 82.2% (78.3% to 86.6%) | 20,458 (16,367 to 21,127) | 12.0 | 1.21 (1.17 to 1.49) | 1.37 (1.27 to 1.57) | 5.6 (5.3 to 5.6) | 442 (439 to 442) |
| earlier unbroken (31758e7) | 3 | 73.2% (73.0% to 84.0%) | 17,839 (16,740 to 19,075) | 12.0 | 1.38 (1.32 to 1.46) | 1.57 (1.45 to 1.61) | 4.8 (4.5 to 4.9) | 433 (429 to 498) |
| torchrun (dualpipe-v) | 3 | 66.6% (62.3% to 78.2%) | 16,248 (15,570 to 16,281) | 12.0 | 1.52 (1.51 to 1.59) | 1.59 (1.58 to 1.64) | 7.9 (7.3 to 8.1) | 475 (474 to 478) |
| torchft (dualpipe-v) | 3 | 63.9% (63.7% to 80.8%) | 16,100 (15,532 to 16,714) | 12.0 | 1.54 (1.51 to 1.58) | 1.63 (1.59 to 1.65) | 8.1 (7.8 to 8.2) | 489 (489 to 491) |
| torchft-flat (no stages) | 3 | 73.9% (72.3% to 84.8%) | 17,623 (16,879 to 19,310) | 12.0 | 1.39 (1.33 to 1.45) | 1.51 (1.47 to 1.61) | 6.1 (5.8 to 6.2) | 506 (501 to 508) |

Medians, with the range. The ideal was 24,388 (19,916 to 26,142) tokens/s. Commit a5a637d, on AMD EPYC. [Raw results](../benchmarks/results/local-12.jsonl).

With stock MKL on all sides:

|  | runs | share of the ideal | tokens/s | workers that trained | median step, s | p99 step, s | to step 1, s | a worker's peak, MiB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| unbroken (a5a637d) | 3 | 88.9% (78.2% to 97.2%) | 19,049 (15,720 to 22,744) | 12.0 | 1.29 (1.09 to 1.56) | 1.42 (1.19 to 1.65) | 5.3 (5.0 to 5.8) | 439 (438 to 440) |
| earlier unbroken (31758e7) | 3 | 81.5% (77.7% to 92.4%) | 19,066 (15,618 to 19,787) | 12.0 | 1.29 (1.25 to 1.58) | 1.53 (1.41 to 1.74) | 4.8 (4.5 to 5.5) | 433 (431 to 499) |
| torchrun (dualpipe-v) | 3 | 74.7% (68.5% to 77.3%) | 16,004 (15,548 to 16,018) | 12.0 | 1.54 (1.54 to 1.60) | 1.67 (1.62 to 1.71) | 8.1 (8.0 to 8.9) | 476 (476 to 480) |
| torchft (dualpipe-v) | 3 | 75.6% (66.2% to 79.0%) | 15,884 (15,481 to 16,196) | 12.0 | 1.55 (1.51 to 1.59) | 1.65 (1.63 to 1.71) | 8.8 (8.4 to 13.0) | 490 (489 to 492) |
| torchft-flat (no stages) | 3 | 82.3% (71.4% to 86.6%) | 17,414 (16,700 to 17,619) | 12.0 | 1.44 (1.39 to 1.44) | 1.57 (1.54 to 1.77) | 6.2 (6.1 to 6.6) | 509 (501 to 510) |

Medians, with the range. The ideal was 21,418 (20,109 to 23,395) tokens/s. Commit a5a637d, on AMD EPYC. [Raw results](../benchmarks/results/local-12.jsonl).

On Intel at `d07a98e`, both pipelined peers were ahead, with 71 and 72% against 70%. That has not been measured again.

### local-12 in a storm

These runs have the `src/` of `31758e7`, with Unbroken's GEMM on all sides, and one run of 162 to 197 s for each of the seeds 1 to 3.
"Workers that trained" counts completed steps only, so it says little about torchrun, which completes none while it restarts.

A fault every 15 s, **32 faults** for each trainer:

|  | runs | share of the ideal | tokens/s | workers that trained | hosts up |
| --- | --- | --- | --- | --- | --- |
| unbroken (60b1097) | 3 | 58.9% (58.6% to 69.1%) | 14,542 (12,965 to 15,038) | 10.8 (10.7 to 10.9) | 10.8 (10.6 to 11.1) |
| torchft-flat (no stages) | 3 | 38.5% (35.6% to 50.2%) | 9,483 (9,148 to 9,943) | 9.7 (9.4 to 9.9) | 11.1 (10.9 to 11.2) |
| torchrun (dualpipe-v) | 3 | 12.4% (6.9% to 12.8%) | 2,346 (1,772 to 3,325) | 12.0 (8.5 to 12.0) | 11.1 (10.9 to 11.2) |

| seconds lost: median, worst (faults) | coordinator | crash | cut | freeze | overlap | return | slow |
| --- | --- | --- | --- | --- | --- | --- | --- |
| unbroken (60b1097) | 1.2, 1.3 (3) | 0.5, 0.5 (3) | 0.7, 1.4 (3) | 0.6, 1.2 (4) | 1.8, 3.4 (12) | 0.3, 1.1 (6) | 0.5, 0.6 (2) |
| torchft-flat (no stages) | 2.4, 2.4 (1) | 7.3, 7.3 (1) |  | 5.6, 6.9 (2) | 8.6, 48.2 (11) | 5.7, 6.3 (2) | 1.4, 2.7 (2) |
| torchrun (dualpipe-v) |  |  |  |  | 74.1, 99.1 (6) |  | 1.0, 1.0 (1) |

Medians, with the range. The ideal was 27,912 (20,207 to 28,398) tokens/s. Commit 60b1097, on AMD EPYC. [Raw results](../benchmarks/results/local-12.jsonl).

A fault a minute, **only 10 faults** for each trainer, where a figure needs 30. It does not separate Unbroken from torchft:

|  | runs | share of the ideal | tokens/s | workers that trained | hosts up |
| --- | --- | --- | --- | --- | --- |
| unbroken (60b1097) | 3 | 70.4% (69.9% to 70.7%) | 14,313 (13,871 to 14,890) | 11.6 (11.6 to 11.7) | 11.6 (11.5 to 11.8) |
| torchft-flat (no stages) | 3 | 69.1% (65.7% to 70.3%) | 13,993 (13,038 to 14,953) | 11.2 (11.1 to 11.4) | 11.6 (11.5 to 11.9) |
| torchrun (dualpipe-v) | 3 | 50.6% (48.4% to 52.7%) | 10,248 (9,627 to 11,214) | 10.9 (9.8 to 12.0) | 11.6 (11.6 to 11.9) |

| seconds lost: median, worst (faults) | coordinator | crash | cut | overlap | return | slow |
| --- | --- | --- | --- | --- | --- | --- |
| unbroken (60b1097) | 1.5, 1.5 (1) | 1.0, 1.3 (4) | 0.7, 0.7 (1) | 1.8, 1.8 (1) | 0.3, 1.1 (6) | 0.8, 1.5 (2) |
| torchft-flat (no stages) | 5.7, 5.7 (1) | 7.5, 7.6 (4) |  | 7.3, 8.3 (2) | 0.7, 2.7 (5) | 13.0, 13.5 (2) |
| torchrun (dualpipe-v) | 17.8, 17.8 (1) | 18.1, 18.1 (1) |  | 30.5, 63.1 (4) | 17.2, 17.2 (1) | 2.6, 2.9 (2) |

Medians, with the range. The ideal was 20,904 (20,652 to 21,495) tokens/s. Commit 60b1097, on AMD EPYC. [Raw results](../benchmarks/results/local-12.jsonl).

### Time lost on local-12

A step took 1.5 to 1.7 s, or 1.3 to 1.4 s at `c324267`. Without any fault, the same measure gave -0.5 to 0.5 s. [Raw results](../benchmarks/results/local-12-time-lost.jsonl).

| fault | commit | count | median, s | range, s | target for the median; for the worst | |
|---|---|---|---|---|---|---|
| crash | `328cda6` | 32 | 0.15 | -0.3 to 1.1 | half a step + 0.3 s; a step + 1 s | met |
| crash, with `--no-repair`, run at the same time | `328cda6` | 32 | 0.64 | -0.4 to 2.2 | | |
| freeze | `8261b9e` | 34 | 0.55 | -0.2 to 3.4 | a step + 1 s; plus the deadline | met |
| cut | `8261b9e` | 34 | 0.38 | -0.6 to 1.9 | the same | met |
| coordinator | `8261b9e` | 34 | 1.09 | 0.7 to 2.0 | the deadline + a step | met |
| leaving on SIGTERM | `c324267` | 27 | -0.10 | -0.7 to 0.41 | half a step | met |
| the same, by the coordinator's host | `c324267` | 39 | 0.02 | -0.6 to 0.62 | half a step | met, narrowly |
| join, mostly of two hosts at once | `c324267` | 31 | 0.40 | 0.0 to 1.5 | half a step | the median met, **seven missed** |
| losing a whole stage, from the hosts' return to a step | `ef12b6e` | 34 | 0.35 | 0.1 to 3.1 | 15 s | met |
| losing all power, likewise | `ef12b6e` | 33 | 5.7 | 4.9 to 6.0 | 15 s | met |

Losing a stage or all power also costs the steps since the last checkpoint: in all 7.7 s (6.3 to 12.7), and 11.0 s (8.4 to 12.4).

## Results on 64 hosts

**Both settings miss their targets, and neither is clearly faster than at `11de66a`.** The hosts were one-core virtual machines (AMD EPYC) of unequal speed, whose traffic goes through a tunnel on that core.
The trainers took turns in `cluster.py`, with 20 timed steps a run on short-64 and 9 on cluster-64. Each cell has the rounds in order.

| | short-64 | cluster-64 |
|---|---|---|
| tokens/s | 29,692, 32,416, 26,751 | 35,711, 36,964 |
| share of the ideal | 46%, 51%, 42% | 70%, 73% |
| over `11de66a` | **0.99**, 1.17, **0.97** | **0.99**, 1.03 |
| the peer: the fastest schedule that we tried of PyTorch's pipelining | 1F1B, 4 stages | DualPipeV, 4 stages |
| over the peer | 1.23, 1.29, **0.98** | 1.53, 1.22 |
| targets over `11de66a` and the peer | 1.4 and 1.4: **missed** | 1.2 and 1.6: **missed** |

cluster-64 has only two rounds, and Unbroken lost a host in the second. The journal says [where the time goes](real-hosts.md).

### Faults on cluster-64

These figures are from the earlier commit `405bf8c` (series `p0` to `q2`), where a step took 7 to 10 s. The ideals of those series had stock MKL, so we give no shares.
No healthy worker was evicted. A storm with a fault every 15 s kept
**91.0%** of the speed per live host over 36 faults (target 80%), and one with a fault a minute kept **93.0%** over 33 (target 92%). One figure of time lost can be off by 2 s or more.

| fault | count | median; worst, s | overlapping others: count; worst, s | target for the median; for the worst | |
|---|---|---|---|---|---|
| crash | 28 | 0.3; 4.2 | 5; 9.1 | half a step + 0.3 s; a step + 1 s | met alone, **missed by one overlap** |
| freeze | 34 | 0.0; 3.4 | 1; 7.3 | a step + 1 s; plus the deadline | met |
| cut | 32 | 0.1; 6.0 | 2; 1.8 | the same | met |
| coordinator | 29 | 0.5; 3.2 | 3; 5.8 | the deadline + a step | met |
| leaving on SIGTERM | 34 | 0.3; 1.2 | | half a step | met |
| a join, of up to 11 hosts | 51 | 0.2; 2.3 | 4; 6.4 | half a step | met alone, **missed by one overlap** |
| of those, single hosts that had left | 34 | 0.1; 1.5 | | half a step | met |

| from the hosts' return to a step | commit | count | median, s | worst, s | target | |
|---|---|---|---|---|---|---|
| a whole stage | `405bf8c` | 33 | 7.2 | 8.8 | 15 s | met |
| all power | `8cc9969` | 30 | 12.8 | 13.6 | 15 s | met; it took 25 to 28 s at `cf5634e` |

## Results on 512 and 1,000 hosts

**Today's code has not run at these sizes.** An independent audit measured `31758e7` on cluster-512, in one run of 18 timed steps: **44%** of the ideal
without faults. With two coordinator-only hosts, the run kept 92% of its speed through six faults 45 s apart, including the coordinator and an eighth of the hosts,
and evicted no healthy worker. We do not have the audit's raw results.

The only run of cluster-1000 is older, at `ab323dc`. It trained 66 steps on 997 workers through 10 faults with the right bits, but **evicted 450 healthy workers**
and missed most targets. [The journal](scale.md#the-figures-on-512-and-1000-hosts) has its figures.

With 1,000 workers on one machine of 32 cores, in three alternating runs of `storm.py scale --faults 0 --steps 9`:

| | `73c2ef4` | `11de66a` | target |
|---|---|---|---|
| seconds to step 1 | 27 to 31 | 36 to 50 | 20: **missed** |
| the coordinator's processor seconds in a step | 1.25 (1.17 to 1.33) | 2.41 (2.22 to 3.03) | a third: **missed** |
| healthy workers evicted | 0, 5, 1 | 619, 0, 0 | none: **missed** |

## Results on large-model

One run on 23 one-core virtual machines of 4 GiB (AMD EPYC), at `d07a98e`, with `--save-every 7`. Of [two earlier attempts](large-model.md),
one failed and led to a fix, and one was stopped. [Raw results](../benchmarks/results/large-model.jsonl).

| target | measured | |
|---|---|---|
| 12 GiB of state trains | 12.04 GiB, 15 steps of about 24 s. The fullest host peaked at 3,492 of 3,983 MiB | met |
| loses a host, and admits a new one | with no restore. Loads from peers ran at 53 MB/s (22 to 91) | met |
| writes checkpoints | a stall of 2.2 s (0.7 to 3.3), then 61 and 72 MB/s in all in the background | met |
| resumes on another layout | from 10 stages to 11, in 239 s at 13 MB/s a worker. Steps 8 and 9 had the same bits again | met |
| exports | 4,110 MiB in 435 s, with 431 MiB of memory. `verify` passed | met |
| `unbroken plan` within 15% | it said 17.2 s a step | **missed** |

## The long fault tests

The saved outputs are [storm.txt](../benchmarks/results/storm.txt) from `make storm`, [storm-scale.jsonl](../benchmarks/results/storm-scale.jsonl) from `make storm-scale`,
and [simulation.txt](../benchmarks/results/simulation.txt) from `make simulate`. The first two scripts write them with `--out`.

The first two ran on one machine, the simulation was divided among ten, and the two audits ran on clusters.
The journal has [the later runs](audit-after-the-fixes.md), on the code with the fixes.

| check | commit | result |
|---|---|---|
| [`make storm`](../benchmarks/results/storm.txt): real processes | `d5da3ac` | **Incomplete, on an overloaded machine:** 17 of 26 runs finished, with 4,529 faults and no wrong bit. **Two failed.** In one [the check was wrong](changed-tests.md#the-storm-mislabelled-a-coordinators-crash). In the other an eviction took 1.12 s against a limit of 1.10 s. |
| [`make storm-scale`](../benchmarks/results/storm-scale.jsonl): 1,000 real workers on one machine | `098c823` | 12 faults, no violation, and no healthy worker evicted |
| [`make simulate`](../benchmarks/results/simulation.txt): the rules, with seeded faults | `d5da3ac` | All 120,500 runs, with the real worker code: no violation. Of 138,000 [further seeds](simulation.md#the-last-runs) at `8971ddc`, two still lose an `evicted` event. |
| [an independent audit](second-audit.md#round-6) on 32 machines, with power loss, full disks and flipped bits | `098c823` | All 80 checks pass: no wrong bit, no lost checkpoint, and all 149 evictions in time. The round before failed two: an old step reported again, since fixed, and a slow leave, which can recur. |
| [another, written afresh](final-audit.md), on two clusters of 32 hosts under load | `098c823` | No wrong bit, no lost checkpoint, and all 177 evictions in time. **One of 19 checks failed:** the warning of a full store took 20.5 s, and named the wrong cause. |

The journal's [open questions](README.md#open-questions) have the rest.

## `bbf2f81a` on 497 hosts

An independent audit ran `bbf2f81a` on cluster-512 through `cluster.py`, with 497 slow and unequal one-core hosts, and two more that only coordinated.
**Each figure is of one run.** `verify` passed on both runs of Unbroken that trained.

| run | step 1 after | evictions of healthy workers | step | share of the ideal |
|---|---|---|---|---|
| a default start, then no faults | 145 s | **1,071,** all before the first layout | 10.1 s | 57.5% |
| the same run, through ten faults in 485 s | | 0 | 10.6 s | 55.5% |
| a second default start | **no layout in 246 s** | **2,146** | | |
| half the batch, with eight cores for the coordinator | 52 s | 0 | 6.1 s | 47% |
| PyTorch's 1F1B, the only schedule that was tried | | | 20.2 s | 29% |

**That version's default start collapsed:** arriving hosts overran a coordinator that had one core. No fault needed a checkpoint. Steps vary by about 0.5 s, so smaller losses are noise.

| fault | evicted after | time lost |
|---|---|---|
| a crash, twice | 0.03, 0.15 s | up to 0.7 s |
| a freeze, twice | 3.8, 4.1 s | up to 1.1 s |
| a cut, twice | 3.6, 4.2 s | up to 3.3 s |
| the coordinator, twice | | 3.9, 3.1 s |
| 63 hosts at once; their return | 3.8 s | 5.0 s; 2.2 s |

## Starts on 497 hosts

`eabff22a` (the first start) and `6030ac82` ran the same setting with default flags, on other such hosts, where a step took 11.5 s. Times count from the workers' commands. `verify` passed on every run, and no healthy worker was evicted.
Step 1 of this job is computed twice, which takes 28 s.

| run | first layout | first step | elections |
|---|---|---|---|
| a default start, twice | 30.5, 28.1 s | 58.8, 57.3 s | 1 |
| the coordinator is killed while the hosts arrive | 29.8 s | 58.1 s | 2 |
| all hosts are killed, and restart from a checkpoint | 19.0 s | 34.5 s | 1 |

A killed coordinator's successor had a layout after 2.1 s. `storm.py scale --cap 0.07` and `python -m tests.simulation.relayed.crowds` try such starts on one machine.
