# Computing on through a join and a failover

On 497 hosts, a failover cost 2.2 s and a lone host's return up to 2.2 s ([where-the-time-goes.md](where-the-time-goes.md#faults-in-that-run)). At a fault a minute, 97% of the calm speed allows 1.8 s for a fault and its return together.
The coordinator's log showed that in both cases **the workers stood still while the coordinator asked them what it almost knew.** They now compute on meanwhile. No check was dropped.

## A join

Every worker stopped for the quiesce (0.33 to 0.40 s), the plan (0.05 s) and the `Assign` (0.1 to 0.2 s). The newcomer then took a snapshot, which kept it and its senders for up to 1 s more.

If learners are only added to the layout, the `Quiesce` at the end of a step now carries a **forecast** of the `Assign`. A worker applies the decision, reports its hashes as ever, takes its new place and begins the next step.
The coordinator judges the hashes as in any quiesce. If all is as forecast, its `Assign` adopts what was begun. Otherwise it quiesces again and forbids a repair, so those passes are dropped.
That is as safe as any step, which also begins before the replicas have agreed on the last update. The newcomer alone waits for the `Assign`, so it still loads only an agreed state.
The quiesce had also been the barrier after which all were in the new generation, so the transport now keeps messages that are one generation ahead. In a large run, a newcomer always catches up as a learner.
It used to get its snapshot only once it was worth a quiesce. In the second run on 497 hosts that cost late hosts a step, so it now gets one at once: among 260 simulated hosts, a lone one works after 11 s and not 24.

| option | why not |
|---|---|
| Wait for the next fault's quiesce, as `bbf2f81a` did. | It is free, but a host idled for 32 to 82 s. |
| A new layout within the generation, in a `Work`. | The evidence, `verify`, repairs and the keys of messages all take a generation to have one layout. |
| An `Assign` in place of the `Quiesce`. | The rules on witnesses, ties and undoing would need a second home. |
| Let the newcomer start early too. | It could copy a wrong sum from one of two replicas, and outvote the other. |

A join still stops everyone if a checkpoint or an evaluation is due, if the new layout moves a worker, or with `--exchange torch`.

## A failover

A successor sent each worker its `Quiesce` as soon as that reported. Through relays the reports take 0.6 to 1.1 s to arrive, and the first worker that stops holds up its pipelines.
With relays it now lets them compute until four in five have reported, or for a quarter of a deadline at most. A worker that has voted is told at once.

If the last coordinator's host had a worker, the successor also waited for that worker's eviction, "since planning would delay it". Planning takes 0.05 to 0.26 s on 497 hosts, the deadline has 1 s to spare, and the watchers evict meanwhile.
That wait is gone. So is the wait for stragglers, once the watchers have missed all of them for 0.3 deadlines while they saw others.

One simulated run each, with 270 one-core hosts. Seconds from the fault to the first worker's stop, and to the `Assign`:

| the coordinator's host | before | now |
|---|---|---|
| crashes, and had no worker | 0.31, 1.78 | 0.86, 1.59 |
| crashes, with its worker | 0.52, 3.49 | 1.62, 2.25 |
| crashes, with an eighth of the hosts | 0.53, 3.93 | 1.41, 1.88 |
| falls silent, with its worker | 1.95, 4.60 | 3.18, 3.75 |

Our first version still waited for an eviction that was near. Sightings err on the old side by up to a second, so it always seemed near, and nothing was gained with a lost worker.

## The last hosts of a start

The last 2% of a crowd got one deadline together, in which 91% of the cores were idle. They now get what their absence from six steps would cost, which is 0.7 s on cluster-512, and then join as learners.

## What we left

- **A spare that comes later does not get the role.** It wins any election that it is there for, as in both of ours. A hand-over costs a failover, and relieves one host in 500 of a fifth of its core: that pays back after an hour.
- **Each relay's host still sends a successor its whole table.** At the simulation's 5 µs an entry that is 45 ms on 497 hosts, but it grows with the square of the hosts.
- **If nearly all relays die at once, healthy workers are still evicted** ([bounded-load.md](bounded-load.md#the-price)). Sparing them would make the evictions of the dead late.
