# The coordinator's cost, and a start of 1,000 hosts at once

With 1,000 workers on one quiet machine, `11de66a` took 43 to 53 s to step 1, and its coordinator used nearly half a core. Without any fault, three runs had 436, 4 and 0 evictions.
Since then the ledger had made a start much dearer for the store. We counted requests and profiled first, and took the largest costs in turn.
Two things that we had planned, layouts sent as changes and relays that add up votes, proved too small to build.

## The start

A proxy in front of S3 and etcd counted one host's requests until its first step, with `examples/gpt.py`.

| requests, and connections | to the store at `547cbf3b` | at `83a4d138` | to etcd at `547cbf3b` | at `83a4d138` |
|---|---|---|---|---|
| a host that finds `--dir` empty | 450, 9 | 310, 9 | 35, 35 | 49, 4 |
| a host that joins a live run | 120, 3 | 82, 4 | 12, 12 | 14, 2 |
| later, in 15 s with one checkpoint: the coordinator's host | 291, 0 | 248, 0 | 173, 173 | 150, 6 |
| and any other host | 16, 0 | 22, 0 | none | none |

The last two rows' requests differ only by chance. A step makes none by itself. A worker's evidence takes two, every 5 s, or every 12 to 20 s at 1,000 workers.
A checkpoint takes two for each shard, and about ten on every host. Six of those read the ledger, which all hosts did within a second, and about 32 now do at a time. So 1,000 hosts should make some 300 requests a second.

A host read the ledger 20 times or more. A reading takes 4 requests, or 16 to 20 while there is no ledger, since the run might be in an older format.
The first host needed seven seconds to begin the ledger, so in a start of all hosts at once nearly all took the dear path: some 400,000 requests, and more as the store slowed down.
A host also waited only 50 ms for the coordinator's first answer, and then read everything again. And the first layout came with 8 of 304 workers, because the coordinator could not know that more were coming.

- **The crowd.** Each starting host holds a key in etcd (`coordinator/crowd.py`). With more than 32, about six go first, and the others follow once there is a coordinator and the services answer within 0.4 s (`agent/joining/turns.py`).
  That leaves about 80,000 requests for 1,000 hosts, by the counts above. The first layout waits for the crowd. With 400 workers on 12 cores it had 8 workers before, and all 400 after.
- **One reading** (`checkpoint/one_reading.py`). The checks still ask for what they need, and a stage of the start answers them from one reading.
  A plain cache would be wrong: the ledger's reader asks twice for an absent entry, to tell a race from damage.
- **A connection to etcd is kept** for 8 s. Before, each request had its own, and a coordinator's host opened 12 a second.

We rejected a lock for the first host, and numbered tickets. If the holders are killed, everybody waits for their leases. With a random place and a limit that doubles, nobody depends on another host.

**Where 24 s go on one machine of 32 cores:** 3 s for the imports, 7 for the checks of 125 hosts, 3.5 to start 1,000 workers, 1.5 for the rendezvous and the plan, 3 to load and connect, and 6 for the step and its hashes.
Most of that is processor time, so the target of 20 s is **missed**. Forking the hosts from three launchers in place of one changed little, from 24.1 to 23.7 s, but makes it a start of all at once.

## The coordinator

For profiles we gave a real coordinator stand-in hosts: the real relays' code, connections and worker protocol in one process, with made-up votes and a step of 4.5 s. That script is not kept.
With 1,000 hosts of one worker, a step cost the coordinator 1.53 s at `547cbf3b`, and 0.61 and 0.63 s in the runs before and after that one at `28d06158`, which also has shorter heartbeats from the agents.

Heartbeats were the cost, not votes. A step has 9,000 heartbeats and 2,000 full reports, and each went through all state machines. Five scans of all workers ran ten times a second.

