# Where the time goes

The question for real hosts, which one machine cannot answer since its packets are nearly free and its cores equal:
does the simultaneous start hold, and where do the start and a step of the main job go, phase by phase and host by host?

**We asked for 1,000 hosts and were refused. The largest size on offer was 500:** 497 one-core workers, two one-core spares, and eight cores for etcd and S3.
So the tables have cluster-512, and the same hosts with half the batch, which is cluster-1000's work for each worker but not its size. Each column is one run, with default flags.
The hosts are virtual and unequal (300 to 1,015 tokens a second in the plain loop), their traffic goes through a tunnel that uses their own core, and their clocks differ by up to some 30 ms.

`python benchmarks/report.py breakdown` makes the tables from a run's traces and the hosts' samples. It also reads the directory of any run that was given `--trace`.
The raw figures are in [cluster-512.jsonl](../benchmarks/results/cluster-512.jsonl).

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
