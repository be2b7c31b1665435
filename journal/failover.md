# Replacing the coordinator within the deadline

An [audit](audit.md) cut off the coordinator and etcd's leader together. The remaining hosts needed 6.8 s and 9.2 s to continue, with a deadline of 5 s.
We considered a line of succession that needs no etcd, but kept etcd and shortened three waits that had added up. After the same cut, training now continues within 2.84-4.16 s.
Later sections cover the bugs that followed from electing sooner, and other waits that had no end.

`tests/coordinator/test_failover.py` makes the same cut on one machine: three hosts in network namespaces, each
with one worker and a member of etcd. `pytest -rA tests/coordinator/test_failover.py` prints its times.

## Where the time went

The **claim** is the etcd entry that names the coordinator. A host that hears nothing from the coordinator marks the claim as **doubted**, and stands for election if the coordinator does not clear the mark.
The table gives seconds after the cut, in ten runs before and ten after, at load averages of 17 to 630. An observer read the claim every 20 ms.

| | before | after |
|---|---|---|
| etcd answers again | 1.06-1.76 | 0.96-2.10 |
| the claim is doubted | 2.62-2.69 | 0.99-2.27 |
| a successor has the claim | 5.53-6.92 | 2.01-3.34 |
| the successor makes a layout, if the lost layers have replicas | 6.51-7.79 | 2.84-4.16 |
| the successor pauses, if they have none | 8.27-8.86 | 4.07-4.28 |
| the lost worker is evicted | 6.50-8.86 | 4.04-4.34 |

| wait | before | after |
|---|---|---|
| Before the claim is doubted | 0.3 deadlines, and then a timeout on the cut-off member of etcd | 0.15 deadlines. If a member of etcd is silent for 0.1 s, the request also goes to all the others. |
| From the doubt to the new claim, 2.9-4.3 s | 0.3 deadlines, and each candidate's own timeout on that member | 0.15 deadlines. Only the compare-and-swap goes to one member at a time, starting with the one that just answered. |
| For the missing workers, 0.7-1.2 s or 2.6-2.9 s | Counted from the election | Their silence counts from when the old coordinator fell silent. |

We had also suspected that etcd renews all leases when its leader changes. It does, and the lease ran out after 5.2-5.7 s in four runs. But
doubting does not wait for the lease, so the renewal mattered only because doubting was slower still.

## Why etcd stays

We considered a line of succession, in which hosts that get no answer from etcd follow the first designated successor that they can reach. We did
not build it. A host that is cut off alone would elect itself, and depose the healthy coordinator when it is back. To prevent
that, hosts need a quorum of their own, which is etcd again. And etcd's election overlaps with our own wait for the coordinator's silence.
**The price:** about 2 s pass from etcd's new leader to our layout, so an election inside etcd that takes over 3 s still
misses the default deadline. With etcd's default timeouts, its election takes 1-2 s.

## A false alarm has to be cheap

Doubting twice as soon would have evicted the workers of a host that freezes for 2 s, which the documentation rules out. So a
successor first routes around the missing workers, and evicts them only after 0.8 deadlines of silence. That costs a second layout.
Seconds to the next layout, three runs each:

| | before | after |
|---|---|---|
| the coordinator is frozen | 3.08-3.20 | 1.60-1.75 |
| its whole host is frozen | 3.91-4.29 | 2.33-2.36 |
| the coordinator is killed | 0.14-1.02 | 0.14-0.43 |
| its whole host is killed | 0.81-0.98 | 0.82-0.97 |

At first a successor waited 0.7 s for the frozen host's workers, which cannot answer. If the missing workers are all on one host and the rest hold the state, it now waits
0.1 s. On local-12, five such freezes had cost 2.0 to 3.7 s, two of them together with a second freeze. Of five since, four cost 0.9 to 1.7 s. One cost 3.4 s, which we have not explained.
The 1.5 s that doubting takes remain.

