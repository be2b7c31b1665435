# A failure detector that outlives the coordinator

Twelve open bugs were late, false or repeated evictions, with one cause. Only a coordinator had clocks, and only a coordinator could evict.
During an election nobody watched the workers, and the successor guessed their silences from [a roster](deadline.md). Each guess had its own correction:
hurried elections, pauses that counted in part, last chances, and peers that vouched. An independent audit still saw an eviction after 7.1 s, at a deadline of 5 s.

Now the clocks are a replicated table (`coordinator/sightings.py`), and three hosts evict from it while the coordinator does not (`agent/following/watcher.py`).

## The options

| design | why not |
|---|---|
| A lease in etcd for each worker | All leases restart when etcd's leader changes, and end when etcd is away. |
| Three watchers hear every heartbeat all the time, and two of them evict | With a heartbeat and its answer twice a second, each watcher of 1,000 hosts handles 4,000 packets a second, or needs relays of its own. Two watchers on the small side of a partition would evict the large side. Two lost watchers would stop all evictions. |
| Every host gossips its table while an eviction is near | Each silent worker would cost N tables of N entries several times a second, just while the run is training on without it. |
| **Watchers call the roll only when they must, and need a majority of all hosts** | Chosen. |

We rejected the first three on paper, and built only the last.

- **It adds almost no packet while a coordinator is healthy.** The tables ride on the answers to the three watchers' heartbeats. Each host that uses no relay keeps three idle connections, with one message every 20 s.
- **One watcher is enough.** The quorum is the hosts that answer it, not the other watchers. A host counts only if it hears no coordinator that the watcher does not hear, since that one might be seeing the missing worker.
- **A host knows its own workers for free,** from the page of shared memory on which their network threads tick. A relay answers for its hosts from their heartbeats, so 1,000 hosts make about 30 answers.

## Why no clock is reset

A sighting says that a worker was running and in touch at some time. So of two sightings the later is right, and tables merge in any order.
Times cross between clocks only by an echo: a receiver dates a table from the moment at which it sent the request that the table answers. A table that lay in a socket
through a freeze therefore looks old, and is harmless. Rosters had carried their age by the sender's word, and three corrections dealt with frozen senders.

A judge that was itself paused or cut off does not subtract that time. It waits as long again, up to 0.55 deadlines, and other judges cover for it.
That replaced five rules about how much of a coordinator's pause counts.

A cut between two workers, or a worker that takes no command, is visible only to a coordinator. It writes a *charge* into the table, and a watcher carries that out unless it is withdrawn.

## Wrong guesses

- We merged the watchers' sightings into the coordinator's own clock for a worker. A worker that was cut off only from the coordinator then got a new deadline with each roll call. The coordinator now judges its own workers by its own sightings.
- We let any message of the coordinator count as a sign of it. On real TCP a coordinator that receives nothing went on sending for 4.5 s, and one host stayed with it. Only an answer to a heartbeat counts now.
- An outnumbered coordinator used to make way once, and its successor never. Now a doubt in etcd says how many workers are behind it, and a coordinator makes way only for a larger side.
  At first only the watchers knew that number. In one of 1,000 simulated failovers other hosts won the race to doubt 16 times in a row, so the roll call now carries it.
- The coordinator and a watcher reported the same eviction in the same millisecond in 5 of 400 failovers. Each host would show one event, but not all the same one. The coordinator now leaves the watchers their turns.
- Rarer seeds found four false evictions, each in about one of 3,000 runs. A waking coordinator's table made a newcomer look long unseen. A charge stood although the cut's other end had stalled.
  A watcher that had been replaced unawares missed a host that no longer answered it. And a coordinator without etcd reported a worker that had gone to a rival.

## What it costs

- A host needs one more port.
- Fed the heartbeats of 1,000 hosts in one process, without sockets, a calm coordinator takes 86 to 93 ms a second. It took 70 to 77.
- A closed connection is a death only once the worker's host says so. If a whole host is killed and held the last copy of a layer, the restore begins 0.4 deadlines later than before.
- The code grew by about 550 lines. We had hoped that it would shrink.

## Notices in etcd

At first, a roll call without a majority evicted nobody. The survivors then needed an election (two doubt timeouts) and the winner's trial (three more). Real runs showed 3.5 s at a deadline of 2 s with five of six hosts cut off,
and 8.56 s at 5 s when the second of two coordinators froze among three hosts. Yet the trial only asks whether anybody else is alive and has etcd, and that can be asked from the first moment.

