# The start on real hosts

**Problem.** On 497 hosts, step 1 came 30 s after the command, where the limit is 10.3 s: 3.9 s to import PyTorch, and one ideal step. Step 1 itself took 14 s, and a calm step 9.3. The target is twice the limit.

One machine could not say why, since its store is next door and its cores are equal. So we wrote down a question for each of three small clusters, all with cluster-512's work for each worker, two spares that start 11 s early, and one host for etcd and S3.

| hosts | question |
|---|---|
| 40 | Does today's code run on separate hosts at all? Where do the seconds go, and why do step 1's forward passes take twice as long? |
| 100, whose store has as few cores for each host as that of 400 | What does each change gain by itself? Does a first layout without the last tenth cost more in the next steps than it gains? |
| 100 others | What do fewer requests gain? Do [the relays' stand-ins](stand-ins.md) survive the three hard faults, before a large cluster is spent on them? |

The hosts are virtual, their plain loops made 400 to 977 tokens a second, and their traffic goes through a tunnel that uses their own core. A wrapper noted when the agent entered each stage. `verify` passed on every run, and runs with the same batch had the same hashes.

## Where the time went

Seconds after the command at which half, 90% and the last host had finished each phase. Each column is one run. The second is from before the changes to the store's requests, and has the last tenth left out of its layout.

| | 40 hosts, `4148adbd` | 100 hosts, with a busy store | what the cores do |
|---|---|---|---|
| importing PyTorch | 4.1, 5.1, 7.9 | 4.4, 6.0, 8.0 | computing |
| the survey that confirms another host's verdict | 6.4, 8.0, 10.8 | 6.9, 8.9, 10.9 | computing |
| comparing the job and its data with the run's | 6.9, 8.5, 11.7 | 9.5, 11.5, 12.7 | 0.4 s of computing; **waiting for the store** |
| joining | 7.1, 8.8, 12.1 | 10.9, 12.2, 13.3 | **waiting for the store** |
| the first layout | 13.3 | 13.8 | **82% idle** on the 40, until the slowest hosts have come |
| step 1's first vote | 24.7, 25.2, 25.4 | 25.5, 25.7, 25.8 | the passes |
| its second, with new scales | 25.8 | 26.5 | a second all-reduce |

`d14d9341` had the same phases on the 40 hosts, to within 0.3 s for half and 90% of them. So the new pins and comparisons cost a host that takes over a verdict nothing that we could see.
**Nothing waits for the first host's preflight:** the spares have shared their verdict before the others have imported PyTorch. A start in which all hosts begin together was not measured.

- **The forward passes wait for the hypervisor.** In step 1 they took 4.0 s, and later 2.3 to 2.5. A worker grows by 1.1 to 1.2 GB in that step. On five hosts, touching 400 MB took 0.74 to 1.02 s, and 0.03 s when repeated at once.
  Three seconds later it was slow again, since the kernel reports free pages to the hypervisor, which takes them away. So the preflight's memory is of no use to the worker.
- **A host makes about 115 requests to the store, and 17 to etcd.** Some 80 come after its preflight, when all others make theirs. It read the ledger eleven times and `run.json` eighteen. The store's two cores were full from 5 to 12.5 s, so 0.7 s of talk took 4 s.

## What each change gains

Seconds from the command to step 1, on 100 hosts. The versions took turns. In brackets is step 1 alone, from the first layout. The two halves of the table are of different hosts, and the second had the faster store.

| | runs | kept |
|---|---|---|
| before, at `22794f24` | 28.1, 29.5 (13.5, 13.9) | |
| **A waiting worker touches the memory for its first step** (`worker/warm_pages.py`) | 27.5, 27.2 (11.8, 11.6) | Yes: it gains **2.0 s** of step 1, whose forward passes fell from 3.9 and 4.3 s to 2.8 and 2.9. |
| With that, a host leaves the count of starting hosts at once, and not up to a second later | 25.6, 27.4 (11.7, 11.4) | No. The layout came 1.9 s after the last arrival, as before. The first run only left two hosts out. |
| With both, the first layout waits for nine tenths of a crowd, and not for 98% | 26.9, 25.6, 26.5 (12.5, 11.8, 12.7) | No. The layout came 1.3 s earlier, but step 3 ended after 45.3 and 46.7 s, against 46.6. Both are in `3d482a30`. |
| Touching four times a micro-batch's activations, and not three | 24.1, 23.8, 24.8 (10.5, 10.9, 10.8) | Yes, since that is what the workers use. We did not measure it by itself. |
| **With that, a seventh fewer requests** | 23.1, 23.4, 23.4, 24.7 (10.2, 10.6, 10.7, 11.7) | Yes: it gains **0.6 s** in the mean, which is no more than the runs differ. The layout came after 12.7 to 13.0 s, against 12.9 to 14.0. |

The requests that went are the looks for a verdict once the preflight has one, a second reading in the check of the data, and a crowd's first look at the ledger, which now comes a deadline later. No check was dropped.

**Why the pages are held, and not put into the heap.** A warm heap helps only tensors below 32 MiB. Larger ones get mappings of their own, and the heap would then add to the peak. So the worker holds plain mappings, and returns them to the kernel as it grows.
It holds at most half of what would be free beside the whole model, marks them as dispensable, and stops touching as soon as it has a task. A job whose state fills its hosts gets none. We first thought that this was enough, but a test of a full worker went 13% over its memory: one pass of large logits outgrew the returning of pages. So a step now begins with at most half of what its plan leaves spare. We did not time a start on one machine, where a worker hardly waits.

## What was not built

| option | why not |
|---|---|
| One reading of the ledger for all stages of the start, which would save 15 more requests | Each new reading follows something that it must not precede. A host that read the ledger before the notes of findings could miss a finding that another host has just moved from one to the other. |
| The checks of the store during the imports, when the store is idle | A mount that goes away during the preflight would get a new run. |
| Not collecting the imports' garbage: 0.35 s | [It was tried before](a-shorter-start.md), and costs every worker 6 MiB. |
| A shorter survey | Its 1.2 s of a core have no large part: a third are the passes, and a fifth describes the layers. |

## What stands in the way

The limit assumes that all hosts are equal, and that step 1 is ideal. But the first layout waits for hosts that have half the mean speed, and need 11 to 13 s of their one core for the imports and the survey. To go without them only moves the cost to the next steps.
A calm step is 1.5 times the ideal one, and step 1 has a second all-reduce. On the 100 hosts those add up to 22 s at least, with a store that answers at once. [where-the-time-goes.md](where-the-time-goes.md#the-fifth-table) has the start at full size: 24 to 25 s on 497 hosts, where `d14d9341` took 26 and the limit is 8.9.