Above 250 hosts both waits of 0.15 deadlines grow, but only to 0.2 deadlines: [longer ones broke promise 4](scale.md#the-deadline-at-every-size), that nobody waits for the dead.

## What went wrong on the way

- **Delaying evictions after a crash too** broke two tests, which expect the evictions before the layout. It gained nothing either.
- **A weak claim was never doubted.** A claim is weak while its coordinator is paused or has lost touch with most workers, and a host that cannot reach that coordinator may replace it by a slower path.
  The new test once made its cut just after a pause had ended, and took 7.9 s. Weak claims are now doubted until 0.7 deadlines of silence, and a test makes its cut during a pause.
- **Not checking whether a doubted coordinator had died** avoided a timeout, but made one crash take 2.65 s. A host now skips
  that check only while its own connection to the coordinator is open.

## An etcd that loses its data during an election

Two hosts may then both win. The simulation used to excuse the evictions that followed. With only these faults and no excuse, 9 of 990
runs evicted a healthy worker. Now none of 3,000 does (`python -m tests.simulation --first 3000000000 --runs 3000`), though
1,621 had two coordinators at once.

- A coordinator that finds no previous claim gives the missing workers 0.8 deadlines, as they may be following the other winner.
- In its first deadline, or if a worker was out of touch, a coordinator asks etcd before it treats a closed connection as a death.
- etcd's revision numbers start again from the beginning, so a host mistook an old doubt for a new one that had gone unanswered (seed 3000000245).

If etcd went away just after both had won, a healthy worker was still evicted. That was [fixed later](simulation.md#the-last-runs).

## A suspected worker and a new coordinator

[The second audit](second-audit.md) froze a worker for 8 s, and the coordinator stepped down after it had suspected that worker and routed around it. No eviction
followed, since a successor waited only for the last layout's workers. Commands now name the suspected workers, and the workers pass that list to the next coordinator (e2b9664).
A review found three gaps. None affects a bit or a checkpoint.

- A suspected worker that had recovered, and reported after all the workers of the layout, was reported as evicted. It now has 0.7 s to report.
- The successor took the layout and the list from the first worker to report, and a worker that has been away knows only old ones. We had guessed that this
  was too rare to matter, and the simulation agreed only because it checked each coordinator separately. `tests/simulation/checks/unreported.py` now follows an
  eviction from one coordinator to the next. It found nothing in 3,000 ordinary seeds. But it found 6 evictions that never came in the 3,000 seeds from 10000000000,
  which wake a frozen worker just as the coordinator fails. Each worker's answer now says which command its list comes from, and the latest counts.
  Those seeds then lose no eviction. They also report a dead worker a second time less often: 439 times, against 593.
- A newcomer or a spare worker that freezes is on no list, so a successor never reports it. We left that. Nobody waits for such a worker, and listing them all would put
  hundreds of names into each command while a large run starts.

**One `evicted` event can still be late.** If the coordinator freezes just before an eviction is due, at 0.8 deadlines, its successor comes 0.3 to 0.5 deadlines later.
The worker has been out of the layout since about 0.1 deadlines, so nobody waits, and only the event is late. To close that gap we would have to evict at about 0.35 deadlines.
That would evict a worker for holding the GIL for half a deadline, which the docs allow, so we did not.

## Other waits that had no end

**One host that could not write to the store** held up every checkpoint. Its workers now keep retrying their last shard, and are left out of checkpoints for
as long as they report the problem, so no coordinator has to remember them. A coordinator that cannot commit a checkpoint whose shards other hosts
have written steps down. The simulated scenario from seed 2000000000 found two more cases: the worker had left the layout, or was
alone in the last one. A stage whose workers all lack the store still holds checkpoints up, as does a write that never returns.

**A Gloo error that repeats** was retried for ever. Ending the run would lose steps, and nobody can tell which worker to
evict. ZeroMQ gives the same bits, so after three failures of the same workers at one step the run warns and switches to ZeroMQ.

**A worker that accepts no commands** was seldom simulated for long enough. The planted bug that waits for such a worker was caught by 1 of
495 ordinary seeds, and is now caught by 72 of the 99 seeds from 1000000000.
