# Short steps on many hosts

short-64 was our widest gap: 33% of the ideal, against a limit of 78%. It stands for every job whose step is short beside its parameters.

## Questions for real hosts

One machine cannot answer these, since its packets are nearly free and its cores are equal.

1. On 64 hosts: where does a step of short-64 go, and does the planner choose the best layout for it?
2. On the same hosts: which of PyTorch's schedules is the best on cluster-64?
3. On 128 hosts, as one group: does the all-reduce end sooner if its slowest members add up nothing? Do checks before its end, or backward passes first, shorten a step?

## Where the time goes

`79db420e`, on 64 one-core hosts. The planner chose zb-h1 with five stages, of 8, 12, 13, 14 and 17 workers. One run, which passed `verify`. The rows of a step are means over four traced steps.

| | short-64 |
|---|---|
| **a step: the mean of 20;** the median; the slowest | **1.99;** 1.97; 2.18 s |
| the ideal step; our share of it | 0.86 s; 42.9% |
| **the limit** | **1.11 s,** or 77% |
| *ms at which half, 90% and the last worker* | |
| had begun | 0, 19, 62 |
| had its first input | 122, 243, 367 |
| had run its last pass | 1,369, 1,615, 1,815 |
| had finished the all-reduce | 1,796, 1,965, 1,984 |
| had voted | 1,803, 1,972, 2,012 |
| had the decision; had applied the update | 2,018, 2,031, 2,041; 2,041, 2,055, 2,075 |
| *the mean worker's wall time, in ms* | |
| computing: passes, with the network's work that preempts them | 1,074 (53%) |
| computing: checks, the update and the event loop | 47 |
| sending: the all-reduce's own work; on disk | 93; 0 |
| waiting for the first input; for later ones | 126; 175 |
| waiting for the all-reduce; for the decision | 301; 223 |
| *the mean core:* the training thread; sending; stolen; the rest; idle | 49%; 12%; 6%; 2%; 31% |
| MB and packets that a host sends in a step | 20; 660 |
| *the critical path, in ms* | 6 hops |
| its passes at their stage's mean speed; more, on slower hosts | 1,190; 464 |
| gaps between a worker's own passes; tensors on their way | 86; 76 |
| from the last pass to the last vote; to the decision; the update | 197; 6; 22 |
| *why the last worker of each stage was last: ms more than the stage's mean* | +233 |
| more work; a slower host; a later start and more waiting | -29; +151; +111 |

