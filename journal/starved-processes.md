# False evictions among 1,000 starved workers

`make storm-scale` at `e35c47f0` kept every bit, and evicted 490 healthy workers. It has 32 workers for each core, and each of its hosts is a session, which Linux schedules as one group.
So a host gets a quarter of a core, and a higher priority counts only within the host. The timeouts took three kinds of waiting for a core for a worker's fault.
Real hosts can starve a process too: on [997 of them](scale.md#on-real-hosts), the network left a coordinator 15% of its core.

## A worker's heartbeats

Five workers were [evicted in the loads of repairs](bugs/handshakes-hold-up-heartbeats.md). We reproduced the silences with 96 workers on three cores, a large run's timings and two crashes, and timed each part of the network thread.
Most of a gap was a wait for the transport's lock. One run each:

| gaps between a worker's reports | of 1 s or more | of 2 s or more | longest |
|---|---|---|---|
| as it was | 102 | 6 | 3.2 s |
| dials and handshakes give way, and a report follows at once on the commands | 10 | 0 | 1.4 s |

With 1,000 workers, gaps of up to 2.8 s remained. They were waits for the GIL, in which the waiter woke every 0.5 ms at a higher priority than the holder, and so used a third of its worker's processor time.
We compared remedies in a first load of 160 workers on three busy cores, without the wait that spreads first loads. One run each, so only large differences count:

| | gaps of 2 s or more | longest |
|---|---|---|
| no change | 9 | 3.2 s |
| **a waiter wakes every 5 ms** (built with 4) | 2 | 2.6 s |
| no thread of a worker at a higher priority | 2 | 2.1 s |
| handshakes at the usual priority | 1 | 2.9 s |
| a priority of -5 in place of -13 | 12 | 3.5 s |

We kept the priorities, since they were added for handshakes at a size that this test does not reach. We also kept the wait before first loads.

## The coordinator's backlog

485 workers were [evicted at a failover](bugs/busy-coordinator-evicts-unread.md). The successor checked the timeouts before it read its messages, and read at most 256 in a turn.
Two shorter runs with probes and nine faults followed. Other work ran on the machine during both.

| design | with 1,000 workers |
|---|---|
| read all waiting messages in each turn, and judge afterwards (`77f6887f`) | **Far worse.** A starved coordinator reads about as fast as messages come, so a turn took up to 11 s, in which nobody was answered. Hundreds were evicted in most loads, and the run made six steps in four minutes. |
| 64 messages in a turn, and no judging until all are read (`6ddb3872`) | Three failovers evicted no healthy worker. But in loads the coordinator had 5 to 12% of a core, and needed 16%. Its answers came up to 5 s late, and once it had caught up it evicted 617 for their old stamps. |
| and for a round trip afterwards, the backlog's length is nobody's silence (`306df914`) | See [the last run](#the-last-run). |

**The price:** while the coordinator is behind, only the watchers evict. They do not notice a cut between two workers, so that eviction can be late by the backlog's length.
A stop's timers wait too, which a review noticed. And after two deadlines of backlog the timeouts are checked with no excuse, so a coordinator that never catches up can still evict healthy workers.
The simulation's coordinator is never short of processor time, and does not run this code. `tests/coordinator/test_large_runs.py` does, with a modelled queue.

We did not raise the coordinator's priority further. Until it has a core of its own, it would take that time from its host's workers, which had the longest gaps already.

## Layouts without a cause

Four of the five layouts that the planner made after the first left out five to eight healthy workers, and the last stage grew to twice the size of the others. One layout, with no fault, then moved 101 workers back.
A worker's passes take 20 ms of a step of 4 s there, so we take the measured speeds for noise. While passes are that negligible, the balancer now keeps no speeds.
One worker in 1,000 often measured 0.3 to 0.8 s, so a single threshold flapped, and there are two now. It takes two steps in one layout to find that out, which a successor in a storm may not get for a while.

## The last run

`make storm-scale`, with a reference that was computed beforehand, once for each commit. Both runs had the reference's bits in all 50 steps, and both are in `benchmarks/results/storm-scale.jsonl`.

| | healthy workers evicted | longest wait | layouts with no fault or return before | step 1 | the coordinator in a calm step | result |
|---|---|---|---|---|---|---|
| `e35c47f0` | 490 | 4.81 s | 1 | 23.1 s | 0.98 s of 4.8 | **failed** |
| `bc6d63b9` | 0 | 4.50 s | 0 | 26.2 s | 0.61 s of 3.3 | passed |

**The second run had a quieter machine,** so it does not show that the last fix would have saved the runs with probes. Only the modelled queue tests that. Some builds ran beside the first run, and for 26 s we sampled its coordinator.

## Wrong guesses

- That a limit on the messages of a turn only causes backlogs. It is also what gets answers sent.
- That a test with 96 workers would show a fault in the coordinator's loop. So few never outran it.
