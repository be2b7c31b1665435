# A coordinator that cannot be overrun

On 497 one-core hosts, `bbf2f81a` took 145 s to step 1 with 12 elections and 1,071 false evictions, and in a second try never began.
A slow coordinator looked like a dead relay, so hosts connected to it directly, which slowed it further, and each successor was overrun in turn.
The rule now is that **nothing that a host does because the coordinator is slow may reach the coordinator.** Its connections are bounded by the number of relays, and its messages by its own pace.

## Making it show on one machine

Packets are nearly free on one machine, so no test had seen it. Two now do.

- **The simulation has hosts with one core** (`tests/simulation/relayed/cores.py`). A message costs 0.3 ms at each end and a connection 7 ms, and the network goes before the main thread, which keeps 7%.
  With a first, dearer set of prices, the old code had 5 elections in 15 s at 25 arrivals a second, never heard more than 50 of 500 workers, and each successor accepted 600 to 1,300 connections. The real ones had accepted 1,230.
- **`storm.py scale --cap 0.07`** gives every real coordinator 7% of a core. With 160 hosts on six cores, the old code had no layout after 140 s, and gave the same false advice about `--advertise` as on the real hosts.

## Where slowness made load, and what it does now

| before | now | where |
|---|---|---|
| Each new host made four connections to the coordinator: for its proof, the call back, its agent and its worker. | The claim lists the relays, and a relay takes the proof, reads the store and calls back. | `door` in `agent/following/routes.py` |
| Relays were appointed after 128 workers had arrived. | They are appointed for the whole crowd, among the first hosts. Each makes room for twice its share of the others. | `coordinator/relays.py` |
| A host with a late answer sent full heartbeats through all three of its relays: nine times the usual work. | It sends an `Inquiry`, which the relay answers with its own lag. The host moves only to a relay that fares better. | `RouteSelector.to_try` |
| After 2.5 s it connected to the coordinator, and to the three watchers, who are the likely successors. | It stays with a live relay. If its own are dead it tries six more, and dials the coordinator only in its turn. | `RouteSelector.review` |
| A relay sent up to 200 batches a second, whether or not they were read. | Two may be unanswered. Meanwhile a report replaces the one before, so a round never has more than one from each worker. | `Window` in `comm/batching.py` |
| Every host with a direct route sent its whole table of sightings with each heartbeat until one was answered, and again for each eviction. | It sends that once a deadline, a watcher twice a second, and otherwise only the evictions. | `agent/following/connections.py` |
| A coordinator that answered late took its workers for deaf. | What most relays say they wait is taken off every worker's silence, twice. | `Backlog.note_lag` |

No timeout changed. Runs of up to 32 hosts have one turn, and take the routes that they took before. Relays now begin above 64 hosts with workers, as well as above 128 workers:
128 hosts would send a coordinator 1,280 heartbeats a second, which by the prices above fills its core.

## Options that lost

- **A door that the coordinator opens,** as a share of the crowd in its claim. It is open in a calm run, so it bounds nothing when many hosts lose their relays at once. Moving it would rewrite the claim every second, and with it the revision that doubts rely on.
- **A limit that doubles with the wait.** After a long cut it is wide open, and half a cluster returns at once. Turns that rotate need no reset, and at any time admit the same number.
- **Seats in etcd.** Holders that are killed would block everyone for a lease.
- **Trying ever more relays.** A stall of the whole network would give each relay a thousand handshakes.
- **Dropping reports that have waited in a relay.** A worker's last words could be lost. They now go on with their age.
- **A spare host as the first relay,** which saves a wave. It also wins the next election, and then had 230 handshakes as a relay behind it and 31 hosts to move.

## What the first version got wrong

- Flow control hides the backlog. The coordinator saw few waiting messages, thought itself prompt, and blamed the workers. So the relays now say how long they wait.
- A simulated loss of an eighth of 1,000 hosts, with the coordinator, still overran the successor. The watchers evicted a few workers in each tick, and each time called the roll with all evictions so far.
  Every answer repeated them, every host sent a heartbeat at once, and each of those got the whole table. Evictions are now announced in bulk, are not repeated, and hurry only their own host's heartbeat.
  With 64 of 512 workers lost, the successor's host carried 20 MB in the next two seconds before, and 3 MB after.
- Relays' own hosts stayed behind other relays, since a host no longer left a route that answered.