| change | by itself |
|---|---|
| none turned off | 0.55 s a step (0.49 to 0.82) |
| a calm worker's routine report takes a short cut (`Membership.hear_calm`) | without it 0.76 (0.74 to 0.76) |
| the scans visit only the workers that are not calm | without it 0.74 (twice) |
| naps of 32 ms in mid-step and 4 ms at its end, in place of 8 | without it 0.66 (0.60 to 0.78) |
| fewer garbage collections | without it 0.58 and 0.78 |
| only messages to all are compressed | without it 0.62 (0.51 to 0.71) |
| a vote has the total of its checksums, and keeps the single ones packed | 7.5 ms to 2.1 for 1,000 votes |
| the inputs are compared as sets first | 1.9 ms to 0.6 |
| after a failover, a relay sends a layout once for each batch | in place of 1,000 copies, which take 110 ms to decode, and 7 MB |

The first six rows are from one run on a busy machine, in which each step had another change turned off. Only the first two gains showed again in separate runs, the short cut's barely. The next three are within the noise.
The last three rows were timed alone. A simulation with and without the short cut has the same number of events and takes the same paths (`tests/simulation/relayed/test_relayed.py`).

### The roofline, for a step of 4.6 s on 1,000 hosts with 32 relays

| | needed | measured with stand-ins |
|---|---|---|
| the coordinator's messages | 700: from and to each relay, 9 batches of heartbeats, the hashes and the votes | 1,400. The rest are mostly the heartbeats of the relays' own agents |
| its bytes | 1.2 MB: 0.9 kB of votes and hashes for each worker, and 30 bytes a heartbeat | 4.1 MB. Of those, 1.2 are the three watchers' tables |
| its processor time | about 0.1 s, to decode all that and decide the step | 0.5 to 0.6 s |
| a host's messages | 21: 9 heartbeats with their answers, a command, its hashes and its vote | 40, since agent and worker each send heartbeats. They go in the same instant |
| a host's bytes | 2.5 kB | 6.2 kB |
| a relay's messages and bytes | 31 times a host's | 1,300, and 0.3 MB |

A relay's processor time was not measured. On the cluster's hosts a message costs 0.2 to 1 ms at each end, so the coordinator's packets should cost about as much as its code, and both together a quarter to a half of its core.

### Not built

- **Layouts as changes.** At 1,000 workers an `Assign` has 20 kB and a `layout` event 16 kB, each compressed once and sent once to each relay. That costs a host under 1 ms, and a relay about 6 ms.
  From a closed connection until the last stand-in had its `Assign` took 0.26 s, without a repair and on loopback. Changes would need a common history and a way back for every host that lacks it, to save perhaps 15 ms of that.
- **Relays that add up votes.** The coordinator decodes 1,000 votes in 2 ms, and the balancer needs each worker's time anyway. A relay that merged hashes would be a new place where one host's fault could hide another's. So every hash, loss and norm still arrives as its worker sent it.
- **Deriving the example indices.** No command carries them any more. Votes have the indices that were really loaded, which is evidence, and grows with the batch and not with the hosts.

### What would break first at 4,000

One process cannot stand in for 4,000 hosts at full speed, so we tripled the deadline and the step. A step then cost the coordinator 3.0 s and 6,600 messages, of which about a sixth of the time is for the longer step.
After one crash, it computed for 1.6 s between the quiesce and the `Assign`, which had 87 kB.

1. **The coordinator's pause for a layout** is longer than the 1 s after which hosts doubt it, and near the 1.75 s after which it suspects workers. Planning would have to leave the event loop.
2. **Its core is full** at the default deadline, with over half for its code and the rest for its packets. Relays would have to answer heartbeats themselves, or have relays of their own.
3. A layout is then 19 MB from the coordinator, and changes would begin to pay.

A deadline of 15 s avoided the first two with stand-ins.

## 1,000 real workers

`make storm-scale` ran twice, with a reference that was computed beforehand, a few lines of extra logging, and some other work on the machine. Their commits were rebased afterwards, and became `e7f18f19` and its ancestors, which also have a newer planner. Both runs had the reference's bits in all 50 steps.

| | step 1 | layouts before the first fault | coordinator, a calm step of 3.9 s | longest wait | result |
|---|---|---|---|---|---|
| first | 24.1 s | 1 | 0.91 s | 4.29 s | **failed:** [events of killed workers predated the kill](bugs/eviction-predates-its-cause.md) |
| with that fixed, and heartbeats in bursts | 23.7 s | 2: the planner left out a slow worker | 0.71 s | 4.07 s | passed |

