# Where the time goes

The question for real hosts, which one machine cannot answer since its packets are nearly free and its cores equal:
does the simultaneous start hold, and where do the start and a step of the main job go, phase by phase and host by host?

**We asked for 1,000 hosts and were refused. The largest size on offer was 500:** 497 one-core workers, two one-core spares, and eight cores for etcd and S3.
So the tables have cluster-512, and the same hosts with half the batch, which is cluster-1000's work for each worker but not its size. Each column is one run, with default flags.
The hosts are virtual and unequal (300 to 1,015 tokens a second in the plain loop), their traffic goes through a tunnel that uses their own core, and their clocks differ by up to some 30 ms.

`python benchmarks/report.py breakdown` makes the tables from a run's traces and the hosts' samples. It also reads the directory of any run that was given `--trace`.
**[The fifth table](#the-fifth-table) is the current one.** The raw figures of the first four are in [cluster-512.jsonl](../benchmarks/results/cluster-512.jsonl).

## The first table: `fd492f3f`

| | cluster-512 (zb-h1, 8 stages) | half the batch (two-way, 4 groups) |
|---|---|---|
| **a step: the mean of 10** | **10.11 s** | **6.52 s** |
| the median; the slowest 1% (here the slowest of ten) | 9.99; 10.9 s | 6.28; 8.06 s |
| **the limit** | **5.96 s** | **2.98 s** |
| share of the ideal | 58.9% | 45.7% |
| **from the command to step 1** | **51.1 s** | **42.7 s** |
| its limit | 9.6 s | 6.6 s |
| elections; healthy workers evicted | 1; 0 | 1; 0 |
| *the start: seconds at which half, 90% and the last host* | | |
| had checked the job and joined | 14.2, 16.7, 25.9 | 13.9, 16.7, 26.3 |
| had built its layers and begun (without that last host) | 25.6, 25.6, 25.8 | 27.3, 27.3, 27.4 |
| had voted on step 1 | 39.5, 39.6, 39.7 | 35.1, 35.3, 35.4 |
| had voted on it again, with new scales | 50.4, 50.6, 50.7 | 41.8, 42.1, 42.2 |
| *the mean core until 90% had joined* | | |
| computing: importing PyTorch; the preflight; the agent and the rest | 22%; 48%; 8% | 22%; 48%; 9% |
| sending; on disk | 0.3%; 0.2% | 0.3%; 0.4% |
| idle: it has joined already, or waits for relays | 22% | 21% |
| *a step: ms at which half, 90% and the last worker* | | |
| had begun | 0, 39, 281 | 0, 42, 346 |
| had its first input | 323, 625, 1,136 | 107, 246, 434 |
| had run its last pass | 8,584, 9,213, 9,805 | 4,476, 4,781, 5,599 |
| had finished the all-reduce | 9,532, 9,871, 9,965 | 5,571, 6,108, 6,189 |
| had voted | 9,544, 9,881, 9,995 | 5,585, 6,122, 6,225 |
| had the decision | 10,078, 10,108, 10,283 | 6,316, 6,347, 6,643 |
| *the mean worker's wall time until 90% had voted, in ms* | | |
| computing: passes, with the network's work that preempts them | 7,420 (75%) | 3,788 (62%) |
| computing: checks, the update and the event loop | 51 | 43 |
| sending: the all-reduce's own work | 56 | 119 |
| on disk | 0 | 0 |
| waiting for the first input; for later ones | 326; 804 (11%) | 109; 532 (10%) |
| waiting for the all-reduce | 845 (9%) | 1,103 (18%) |
| waiting for the decision (and in the whole step) | 371 (569) | 423 (617) |
| *the mean core in a step* | | |
| computing: the training thread | 64.6% | 51.5% |
| sending: the tunnel, the kernel and the worker's other threads | 7.6% | 9.0% |
| stolen by the hypervisor, mostly for packets | 4.9% | 5.6% |
| the agent, the checker and the harness; on disk | 1.7%; 0.0% | 2.1%; 0.0% |
| idle | 21.1% | 31.8% |
| MB and packets that a host sends in a step | 35; 2,040 | 27; 1,660 |
| *the critical path, in ms* | 12 hops | 8 hops |
| its passes, at their stage's mean speed | 8,031 | 4,096 |
| more, since its hosts were slower than that | 1,424 | 1,089 |
| gaps between a worker's own passes; tensors on their way | 142; 230 | 294; 125 |
| from the last pass to the last vote; to the decision; the update | 190; 84; 14 | 626; 91; 25 |
| *why the last worker of each stage was last: ms more than the stage's mean* | +713 | +938 |
| more work; a slower host; more waiting | -633; +999; +347 | -537; +656; +819 |

**The limit** of a step is its 2,097,152 tokens (or half) over the ideal: 351,992 tokens a second, the sum of the 497 plain loops, all running at once, as the mean of a measurement before and one after (359,084 and 344,900).
It leaves out the network. With the bytes that must be sent, plain TCP would need 6.5 s. The start's limit is one such step, and the 3.6 s of a core that importing PyTorch took.
The rows of a step are means over five and four traced steps. `verify` passed on both runs. Step 1 of cluster-512 has the loss, norm and hash that `bbf2f81a` got with three workers on one machine.

**Why the last were last.**

- **In a step: a host that is slow just then.** The last worker of a stage had been given less work than the mean, so the quotas knew that it was slow, but it was slower still.
  It is another one in each step: none was last in most of the five. One forward pass takes 74 ms in the median, 154 ms at the 99th percentile, and up to 450 ms.
  The critical path stays on such a worker for seconds. Tensors are not slow: one that finds its receiver idle takes 4 ms in the median, and 52 ms at the 99th percentile.
- **The all-reduce's wait is mostly for those workers.** With zb-h1 the last vote comes only 190 ms after the last pass. With two-way, whose groups have 124 workers that all finish together, it is 626 ms.
- **In the start: slower hosts.** The last tenth to join ran the plain loop at 83% of the mean speed. The 9 s from 90% to the first layout are a wait for them, with 91% of the cores idle.
  Step 1 is computed twice, and its first attempt takes 3 s longer, with cold memory and equal quotas. The coordinator's host used 0.3 of its core at most, and the store's 3.6 of its 8.

So a step is within twice its limit, and half the batch is not. Of the 4.2 s above the limit, 2.1 are an idle core, 1.3 the network, and 0.6 the training thread itself.

### Faults in that run

| fault | next layout after | its step, where 10.1 s is usual |
|---|---|---|
| the coordinator's host crashes; the spare wins | 1.8 s | 12.3 s |
| one host crashes | 1.0 s | 11.1 s |
| it returns: ready after 8 s, and works from the next step on | 0.9 s after the decision | 12.3 s, with one wait of 1.5 s for a tensor |
| 63 hosts crash | 1.9 s | 13.7 s, where 11.6 s is usual without them |
| they return: ready after 5 to 15 s, and all work two steps later | 1.1 s after the decision | 11.7 s |

No healthy worker was evicted, and no step was restored. The harness, which counts until steps are steady again, gives 3.3 s for the first two together, then 1.4, 5.6 and 2.5 s.

## The second table

The question for about 500 real hosts: what have rerouting, the all-reduce's changes and [computing on](computing-on.md) gained at that size, and is 97% of the speed kept through ten faults?

`44ad827c`, on another 497 hosts with one spare. Their ideal was 352,228 tokens a second (353,616 before and 350,840 after), the same as the first hosts'. It is counted as above, and each column is one run.
That commit has rerouting, the new planner, and computing on. It lacks any later change to the all-reduce.

| | cluster-512 (two-way, 4 groups) | half the batch (two-way, 4 groups) |
|---|---|---|
| **a step: the mean of 11, and of 10** (before) | **9.39 s** (10.11) | **5.93 s** (6.52) |
| the median; the slowest 1% | 9.52; 9.74 s | 5.85; 6.84 s |
| **the limit** | **5.95 s** | **2.98 s** |
| share of the ideal (before) | 63.4% (58.9%) | 50.2% (45.7%) |
| **from the command to step 1** (before); its limit | **49.7 s** (51.1); 9.3 s | **37.3 s** (42.7); 6.4 s |
| elections; healthy workers evicted | 1; 0 | 1; 0 |
| *the start: seconds at which half, 90% and the last host* | | |
| had checked the job and joined | 15.6, 17.9, 26.6 | 14.4, 16.1, 28.8 |
| had built its layers and begun (without the last four) | 24.6, 24.6, 24.7 | 22.7, 22.8, 22.8 |
| had voted on step 1 | 37.6, 37.7, 37.8 | 30.0, 30.3, 30.5 |
| had voted on it again, with new scales | 48.6, 49.0, 49.1 | 36.6, 37.0, 37.0 |
| *the mean core until 90% had joined:* computing; sending; on disk; idle | 71%; 0.3%; 0.2%; 29% | 78%; 0.3%; 0.5%; 21% |
| *a step: ms at which half, 90% and the last worker* | | |
| had begun | 0, 28, 251 | 0, 46, 296 |
| had its first input | 136, 283, 426 | 143, 289, 487 |
| had run its last pass | 7,830, 8,124, 8,859 | 4,234, 4,542, 5,111 |
| had finished the all-reduce | 8,827, 9,139, 9,248 | 5,109, 5,495, 5,625 |
| had voted | 8,843, 9,153, 9,267 | 5,144, 5,510, 5,656 |
| had the decision | 9,328, 9,346, 9,368 | 5,728, 5,763, 5,802 |
| *the mean worker's wall time until 90% had voted, in ms* | | |
| computing: passes; checks, the update and the event loop | 7,248 (79%); 57 | 3,683 (67%); 42 |
| sending: the all-reduce's own work; on disk | 114; 0 | 112; 0 |
| waiting for the first input; for later ones | 131; 393 (6%) | 134; 379 (9%) |
| waiting for the all-reduce | 914 (10%) | 812 (15%) |
| waiting for the decision (and in the whole step) | 291 (463) | 340 (558) |
| *the mean core in a step:* training; sending; stolen; idle | 68.5%; 7.9%; 4.7%; 17.2% | 55.8%; 8.2%; 4.7%; 29.5% |
| MB and packets that a host sends in a step | 41; 1,880 | 27; 1,260 |
| *the critical path, in ms* | 4 hops | 5 hops |
| its passes at their stage's mean speed; more, on slower hosts | 6,082; 2,364 | 4,478; 371 |
| gaps between a worker's own passes; tensors on their way | 317; 79 | 143; 109 |
| from the last pass to the last vote; to the decision; the update | 409; 60; 33 | 545; 72; 36 |
| *why the last worker of each stage was last: ms more than the stage's mean* | +768 | +647 |
| more work; a slower host; more waiting | -1,106; +1,485; +389 | -802; +1,144; +305 |

`verify` passed on both, and the 27 and 14 steps that they share with the first runs have the same hashes.
Two short runs followed on the same hosts, and passed it too. With `--schedule zb-h1`, a step took 9.94 s (59.9%, over 7 steps).
`bbf2f81a` took 10.62 s (56.0%, over 5 steps), with its coordinator on the store's eight cores so that it could start. **Its nine hashes are those of both tables.** The runs did not alternate, and the ideal was not measured again.

**The waits for inputs have halved, and what is left is the tail.** Nine in ten workers have run their last pass 0.7 s before the last one, which is a host that is slow in that step and already has less work. The all-reduce then adds 0.4 to 0.5 s.
Those two, and the network's 13% of the core, stand between 63% and the target of 70%.

### Ten faults, a minute apart

The same run went on through ten faults in 575 s. No healthy worker was evicted, and nothing was restored. **It kept 91% of its calm speed, where the target is 97%:** 10.27 s a step against 9.39.

| fault | evicted after | next layout after | its step |
|---|---|---|---|
| a crash, twice | 0.01, 0.04 s | 0.9, 0.8 s | 9.8, 10.5 s |
| a freeze, twice | 3.6, 4.3 s | 2.7, 2.9 s | 10.5, 13.2 s |
| a cut, one way and both ways | 3.8, 4.1 s | 2.3, 2.4 s | 10.3, 10.3 s |
| one host at half speed for 30 s | | | 9.5, 11.1, 9.3, 10.9 s |
| the spare's coordinator crashes, and a worker's host takes over | | 2.4 s | 10.3 s |
| that one crashes with its worker, and the spare takes over | 2.9 s | 3.7 s | 17.0 s, with a new layout of 2.2 s just before |
| 63 hosts crash; 59 of them join again | 3.8 s | 1.7 s | 12.8 s, where 11.0 s is usual without them; 11.9 s |
| a single host joins, as forecast or not | | | 9.1 to 10.4 s with two-way |

- **Of the 49 s that were lost, about 10 are one bad decision.** Some 27 s after the slowdown had ended, the balancer changed to zb-h1. That took 2.2 s, and each later step 0.55 s more.
  The coordinator was killed 0.4 s after the change, as planned. Its trial of the new layout died with it, and the successor never went back in 14 steps. `b68a1591` has since made the planner charge one-way pipelines more on many hosts, which has not run at this size.
  Until then, through seven faults, the run had kept 94%. The eighth, with its absence and return, cost 9 s, and the slow host 3 to 5. The rest is spread over many steps, and we have not told it from the hosts' drift.
- **The first failover cost 0.9 s, and the eighth 1.8 s.** The second failover cost about 4 s, and misses the target of 2. It came just as all workers had loaded other layers, and the last ones answered the quiesce 2.5 s after the election.
- **Most returning hosts worked 13 to 21 s after they were ready,** which is two steps. One took four, since the planner first took back a slow host that it had left out. Four of the 63 took five, since a crash fell into their join.
  All of them waited a step for their snapshot, which [they no longer do](computing-on.md).

## The third table

The question: do three starts hold, what is the share of the ideal now, and is 97% of it kept through ten faults? **We asked for 1,000 hosts a third time, and were refused.** So this is `8b996f1e` on 497 workers, two spares and the store.

These hosts are of an older kind, without AVX-512. Their ideal was 327,686 tokens a second (327,857 before and 327,515 after; 381 to 790 for one host), 7% less than that of the earlier ones, and they lost less time to the hypervisor.
So the figures in brackets, which are the second table's, differ by the hosts too. Each column is one run. The second uses the first one's ideal.

| | cluster-512 (two-way, 4 groups) | half the batch (two-way, 4 groups) |
|---|---|---|
| **a step: the mean of 10** | **9.32 s** (9.39) | **5.45 s** (5.93) |
| the median; the slowest 1% | 9.18; 9.65 s | 5.49; 5.72 s |
| **the limit** | **6.40 s** | **3.20 s** |
| share of the ideal | 68.6% (63.4%) | 58.7% (50.2%) |
| **from the command to step 1;** its limit | **30.2 s** (49.7); 10.3 s | **23.6 s** (37.3); 7.1 s |
| elections; healthy workers evicted | 1; 0 | 1; 0 |
| *the start: seconds at which half, 90% and the last host* | | |
| had checked the job and joined | 10.0, 11.5, 13.4 | 9.4, 10.5, 14.1 |
| had built its layers and begun (without the last one, and five) | 14.7, 14.7, 14.8 | 13.8, 13.8, 13.8 |
| had voted on step 1 | 28.8, 29.1, 29.4 | 22.2, 22.6, 22.6 |
| had voted on it again, with new scales | 29.8, 29.8, 29.9 | 22.9, 23.0, 23.1 |
| *the mean core until 90% had joined:* computing; sending; on disk; idle | 67%; 0.5%; 0.8%; 32% | 72%; 0.5%; 0.9%; 27% |
| *a step: ms at which half, 90% and the last worker* | | |
| had begun | 0, 19, 102 | 0, 19, 216 |
| had its first input | 139, 274, 773 | 146, 287, 511 |
| had run its last pass | 8,093, 8,408, 8,995 | 4,418, 4,678, 5,088 |
| had finished the all-reduce | 8,902, 9,107, 9,159 | 5,052, 5,235, 5,308 |
| had voted | 8,904, 9,109, 9,213 | 5,054, 5,237, 5,340 |
| had the decision | 9,269, 9,279, 9,291 | 5,391, 5,406, 5,424 |
| *the mean worker's wall time until 90% had voted, in ms* | | |
| computing: passes; checks, the update and the event loop | 7,593 (83%); 63 | 3,930 (75%); 44 |
| sending: the all-reduce's own work; on disk | 81; 0 | 82; 0 |
| waiting for the first input; for later ones | 135; 300 (5%) | 140; 302 (8%) |
| waiting for the all-reduce | 748 (8%) | 575 (11%) |
| waiting for the decision (and in the whole step) | 189 (346) | 163 (314) |
| *the mean core in a step:* training; sending; stolen; idle | 73.6%; 7.3%; 3.0%; 14.4% | 64.6%; 8.1%; 2.7%; 22.8% |
| MB and packets that a host sends in a step | 42; 1,760 | 27; 1,130 |
| *the critical path, in ms* | 2 hops | 5 hops |
| its passes at their stage's mean speed; more, on slower hosts | 7,182; 1,503 | 4,387; 492 |
| gaps between a worker's own passes; tensors on their way | 271; 31 | 144; 56 |
| from the last pass to the last vote; to the decision; the update | 218; 57; 27 | 252; 51; 29 |
| *why the last worker of each stage was last: ms more than the stage's mean* | +708 | +548 |
| more work; a slower host; more waiting | -235; +793; +160 | -28; +427; +152 |

The start's limit is one ideal step, and the 3.9 s of a core that importing PyTorch took.

**Of the 2.9 s above the limit, 1.3 are an idle core, 1.0 the network and the hypervisor, and 0.5 the training thread itself.** The last worker of a stage is still a host that is slow just then, and another one in each step.
It runs its last pass 0.9 s after the median worker. The all-reduce then adds 0.2 s, where it added 0.4 to 0.5. The targets of 70% and 60% are each missed by about 0.1 to 0.2 s.
In the start, step 1 is now the larger part: it takes 14 s for 9.3, mostly in its forward passes, with cold memory. The last tenth to join ran the plain loop at 92% of the mean speed.

| other runs on those hosts | first layout | step | elections | healthy workers evicted |
|---|---|---|---|---|
| the first start, with cold disks | 15.8 s, with 496 | step 1 after 32.8 s | 1 | 0 |
| a third start | 14.5 s, with 496 | step 1 after 30.8 s | 1 | 0 |
| all hosts are killed, and restart from a checkpoint | 16.9 s, with 493 | the next after 32.6 s | 1, and then the spare took over | 0 |
| both spares crash at 10.4 s, before half have joined | 14.8 s, with 496 | step 1 after 30.4 s | 2, and then a spare took over | 0 |
| `bbf2f81a`, with its coordinator on the store's eight cores | 26.0 s, with 495 | step 1 after 57.7 s; then 10.90 s over five, 58.7% | 1 | one, whose connection closed in the start |
| PyTorch's ZB-V with four stages, on 496 | | 15.05 s over four steps, 42.5% | | |

**Unbroken is 1.61 times as fast as that peer, and the target of 2.0 is missed.** It was met only against 1F1B, and ZB-V with four stages is [much faster than that](faults-at-size.md#the-peer).
Each of the peer's steps counted the whole batch. In its last one, 46 workers lost their connections to others that had already exited.

`verify` passed on every run in these tables but the peer's. **`bbf2f81a`'s nine hashes on these hosts are those of all runs of cluster-512,** and its five with half the batch are those of the second column.
They differ from the earlier tables' hashes, as `bbf2f81a`'s do, since native arithmetic depends on the processor. This commit is 1.17 times as fast as `bbf2f81a` here, in runs that did not alternate.
One host hung after the peer's run, and missed the spares' crash. In that run step 2 took 15.5 s, with a worker's host as coordinator and the hand-over at its end. We have not looked into that.

### Ten faults again

The first column's run went on through the same ten faults as before, in 603 s. **It kept 97.5% of its calm speed:** 9.56 s a step against 9.32. That is 97.8% of what the hosts that were up could do.
No healthy worker was evicted or left out, and nothing was restored. The calm steps vary by 0.2 s, and some between the faults were faster than they, so the margin over 97% is within the noise. This run had two spares, and the last had one.

| fault | evicted after | next layout after | its step; for a failover, the next three |
|---|---|---|---|
| a crash, twice | 0.04, 0.02 s | 0.6, 0.6 s | 9.6, 9.7 s |
| a freeze, twice | 4.0, 3.9 s | 2.3, 2.1 s | 10.0, 9.5 s |
| a cut, one way and both ways | 3.9, 4.0 s | 2.4, 2.1 s | 10.0, 10.3 s |
| one host at half speed for 30 s | | | 9.0, 9.4, 9.2, 8.9 s |
| the coordinator crashes, and the other spare wins | | 2.0 s | 10.4; 10.0, 9.8, 9.6 s |
| that again | | 1.6 s | 10.0; 9.7, 9.9, 9.9 s |
| 63 hosts crash | 4.0 s | 2.2 s | 12.1 s, where 10.8 is usual without them |
| they return: ready after 6 to 13 s, and all work two steps later | | | 9.6 s |
| a single host joins, six times | | | 9.6 to 10.4 s |

- **A failover costs 0.7 to 1.1 s in its own step, but 2.0 to 2.7 s in all,** since the next three steps are each 0.5 s slower. We guess that this is the successor measuring the hosts' speeds anew. It should inherit them.
- The eighth's own step cost 1.3 s. The harness, which counts until steps are steady again, gives 5.4 s, and 1.6 s for the return.
- A join costs about 0.5 s, which is more than that host adds in four minutes.

## The fourth table

The question: on 1,000 hosts, or else on the most that can be had, does the release's code start, and are the steps after a failover steady at once? What is its share of the ideal beside `d14d9341` on the same hosts?

**We asked for 1,000 hosts a fourth time, and were refused.** So this is `6890274a` on 497 workers, two spares and the store. The release differs from it only in the planner and in the cutting of modules.
The hosts are of the first two tables' kind. Their ideal was 368,253 tokens a second (371,543 before and 364,977 after the first two runs; 369 to 1,013 for one host). The later runs use that ideal too.
They were much less steady than the third table's: calm steps of one run took 8.1 to 10.4 s, where those took 9.1 to 9.7.

| the mean of 10 or 11 steps, in the order of the runs | step 1 after | step | median | share of the ideal |
|---|---|---|---|---|
| `6890274a`, with cold disks | 41.5 s | | | |
| `d14d9341` | 32.6 s | 8.43 s | 8.35 s | 67.6% |
| **`6890274a`** | 35.0 s | 8.83 s | 8.63 s | **64.5%** |
| `6890274a`, half the batch; we ran a command on all hosts during its two slowest steps | 27.3 s | 5.44 s | 5.11 s | 52.4% |
| `d14d9341`, half the batch | 24.8 s | 4.97 s | 4.77 s | 57.2% |
| **`6890274a`** | 30.3 s | 8.83 s | 8.52 s | **64.5%** |
| `d14d9341` | 29.4 s | 8.91 s | 8.75 s | 63.9% |
| `6890274a`, half the batch again | 27.9 s | 5.35 s | 5.06 s | 53.2% |
| PyTorch's ZB-V with four stages, on 496, over four steps; it ran just before the row above | | 15.97 s | 15.46 s | 35.7% |

**The targets of 70% and 60% are missed, and so is twice the peer: Unbroken is 1.81 times as fast.** The two commits cannot be told apart in two pairs: the new one was 4.5% slower, and then 1% faster. With half the batch it was 7 to 9% slower in both runs, mostly in steps 5 to 9, and its starts were 1 to 3 s longer throughout.
We suspect [the quicker exchanges of relays](faults-at-size.md#relays-in-one-rack), which now fall into a run's first minute, but have not tested that. From step 10 on, those three runs took 4.9, 5.0 and 4.9 s a step, the last being `d14d9341`'s.
A command of ours also ran on all hosts during the peer's first timed step, which was not its slowest. In its last step, 85 of its workers did not finish cleanly.
Every start had one election, and no healthy worker was evicted. `verify` passed on all of Unbroken's runs. Their hashes are the second table's for all 71 and 14 steps that they share, and so `bbf2f81a`'s for the nine that it ran. We did not run `bbf2f81a` on these hosts.
The restart from a checkpoint, and the loss of the coordinator in a start, were not repeated.

| `6890274a`, two-way with 4 groups | cluster-512, first run | second run | half the batch, first run |
|---|---|---|---|
| the limit of a step | 5.70 s | 5.70 s | 2.85 s |
| *the start: seconds at which half, 90% and the last host* | | | |
| had checked the job and joined | 16.9, 17.7, 19.7 | 9.5, 12.0, 14.3 | 13.3, 15.1, 16.6 |
| had built its layers and begun | 20.8, 20.8, 20.9 | 16.4, 16.4, 16.4 | 19.0, 19.1, 19.1 |
| had voted on step 1 | 33.1, 33.7, 33.8 | 28.7, 28.8, 28.9 | 25.9, 26.2, 26.2 |
| until 90% had joined: the mean core was idle; the store's busy cores, of 8 | 56%; 6.4 | 39%; 4.9 | 52%; 6.4 |
| *a step: ms at which half, 90% and the last worker* | | | |
| had run its last pass | 7,499, 7,776, 8,348 | 7,255, 7,560, 8,211 | 4,070, 4,301, 5,016 |
| had voted | 8,218, 8,506, 8,618 | 8,180, 8,364, 8,566 | 4,751, 5,155, 5,278 |
| had the decision | 8,688, 8,711, 8,745 | 8,601, 8,663, 8,719 | 5,336, 5,386, 5,436 |
| *the mean worker's wall time in a step, in ms* | | | |
| computing: passes; checks, the update and the event loop | 6,878; 95 | 6,719; 120 | 3,486; 76 |
| sending: the all-reduce's own work | 77 | 72 | 74 |
| waiting for the first input; for later ones | 150; 366 | 132; 340 | 143; 367 |
| waiting for the all-reduce; for the decision | 731; 421 | 820; 427 | 702; 516 |
| *the mean core in a step:* idle; stolen | 16.7%; 5.1% | 19.1%; 4.3% | 28.4%; 4.8% |
| *why the last worker of each stage was last: ms more than the stage's mean* | +661 | +777 | +651 |
| more work; a slower host; more waiting | -266; +911; +19 | -105; +444; +435 | -434; +700; +361 |

Of the 3.1 s above the limit, 1.1 are in the passes, and 1.7 are waits, mostly for a host that is slow just then. In the start, the store is now near its limit, and the hosts wait for it.

### Ten faults a third time

The first of those runs went on through the same ten faults, in 594 s. **It kept 95.0% of its calm speed, where the target is 97%:** 9.29 s a step against 8.83. Nothing was restored.

| fault | evicted after | next layout after | its step; for a failover, the next three |
|---|---|---|---|
| a crash, twice | 0.05, 0.0 s | 0.8, 0.7 s | 9.5, 9.2 s |
| a freeze, twice | 4.1, 3.9 s | 2.5, 2.2 s | 9.6, 10.5 s |
| a cut, one way and both ways | 4.0, 4.0 s | 3.7, 2.1 s | 11.5 and 10.2; 9.9 s |
| one host at half speed for 30 s | | | 8.7, 8.4, 9.3, 8.8 s |
| the coordinator crashes, and the other spare wins | | 2.2 s | 15.2; 9.6, 9.8, 7.2 s |
| that again | | 1.7 s | 9.8; 7.9, 8.6, 8.7 s |
| 63 hosts crash | 3.9 s | 1.5 s | 11.8 s, where 10.0 is usual without them |
| they return, and all work two steps after they are ready | | | 10.1 s |

- **The steps after a failover are steady at once.** Their means are 8.9 and 8.4 s, where they were 0.5 s above the calm ones. So the second failover cost 1 s at most.
- **The first one's step lost 6.4 s.** It was the first after a join, and had already run for 10.7 s when the coordinator crashed, with less than half of the votes in. It ended 3.3 s after the crash. We have no trace of what held it up.
- **An eighth costs 1.8 s in its step.** The harness again gives 4.9 s, since the hosts restart within its window. With half the batch we kept them away for 45 s, and it gave 2.0 s, and 2.6 s for their return.
- A returning host worked 3.5 to 16 s after it was ready, which is two steps at most. With half the batch, it took three at most.
- The rest of the 30 s is spread over many steps. One host took 1.7 s for one layer's forward pass, one healthy worker was suspected and taken straight back, and the planner left one out for three steps.

## The fifth table

The questions for 1,000 hosts, or else the most that can be had. [A hundred hosts](the-start-on-real-hosts.md) have too few relays, and too light a load on the coordinator and the store, to answer them.

1. How long does the start take now, and where do it and a calm step go?
2. Do [the stand-ins](stand-ins.md) hold where a first packet can take seconds: when the coordinator and all relays are lost, in a split whose halves both reach etcd, when half of the hosts go with the coordinator, and after short outages of the network?
3. Is a step with half the batch slower than at `d14d9341` on the same hosts?
4. Added during the run: does the slow `stop` in a failover repeat, and is it slow without one, or at `d14d9341`?

**We asked for 1,000 hosts a fifth time, and were refused.** So this is `2d0d2cdd` on 497 workers, two spares and the store. The spares start 11 s early, as before.
The ideal was 383,796 tokens a second (390,277 before and 377,314 after the first run; 305 to 960 for one host). The later runs, up to 23 minutes after it, use that ideal too. So these hosts are faster than any before, and only runs on the same hosts compare.
Each column is one run. The second is the calm beginning of the run with the hard faults, which saved every 30 s and had 490 to 492 workers. The first had a wrapper that noted the agent's stages.

| two-way, 4 groups | cluster-512 | half the batch |
|---|---|---|
| **a step: the mean of 8, and of 9** | **8.47 s** | **5.31 s** |
| the median; the slowest 1% | 8.21; 9.47 s | 5.20; 6.95 s |
| **the limit** | **5.46 s** | **2.73 s** |
| share of the ideal | 64.5% | 51.4% |
| **from the command to step 1;** its limit | **24.5 s;** 8.9 s | **20.5 s;** 6.1 s |
| *the start: seconds at which half, 90% and the last host* | | |
| had imported PyTorch | 4.1, 5.3, 13.5 | |
| had checked the job | 6.5, 8.1, 22.2 | |
| had joined | 9.7, 10.8, 23.8 | 9.9, 11.1, 19.3 |
| had built its layers and begun (without the last four, and five) | 13.7, 13.7, 13.8 | 13.8, 13.9, 13.9 |
| had voted on step 1 | 23.0, 23.2, 23.5 | 19.0, 19.2, 19.5 |
| had voted on it again, with new scales | 23.9, 24.0, 24.0 | 19.9, 20.0, 20.1 |
| *the mean core until 90% had joined:* computing; sending and stolen; on disk; idle | 71%; 1.9%; 0.4%; 27% | 69%; 2.8%; 0.3%; 28% |
| the store's busy cores meanwhile, of 8 | 5.4 | 5.7 |
| *a step: ms at which half, 90% and the last worker* | | |
| had its first input | 114, 236, 358 | 123, 239, 440 |
| had run its last pass | 7,175, 7,425, 7,890 | 3,965, 4,189, 4,542 |
| had finished the all-reduce | 7,906, 8,029, 8,094 | 4,525, 4,720, 4,824 |
| had voted | 7,924, 8,047, 8,118 | 4,545, 4,737, 4,859 |
| had the decision | 8,184, 8,200, 8,213 | 5,004, 5,022, 5,059 |
| *the mean worker's wall time until 90% had voted, in ms* | | |
| computing: passes; checks, the update and the event loop | 6,666 (83%); 90 | 3,485 (74%); 69 |
| sending: the all-reduce's own work; on disk | 78; 0 | 78; 0 |
| waiting for the first input; for later ones | 95; 333 (5%) | 99; 303 (9%) |
| waiting for the all-reduce | 624 (8%) | 539 (11%) |
| waiting for the decision (and in the whole step) | 158 (293) | 162 (427) |
| *the mean core in a step:* training; the tunnel, the kernel and the worker's other threads; stolen; idle | 70.8%; 5.9%; 3.3%; 15.9% | 59.2%; 6.6%; 3.2%; 26.3% |
| *why the last worker of each stage was last: ms more than the stage's mean* | +556 | +467 |
| more work; a slower host; more waiting | -383; +808; +131 | -214; +652; +29 |

The rows of a step are means over three traced steps. The start's limit is one ideal step, and the 3.4 s of a core that importing PyTorch took. **A step is 1.55 and 1.94 times its limit. The start is 2.8 and 3.4 times its limit, so the target of twice is missed.**
In a step, the last worker is still a host that is slow just then. In the start, hosts wait 3 s for the store, and then 3 s for the last tenth, which ran the plain loop at 79% of the mean speed. Step 1's forward passes are now as quick as step 2's.
[the-start-on-real-hosts.md](the-start-on-real-hosts.md) has what we changed, and what stands in the way.

### Beside `d14d9341`

The two took turns on the same hosts. `verify` passed on all 13 runs, and equal batches gave equal hashes in every step. We computed no reference.

| | `d14d9341` | `2d0d2cdd` |
|---|---|---|
| step 1 after | 26.3 s | 24.5, 25.3, 24.4 s; a command of ours ran on all hosts during the second |
| the same with half the batch | 22.1, 21.8, 21.4, 21.0 s | 20.5, 20.0, 22.1, 18.6, 20.5 s |
| half the batch: the mean step from step 5 on, over 8 to 10 | 4.52, 4.67, 4.69 s | 4.72, 5.13 s |
| the median | 4.52, 4.60, 4.69 s | 4.71, 4.86 s |
| share of the ideal | 60.4, 58.5, 58.3% | 57.9, 53.3% |

So the start gains about 1.5 s, and the rest of the fall from 30 s is the hosts. The first layout came at the same time in both.
**The loss with half the batch is probably real, at about 4%.** Both runs of the new commit were slower than all three of the old, as in the fourth table, and the second column above was slower still. But two runs are few, and the slower one had two evictions and a step of 7 s. We did not find the cause, since these runs were not traced.

### Hard faults

One run with half the batch, whose calm step took 5.3 s, and 10.7 s on half of the hosts. The figures in brackets are an independent tester's, at `d14d9341`, on other hosts whose step took 3.5 s.
Losses were silent, except where it says crash, and a cut dropped what a host sends. A checker with none of our code read all hosts' events: each of 49 steps had one result everywhere, no saved step was lost, and no host crashed.

| fault | evicted after | result | target |
|---|---|---|---|
| the coordinator and all 16 relays | 3.9 to 4.2 s | A layout after 4.6 s, and a new step after **10.1 s** (16). Nobody was evicted for lack of a relay (391). | 13 s: met |
| a split for 35 s, with etcd and the store on both sides | | Two elections (8): the other side won, and its worker's host handed over to a spare. **Two new steps** (2), where a half can make three. Each side evicted the other. One layout 9 s after the healing. | four: missed |
| half the hosts, with the coordinator and both spares | 3.8 to 4.5 s | A layout after 5.7 s, and the first step of the rest after **16.3 s** (18). All worked 23 s after their return. | 21 s: met |
| no network for 2.5 s | | No election and no eviction. A step 1.6 s after the healing. | |
| no network for 15 s | | A new step 6.9 s after the healing. But three elections followed within 32 s, the last from one spare to the other, and we do not know why. | |
| a whole stage crashes, 126 hosts | 0.1 to 4.3 s | The newest checkpoint was restored, and a step came after 13.4 s (11). | |
| `stop`, and the coordinator is lost 1.5 s later | | The last step was saved, but [only after 25 s](bugs/stop-in-a-large-failover-stalls.md), and 16 healthy workers were evicted. In a second run it took 10 s, and `d14d9341` 11 s. | |

**The checker also lists workers that were evicted as cut off from their peers, although no fault of ours had touched them:** 30 times, on nine hosts, twice of them in the calm. In the 16 s around each, that host repeated 5 to 155 requests for a connection, and the median host one at most.
No listener's queue overflowed. So we take those for real faults of the network. The runs in turns had two more, and one at `d14d9341`. Such a host is taken back, and evicted again: one of them eight times.

On 100 hosts, `806a9943` went through the first three faults without a false eviction. It had new steps after 6.1 s, three in the split with one election, and after 12.5 s.

## On one machine

One traced run each, of `bd7948d4` and `de4b272b`, on 12 cores. The traced rows are means over seven and eight steps. local-12's were late ones, when the rest of the machine was idle. llama-12 had a second layout, and other tenants disturbed it.

| | local-12 | llama-12 |
|---|---|---|
| **a step: the mean; the median; the slowest** | **1.26; 1.30; 1.60 s** | **3.73; 3.70; 5.05 s** |
| **its limit,** at the highest ideal that we measured | **0.74 s** | **about 2.0 s** |
| *ms at which half, 90% and the last worker* | | |
| had its first input | 22, 37, 42 | 29, 75, 98 |
| had run its last pass | 930, 959, 966 | 3,376, 3,639, 3,722 |
| had finished the all-reduce | 947, 971, 973 | 3,785, 3,885, 3,887 |
| had voted | 976, 998, 1,008 | 3,820, 3,913, 3,926 |
| had applied the update | 1,023, 1,029, 1,032 | 4,089, 4,128, 4,152 |
| *the mean worker's wall time in a step, in ms* | | |
| computing: passes; checks and the update | 883 (86%); 51 | 2,991 (73%); 249 |
| sending: the all-reduce's own work | 4 | 126 |
| waiting for inputs; for the all-reduce; for the decision | 30; 13; 35 | 353; 235; 129 |
| *why the last worker of each stage was last: ms more than the stage's mean* | +14 | +234 |
| more work; a slower core or longer examples; more waiting | 0; +12; +1 | -97; +207; +132 |

The passes alone exceed the limit, through Python, the job's small micro-batch and its padding. From the last pass to the next step takes 66 and 430 ms.
[limits-on-one-machine.md](limits-on-one-machine.md) has the guards' cost, and what we tried.

## What would break first at 4,000 hosts

These are extrapolations from the third and fourth tables' 497 hosts, with one core for the coordinator.

| part | measured on 497 | it runs out at about |
|---|---|---|
| the store and etcd, in a start | 3.6 to 6.4 of 8 cores | 600 to 1,000 hosts. That only slows the start, and a larger store cures it. |
| **a successor, in a failover** | 1.1 to 1.6 s from its election to its plan | **1,400 to 2,000 hosts.** That is still 2 to 3 ms for each host, though [the tables no longer grow with the square](faults-at-size.md). In the simulation a successor with the work of 1,400 hosts evicts nobody, and one with that of 2,000 does after 11 s. |
| the coordinator's core, in calm steps | 0.19 to 0.31 | 1,600 to 2,600 hosts |
| a plan | 0.2 to 0.55 s, in which the coordinator answers nobody | 1,500 to 2,000 hosts, where its hosts begin to doubt it |
| the job | waits take 1.2 to 1.7 s at either batch size | At 4,000 hosts the ideal step is 0.7 s, so its share would be near 30%. |

So a failover breaks first, and the coordinator's core and its plans soon after. Next we would have the relays merge their workers' inventories, which nearly all say the same.
