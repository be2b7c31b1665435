# Failover

## The problem

An [audit](audit.md) cut off the coordinator and etcd's leader together. The other side needed 6.8 s and 9.2 s to go on,
with a deadline of 5 s. `tests/test_failover.py` does the same on one machine: three hosts in network namespaces, each
with one worker and a member of etcd. `pytest -rA tests/test_failover.py` prints its times.

## Where the time went

Seconds after the cut, in ten runs before and ten after, at load averages of 17 to 630. A bystander read the claim every 20 ms.

| | before | after |
|---|---|---|
| etcd answers again | 1.06-1.76 | 0.96-2.10 |
| the claim is doubted | 2.62-2.69 | 0.99-2.27 |
| a successor has the claim | 5.53-6.92 | 2.01-3.34 |
| it lays out, if the lost layers have replicas | 6.51-7.79 | 2.84-4.16 |
| it pauses, if they have none | 8.27-8.86 | 4.07-4.28 |
| the lost worker is evicted | 6.50-8.86 | 4.04-4.34 |

| wait | was | is |
|---|---|---|
| Before a doubt | 0.3 deadlines, and then a timeout on the cut-off member | 0.15 deadlines. A member that is silent for 0.1 s is overtaken by a request to all the others. |
| From the doubt to the claim, 2.9-4.3 s | 0.3 deadlines, and each candidate's own timeout on that member | 0.15 deadlines. Only the swap goes to one member at a time, starting with the one that just answered. |
| For the missing workers, 0.7-1.2 s or 2.6-2.9 s | Counted from the election | Their silence counts from when the coordinator's began. |

We had suspected etcd's renewal of all leases too. It does happen, and the lease ran out after 5.2-5.7 s in four runs. But
a doubt does not wait for the lease, so that mattered only because the doubt was slower still.

## Why etcd stays

We considered a line of succession, in which hosts that get no answer from etcd follow the first heir that they reach. We did
not build it. A host that is cut off alone would elect itself, and depose the healthy coordinator when it is back. To prevent
that, hosts need a quorum of their own, which is etcd again. And etcd's election overlaps with our own wait for silence.
**The price:** about 2 s pass from etcd's new leader to our layout, so an election of etcd that takes over 3 s still
misses the default deadline. Its default timeouts give 1-2 s.

## A false alarm has to be cheap

Doubting twice as soon would have evicted the workers of a host that freezes for 2 s, which the documents rule out. So a
successor goes round the missing, and evicts them only at 0.8 deadlines of silence. That costs a second layout.
Seconds to the next layout, three runs each:

| | before | after |
|---|---|---|
| the coordinator is frozen | 3.08-3.20 | 1.60-1.75 |
| its whole host is frozen | 3.91-4.29 | 2.33-2.36 |
| the coordinator is killed | 0.14-1.02 | 0.14-0.43 |
| its whole host is killed | 0.81-0.98 | 0.82-0.97 |

A successor then waited 0.7 s for the frozen host's workers, which cannot come. If they are of one host and the rest hold the state, it now waits
0.1 s. On desk, five such freezes had cost 2.0 to 3.7 s, two of them together with a second freeze. Of five since, four cost 0.9 to 1.7 s. One cost 3.4 s, which we have not explained.
The 1.5 s of doubt remain.

Above 250 hosts both waits grow, but only to 0.2 deadlines: [longer ones broke promise 4](scale.md#the-deadline-at-every-size).

## What went wrong on the way

- **Putting off evictions after a crash too** broke two tests, which expect them before the layout. It gained nothing either.
- **A weak claim was never doubted,** so that a challenge could replace it. The new test once cut just after a pause had
  ended, and took 7.9 s. Weak claims are now doubted until 0.7 deadlines of silence, and a test cuts during a pause.
- **Not asking whether a doubted coordinator had died** saved a timeout, and made one crash take 2.65 s. A host now skips
  the question only while its own connection is open.

## An etcd that is emptied during an election

Two may win it. The simulation used to excuse the evictions that followed. With only these faults and no excuse, 9 of 990
runs evicted a healthy worker. Now none of 3,000 does (`python -m tests.simulation --first 3000000000 --runs 3000`), though
1,621 had two coordinators at once.

- A coordinator that finds the office empty gives the missing 0.8 deadlines, as they may be following the other winner.
- In its first deadline, or if a worker was out of touch, it asks etcd before it takes a closed connection for a death.
- Revisions start anew, so a host took an old doubt for a new one that had gone unanswered (seed 3000000245).

If etcd went away just after both had won, a healthy worker was still evicted. That was [mended later](simulation.md#the-last-runs).

## A quiet worker and a new coordinator

[The second audit](second-audit.md) froze a worker for 8 s, and the coordinator stepped down after it had gone round that worker. No eviction
followed, since a successor awaited only the last layout's workers. Orders now name the quiet workers, and the team passes that on (e2b9664).
A review found three gaps. None touches a bit or a save.

- A quiet worker that had recovered, and reported after all of the layout, was reported as evicted. It now has 0.7 s.
- The layout and the list were taken from the first worker to report, and one that has been away knows only old ones. We had guessed that this
  was too rare to matter, and the simulation agreed only because it judged each coordinator alone. `tests/simulation/losses.py` now follows an
  eviction from one to the next. It found nothing in 3,000 ordinary seeds, and 6 evictions that never came in the 3,000 from 10000000000,
  which wake a sleeper just as the coordinator goes. Each inventory now says which order it goes back to, and the latest counts.
  Those seeds then lose none. They also report a dead worker a second time less often: 439 times, against 593.
- A newcomer or a spare that freezes is on no list, so a successor never reports it. That stays. Nobody waits for it, and to list them all would put
  hundreds of names into each order while a crowd joins.

**One report can still be late.** If the coordinator freezes just before an eviction is due, at 0.8 deadlines, the next comes 0.3 to 0.5 deadlines later.
The worker has been out of the layout since about 0.1, so nobody waits, and only the event is late. To close that gap we would have to evict at about 0.35 deadlines.
That would evict a worker for holding the GIL for half a deadline, which the docs allow, so we did not.

## Other waits that had no end

**One host that cannot write** held up every save. Its workers keep trying their last shard, and are left out of saves for
as long as they report trouble, so no coordinator has to remember them. A coordinator that cannot seal what other hosts
have written steps down. The scenario from seed 2000000000 found two more cases: the worker had left the layout, or was
alone in the last one. A stage whose workers all lack the store still holds saves up, as does a write that never returns.

**A Gloo error that repeats** was tried for ever. Ending the run would lose steps, and nobody can tell which worker to
evict. ZeroMQ gives the same bits, so after three failures of one team at one step the run warns and uses that.

**A worker that takes no orders** was seldom simulated for long enough. The planted bug that waits for it was caught by 1 of
495 ordinary seeds, and is by 72 of the 99 from 1000000000.
