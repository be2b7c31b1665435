# Faults among hundreds of hosts

On 497 hosts, [ten faults kept 91%](where-the-time-goes.md#ten-faults-a-minute-apart) of the speed, and one failover cost 4 s. This entry has the four causes that the logs and the simulation showed.

## A trial that never ended

The balancer had changed to a slower schedule, and the coordinator was killed 0.4 s later. We first took that for bad luck. But any quiesce ended a trial, and a trial needs five steps.
With a fault and a return in each minute, and steps of 10 s, hardly any trial could have ended.

A trial now lasts while no more than a sixteenth of the workers come or go at once, and the way back is the earlier layout's cuts for the present workers.
Each decision carries the trial, or the one that a pending proposal would begin. Workers keep their last decision anyway, so they needed no change.

| option | why not |
|---|---|
| The trial in `Assign` | Nothing would tell a successor, hours later, that it had ended. |
| The whole earlier layout in each decision | 25 kB for each of 1,000 answers to a successor. It now has the groups' sizes and no names. |
| The trial in the store | A successor plans before it has read the store. |

## Tables that grew with the square

Every relay's host kept the whole table of sightings, sent it to a successor, and got it back with each change. In a simulated failover of 500 hosts that was 43 tables up and 97 down, and there is a relay for every 32 hosts.
Only the three watchers use the table, and the others keep it in case those are lost. Now eight hosts keep it. If all eight are lost, the layout stands in for it, as it did when no host had one.

The rest of a successor's work is linear: for each host a first report, an inventory, a full heartbeat, and the answers to `Assign` and `Work`.

## A spare that came late

A coordinator on a worker's host spent 0.28 s on reading that needed 0.04 s of the core, and the next failover lost a worker too.
It now invites a host without workers, once that has been a watcher for two deadlines, so that the relays' paths to it are open. It does so in the middle of a step, when no checkpoint, join or fault is under way.

The invitation has the revision of the claim in etcd, and the spare simply stands against that. So there is no vacancy, and no other host can win. The first coordinator resigns as it would for any rival.
Resigning first was the other option: the watchers might then win, and hand over again for ever. A spare that takes over and turns out to be unfit declines for a minute, and twice as long each time.
**The price** is one failover without its detection.

## Relays in one rack

If nearly all relays die at once, healthy workers are evicted. [We had thought](bounded-load.md#the-price) that this takes the loss of most of a cluster. But the relays are the first hosts to arrive, and those may be one rack, or one kind of machine.
In the simulation, killing just those 9 of 100 hosts evicts healthy workers. Every two minutes one relay now gives way to a host that is drawn by hash, until half of them are such hosts. The same loss then evicts only the dead.

| option | why not |
|---|---|
| Find new relays in time | By the timeouts it takes 1.7 s to know that all relays are mute, 1.1 s to appoint and list new ones, and 1.3 to 2.5 s until all hosts have asked etcd. Evictions come at 4 s. |
| Give the orphans longer | The dead among them would be evicted late, which breaks another promise. |
| Appoint half of the relays late in the start | The others would carry twice the handshakes, when the margin is least. |

**What is left:** the first 16 minutes of a run on 500 hosts, and the loss of nearly all hosts.
