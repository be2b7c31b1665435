# Planning for large runs: stragglers, returning hosts, needless layouts and too many peers

[The runs on 512 and 1,000 hosts](scale.md#on-real-hosts) showed four problems in the planner. Every worker waited for one straggler, each returning host caused its own change of layout,
noise in the speeds triggered a new search in every step, and a repair opened too many connections. For the first we compared more offloading peers with other orders of passes in a model: more peers lost,
and a new order with another schedule ended the passes after 7.60 s instead of 8.50 s. For the rest we now batch joins, search only after a real shift in speed, and connect only to the workers that take over a lost share.
With 997 workers, planning fell from about 500 ms a step to about 50.

None of these fixes had run on separate hosts when this was written. The models and scripts behind the tables were not kept, unless they are named.

## The wait for the slowest

**The problem.** At 512 hosts a worker waited 1.6 s of a 9.2 s step in the all-reduce. We had blamed the all-reduce's rows, because a worker [offloads](offloading.md) micro-batches only
within its row of eight. The trace says otherwise. In each data-parallel group nine workers in ten had ended by 8.0 s, and all waited for one chain of passes that ended at
9.15. A worker that is behind runs each backward pass as soon as it can, so it has none to offload, and most such workers offload nothing.

We rewrote the scheduler and the offloading (today's `PassScheduler` and `Offloader`) as a fast model, in which each worker replays the pass times of one of that
trace's 512 workers. The model offloads 1.8 micro-batches a worker, where the trace has 1.7. Its passes end at 8.5 s, so it is more optimistic than the real hosts.
"Rough" replays a run that we disturbed by copying files. The table gives seconds until the last pass, as means of 8 to 100 seeds, with errors of about 0.08:

| eight groups of | 64, zb-h1 | the same, rough | 8, zb-h1 | the same, one at half speed | 64, zb-v | 8, zb-v |
|---|---|---|---|---|---|---|
| no offloading | 8.80 | 11.12 | 8.06 | 10.53 | 9.38 | 8.54 |
| before | 8.03 | 9.91 | 7.48 | 8.34 | **8.50** | 7.89 |
| offloading to peers in the row and the column | 8.12 | 10.14 | | | 8.68 | |
| forward passes in any order | 7.93 | 9.74 | 7.42 | 8.28 | 8.46 | 7.81 |
| forward passes first | 7.76 | 9.34 | 7.44 | 7.80 | 8.50 | 8.01 |
| a worker that offloads keeps one runnable pass, not two | 7.76 | 9.53 | 7.38 | 7.80 | 8.47 | 7.87 |
| **now** | **7.60** | 8.99 | 7.36 | 7.54 | 8.26 | 7.78 |
| now, but offloading to the row and column | 7.78 | 8.99 | | | | |
| now, but offloading to the whole group | 8.93 | 10.58 | | | | |

"Now" combines the three rows above it, and averages a worker's speed over twice as long. In a V schedule (`zb-v`), forward passes do not come first.

**More offloading peers make it slower.** They lost even when load reports cost nothing and were never late. We think that all the workers that are behind then pick the peer that was just
lucky, whose luck ends. Half of the gain comes from the schedule: a V's extra messages make its passes 13% more costly, and the planner's formula rated its
smaller bubble too highly. With 16 micro-batches a worker, as on 1,000 hosts, the two schedules are level.

Not built: sending an offloaded result straight to the next worker, and not back through the worker that offloaded it, gains 1 to 3% but needs many new connections. High in-flight limits
in a V gain 3% in groups of 64, and are still behind zb-h1. Spreading a worker's micro-batches over more neighbours gained nothing.

## Returning hosts

In the runs' histories, a change of layout at a step's end cost about 1.6 s at 512 hosts and 1.9 at 1,000, against 0.5 at 64. So we assume that the cost grows with
the square root of the world size. One more host among 1,000 needs half an hour to earn that back, yet each got its own layout. A set of 125 returning hosts caused five layouts.

Newcomers now join when they would pay for the quiesce within a minute, and no more are on their way. Otherwise they wait until their idleness
has cost as much as a quiesce, or for a minute, or for a layout that comes anyway (`coordinator/admission.py`). A single host pays for its quiesce in a run of up to about 100 hosts.

| hosts that come one by one | layouts before | now | newcomers' idleness, in seconds of the whole run, before | now |
|---|---|---|---|---|
| simulated: 1 joins 12 | 1 | 1 | 0.5 | 0.5 |
| simulated: 16 join 112 within 20 s, three seeds | 4 | 2 | 0.4 to 0.5 | 0.8 to 1.5 |
| simulated: 64 join 448 within 25 s, three seeds | 4 | 1 | 0.6 to 0.7 | 2.1 to 2.6 |
| real processes: 32 workers join 224 within 23 s, one run each | 7 | 2 | | |

If a quiesce costs 1.3 s, the third row costs 3.7 s instead of 5.9. So join batching cannot remove all of the 25 s that we had attributed to
returning hosts, a period which also held a crash and a failover. The simulated rows are as in `tests/simulation/test_join_batching.py`. The last row comes from

    python benchmarks/storm.py scale --workers 256 --per-host 2 --steps 40 --faults 0 --flag=--faults=benchmarks/jobs/scale-returns.jsonl

Both runs passed, with the same bits. The most sockets seen were 156 before and 103 now.

**Our first rule waited only for newcomers that were still building their layers.** They build in less than a step, so the rule batched almost nothing.
Now, if any newcomer joined the queue during a step, the coordinator takes that as a sign that more are coming.

**Still open:** a suspected worker costs a second quiesce when it is evicted, so that a `layout` event follows the eviction.

## Plans that changed for noise

Among 1,000 speed estimates some change in every step, and each change started a search among all layouts. Now a search needs a shift of 3% in one
group's capacity or in the total. Otherwise the present layout is adapted. The gain that a new layout must promise also grows with the number of workers that move.
We ran the coordinator's real placement code through 40 steps of cluster-512, with speeds that vary by 11%, for three seeds:

| workers | searches | processor time a step, ms | changes of layout |
|---|---|---|---|
| 512, before | 39 to 40 | 249 to 303 | 1: every worker moved, to zb-v, as on the real hosts |
| now | 4 to 6 | 29 to 41 | 0 |
| 997, before | 39 | 450 to 536 | 0 |
| now | 3 to 4 | 41 to 53 | 0 |

**62 equal workers** got a group of 32 beside groups of four, for two reasons. The planner's formula used only the busiest stage's bubble, though a stage that is nearly as
busy waits for the whole of a long stage's pass. And none of the search's starting points had equal cuts with groups of seven and eight. Both are fixed. From 56 to 64 workers, all groups
now differ in size by at most one. Uneven groups remain at some smaller counts, where the pass-by-pass model in `tests/plan/timeline.py` finds them from 40% faster to 3% slower.

## Peers

We had blamed a peak of 341 sockets on idle connections. They came from the step repair. A lost worker's pipeline neighbour sends to all workers that take over its
micro-batches, and it also connected to the workers beside each of those. Now it connects only to the ones that take over, and disconnects at the next change of quotas.
The number of rows in a group's all-reduce also changed with the group's size, as from 64 to 63, and with it every peer. Rows are now added four at a time.

| a worker's peers, median and most, from the layouts | with no fault | in the repair, before | now | new peers in the step after, before | now |
|---|---|---|---|---|---|
| 997 workers lose one | 28, 31 | 28, 80 | 28, 49 | 0, 23 | 0, 23 |
| 997 lose 125 | 28, 31 | 55, **170** | 37, 94 | 15, 27 | 5, 28 |
| 512 lose 64 | 22, 24 | 58, 126 | 37, 104 | 10, 20 | 4, 21 |

A peer takes two sockets. The rest of the peak is the price of spreading a lost worker's micro-batches widely, and lasts for four deadlines.
