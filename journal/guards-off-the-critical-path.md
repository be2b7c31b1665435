# Taking the guards off a step's critical path

**Problem.** Two bug fixes had put slow work between a step's last pass and its update, while most cores were idle. The vote
waits for the step's spot checks, whose samples left only after the all-reduce. And each worker writes its state to a file
before each update. By the traces, the two took 1,020 ms of llama-12's 5,288 at bbf2f81a.

## What each change gained

Tokens a second from `benchmarks/local.py once`, on 12 cores of an otherwise idle virtual machine with 32. Runs of equal length had the same hash.

| change | method | before | after | ratio |
|---|---|---|---|---|
| early samples and idle checkers, on llama-12 | in turn with bbf2f81a, 6 timed steps | 1,051, 1,092, 1,026 | 1,134, 1,065, 1,204 | 1.08, 0.98, 1.17 |
| the same, on local-12 | the same, 20 timed steps | 17,003, 17,703, 17,048 | 17,752, 16,365, 17,325 | 1.04, 0.92, 1.02 |
| the state's copy in the background, on llama-12 | side by side, 5 timed steps | 975, 1,017, 958 | 975, 972, 979 | 1.00, 0.96, 1.02: **not kept** |
| a cheaper checker on top of that, on llama-12 | side by side, 5 timed steps | 980, 971, 1,030 | 982, 1,026, 1,048 | 1.00, 1.06, 1.02 |
| **all that was kept (ec04d1aa), on llama-12** | side by side with bbf2f81a, 6 timed steps | 773, 894, 849 | 926, 996, 975 | **1.20, 1.11, 1.15** |
| **the same, on local-12** | the same, 14 timed steps | 16,077, 17,165, 15,748 | 16,815, 18,902, 17,377 | **1.05, 1.10, 1.10** |

Rows against bbf2f81a include all other work since then. Runs in turn drift too much to show 5%, so most pairs ran at the same time, and swapped their cores.

- **Step 1** of llama-12 ended after 29.6, 20.7 and 20.8 s, against 30.3, 20.9 and 21.2. On local-12 it was later: 11.2, 9.5 and 9.7 s, against 10.1, 7.9 and 8.0.
  By mistake, the agent of ec04d1aa imported PyTorch along with the seal's code. That is fixed, and the start has not been timed since.
- **A worker's peak** on llama-12 was 1,426 to 1,452 MiB in 6 runs of bbf2f81a. With early samples it was 1,367 to 1,455 in 16 runs, and 1,527 and 1,537 in two. We do not know why.
- Three of the 12 runs in the third and fourth rows had a second layout, whose cause was not recorded. No other run had one.

## Early samples

A sample of 256 KiB or more leaves after the pass that makes it whole. Smaller ones still share one message before the vote. So do all
on a GPU, where reading a recording would drain the queue, and those of a layer that is due on another host.

An early sample can show that the worker was right. It cannot yet show that it was wrong, since the worker has neither verified its state nor pinned the step's data.

| option | verdict |
|---|---|
| The worker and the agent hold a finding until a message says that the state is verified. | A throwaway version did this. It needs the same logic twice, and the sample had the last step's pins. |
| Ignore an early difference, and send the sample again in the usual way. | The second computation may agree, as for a cache that only a process's first call fills. That checks less. |
| Pin the data in the middle of the step. | It changes the window in which an edit of a file is noticed. |
| **The worker locks the file, and later appends a seal with the pins. A checker with a difference waits for the lock.** | Chosen. A corrupt state, an interrupted step and a dead worker all release the lock without a seal, so they need no code of their own. |

The worker keeps each recording until the seal, so a repair sends it again, and so does a worker whose early sample came back unchecked.
The agent counts a request as open only once it is sealed. The price is that a checker with a difference answers nobody until that worker's passes end.

## Idle checkers

Every wait of a worker used to raise the checkers' priority, so they always had it. But a waiting worker's core is idle anyway. The throwaway version asked
for priority after 1 s of waiting. That lets a loaded host lose up to 1 s in every step, and a user who may not raise a priority loses the idle checker for good
to one slow start. So the agent measures: checkers get priority if they had less than half a core while workers waited for 0.25 s in all.

## A cheaper checker

It reuses freed pages, loads weights straight from the sample's file, and skips rows of zeros when it checks a rounding. Reusing the samples' files is not built.

## The copy before each update

**In the background (62d8c2e4).** A thread copied the state during the passes into two files that took turns. It passed the tests of stops, and gained nothing. It differs
from a throwaway version that gained 1.05 on six workers, for these reasons:

- A layer may change a weight for the length of a pass, so the copy must be read back and hashed.
- The thread had normal priority, since one of idle priority that holds the GIL stalls its worker. So it probably took as much from the passes as it saved. We did not profile it.
- A file was reused for 20 s at most, since Linux writes an older one to the disk.

It also needs twice the temporary space, and does nothing for a GPU or for a host with one core.

**No copy unless an update could outlast a stop** was built later, and won: see [earlier-state.md](earlier-state.md).

## What a spot check costs, and one checker for each layer

A checker's processor time for one sample of llama-12's layers, as the mean of 16 on a busy machine:

| ms | the embedding | a block | the head with the loss |
|---|---|---|---|
| the passes and their hashes | 17 | 85 | 342 |
| loading and hashing the weights; checking the rounding | 16; 8 | 4; 9 | 17; 39 |
| building the layer, each time that it is built | 188 | 50 | 168 |

So three quarters of the checks are the one micro-batch that they must compute. Checkers get few idle cycles before the last pass, so the vote waits for the slowest check, which is the head's.
Each sample used to go to the least busy of six checkers. All six then built every layer, and the head could wait behind blocks. Now a layer stays with one checker, and others leave a checker that has a slow one.
That was not timed by itself.

| not built | why |
|---|---|
| Reusing the samples' files | Their new pages cost about 17 ms of each core's step, or 0.4% (an estimate). A checker may still be reading the file of an interrupted step. |
| Rebuilding a layer after an answer, and not before a sample | 170 ms in every sixth step. A chain check would then find a layer with its initial weights, whose gates may hide a branch. |
| Fewer wake-ups of the agent, the coordinator and etcd | Each takes about 4.5% of one core, or 1.1% of twelve together. Most of the agent's is the rotation of cores, and etcd's is the lease on which a failover's time rests. |

**The extra 80 MiB** of two runs is probably another layout. One more block in a stage is 3.4 million parameters at 24 bytes, or 78 MiB. The layouts of those runs were not recorded, and `local.py compare` now prints them.
