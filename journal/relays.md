# Relays between the hosts and the coordinator

**The problem.** On 1,000 real hosts a one-core coordinator [never began](scale.md#on-real-hosts), and a failover evicted 449
healthy workers. Both came from the same thing: 2,000 connections ended at one machine. Each carried its own heartbeats, and
each had to be made anew, over a cold path, within the deadline.

## The options

| design | | |
|---|---|---|
| Fewer heartbeats: peers vouch for each other | It leaves a vote, an order and a bulletin for each host at each step, and all 2,000 handshakes at a failover. | not built |
| Relays that judge: they answer heartbeats, evict, and merge votes | The least work for the coordinator. But a relay would be a second place for the rules, and a stalled one could vouch for the dead. Quotas need each worker's time anyway. | not built |
| **Relays that only bundle** | Every message and every echo is still end to end, so the rules are as they were. Packets and connections fall with the fan-in. Decoding does not. | built |

A relay was a thread of a host, and is now [a process](chaos.md#a-relay-is-a-process). It holds heartbeats for up to a twentieth of the deadline, holds answers until the last that the
order asked for has come, and sends bad news at once. Downwards, an order or a bulletin crosses once for each relay.

- **A relay's death is no death.** Its connections are orphaned, not closed. Workers that do not turn up elsewhere within 0.12
  deadlines are gone round, and evicted by the usual silence.
- **Two relays for each host,** by a hash of both names. So the coordinator keeps no table, a change moves few hosts, and the second
  path is warm. To fall back on the coordinator itself would send 30 hosts over a cold path for each lost relay.
- **A successor inherits the list** from its own host. In the first failover that we traced, 992 workers had reported 0.55 s after
  the election, and no host but the relays had dialled anybody.
- **A worker says farewell** on a line that it leaves, and names the coordinator that it follows. That also tells the loser of a double
  election that it has lost, with no etcd, and so mended [seed 39753](simulation.md).

[relay-bugs.md](relay-bugs.md) has what a review and the simulation found in all this.

## 1,000 workers on one machine

`make crowd`, with its strict settings: 125 hosts, the default deadline, the store on disk. Every run had the reference's bits.
The 20 cores were shared with other work, and the job alone fills them. Rows with 3 faults are short runs, to look at failovers.

| | cores | faults | longest wait, and with a new coordinator | healthy ones evicted | verdict |
|---|---|---|---|---|---|
| before relays, `d696882` | 32 | 10 | 4.1 s, 4.2 s | 0 | passed |
| the first relays, `d947b82` | 20 | 12 | 4.1 s, **6.2 s** | **230** | failed |
| and reports twice a second | 20 | 3 | 4.0 s, **6.3 s** | **137** | failed |
| and lines kept open, waits for a core counted, [steadier peers](crowds.md) | 20 | 12 | 3.8 s, **6.9 s** | **1** | failed |
| and a higher priority, a majority of witnesses | 20 | 3 | 3.7 s, 4.2 s | **5** | passed |
| the same in full, `749fb35` | 20 | 12 | 4.2 s, **6.0 s** | 0 | failed |
| and the absent evicted before the first plan, `d8ddf69` | 20 | 12 | 4.1 s, 3.5 s | **31** | passed |
| `024e0e2` | 32 | 9 | 2.7 s, 3.1 s | 0 | passed |
| and relays as processes, `f6c3ccd` | 30 | 12 | 2.7 s, 3.1 s | 0 | passed |

We did not run the old code on the 20 cores, so only the rows with 32 compare. Between those, a step with a change cost the coordinator's host 5.8 MB in place of 24, and the most
sockets fell from 312 to 186. On 32 cores the 50 steps end before the last faults.
The last row's calm step took 3.8 s, against 2.9 s in the row before. That is the machine: in alternating runs, 405bf8c took 4.6 and 3.8 s, and f6c3ccd 4.2 and 4.3 s.
What the failures showed:

| what we saw | why | what we did |
|---|---|---|
| 5, then 47 healthy workers evicted as closed | A farewell had a second to get out before its line was closed. That was too short. | The old line stays open for a deadline. |
| An election took 4 s | A candidate shared its host's sixth of a core with eight busy workers, and ran into etcd's timeout. | Heartbeats, relays and coordinators run at a higher priority, where the host may. Elections then took under 1.5 s. |
| The absent were evicted late | The coordinator took its waits for a core for pauses. And one starved witness of 200 was enough to vouch for the dead. | It reads its time in the run queue. It takes a majority to vouch. |
| Up to 230 evicted as cut off, after the loss of an eighth | The smaller pools had new peers all round. We think that their handshakes took over 4 s. | Pools keep their rows when they shrink. In a crowd, ZeroMQ's thread has the higher priority too. To wait longer would break promise 4. |
| An eviction waited for the successor's first plan, which took 2.5 s there | We had let a successor go on without the absent before it evicted them. | It waits until their peers miss them, evicts them, and then plans. |
| Bursts of needless layouts | With reports twice a second, starved workers were gone round too soon. | In a crowd one false alarm doubles the patience. |

## On a real network

We could not get more than 67 one-core virtual machines, so each of 64 ran eight hosts, with the tiny model.
[The figures](../benchmarks/README.md#since-then) are for the coordinator only. With 1,028 workers it began at once on one core, where it had never begun, and took a
sixth of it. With 512, no failover evicted anybody: one to the spare coordinator, and one to a worker's host while both were frozen.

- **That is not the same test.** 64 machines have no cold paths, and we did not run the old code on them.
- **A coordinator cannot share a core with 16 busy workers.** By our mistake one did. It had a sixth of the core, the machine was 80 to 100% busy, and there were 2,663 false evictions
  and two more elections. The bits stayed right. A coordinator that is starved should hand over to an idle host, and does not.
- **Up to 56 healthy workers were left out of layouts,** though not evicted. Those layouts came at the ends of steps and left out several workers of each of a few machines,
  so we think that the planner took them for very slow. With eight workers on a core that may even be right.

## A jammed disk

A slow store had once evicted nine healthy workers, and we had not found why. So we put the store and `TMPDIR` of 256 workers on a file system of their
own, and froze it twice for 25 s (`fsfreeze`) during a storm. Nobody healthy was evicted, so that is still not reproduced. But **new layouts waited
for the thaw**, for up to 15 s. Before it loads layers, a worker moves its unwritten shards to the local disk, and it went on reporting while it hung there.
It now gives the disk half a deadline, and keeps the bytes in memory otherwise. In a second run layouts came within 2.2 s of a fault during the jam.

That run failed all the same: a coordinator died during a jam, and was replaced only after 18 s. `chaos` keeps etcd's data in `TMPDIR` too, so we
had frozen etcd. With neither a coordinator nor etcd nobody is evicted, as docs/failures.md says.

## Wrong guesses

- That the idle threads were what filled the machine. Of its 20 cores the training threads took 11, the network threads 3.6, and ZeroMQ 2.7.
- That a relay which lives could tell its hosts so, to keep them from the coordinator. Waiting 0.45 deadlines does as well, with no new message.