On a crowded machine a training thread that waits for a core holds the GIL, so its worker sends no heartbeat. During the first load that lasted up to 2.2 s, and in one run of 400 workers the first layout lacked 33.
A large run now doubles its suspicion timeout while three hosts have just been late. **The price:** a real freeze then holds the run up for 3.5 s and not 1.75, as in most freezes and cuts of these two runs. Evictions are no later.

### Against `11de66a`, on a quiet machine

`storm.py scale --faults 0 --steps 9`, three runs of each commit in turn, on 32 cores:

| | step 1 | the coordinator in a calm step | that step | layouts | healthy workers evicted |
|---|---|---|---|---|---|
| `11de66a` | 50, 39 and 36 s | 2.22, 3.03 and 2.41 s | 5.2 to 6.9 s | 4, 4 and 3 | 619, 0 and 0 |
| `73c2ef45` | 27, 31 and 29 s | 1.33, 1.17 and 1.25 s | 5.7 to 6.0 s | 1, 3 and 2 | **0, 5 and 1** |

So the coordinator needs 0.52 of its former time, and **misses** the target of a third. With real workers on the other cores it took twice as long as with stand-ins, we think for its cold caches.
No large item is left in its profile. Only relays that answer calm heartbeats themselves would halve it again.

**The six evictions** were for old reports. We did not log those runs, but in ours the first load left workers silent for 2 to 3 s, and two such gaps in a row make a stamp too old.
We reproduced the gaps with 80 workers on two cores and a large run's timings. They were waits for the GIL and for the transport's lock.

| the longest gap between a worker's reports, in each run | seconds |
|---|---|
| as it was | 2.8 and 3.2 |
| the load at the network thread's priority | 3.3 |
| that, and dialling one peer at a time | 3.2 |
| handshakes at the usual priority | 2.7 |
| no thread of a worker at a higher priority | 3.2 |
| a random wait of up to 4 s before the load, as a prototype | 1.9 |
| **that wait as built,** where more than 12 first loads share a core | 1.0 and 1.0 |

The layout came no later, since the cores are the limit either way. **The evictions themselves were not reproduced,** and [the gaps had a deeper cause](starved-processes.md).

### The same series again

| | step 1 | the coordinator in a calm step | that step | layouts | healthy workers evicted | memory |
|---|---|---|---|---|---|---|
| `11de66a` | 50, 38 and 38 s | 3.82, 2.39 and 2.24 s | 5.5 to 7.9 s | 5, 4 and 2 | 858, 0 and 0 | 29 to 32 GiB |
| `c2c10cef`, before its rebase | 28, 26 and 25 s | 0.98, 1.10 and 0.77 s | 4.3 to 5.9 s | 1, 3 and 1 | 0, 0 and 0 | **35 to 37 GiB** |

Other tenants disturbed the first run of `11de66a`. The coordinator needs 0.41 of its former time, so both targets are still **missed**. We have not found out what takes the further memory.

- **Step 1.** The cores are full from second 6 to 16, and over half of that is the kernel's time. A worker has 7,000 page faults before its first step, and a preflight 17,000. The load and the first step take 8 s more.
- **The coordinator.** With real workers, about half of its Python time goes to their reports, most of which are heartbeats. Relays that answered those themselves should reach the target.
  We did not build that: a relay would then vouch for workers, which is a new rule for the failure detector, and false evictions came first.
- **4,000 stand-in hosts,** with the deadline and the step tripled: 2.9 s for a step of 14 s, and 1.5 s from the last quiesce to the first `Assign`. So the pause for a layout would still break first, and then the core.
  The status took a fifth of the profile, and counting the votes 2%. The step with the new layout sent 33 MB more than the others.

## Wrong guesses

- That the silences in a load were an inversion of priorities. No choice of priorities helped.
- That computing a layout's routes was a third of a worker's load. That was the profiler's overhead. They take 0.9 ms, and our quicker version took 1.2.
- That the launcher's forks held up the start on one machine. They did, but the cores were the next limit.
