# Relays between the hosts and the coordinator

On 1,000 real hosts, a run with a one-core coordinator [never began](scale.md#on-real-hosts), and a failover evicted 449 healthy workers.
The cause of both was that 2,000 connections ended at one machine: each carried its own heartbeats, and each had to be made anew within the deadline after a failover.
We considered fewer heartbeats, relays that judge liveness themselves, and relays that only batch messages, and built the last, because it leaves the protocol's rules unchanged.
With relays, a one-core coordinator started 1,028 workers at once and used a sixth of its core. That test ran on 64 machines, so it is easier than the one that failed.

## The options

| design | assessment | result |
|---|---|---|
| Fewer heartbeats: peers vouch for each other | It leaves a vote, a command and a batch of events for each host at each step, and all 2,000 handshakes at a failover. | not built |
| Relays that judge: they answer heartbeats, evict, and merge votes | The least work for the coordinator. But a relay would be a second place for the rules, and a stalled relay could vouch for dead workers. The balancer needs each worker's time anyway. | not built |
| **Relays that only batch** | Every message and every echo is still end to end, so the rules are as they were. Packets and connections fall with the fan-in. The work of decoding does not. | built |

A relay was a thread of a host's agent, and is now [a process](chaos.md#a-relay-is-a-process). It holds heartbeats for up to a twentieth of the deadline, holds the answers to a command until the last
has come, and forwards bad news at once. Downwards, a command or a batch of events is sent once for each relay.

- **A relay's death is not taken for its workers' death.** Its connections are orphaned, not closed. Workers that do not appear on another route within 0.12
  deadlines are suspected, so that the step goes on without them, and are evicted after the usual silence.
- **Each host has two relays,** chosen by a hash of both names. So the coordinator keeps no table, a change moves few hosts, and the second
  path is already in use. Falling back on the coordinator itself would send 30 hosts over a cold path (one whose first packet can take seconds) for each lost relay.
- **A new coordinator inherits the list of relays** from its own host. In the first failover that we traced, 992 workers had reported 0.55 s after
  the election, and no host but the relays had opened a connection.
- **A worker sends `Disconnect`** on a connection that it leaves, and names the coordinator that it now follows. That also tells the loser of a double
  election that it has lost, without etcd, and so fixed [seed 39753](simulation.md) of the simulation.

[relay-bugs.md](relay-bugs.md) has what a review and the simulation found in all this.

Each host is given two relays, or three if there are more than six, so that losing a relay's host evicts only that host's own workers. It switches within a fifth
of a deadline, and connects to the coordinator itself if all are gone. Only the relays and the hosts without workers stay connected to the coordinator, so only they have to reconnect after a failover.

## 1,000 workers on one machine

`make storm-scale`, with its strict settings: 125 hosts, the default deadline, the store on disk. Every run had the reference's bits.
The 20 cores were shared with other work, and the job alone fills them. Rows with 3 faults are short runs, to look at failovers.

| | cores | faults | longest wait, and with a new coordinator | healthy ones evicted | result |
|---|---|---|---|---|---|
| before relays, `d696882` | 32 | 10 | 4.1 s, 4.2 s | 0 | passed |
| the first relays, `d947b82` | 20 | 12 | 4.1 s, **6.2 s** | **230** | failed |
| and reports twice a second | 20 | 3 | 4.0 s, **6.3 s** | **137** | failed |
| and connections kept open, waits for a core counted, [steadier peers](large-runs.md) | 20 | 12 | 3.8 s, **6.9 s** | **1** | failed |
| and a higher priority, a majority of witnesses | 20 | 3 | 3.7 s, 4.2 s | **5** | passed |
| the same in full, `749fb35` | 20 | 12 | 4.2 s, **6.0 s** | 0 | failed |
| and missing workers evicted before the first plan, `d8ddf69` | 20 | 12 | 4.1 s, 3.5 s | **31** | passed |
| `024e0e2` | 32 | 9 | 2.7 s, 3.1 s | 0 | passed |
| and relays as processes, `f6c3ccd` | 30 | 12 | 2.7 s, 3.1 s | 0 | passed |

We did not run the old code on the 20 cores, so only the rows with 32 can be compared. Between those, a step with a change of layout cost the coordinator's host 5.8 MB of traffic in place of 24, and the peak number of
sockets fell from 312 to 186. On 32 cores the 50 steps end before the last faults.
In the last row a step without faults took 3.8 s, against 2.9 s in the row before. The machine is the cause: in alternating runs, 405bf8c took 4.6 and 3.8 s, and f6c3ccd 4.2 and 4.3 s.
What the failures showed:

| what we saw | why | what we did |
|---|---|---|
| 5, then 47 healthy workers evicted for a closed connection | A `Disconnect` had a second to get out before its connection was closed. That was too short. | The old connection stays open for a deadline. |
| An election took 4 s | A candidate shared its host's sixth of a core with eight busy workers, and ran into etcd's timeout. | Heartbeats, relays and coordinators run at a higher priority, where the host may. Elections then took under 1.5 s. |
| Missing workers were evicted late | The coordinator took its waits for a core for pauses of its own, which it does not count against workers. And one starved witness of 200 was enough to vouch for a dead worker. | The coordinator reads its time in the run queue. It takes a majority of witnesses to vouch. |
| Up to 230 evicted as cut off, after the loss of an eighth of the hosts | In the smaller data-parallel groups every worker had new peers. We think that their handshakes took over 4 s. | Groups keep the rows of their all-reduce when they shrink. In a large run, ZeroMQ's thread has the higher priority too. Waiting longer would break promise 4, eviction within the deadline. |
| An eviction waited for the new coordinator's first plan, which took 2.5 s there | We had let a new coordinator go on without the missing workers before it evicted them. | It waits until their peers miss them, evicts them, and then plans. |
| Bursts of needless layouts | With reports twice a second, starved workers were suspected too soon. | In a large run one false alarm doubles the suspicion timeout. |

## On a real network

We could not get more than 67 one-core virtual machines, so each of 64 ran eight hosts, with the tiny model.
[The figures](scale.md#since-then) are for the coordinator only. With 1,028 workers the run began at once with a one-core coordinator, where it had never begun before, and the coordinator took a
sixth of its core. With 512, no failover evicted anybody: one went to the spare coordinator, and one to a worker's host while both coordinators were frozen.

- **That is not the same test.** 64 machines have no cold paths, and we did not run the old code on them.
- **A coordinator cannot share a core with 16 busy workers.** By our mistake one did. It had a sixth of the core, the machine was 80 to 100% busy, and there were 2,663 false evictions
  and two more elections. The bits stayed right. A starved coordinator should hand over to an idle host, and does not.
- **Up to 56 healthy workers were left out of layouts,** though not evicted. Those layouts came at the ends of steps and left out several workers of each of a few machines,
  so we think that the planner took them for very slow. With eight workers on a core that may even be right.

## A stalled disk

A slow store had once evicted nine healthy workers, and we had not found why. So we put the store and `TMPDIR` of 256 workers on a file system of their
own, and froze it twice for 25 s (`fsfreeze`) during a storm. No healthy worker was evicted, so that failure is still not reproduced. But **new layouts waited
for the disk**, for up to 15 s. Before a worker loads layers, it moves its unwritten checkpoint shards to the local disk, and it went on reporting while it hung there.
It now gives the disk half a deadline, and keeps the bytes in memory otherwise. In a second run layouts came within 2.2 s of a fault while the disk was frozen.

That run failed all the same: a coordinator died while the disk was frozen, and was replaced only after 18 s. `chaos` keeps etcd's data in `TMPDIR` too, so we
had frozen etcd. With neither a coordinator nor etcd nobody is evicted, as docs/failures.md says.

## Wrong guesses

- That the idle threads were what filled the machine. Of its 20 cores the training threads took 11, the network threads 3.6, and ZeroMQ 2.7.
- That a live relay needed a message to tell its hosts that it lives, to keep them from connecting to the coordinator. Waiting 0.45 deadlines does as well, with no new message.
