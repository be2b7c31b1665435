# Speed and faults on 64 hosts

The cluster-64 benchmark trains a GPT on 64 one-core virtual machines, and should reach 78% of the ideal, the summed speed of a plain PyTorch loop on every host.
The first runs reached 56%. We worked through the bottlenecks in turn: hosts of unequal speed, speeds that drift, and waiting inside the step.
At `cf5634e` the run reached 59% with stock MKL on both sides and 51% with [our faster GEMM](gemm.md) on both sides, so the target is missed.
Faults were cheap: in a series of 259, the median fault of each kind cost at most 0.5 s, and no bit was wrong.

An earlier figure [was not like for like](like-for-like.md). The full figures are [below](#the-figures-of-earlier-versions).

## What broke

| what we saw | why | what we did |
|---|---|---|
| In a rehearsal with 64 hosts on one machine, workers died 47 times of a `ValueError`. | Each host measures which layers' backward passes are worth splitting. A host that found none did not expect the deferred weight-gradient passes that the coordinator had scheduled. | A worker follows the schedule, even with nothing to split. |
| Step 1 took 101 s. | Hosts come up over some 20 s. The first eight began, and the other 56 waited for the step's end. | The wait for more hosts grows with their number, and a long step is restarted when the world size doubles. Step 1 now ends 53 to 63 s after the command. |
| In a storm of faults, the layout sank to 54 workers while about 60 hosts were up. No worker was admitted for 82 s. | A new worker's catch-up takes two steps, and any fault ends it. With steps of 10 s, a fault nearly always came first. | Where sending the state takes under 8% of a step, a ready worker joins at the next step. The same faults then left at least 58 workers. Steps 4 to 18 took 165 s against 171, which is within the noise. |
| A first step took 25 s, and steps with new workers 15 to 17 s. | We think it is the first use of 1 GB of memory, which is slow on these machines. | A learner touches its memory before anyone waits for it. Steps after a join then took 9 to 15 s. We did not test this change alone, and step 1 is as slow as before. |

A later series found one more bug. In a storm, **no checkpoint was written for 142 s** where one was due every 60. Each new coordinator restarted
the timer, so frequent failovers would have stopped all checkpoints. Now a coordinator that inherits unsaved steps starts a checkpoint at once.
The figures were measured before that change.

## The bottleneck, as it moved

**1. Hosts of unequal speed.** We had expected a factor of 1.4 between them, and found 2.1. With equal quotas of micro-batches a step took 12 to
14 s, and it took until step 5 or 6 to get under 10 s, because a worker's measured speed was used only after four samples.
Two samples say little about one worker, but 64 pairs show how large the noise is. Now all speed estimates are revised
together when their errors clearly exceed the noise, and steps 2 or 3 are usually under 10 s.

**2. Speeds that drift.** A worker's speed correlates at 0.9 with that of the step before, and at 0.7 with that of eight
steps earlier. In one run the busiest worker went from 9.1 to 11.1 s in two steps, with a mean of 7.1 s, and no new layout
came. Now only the last two samples count, and a layout that gains 0.5 s is taken however many came before it.
**We cannot show that this raised goodput:** one run before both changes got 54.7%, one between them 50.2%, and three
after them 52.4 to 56.0%.

**3. Waiting, and slower passes.** The mean over the workers, in six traced steps of the last three of those runs:

| | seconds |
|---|---|
| the ideal step | 5.36 |
| our passes take longer by | 1.34 |
| adding to the sums, and the update | 0.05 |
| waiting for a pass's input | 1.65 |
| the all-reduce and the commit, mostly waiting for the slowest | 1.35 |

- **The slowest worker of the moment.** A step took about 0.5 s more than its busiest worker computed. We replayed
  five predictors on traced steps, from the plain mean to the last step alone. Each erred by 7 to 10%, and the worst of
  64 workers was mostly 15 to 35% slower than predicted. No quotas that are fixed before a step can do much about that.
- **Slower passes.** In one process on such a machine, our arithmetic took about 6% longer than plain PyTorch. On a
  worker, the network's threads, the kernel and the machine's own services took about a sixth of the busy time, and that time
  counts as part of the passes. 1F1B sends half as much, and its passes took 6.3 s against 6.7, but it waited longer.

Even with no waiting, these passes would have allowed only 80%. [Offloading micro-batches](offloading.md) and our own GEMM came next.

**4. What is left.** At `cf5634e`, in one traced step of each of three runs:

| | seconds |
|---|---|
| the ideal step, with our GEMM | 2.66 to 2.93 |
| our passes, offloaded ones included | 3.53 to 3.58 |
| adding to the sums, and the update | 0.04 to 0.05 |
| waiting for a pass's input | 1.03 to 1.10 |
| the all-reduce and the commit, mostly waiting for the slowest | 0.77 to 0.79 |

Our GEMM halved the ideal step, but not the cost of messages. So against an ideal with the same GEMM, the share fell from 59% to 51%.

## Healthy workers that were suspected

A worker whose reports stop is suspected, and the others [repair the step without it](repair.md). Once 14 healthy workers were suspected at a time, and that step took 9 s in place of 5.
The coordinator was then sharing a worker's core. A worker is suspected after 0.44 s of silence, and its reports are up to 0.17 s apart. The coordinator reads no reports while it plans, and allowed for that only
if planning took over 0.3 s. So a plan of 0.27 to 0.3 s made the workers with the oldest reports look silent. A test with such a pause fails on the old code, and
in later runs we logged pauses of up to 0.26 s on a shared core, against 0.1 s on a host of its own. That fits, but the run with the 14 has
no such log. Now a pause of a third of the suspicion timeout restarts that timeout.

In those later runs, 30 minutes in all and before that change, three single workers were suspected, and were heard again within 0.3 s.
Neither they nor the coordinator had paused for 0.25 s. We suspect the network: pings from the hosts to the store, sent ten times
a second by a program of their own, went unanswered for 0.45 to 1.0 s on 23 occasions, though not on those hosts at those moments.
We left the timeout as it is, since a longer one would add to the cost of every freeze and network cut. No healthy worker was suspected in the runs below.

## Thirty faults of each kind

At `405bf8c` we injected 259 faults on two sets of hosts, in 90 minutes. All 18 runs passed `verify` with the same hashes, and no healthy worker was evicted or
suspected. The trouble was in the measuring.

- **The hosts were about a fifth slower than before,** and a step took 6.8 s where we had planned for 5. The ideal had slowed as much, so our code was not the cause.
- **They slowed further, on both sets at once.** Faults were spaced for three steps of 7 s, and when steps grew longer, some faults overlapped the next.
  So only 28 crashes and 29 lost coordinators can be measured alone, where we wanted 30. A fault should be timed by the steps done since the last fault, and not by the clock.
- **Drift distorts the time lost.** The first 11 network cuts of a run seemed to cost -0.4 to -2.6 s, and the last 10 cost 0.3 to 2.1. The longest step of that run took 10.0 s.
- **A single join had never been timed here,** only joins of several hosts, and one of those had missed its target. Of 34 single joins the worst cost 1.5 s. Eleven hosts that returned at once
  took one layout after a freeze or a cut, and two after their processes had been killed.
- One crash made a step of 11.9 s among steps of 8, and one freeze a step of 10.2. Both look like a step done again, but the history does not say.
- Twice, a worker that had been frozen or cut off came back and warned that it could not write checkpoints, although the store was healthy.
  Its requests had timed out while it was away. The warning now comes only when a checkpoint is written without a worker that still cannot write.

## Wrong guesses

- That a step would take 4 s. It took 9 to 10, and a run needed a minute to start. So most of the planned comparisons were not run.
- That the planner's constants for remote hosts would be the trouble. Its layouts were as we would have chosen.

## Not done

- **Measuring the cost of repair to within 2%.** Four runs each gave 0.9%, with a standard error of 1.2.
- **Meeting the target for a loss of power on slow hosts.** [A quicker start](starting.md) took the recovery from 25 to 28 s down to 13.6 at worst, but that includes a step, and leaves little room for a longer one.
- **A host with no workers is not preferred as coordinator** below 100 hosts. So 31 of 33 lost coordinators took a worker with them.
- With equal speeds and 62 or 56 workers, the planner can propose one stage of 32 workers beside groups of two to seven.
  We saw that only in plans, never in a run. A loss of an eighth of the hosts could take such a group whole.

## Notes on the runs at 582e738

[The last section](#the-results-at-582e738) has the shares of the ideal. The peer is PyTorch's own pipelining, with the schedule that won a race of one short run each.

- **Runs alternated,** with 8 or 9 timed steps on cluster-64 and 16 or 20 on short-64. One host was lost in the first round of cluster-64, which cost the peer its run; another host took its place.
  In an earlier series on those hosts the peer got 51.3% (50.3 to 52.9) in three runs, and [we had two regressions](two-way.md#two-regressions).
  On two other sets of hosts, three runs of `582e738` without faults got 53.3 to 55.4%.
- **The time to step 1** was 32 to 36 s against 31 to 36 on cluster-64, and 15 to 16 s against 14 on short-64, which meets the target of 5 s more.
- **With a fault a minute,** the run kept 95.6% of its fault-free speed over 10 faults, and about 98% over 19 on other hosts, for each host that was up. The target is 92%.
  The second figure is rough: two hosts were lost for good as that storm began, and the fault-free runs before and after it got 617 and 579 tokens a second for each host. Against the better one it kept 95%.
  Its raw result counts three evictions of healthy workers, of which two are the lost hosts. We have not identified the third, but the 31 evictions equal in number the hosts that got a fault or were lost.
- **`unbroken plan`** misses its target of 15%. On 32 of the hosts it predicted 5.5 s (4.3 to 7.2) for a step of 6.65 s on cluster-64, and 1.45 s (1.2 to 1.8) for 1.9 s on short-64. It measures one host, and the hosts differ.
- **With torch.distributed** for the whole data path, cluster-64 got 48.3% (`torch`) and 50.2% (`torch-grid`) in one run each, against 53.4% on the same hosts.
  On short-64 `torch-grid` got 27.0% (26.5 to 27.4), against 31.3%.
- **The large model** (12 GiB of state on 22 hosts of 4 GiB) trained 9 steps of 15 s and was saved and verified, shortly before `ca7d683`. The fullest worker peaked at 2,839 MiB.

## The figures of earlier versions

An independent audit measured `31758e7` with no faults, on one-core virtual machines (AMD EPYC, family 26), with our GEMM on all sides.
It used its own additions to this harness, and we do not have its raw results. Its peer wrote no checkpoints.
The last column is the audit's estimate of what is possible if the bytes cost processor time but nobody ever waits.

| share of the ideal | runs | Unbroken | PyTorch's pipelining, best schedule | the network's limit |
|---|---|---|---|---|
| cluster-64 | 3 | 54 to 55% | 42 to 46% | 83 to 87% |
| short-64 | 3 | 27 to 30% | 33 to 34% | 61 to 68% |
| cluster-512 | 1, of 18 timed steps | 44% | not run | 83 to 87% |

In that audit cluster-512, with two hosts that only coordinated, kept 92% of its speed through six faults 45 s apart, and evicted no healthy worker.
The faults included the coordinator and an eighth of the hosts. The rest of this section is our own, older runs.

Unless another is named, figures are from commit `cf5634e`, on three sets of 64 one-core virtual machines (AMD EPYC) on shared hardware. Each set had three more
for etcd, S3 and coordinators. The hosts were unequal: a host did 430 to 999 tokens a second. The ideal was 89,591 to 98,480
tokens a second with our GEMM (3 measurements), and 47,158 to 51,658 with stock MKL (9). A share is relative to the ideal with the run's own GEMM,
on the same hosts. `verify` passed on every run, runs with the same GEMM have the same hashes, and no
healthy worker was evicted.

The storms, the faults and the cost of repair are from `405bf8c`, on two further sets, of which the same holds. **These hosts were slower, and
slowed as we went:** a step without faults took 6.4 to 8.3 s. No like-for-like ideal was measured on them, so we give those runs relative to fault-free runs on the same hosts.

### No faults

After 3 steps of warm-up. With so few steps the p99 is the longest. Step 1 ended 29 to 32 s after the command (39 to 45 s with `stock`).

| | runs x timed steps | share of the ideal | median step, s | longest, s |
|---|---|---|---|---|
| default (it chose `zb-h1`) | 3 x 12 | **50.7%** (49.9 to 52.2) | 5.3 to 5.6 | 6.2 |
| stock MKL on both sides (it chose `zb-v`) | 3 x 12 | **59.2%** (58.3 to 63.4) | 8.7 to 9.4 | 11.0 |
| `--schedule 1f1b` | 1 x 10 | 48.5% | 5.7 | 6.1 |
| `--schedule interleaved` | 1 x 10 | 48.8% | 5.7 | 6.1 |
| `--schedule zb-v` | 1 x 10 | 48.6% | 5.5 | 5.9 |
| `--schedule zb-h1` | 1 x 10 | 51.6% | 5.4 | 5.6 |
| `--exchange torch` | 1 x 10 | 49.5% | 5.6 | 6.0 |
| `--exchange torch-grid` | 1 x 10 | 51.3% | 5.4 | 5.8 |
| no checkpoints | 1 x 10 | 49.8% | 5.6 | 6.0 |

Checkpoints and repair may each cost 2%. For checkpoints we compared, in the runs with spaced faults below, 51 steps that had a checkpoint in them with the fault-free
steps around them. They took 0.03 s longer, with a standard error of 0.03. At a checkpoint a minute that is under 0.2%, so the target is **met**, though we did not show it by
alternating runs. Peak memory was [within 20% of the plan](schedules.md#on-cluster-64) for the fullest worker under three
schedules, and **missed** that under `interleaved`.

| at `405bf8c`, in the order ABBAABBA | runs x timed steps | speed, against the default's mean | the median worker's peak, MiB | the fullest's |
|---|---|---|---|---|
| default | 4 x 20 | 1.000 (0.97 to 1.03) | 998 to 1,031 | 1,488 to 1,517 |
| `--no-repair` | 4 x 20 | 1.009 (1.00 to 1.02) | 965 to 985 | 1,472 to 1,689 |

By these means **repair costs 0.9%**, and about 40 MiB a worker. That meets the target, but the standard error is 1.2 points, so 3% is not ruled out.

### Slow hosts

One run. A busy loop shared the core of one worker for 46 s, or of each worker of a stage
for 70 s. Each was done three times, to different hosts.

| at half speed | speed from the fifth step on, against the run's fault-free steps | longest step, s | target |
|---|---|---|---|
| one worker | 1.01 (0.97 to 1.03) | 6.2 | within 5 points in 5 steps: **met** |
| one stage | 1.00 (0.96 to 1.03) | 8.4 | within 8 points in 20 steps: **met**, after two slow steps |

### A storm of faults

Seeds 4, 5 and 6, one after another in one run. `kept` is the goodput for each host that was up, against that of the default's four fault-free runs above, on the same hosts and corrected for their drift.

| a fault every | faults | timed steps | kept | longest step, s | target |
|---|---|---|---|---|---|
| 15 s | 36 | 68 | **91.0%** | 10.2 | 80%: **met** |
| minute | 33 | 249 | **93.0%** | 12.1 | 92%: **met, narrowly** |

The second figure depends on the baseline, since the ideal fell by 8% during that run. Against the best and the worst fault-free run it kept 90.5 and 95.5%.
Against its own 92 steps with no fault in force or ended in the 20 s before, it kept 96.4%.

### Time lost to a fault

Faults came 22 to 30 s apart, or in the storm at a fault a minute. Up to 11 hosts got a fault one after another, and then came back together; but a host
that left came back before the next one left. A step took 7 s with all hosts, and up to 10 with 53. A crash kills a host's
processes, so its connections close at once. Network cuts alternated between both directions, only outgoing and only incoming. Where a fault overlapped
other faults or returns, the loss of them all is listed under the first, in a column of its own.

| fault | count | median; worst, s | ran into others: count; worst, s | target for the median; for the worst | |
|---|---|---|---|---|---|
| crash | 28 | 0.3; 4.2 | 5; 9.1 | half a step + 0.3 s; a step + 1 s | met alone, **missed by one overlap** |
| freeze | 34 | 0.0; 3.4 | 1; 7.3 | a step + 1 s; the deadline more | met |
| cut | 32 | 0.1; 6.0 | 2; 1.8 | the same | met |
| coordinator | 29 | 0.5; 3.2 | 3; 5.8 | the deadline + a step | met |
| leaving on SIGTERM | 34 | 0.3; 1.2 | | half a step | met |
| a join, of up to 11 hosts | 51 | 0.2; 2.3 | 4; 6.4 | half a step | met alone, **missed by one overlap** |
| of those, single hosts that had left | 34 | 0.1; 1.5 | | half a step | met |

- **Crashes and coordinators reach 30 only with their overlaps,** or with an earlier commit. At `7319699`, with steps of 4 to 5 s, 19 more crashes alone cost
  0.2 s in the median and 2.9 at worst, and 20 more coordinators 1.4 and 3.6.
- The 9.1 s were two crashes, the loss of an eighth and returns, in eight steps. The 6.4 s were 11 hosts that came in over two layouts, and then a lost coordinator.
- **A single figure can be off by 2 s or more,** since closely spaced faults are measured against the run's usual step, and the hosts drifted. Cuts went down to -2.6 s.
  The cut that cost 6.0 s had steps of 9.5 s, after steps of 9.1. On slow hosts, too, a target given in steps allows more seconds.
- In 31 of the 33 spaced losses of the coordinator, a worker went with it. No healthy worker was evicted or suspected in any run.

| from the hosts' return to a step | commit | count | median, s | worst, s | target | |
|---|---|---|---|---|---|---|
| a whole stage | `405bf8c` | 33 | 7.2 | 8.8 | 15 s | met |
| all power | `8cc9969` | 30 | 12.8 | 13.6 | 15 s | met; it took 25 to 28 s at `cf5634e` |

Those runs wrote a checkpoint every second step, and hosts were started again 2 s after the fault. Each lost stage was restored from a checkpoint by the hosts that were left,
which did not wait for the others. A loss of power killed every process of Unbroken, but etcd, the store and the machines' file caches stayed.
The first layout came after 4.5 to 5.7 s, with 54 to 60 workers. Steps took about 5 s on those hosts, so **on the slower ones it might miss.**

**Not run:** `--sum fp32-tree`, a storm with `--no-repair`, races on an uneven data-parallel group, and `first-version`. The first version and the
commit with the fp32 tree begin training on 8 of the 64 hosts, and each attempt was given up before step 1.

`benchmarks/results/rack.jsonl` at commit `fae5830` has each run's plan, steps, layouts and faults; `benchmarks/results/cluster-64.jsonl` has the runs that are still cited. `405bf8c` is series `p0` to `q2`, the rest above is among `f1` to `n1`, and the others are of older commits and experiments. A share is
`goodput / (ideal * capacity / 64)`. **In these files and in `larkspur.jsonl` (cluster-512, at the same commit), only ideals marked `IDEAL_PRODUCTS` have our GEMM.** To repeat a run, give its `plan` to `cluster.py --plan`. For the time lost:

    grep -E '"series":"[pq].","run":"..-(leave|freeze|cut|coord|crash|storm60)' benchmarks/results/cluster-64.jsonl | python benchmarks/report.py time-lost

## The results at 582e738

**Both settings miss their targets, and on short-64 PyTorch's own pipelining is faster.** The hosts were one-core virtual machines (AMD EPYC, family 26)
that differ in speed by a factor of 2, with one or two coordinator-only hosts. All sides had Unbroken's GEMM, and both versions of Unbroken had the same hashes.
All 64 workers trained, except in one run of `31758e7`, which evicted a healthy worker. Runs had 8 or 9 timed steps on cluster-64, and 16 or 20 on short-64.

| share of the ideal: median (range), runs | `582e738` | `31758e7` | PyTorch's pipelining | target |
|---|---|---|---|---|
| cluster-64 | 56.5% (55.2 to 58.6), 3 | 49.0% (47.9 to 49.0), 3 | 51.3% (50.7 to 51.8), 2, with 1F1B | 70% and 1.5 times the peer: **missed** |
| short-64 | 30.4% (29.8 to 31.8), 3 | | 34.4% (33.8 to 35.2), 3, interleaved | 42% and 1.2 times the peer: **missed** |
| short-64 on other hosts, at `ca7d683` | 31.3% (28.8 to 31.3), 3 | 23.1% (22.7 to 25.8), 3 | 33.7% (29.7 to 34.0), 3 | |

| further target at `582e738` | measured | |
|---|---|---|
| step 1 at most 5 s later than at `31758e7` | cluster-64: 32 to 36 s against 31 to 36. short-64: 15 to 16 s against 14 | met |
| a storm at 60 s keeps 92% of the speed per live host | 95.6% over 10 faults, and roughly 98% over 19 on other hosts. One eviction of a worker that may have been healthy is unexplained | met, over **only 29 faults** |
| `unbroken plan` within 15% of the step | cluster-64: 5.5 s (4.3 to 7.2) for a step of 6.65 s. short-64: 1.45 s (1.2 to 1.8) for 1.9 s | **missed** |

Raw results: [cluster-64](../benchmarks/results/cluster-64.jsonl), [short-64](../benchmarks/results/short-64.jsonl), and [the summaries](../benchmarks/results/cluster-summaries.txt), which have the peer's figures.
A run's share is `goodput / (ideal * capacity / 64)`, and its `plan` repeats it. The journal has [notes on these runs and on earlier versions](cluster-64.md#notes-on-the-runs-at-582e738), and
says [where the time goes](network-price.md).