| design | why not |
|---|---|
| Two of three watchers are a quorum, if etcd shows a vacancy | Two watchers on the small side of a cut evict the large side, whenever the coordinator dies too. |
| A host whose connection has closed loses its vote | A firewall closes connections too, and a frozen host does not. |
| The doubt on the claim shows the largest side | The first doubter wins, and an election erases the doubt. The evidence is complete only after three doubt timeouts, or 2.1 s of 2. |
| Deputies take over from lost watchers, and publish their addresses | All hosts would begin at once, and dial each other. |
| **Each side posts the workers that it misses** | Chosen, and the only one that we built (`agent/following/notices.py`). |

A host posts after 0.3 deadlines without a sound coordinator, unless a watcher calls it and so speaks for it. A calm run posts nothing, and a plain failover a few notices of three hosts.
A worker is evicted if all notices miss it, and no coordinator out of reach has cleared a doubt of late. That replaced etcd's casting vote in an even split.
It reports nobody whom the next coordinator would have spared for long: a majority that is cut off from etcd and from the rest was evicted before, too.

## The store in place of etcd

The watchers first came with the rule that a minority without etcd reports nobody. That closed [a false eviction](bugs/store-hides-a-rival.md), and made three tests fail that had passed.
Only one of the three contradicts it: if etcd and most hosts fall silent together, one cut explains everything, and that cut may also keep a rival from the store. The coordinator gets exactly the same inputs in both tests.
If they fall silent at different times, a false report needs two separate cuts and a store on the small side. So the store is asked again in those cases.

## A large run's gathering

A worker that the watchers saw had 1.8 deadlines to reach a new coordinator, since a first packet on an unused path can take seconds. But a worker that is cut off from that coordinator was then reported as late.
Every relay already keeps a path to the watchers open. So a watcher now stands a quarter of a second before the other relays, and as the winner it allows 0.9 deadlines, or until reports have stopped pouring in. Any other winner still allows 1.8.

## What is left

| lost with the coordinator, or while etcd is away | why the event is late |
|---|---|
| All three watchers, in the last 0.3 of a dead host's deadline | The other hosts [know when that silence began](one-clock.md), but the vacancy shows only after two doubt timeouts. |
| All three watchers, in a run with relays | Only a roll call reaches the hosts behind relays, so the other hosts judge nobody. |
| Most hosts, while a deadline of under 5 s is running | The vacancy shows only after two doubt timeouts, which are then over 0.3 deadlines. Until then, the coordinator may be alive and seeing the worker. |
| Most hosts and etcd together, or half of them, etcd and the store | The survivors cannot tell that from their own cut, so the event must be late or false. |

In the first and the last row the event must be [late or false](bugs/late-or-false-evictions.md), and we prefer late.

## What was run

All of it shared a busy machine. Neither `make simulate`, `make storm` nor `make storm-scale` ran whole.

| test | result |
|---|---|
| The simulation's 4,000 failovers and pauses, at b6f31d9 | No violation. |
| About 3,000 seeds from 8000000000, at b6f31d9 | No late or false eviction. |
| About 10,000 seeds of seven ranges, at 9c0f6ab | Four false evictions, whose seeds pass since 1b9b064, and the late one above. |
| Five of the storm's runs, with 545 faults at a deadline of 1 s, before a165214 | All passed. Three of them had [failed before](last-long-runs.md). |
| 320 workers on 12 cores, through two lost coordinators, a freeze and the loss of an eighth | Only struck hosts' workers were evicted, within 4.3 s. We ended it before `verify`. |
| Three short audits of failovers, splits and newcomers | Two kept every promise. One had the eviction after 2.25 s. |

With the notices, on a machine that was busier still:

| test | result |
|---|---|
| 25,000 simulated runs at five commits, the last 10,332 of them at 042b4f3a. That is a quarter of every range but the first, without the runs of 100 workers or more. | Two false evictions, a late one and a hang, all fixed. Seed 47000000755 has [a known issue](bugs/bad-host-that-cannot-be-singled-out.md). |
| The storm's seeds 0 to 5, just before 637e0000 | Seeds 2 and 5 had false evictions, which are fixed. |
| Its seeds 2, 5, 6, 7, 1000, 1002 and 2000, at 042b4f3a | Seed 1002 hid an eviction, which is fixed. Seed 1000 had [a false one](bugs/starved-agent-costs-its-worker.md). |
| The audit's seed 5313, which cuts off five of six hosts | The slowest eviction took 1.89 s at a deadline of 2 s. It had taken 3.51 s. |

All of `make simulate` would take over 20 core-hours. Its profile is flat: 40% is the trainer and 35% the coordinator, and no file has over 6%.