The new timings also exposed two older ways for an eviction to come late after a failover. A successor that learned the layout before any table forgot since when a worker had been missing.
And it took a frozen worker's first report for fresh, although a cut had held that up for seconds (seed 6000000834). It now asks for such a report again.

## The price

If nearly all relays die at the same instant, only about a hundred hosts may dial the coordinator in each deadline. The others' workers are evicted, and return through the new relays.
With 500 simulated hosts that made about 220 false evictions and one more election, and all were back in a layout after 13 s.
Relays are the first hosts of a random order, so that takes the loss of most of the cluster. With half of it lost, one survivor in 512 finds none of its nine.

At 1,000 simulated hosts a start takes 102 connections and one election. A successor's core is full for about three seconds after the loss of an eighth.
In one of two such runs it was replaced once more, with no false eviction. We did not find out why. Every relay's host still sends it a whole table, which is what we would remove next.

## Questions for real hosts

The prices above are from two to four hosts, and the simulation has no store, no etcd load and no slow first packets. Only about 500 hosts can show:

1. Does a start have one election and no eviction, also when the coordinator is lost in it, and when all hosts restart from a checkpoint?
2. Where do its seconds go now? A joining host still makes 85 requests to the store.
3. What does a failover cost, and does the spare host win it?

## On 497 real hosts

497 one-core workers, two one-core spares, and eight cores for etcd and S3, for 18 minutes. The setting is cluster-512 with default flags. Each row is one run, and `verify` passed on all.
All three fresh starts had the same hash at step 1, and steps 9 to 13 had the same hashes before and after the restart. We ran neither the old code nor the ideal on these hosts.

| | half and 99% of the hosts have joined | first layout | first step | elections | healthy workers evicted |
|---|---|---|---|---|---|
| `bbf2f81a`, on other such hosts | | 118 s, or never | 145 s | 12, and 26 | 1,071, and 2,146 |
| a start | 14.4, 23.8 s | 30.5 s, with 497 | 58.8 s | 1 | 0 |
| another, with one deadline for the last few | 14.4, 23.4 s | 28.1 s, with 494 | 57.3 s | 1 | 0 |
| the coordinator is killed at 14.5 s | 15.5, 26.6 s | 29.8 s, with 493 | 58.1 s | 2 | 0 |
| a restart of all from a checkpoint | | 19.0 s, with 497 | 34.5 s | 1 | 0 |

In the first start, the coordinator took 135 new workers in its busiest second, on 0.31 of its core, and no relay waited for it longer than 0.02 s meanwhile. In no run did a sample show over 55 connections.

**The margin to 60 s is thin, and is no longer the control plane's.** A host's own check of the job takes 12 s in the median, and 21 to 30 s on the slowest hundredth. Step 1 is computed twice, in 28 s.
Everything between a host's check and its worker's start takes 0.7 s in the median, so our guess that the store's 85 requests were the next limit was wrong. The first tenth wait up to 5 s for relays, which delays no layout.
Giving the last 2% one deadline together, and not one each, gained 2 to 3 s.

| fault | before | now |
|---|---|---|
| the coordinator crashes: the next layout | 4.0 s, on a worker's host | 2.1 s: the spare wins after 0.1 s, all 497 have reported after 1.1, and the plan is out after 1.7 |
| its step, over the usual 11.5 s | 3.1 to 3.9 s | 1.5 s |
| 63 hosts crash: their step, likewise | 5.0 s | 2.5 s |
| they return: the layout that has them | 31 s | 23 s, their checks included |

- **The spare lost elections** because whoever doubts a refusing coordinator first must wait for it to object, and the spare was always first. It now leaves the first doubt to the watchers.
  We did not build a later hand-over to a spare: it would cost a failover, to relieve one worker of 500 of a tenth of its core.
- **Three late hosts idled for over 80 s,** since a lone newcomer did not pay for a quiesce within a minute, and the failover began that minute anew. Newcomers now wait only for other newcomers.
  Among 112 simulated hosts a lone one works after 1 to 2 steps, where it was 21. **The price** is a quiesce, 1.3 s on these hosts, that the next fault would sometimes have made anyway. This did not run on real hosts.
- **A peer that refuses** is dialled after pauses that double up to a fifth of the deadline, where it was every 0.1 s.

## Questions for the next large run

1. On 64 hosts, beforehand: which of PyTorch's schedules is the fastest on this job? Only separate hosts price its messages.
2. On 1,000 hosts, or the most on offer: do three starts hold, what share of the ideal is reached, and are 97% of it kept through ten faults?
