# Faults among hundreds of hosts

On 497 hosts, [ten faults kept 91%](where-the-time-goes.md#ten-faults-a-minute-apart) of the speed, and one failover cost 4 s. This entry has the four causes that the logs and the simulation showed.
The same faults [then kept 97.5%](where-the-time-goes.md#ten-faults-again), and later [95.0% on less steady hosts](where-the-time-goes.md#ten-faults-a-third-time). The first of those runs cannot show what each change gains: it had no trial, a second spare, and other changes to the step.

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
In the simulation, killing just those 9 of 100 hosts evicts healthy workers. One relay after another now gives way to a host that is drawn by hash, until half of them are such hosts. The same loss then evicts only the dead.
At first that was one every two minutes, which left a run on 500 hosts open to the loss of its first rack for a quarter of an hour. It is now one in each deadline, once the crowd has arrived.
A test then showed that these moves went on under a slow coordinator, so each delay of its own puts the next one off.

| option | why not |
|---|---|
| Find new relays in time | By the timeouts it takes 1.7 s to know that all relays are mute, 1.1 s to appoint and list new ones, and 1.3 to 2.5 s until all hosts have asked etcd. Evictions come at 4 s. |
| Let all orphans dial the coordinator at once, as at `bbf2f81a` | In the simulation that is the old collapse: 8 elections in 13 s with 250 hosts, or with 128 at half speed, and still no layout that lasted. Taking turns, 128 hosts had 49 false evictions, one election, and all were back after 2 s. |
| Give the orphans longer | The dead among them would be evicted late, which breaks another promise. |
| Appoint half of the relays late in the start | The others would carry twice the handshakes, when the margin is least. |

That left the first minute of a run on 500 hosts, and the loss of nearly all hosts. [Hosts now replace their lost relays by themselves](stand-ins.md).

## What 1,000 workers on one machine showed

`make storm-scale` failed twice, at `232ab491` and `418483c1`, with healthy workers evicted. Other work took a fifth of the machine, and calm steps took 5 to 9 s, where the last run that passed had 3.9 s. The coordinator's log showed three faults of the product.

| what happened | now |
|---|---|
| A successor waited 2 s for its core, while 1,000 workers loaded a layout. It then took 13 of its 18 relays for silent, and their hosts had to move. | Its own delay counts as no relay's or watcher's silence. |
| A plan took 1.7 s, just after the coordinator had told the watchers of a cut that lasted 2 s. Nobody withdrew that, so they evicted four workers. | A large run makes no plan while such a charge stands. |
| A coordinator that was behind with its reading charged 113 workers with not taking a command, whose answers it had yet to read. | The time for which messages have been unread is taken off, and a turn reads 64 reports where it read up to 512. |

We guessed that each worker's own work on a layout of 1,000 was the cause of the slow loads. Its routes and witnesses took 5.2 ms, and now 1.9 ms, which is little of the 100 ms that a load takes there.

**A third run, at `a38143a5`, still failed,** but evicted no healthy worker, and had the reference's bits. Calm steps took 4.4 s. In one of its two failovers, the lost host's eight workers were evicted after 5.3 to 5.5 s, where 5.1 are allowed.
The successor was elected after about 2.7 s, and a watcher dated those workers' silence 0.8 s after the fault. [The cause](#sightings-that-grew-younger), as far as that log can show it, was older than the changes above.

**A fourth run, at `d14d9341` on the idle machine, passed.** Calm steps took 3.4 s. But one failover's evictions came after 4.98 s, by a watcher that counted 4.5 s of silence, so the same error was there.

**A fifth run, at `e6add6c7` with that error fixed, passed on a busy machine.** Other work had three quarters of the cores when it began, most of it at a low priority, and calm steps took 4.2 s. Its failovers' evictions came after at most 4.23 s, and no healthy worker was evicted.

In the simulation, a successor of 100 hosts whose work takes 14 times as long gathers them with no eviction, which in computing, but not in packets, is like 1,400 hosts. At 20 times it is behind for good. It then evicts after 11 s, when its excuse of two deadlines has run out.
Relays that look for a successor 0.5 s sooner made 24 of 300 hosts change their relay instead of 137, but the layout came no sooner, so we left that.

## Sightings that grew younger

A table's times are moved to the receiver's clock by the time of the message that the table answers. That can only make a sighting older, if the sender reads its clock after that message came.
But the coordinator and the agents read their clocks once in a turn, and their messages afterwards. In the third run's failover, the successor waited 0.18 to 0.25 s for its core within four of its turns.
Each such wait could make the dead workers younger by as much. A merge keeps the later time, so the errors added up while the entries went back and forth between the successor and the watchers.

The simulation cannot show this, since its turns take no time. We logged every merge in real failovers of 12 hosts on four busy cores, and saw a dead worker's sighting move forward in dozens of merges, for seconds after its death.
The agents now read the clock anew to date a copy, and the coordinator takes the time since its tick off the heartbeat's time. `tests/coordinator/test_late_readings.py` has all three paths, and each fails without that.

| option | why not |
|---|---|
| Read all messages before the clock | An agent has a dozen sockets and two child processes, and would need a queue for each. |
| Name each sighting's origin, and never move a known one | A larger table, and the first copy's error would stay. |

**What is left** happens once and does not add up: a successor dates the first tables from its first turn, though a host may have answered its claim some 0.1 s before.

## What a successor inherits

On 497 hosts the three steps after a failover each took 0.5 s longer. The coordinator's log shows why: the successor set all quotas from the preflight's times, in its repair. It then measured the layers for two steps, discarded the speeds with the old layer times, and needed two more samples.

Each `Work` now has the workers' speeds, and each worker keeps its own and reports it to a successor. A decision has the measured layer times and the link's rate, so the successor does not calibrate again.

| option | why not |
|---|---|
| All speeds in the decision | Every worker sends its decision to a successor, so that grows with the square. The layout may also have changed since. |
| Guess the speeds from the quotas | Workers keep only the quotas of the last `Assign`, and with two micro-batches each they say little. |
| The speeds in the store's status | A successor plans before it has read the store. |

The last samples, and the record of stalls, are still lost. So for two steps the quotas follow the estimates, and not a host's latest step.

The question for 128 real hosts, since one machine has no unequal cores: are the steps after a failover now as short as those before it, and do the quicker exchanges of relays disturb a step?
We made one run of each commit on the same hosts, with groups of 64 and calm steps of 4.7 to 5.2 s. Both passed `verify` with equal hashes, and the three exchanges caused no suspicion.

| seconds of the failover's step; of the next three | `d14d9341` | `eedd81cb` |
|---|---|---|
| the first failover | 5.5; 5.1, 5.6, 5.5 | 6.8; 5.0, 5.2, 4.9 |
| the second | 5.4; 5.3, 5.3, 5.7 | 6.3; 5.3, 5.2, 4.8 |
| the third, which also lost a worker and led to a new plan | 5.8; 5.4, 5.9, 5.2 | 6.1; 5.7, with a false alarm, 5.2, 5.5 |

So the later steps gained 1.1, 1.0 and 0.1 s, but the failover's own step lost as much, and the whole runs were equally fast. The first failover came just before a decision, where it costs most.
The new commit's successors also took 0.8 s to their layouts, against 0.5 to 0.7. Their plans took no more of the core. They were other hosts, which heard the last workers later, and we have not found out why.

On 497 hosts, [the steps after two failovers were steady at once](where-the-time-goes.md#ten-faults-a-third-time), and the successors took 1.1 and 1.6 s to their plans, as before.

Two more ideas came from wrong guesses. **The loss of an eighth never cost the speeds.** Its 5.4 s count the hosts as up from their restart, 15 s later, so they include the work that those could not yet do.
**And step 1 has its quotas from the preflight already.** Its traces show them, correlated at 0.39 with the hosts' speeds in step 6. It is slow since its forward passes take 5.6 s, where they take 2.5 s later.

## False alarms on 128 hosts

Two hosts that stalled for 0.5 to 2 s caused 29 layouts in 108 steps, which cost 12%. The patience doubled only with every third false alarm in a minute. From 96 workers on it now doubles with each, for three minutes.
**The price:** after such alarms, a real freeze is noticed later, and at worst only by its eviction. It was [measured later](the-calm-step.md#hosts-that-stall), on other hosts.

## The peer

On cluster-64, with one run of four steps each, PyTorch's ZB-V took 11.8 s a step, its interleaved 1F1B 12.2, DualPipeV 14.8 and 1F1B 15.3.
On other hosts, ZB-V took 14.4 s with eight stages, and 11.0 s with four. Four stages hold the model as Unbroken's two-way layout does, so that is the peer for the large run.
