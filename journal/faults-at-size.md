# Faults among hundreds of hosts

On 497 hosts, [ten faults kept 91%](where-the-time-goes.md#ten-faults-a-minute-apart) of the speed, and one failover cost 4 s. This entry has the four causes that the logs and the simulation showed.
The same faults [now keep 97.5%](where-the-time-goes.md#ten-faults-again). That run cannot show what each change gains: it had no trial, a second spare, and other changes to the step.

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
**The price** is one failover without its detection. On 497 hosts a worker's host won the election after a restart of all, and the spare's layout came 2.5 s after its claim.

## Relays in one rack

If nearly all relays die at once, healthy workers are evicted. [We had thought](bounded-load.md#the-price) that this takes the loss of most of a cluster. But the relays are the first hosts to arrive, and those may be one rack, or one kind of machine.
In the simulation, killing just those 9 of 100 hosts evicts healthy workers. Every two minutes one relay now gives way to a host that is drawn by hash, until half of them are such hosts. The same loss then evicts only the dead.

| option | why not |
|---|---|
| Find new relays in time | By the timeouts it takes 1.7 s to know that all relays are mute, 1.1 s to appoint and list new ones, and 1.3 to 2.5 s until all hosts have asked etcd. Evictions come at 4 s. |
| Give the orphans longer | The dead among them would be evicted late, which breaks another promise. |
| Appoint half of the relays late in the start | The others would carry twice the handshakes, when the margin is least. |

**What is left:** the first 16 minutes of a run on 500 hosts, and the loss of nearly all hosts.

## What 1,000 workers on one machine showed

`make storm-scale` failed twice, at `232ab491` and `418483c1`, with healthy workers evicted. Other work took a fifth of the machine, and calm steps took 5 to 9 s, where the last run that passed had 3.9 s. The coordinator's log showed three faults of the product.

| what happened | now |
|---|---|
| A successor waited 2 s for its core, while 1,000 workers loaded a layout. It then took 13 of its 18 relays for silent, and their hosts had to move. | Its own delay counts as no relay's or watcher's silence. |
| A plan took 1.7 s, just after the coordinator had told the watchers of a cut that lasted 2 s. Nobody withdrew that, so they evicted four workers. | A large run makes no plan while such a charge stands. |
| A coordinator that was behind with its reading charged 113 workers with not taking a command, whose answers it had yet to read. | The time for which messages have been unread is taken off, and a turn reads 64 reports where it read up to 512. |

We guessed that each worker's own work on a layout of 1,000 was the cause of the slow loads. Its routes and witnesses took 5.2 ms, and now 1.9 ms, which is little of the 100 ms that a load takes there.

**A third run, at `a38143a5`, still failed,** but evicted no healthy worker, and had the reference's bits. Calm steps took 4.4 s. In one of its two failovers, the lost host's eight workers were evicted after 5.3 to 5.5 s, where 5.1 are allowed.
The successor was elected after about 2.7 s, and a watcher dated those workers' silence 0.8 s after the fault. We have not found out why, and cannot rule out the changes above.

In the simulation, a successor of 100 hosts whose work takes 14 times as long gathers them with no eviction, which in computing, but not in packets, is like 1,400 hosts. At 20 times it is behind for good. It then evicts after 11 s, when its excuse of two deadlines has run out.
Relays that look for a successor 0.5 s sooner made 24 of 300 hosts change their relay instead of 137, but the layout came no sooner, so we left that.

## False alarms on 128 hosts

Two hosts that stalled for 0.5 to 2 s caused 29 layouts in 108 steps, which cost 12%. The patience doubled only with every third false alarm in a minute. From 96 workers on it now doubles with each, for three minutes.
**The price:** after such alarms, a real freeze is noticed later, and at worst only by its eviction. This has not been measured on those hosts.

## The peer

On cluster-64, with one run of four steps each, PyTorch's ZB-V took 11.8 s a step, its interleaved 1F1B 12.2, DualPipeV 14.8 and 1F1B 15.3.
On other hosts, ZB-V took 14.4 s with eight stages, and 11.0 s with four. Four stages hold the model as Unbroken's two-way layout does, so that is the peer for the large run.