**The ideal** is the step's 49,152 tokens over 57,482 a second. That is the mean of 54,084 before the runs, at the job's micro-batch, and 60,879 after them, at each host's best one. By the second alone the share is 40.5%.
These hosts were 1.6 times as slow as those that gave 33%, so **the two shares do not compare.** PyTorch's interleaved schedule got 26.4% here.
**The limit** adds the fewest bytes that any layout sends, 17 MB with eight stages, at 15 ms a megabyte. That is [the price of bare UDP](packets.md#the-prices), scaled to these hosts.

**Why the last were last.** A host's speed in one step differs by 14% from its own mean, and by 65% once in a hundred. The last worker of a stage was never the same in most steps. It ends with a backlog of weight gradients, which no peer can take.
Then all wait for its share of the all-reduce, which is 70 to 210 ms of its own core. Messages are not slow: a tensor that finds its receiver idle takes 6 ms in the median, and 36 ms at the 97th percentile.

So of the 1.13 s above the ideal, 0.61 are an idle core and 0.4 the network. The passes themselves take the ideal's processor time.

### The planner chooses well, because the optimum is flat

One run of each, with 14 to 18 timed steps and the same hashes. A run's mean is uncertain by about 1.5%.

| layout | MB a host | passes, ms | a step, s |
|---|---|---|---|
| **the planner's:** zb-h1, 5 stages | 20 | 1,074 | **1.99** |
| zb-h1, 8 stages | 17 | 1,127 | 2.06 |
| zb-h1, 12 stages | 18 | 1,134 | 2.15 |
| two-way, 6 groups | 25 | 1,165 | 2.02 |

On cluster-64, PyTorch's schedules with eight stages got 49.5% (ZB-V), 47.9% (interleaved), 39.5% (DualPipeV) and 38.2% (1F1B), in one run each of four timed steps.

## A model of the step

`benchmarks/short_step_model.cpp` at commit `0740a830` replays the 64 hosts' pass times, and pays for each message of the all-reduce. Its offloading knows all queues for free, and it has no in-flight limits.
It gives 2,065 ms for the planner's layout, where the hosts took 1,990. Each row is the mean of 1,000 steps with the same random draws.

| each by itself | a step, % | built? |
|---|---|---|
| (hosts whose speeds never change; an all-reduce that costs nothing) | (-14.7; -11.9) | |
| (no offloading; no deferred weight gradients) | (+15; +10) | |
| every byte of the all-reduce a fifth cheaper, which is about bare UDP | -2.7 | no: firewalls, and our own congestion control |
| the last two members hand their slices to the first, decided during the step at no cost | -1.8 | no: it needs a message from each member to each, and waits on many keys |
| backward passes first | -0.9 | no: see below. It costs cluster-64 3 to 5% |
| weight gradients that yield after each layer | -0.7 | no |
| a peer recomputes a late worker's deferred weight gradients | -0.7 | no |
| an offloaded result goes straight to the next stage | -0.6 | no |
| **those last five together** | **-4.4** | |
| the last member adds up first, and two peers pass its totals on | +0.2 | no |
| quotas that count the all-reduce; each worker's micro-batches evenly spaced | 0.0; +0.2 | no |
| the best layout of a search, if the planner knew each host's mean speed | -3 | no |
| the same layouts, with speeds as uncertain as the preflight's | -0.3 to +1.9 | |

For two-way pipelines, giving the inner groups more workers gains 1%. That was built twice, and ours (`1ea7d0d1`) was reverted in favour of [the other](work-stealing.md). Smaller chunks on the way down gain 1% in this model, and nothing on 497 modelled hosts.

## What we built

**The slow members of a row add up nothing** (`plan/butterfly.py`). On 497 hosts, the all-reduce's own work took a worker with half the usual quota 360 ms in the median, and one with the usual quota 96.
So it grows much faster than a host's passes do, and the quotas say who will be slow. Such a member now only sends its sums and receives the totals.
A member with a slice is swapped for one without only if that is clearly faster, since a whole column then gets a new peer. By the quotas of that run, a worker gets one to three new peers in a step, and has 12 in the all-reduce where it had 20.
The others take on more bytes, so the share that is spared falls from a half to an eighth as the bucket grows. **That rule rests on two sizes,** 0.8 and 2.2 million elements. Rows that are hosts or sites, and `--exchange torch`, spare nobody.

**Checking the weights and the data while the all-reduce waits** was built (`af673ccf`), and reverted. That check takes 6 to 11 ms in the median, but up to 120 ms on the last voter.
Its gain in a whole step was not resolved. And a corrupt worker then reported itself before the point at which a test of repairs kills it, so that test failed.

The commits `0dc5ae29` and `7f344c38` switched the rules from step to step. Steps with a new layout are left out, and each figure is a regression's, with its standard error. All runs passed `verify`.
Every arm had the connections of all arms, so **the cost of changing peers is not in these figures.**

| ms | 128 hosts, 51 steps | the same hosts, 52 steps | short-64 on other hosts, 138 steps |
|---|---|---|---|
| *as before: the step; from the last pass to the last vote* | 3,030; 487 | 3,080; 489 | 2,350; 188 |
| a quarter spared | -36 (82); -49 (41) | | |
| **half spared** | -133 (82); **-147 (41)** | -122 (134); **-154 (42)** | |
| 70% spared | | -234 (134); -130 (42) | |
| **30% of a single row spared** | | | **-64 (30)**; -5 (6) |
| the early check | -131 (67); -67 (34) | +203 (112); +8 (35) | -15 (30); -6 (6) |
| the same, from the last totals to the last vote | -29 (17) | -56 (18) | -11 (5) |
| backward passes first | | | +31 (30); -6 (6) |

The 128 hosts were one two-way group, with cluster-1000's work for each worker. On short-64 the gain came before the last pass, probably because a slow host's passes are no longer interrupted by its peers' slices. It was measured once.
The early check shortens what it should, but delays a member that adds up, and so gains under 1% at best.

## Whole runs

short-64 on 64 hosts, with 12 timed steps each, in the order old, new, new, old, old, new. All passed `verify`, with the same hashes. The new commit has the early check and [work stealing](work-stealing.md) too, so **the ratio is not this work's alone.** No ideal was measured.

| tokens a second | | | |
|---|---|---|---|
| `79db420e` | 23,266 | 21,523 | 22,373 |
| `7e435e89` | 23,550 | 23,927 | 23,811 |
| ratio | 1.01 | 1.11 | 1.06 |

The old commit's runs had two or three layouts, and the new one's had one. cluster-64, whose groups of 16 now spare half of their members, was not raced.

## What stands in the way

**short-64 stays far from its limit,** near 45% on slow hosts against 77%. No single cause is left that a design of ours removes.

- **Hosts whose speed changes within a step** cost 15% of it. A backward pass must run where its forward pass ran, and by 600 ms most forward passes have run.
- **The all-reduce's bytes** cost 12%. They are [within 8% of the best lossless code](packing.md), and more stages trade them for activations and a longer fill.
  Our own code is under a tenth of their price. Over loopback, on a busy machine, a message of floats takes both ends together 0.11 ms of processor time, and 1.2 ms more for each megabyte. Plain TCP takes 0.01 and 0.17.
  On the real hosts a megabyte takes 15 to 20 ms, in the tunnel, the kernel and the hypervisor. Half of the packets carry no tensor: they are acknowledgements, pings and heartbeats.
- **The fill and the drain,** with quotas of six micro-batches that cannot be split, cost most of the rest.

Only a step that begins before the last one is decided would hide these. That needs an update that can be undone, since clipping takes the whole gradient's norm.

## Wrong guesses

- That the planner chose too few stages. Four very different layouts were within 8%, and its own was the best.
- That a search had found layouts 4% better. The model had sorted the hosts by speeds that no planner knows at the start.
- That the last voter waits for its spot check. It did in one of eight traced steps. Usually it was hashing its weights.
- That a spared member matters only in large groups. Our model, in which a slow host's messages cost in proportion, gave a single row nothing.
