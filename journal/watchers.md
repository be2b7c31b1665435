# A failure detector that outlives the coordinator

Twelve open bugs were late, false or repeated evictions, with one cause. Only a coordinator had clocks, and only a coordinator could evict.
During an election nobody watched the workers, and the successor guessed their silences from [a roster](deadline.md). Each guess had its own correction:
hurried elections, pauses that counted in part, last chances, and peers that vouched. An independent audit still saw an eviction after 7.1 s, at a deadline of 5 s.

Now the clocks are a replicated table (`coordinator/sightings.py`), and three hosts evict from it while the coordinator does not (`agent/watcher.py`).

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
- A coordinator that lacks etcd and hears only a minority no longer asks the store for a rival. That gave [false evictions](bugs/store-hides-a-rival.md), and the same evidence is all that it has when the majority has really died.
  It trains on and warns, and the `evicted` events wait for etcd. In an even split it still asks the store, since two hosts with etcd on one of them are common.
- The code grew by about 550 lines. We had hoped that it would shrink.

## What is left

If half of the hosts or more are lost at once, or all three watchers with the coordinator, no roll call has a quorum. Then only an elected coordinator can evict, once etcd has
named it for three doubt timeouts with no doubt from a larger side. The survivors cannot tell the others' death from their own cut, so that event must be late or false.
With relays, losing two watchers with the coordinator [can be late too](bugs/election-outlasts-the-rest-of-a-deadline.md).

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
