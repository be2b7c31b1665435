# Planning for a crowd

[The runs on 512 and 1,000 hosts](scale.md#on-real-hosts) left four faults with the planner. None of the cures below had
run on separate hosts when this was written. The models and scripts behind the tables were not kept, unless they are named.

## The wait for the slowest

**The problem.** At 512 hosts a worker waited 1.6 s of a 9.2 s step in the exchange. We had blamed rows: errands stay
among eight. The trace says otherwise. In each pool nine workers in ten had ended by 8.0 s, and all waited for one chain that ended at
9.15. A worker that is behind runs each backward pass as soon as it can, so it has none to spare, and most give no errand at all.

We wrote `Agenda` and `Errands` again as a fast model, in which each worker replays the pass times of one of that
trace's 512. It gives 1.8 errands a worker, where the trace has 1.7. Its passes end at 8.5 s, so it is kinder than the hosts were.
"Rough" replays the run that we spoilt by copying files. Seconds until the last pass, means of 8 to 100 seeds, with errors of about 0.08:

| eight pools of | 64, zb-h1 | the same, rough | 8, zb-h1 | the same, one at half speed | 64, zb-v | 8, zb-v |
|---|---|---|---|---|---|---|
| no errands | 8.80 | 11.12 | 8.06 | 10.53 | 9.38 | 8.54 |
| before | 8.03 | 9.91 | 7.48 | 8.34 | **8.50** | 7.89 |
| mates in the row and the column | 8.12 | 10.14 | | | 8.68 | |
| forward passes in any order | 7.93 | 9.74 | 7.42 | 8.28 | 8.46 | 7.81 |
| forward passes first | 7.76 | 9.34 | 7.44 | 7.80 | 8.50 | 8.01 |
| a giver keeps one pass, not two | 7.76 | 9.53 | 7.38 | 7.80 | 8.47 | 7.87 |
| **now** | **7.60** | 8.99 | 7.36 | 7.54 | 8.26 | 7.78 |
| that, with row and column | 7.78 | 8.99 | | | | |
| that, with the whole pool | 8.93 | 10.58 | | | | |

"Now" has those three, though forward passes do not come first in a V, and a pace is averaged over twice as long.

**More mates lose.** They lost even with news that cost nothing and was never late. We think that givers then all pick the mate that was just
lucky, whose luck ends. Half of the gain is the schedule: a V costs 13% more in passes for its letters, and the formula rated its
smaller bubble too highly. With 16 micro-batches a worker, as on 1,000 hosts, the two are level.

Not built: a result that goes straight on and not through the giver gains 1 to 3%, but needs many new peers. Wide windows
in a V gain 3% in pools of 64, and are still behind zb-h1. Spreading a worker's micro-batches over more neighbours gained nothing.

## Returns

In the histories, a layout at a step's end cost about 1.6 s at 512 hosts and 1.9 at 1,000, against 0.5 at 64. So we take it to grow with
the root of the size. One more host of 1,000 earns that back in half an hour, yet each got a layout. The 125 got five.

Newcomers now join when they would pay for the halt within a minute, and no more are on their way. Else they wait until their idleness
has cost as much as a halt, or for a minute, or for a layout that comes anyway (`coordinator/lobby.py`). One host pays in a run of up to about 100.

| hosts that come one by one | layouts before | now | idle, in seconds of the whole run, before | now |
|---|---|---|---|---|
| simulated: 1 to 12 | 1 | 1 | 0.5 | 0.5 |
| simulated: 16 to 112 within 20 s, three seeds | 4 | 2 | 0.4 to 0.5 | 0.8 to 1.5 |
| simulated: 64 to 448 within 25 s, three seeds | 4 | 1 | 0.6 to 0.7 | 2.1 to 2.6 |
| real processes: 32 workers to 224 within 23 s, one run each | 7 | 2 | | |

With halts at 1.3 s, the third row costs 3.7 s in place of 5.9. So gathering cannot remove all of the 25 s that we had put down to
returns, which also held a crash and a failover. The simulated rows are as in `tests/simulation/test_returns.py`. The last is

    python benchmarks/crowd.py --workers 256 --per-host 2 --steps 40 --faults 0 --flag=--faults=benchmarks/jobs/crowd-returns.jsonl

Both runs passed, with the same bits. The most sockets seen were 156 before and 103 now.

**Our first rule waited only for newcomers that were still building.** They build in less than a step, so it gathered next to nothing.
Now a step in which some have joined the queue is itself a sign of more.

**Left:** a worker that is set aside costs a second halt when it is evicted, so that a `layout` event follows.

## Plans, and changes for noise

Among 1,000 beliefs some change in every step, and each change brought a search among all layouts. Now that takes a shift of 3% in a
pool's capacity or everybody's. Otherwise the present layout is adapted. And the gain that a move must promise grows with those who move.
The real `Placement`, through 40 steps of larkspur with speeds that waver by 11%, three seeds:

| | searches | processor time a step, ms | layouts |
|---|---|---|---|
| 512, before | 39 to 40 | 249 to 303 | 1: every worker moved, to zb-v, as on the real hosts |
| now | 4 to 6 | 29 to 41 | 0 |
| 997, before | 39 | 450 to 536 | 0 |
| now | 3 to 4 | 41 to 53 | 0 |

**62 equal workers** got a pool of 32 beside pools of four. The formula gave the busiest stage's bubble, though a stage that is nearly as
busy waits for all of a long stage's pass. And no first guess had equal cuts with pools of seven and eight. Both are mended. From 56 to 64 all pools
are now within one of each other. Uneven pools remain at some smaller counts, where `timeline` finds them from 40% faster to 3% slower.

## Peers

We had blamed the 341 sockets on idle connections. They came from the repair: a lost worker's neighbour sends to all who take its
share, and it also dialled those beside each of them. Now it dials only the takers, and lets them go with the next quotas.
A pool's number of rows also changed with its size, as from 64 to 63, and with it every peer. Rows now come four at a time.

| a worker's peers, median and most, from the layouts | with no fault | in the repair, before | now | new in the step after, before | now |
|---|---|---|---|---|---|
| 997 workers lose one | 28, 31 | 28, 80 | 28, 49 | 0, 23 | 0, 23 |
| 997 lose 125 | 28, 31 | 55, **170** | 37, 94 | 15, 27 | 5, 28 |
| 512 lose 64 | 22, 24 | 58, 126 | 37, 104 | 10, 20 | 4, 21 |

A peer takes two sockets. The rest of the peak is the price of spreading a lost share widely, and lasts for four deadlines.
