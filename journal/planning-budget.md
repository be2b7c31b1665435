# A plan has a budget, and runs between the coordinator's turns

**The problem.** `Planner.plan` ran on the coordinator's loop with no bound. For 64 unequal workers with racks and sites it outlasted the 3 s after which a host replaces its coordinator,
so [no step was made](bugs/planning-deposes-every-coordinator.md). Among 360 random pools of 16 to 1,000 workers (`benchmarks/planning.py`), the longest plan took 12 s.

**The limit.** No hardware bounds a search from below: it can stop at any time. The floor is the first layout that fits, for which each worker is placed once, a few milliseconds for 1,000.
So the aim was 1 s, with a loop that never waits for more than a fraction of the 0.75 s after which hosts doubt their coordinator.

## Where the time went

In the profiles of the three longest plans, nothing was quadratic in the workers. The search scored 2,000 to 5,000 candidates of 25 to 100 chunks each, at 1 to 4 ms.

| share of the time | 32 and 64 workers | 1,000 workers |
|---|---|---|
| Swaps that spread a group over racks, each scored in full | 47% | under 5% |
| Whether a stage fits, for up to ten in-flight limits | 34% | 12% |
| What crosses between sites, worked out twice for each candidate | 17% | 19% |
| Which layer states each worker could keep, once for each size of memory | under 5% | 11% |
| Plans for the faster half, its half, and so on | none | 69% |

The rows overlap.

## Three changes

1. **The search is cheaper.** A swap only has to fit, which one check at the lowest limits tells. A stage's memory, a crossing and a holder's reusable bytes are cached. The plans that we compared stayed the same.
2. **A budget** (`plan/budget.py`). Each piece of the search is charged a count that we fitted to its time. Each phase gets a share of what is left, and passes on what it does not use.
   A phase that has spent its share still goes on until it has a layout that fits, and a pool of unequal workers until one has replicas, if any guess has. Groups are always spread over racks.
   Beyond 1,000 workers the budget grows with them. A fixed one had more than doubled the step of [the projection's](projection.md) 10,000 hosts.
   Work is charged whether or not a cache had the answer, so a plan depends only on its arguments.
3. **Slices** (`coordinator/balancer/planning.py`). A plan that needs more than about 0.1 s raises `StillPlanning`, and the state machine asks again at each tick, as it does for the store's answer.
   The server makes the plan, and calls one turn of its own loop after every 5 ms of it. Steps are decided and workers evicted meanwhile.

Two rules keep a changing pool from starting its plan anew for ever. If workers have come or gone while all wait, the finished plan is adapted to them at once. If hosts arrive during a search beside training, they wait for the next.

Once the layers have been timed, one search gets ten times the budget. Nobody waits for it, and it is dropped if a worker comes or goes. It makes up for what the budget has cut from the first plan, at the price of one change of layout.

## Results

On an idle machine with 32 cores, we ran `d14d9341` and this design alternately, three times each. The table has the seconds of a core for about 90 plans of 30 pools. The runs of real hosts below went on beside them, on other cores.

| workers | the mean before | and after | the longest before | and after |
|---|---|---|---|---|
| 64 | 0.72, 0.63, 0.66 | 0.41, 0.39, 0.40 | 5.1, 4.2, 4.6 | 2.1, 1.8, 2.4 |
| 512 | 0.90, 0.77, 0.79 | 0.43, 0.36, 0.34 | 11.5, 10.2, 11.3 | 2.5, 2.6, 2.9 |
| 1,000 | 0.69, 0.60, 0.62 | 0.44, 0.40, 0.47 | 14.9, 13.1, 14.5 | 2.1, 2.0, 2.4 |

**So the usual plan is well within 1 s, but the hardest miss that target by two to three times on that machine.** We had fitted the budget on cores that took half as long for the old code's longest plan of 512.
`FULL_WORK` sets the time directly, and a smaller one costs worse layouts, as the last section but one shows. Since the loop no longer waits, we kept it.

The tester's 16 hosts made 0, 6 and 0 steps in their first 30 s before. Now they made 31 under one coordinator, with the reference's bits, and `verify` passed.
That is one run: the other two were cut off by our time limit before they printed anything, presumably in the reference's computation, which the first had only just finished.

What each change gained, in single runs on a busy machine: the cheaper search alone took the three hardest pools from 20, 8.6 and 8.7 s to 7.3, 2.1 and 1.4 s under the profiler, with the same plans. The budget then bounds the rest. Slices save no time.

## What the budget costs

Each of 360 random pools got a first plan, a search from that plan, and a plan after the loss of a host. Every pool that had a layout before has one now, and none lost its replicas or its second rack.

| workers | plans | the same step time | over 3% slower | the worst |
|---|---|---|---|---|
| 16, 32 and 64 | 537 | 534 | 0 | |
| 128 | 180 | 174 | 4 | 6.4 times, and 18 after the loss |
| 512 | 177 | 170 | 0 | 1.01 |
| 1,000 | 180 | 174 | 4 | 8.7 |

Those eight plans belong to four pools. We fitted the phases' shares on the same pools, so new ones may do worse. The thorough search mends two of the four, among them that of 128 workers. One stays 8% slower.
The last stays 8.7 times as slow, although its thorough search spends a tenth of its budget. The old code found that layout from a first plan that differed by three workers. Deep pipelines that only just fit their memory are as chancy as they were.

In the simulation, 640 and 1,000 workers of unequal memory, in two racks of two sites, made three steps under one coordinator, with no eviction. With every plan cut into slices, 800 seeds of six ranges had no violation.

## What lost

- **A thread,** rejected by reasoning. Each call into ZeroMQ gives up the GIL, and would then wait 5 ms for it: 200 messages a second, where 1,000 workers send 2,000. The simulation could not have repeated it either.
- **Another process,** likewise not built. It needs a fork of a process with threads, or a second import, and one more thing that can die.
- **Pings from within a blocking plan.** The hosts would have been content, but no step would have been decided and nobody evicted.
- **A budget of 800,000 units** instead of 1,200,000. Of the first 120 pools, 6 got plans that were over 3% slower, by up to 23%. With the larger budget and other shares, one did.
- **A wrong guess:** that the worst plans came from trying interleaved guesses before deeper ones. We changed that order, and they stayed as they were. Their best layouts were chains (`plan/chain.py`), which come last.

## What is left

- A slice can be longer than it is charged for. The cuts of a deep model take up to 50 ms in one call of NumPy's loops, and Python's collector can add as much as it always could.
- `Planner.usable` and `shortfall` still run within one turn. Both are slow only while dozens of workers, all of different sizes, just fail to hold the model.
  Over 40 such pools that grew host by host on a busy machine, `shortfall` took up to 8.7 s. It now uses only the quick search beyond twelve workers, and took up to 0.8 s. So its advice may name a few workers too many.
  `usable` now drops a set of workers as soon as the others could not hold the rest. That took 130 even layers from 0.6 to 0.02 s, and each pool became usable with the same worker as before.
  **For 500 lumpy layers the bound is too weak, and one call still takes 1 to 2.5 s,** once for each new set of sizes. A narrower search would miss pipelines that are found today, and too many callers need the answer at once for slices.

**Deleted:** nothing but repeated work. This design adds about 300 lines.
