# A thousand workers under one coordinator

**The problem.** Larkspur runs on 512 and 1,000 one-core hosts, and nothing had run with more than 64. We first ran
real workers on one machine with a tiny model (`make crowd`, raw results in `benchmarks/results/crowd.jsonl`). With the
default deadline, 1,000 of them made no step in 95 s, and healthy ones were evicted.

That machine was shared and far too small, so its times say little. For the coordinator's costs we also gave the real
one stand-ins: real `Member`s and connections, one host each, larkspur's shape, the default deadline, and a sleep of
6 s in place of a step. They offer no repair, so `Assign` is about half its size. That script was not kept, and its output
is `results/crowd-stand-ins.txt`.

| the coordinator's processor seconds, and megabytes | 128 | 256 | 512 | 1,000 |
|---|---|---|---|---|
| a step of 6.5 s, before | | 0.8, 6.4 | 1.4, 15 | 1.9, 29 |
| now | 0.5, 1.2 | 0.8, 1.7 | 0.7, 2.8 | 1.1, 4.5 |
| a step with a crash, before | | 1.6, 22 | 2.0, 70\* | 6.1, 430\* |
| now | 0.9, 2.5 | 1.3, 5.2 | 1.6, 14 | 1.9, 40 |

\* Two layouts, since new quotas then needed one. They no longer do, which is not our doing here.

So it takes a sixth of a core at 1,000, with 6,000 packets a second. A plan takes 0.35 s of a step's 1.1.
**Votes and heartbeats are therefore not combined on the way up,** as the first design had it. A tree would add
relays that can fail. We expect to need one at some thousands of hosts.

## The bottlenecks, in the order that we took them

| what grew | what we did |
|---|---|
| Any closed connection made the coordinator ping all workers and hosts, four times. It also did so every second. | ZeroMQ names the descriptor that closed, so only that route is tried (`switchboard.py`). |
| Every report that crossed an order was answered with the order again. | Not within a fifth of a deadline, on one connection. |
| `Assign` lists all workers: 206 kB with a repair, to each of 1,000. | Long messages are squeezed with zlib, once for all: 24 to 29 kB. Deltas would be smaller, but need a common past. |
| At every halt, each worker sent the layout back, and again in each heartbeat. | It is sent only to a new coordinator, and a heartbeat with nothing new is a few bytes. |
| Each `Work` carried the 2,048 examples of two steps. | They stay with the coordinator. A successor takes those of the last steps from the data order, and `verify` checks them against the workers' evidence. |
| The loss of 125 workers is 125 events, each to 1,000 hosts. | Events go in batches, and none twice. |
| A worker with no layout yet reported eight times a second. | The coordinator tells it the size of the crowd. From 250 up, `slack` stretches heartbeats, pings, checks and plans. |
| Each worker rewrote its evidence every 5 s, and wrote a shard of each save. Every starting host lists those. | Every 20 s at 1,000, and 16 writers for a small stage. |
| All hosts asked etcd and stood for election at once. With 256 hosts that took two elections. | Eight deputies stand, after any hosts without workers. The rest ask in turns (`manners.py`). It then took one, but no less time: 5.1 s against 5.2. |
| While 250 hosts started, a newcomer twice took the office of a living coordinator. We think that its lease had lapsed. | A crowd's coordinator has twice the lease, and a starting host backs off when etcd is slow. We also gave etcd a core, so this was not tested alone. |

Three more changes were precautions, since on some networks a first packet takes seconds and one machine cannot show
that. A newly dialled peer had 7.5 s more to answer at 1,000. A successor waits out gaps among those that report.
It evicted the last few only 15 s later. The first and the last broke promise 4, and [are gone](#the-deadline-at-every-size).

## The first storms

Every step of each had the reference's bits. **Both runs with 1,000 workers failed promise 4.**
They had eight cores, shared with other work, so a step took 14 s and the deadline was 20 s.

| workers, hosts | deadline | faults | step 1 | longest wait, and with a new coordinator | healthy ones evicted | verdict |
|---|---|---|---|---|---|---|
| 256, 256 | 5 s | 6 | 27 s | 2.1 s, 4.8 s | 0 | passed |
| 1,000, 125 | 20 s | 12 | 50 s | **22.6 s**, 19.0 s | **9** | failed |
| 1,000, 125 | 20 s | 6 | 51 s | 15.9 s, **26.7 s** | **1** | failed |

Each had crashes, freezes, cuts, slow hosts, and the loss of the coordinator and of an eighth of the hosts at once.

- **22.6 s.** The coordinator's clock had lost over 4 s, we think while it waited for a core. In the run with 256 it
  waited for one more than half of the time.
- **The nine** took no order for 14 s. Our store was then on a disk, where 1,000 starved writers queued for the file
  system's one lock on renames, and a save took 160 s. We moved it to memory (since undone: see [changed tests](changed-tests.md)), which
  [avoids the stall and does not mend it](changed-tests.md#the-crowd-and-three-others).
- **26.7 s.** A crowd's successor waits a quarter of a deadline after the last worker that reports, and the first layout
  ended the wait only after that. We had chosen this over evicting the slow to connect.
- **The one** was "cut off" from a single peer, on a host that had been frozen over a minute before. The link seems to have been
  dead for 25 s from a new layout on. We did not find out why. A dialler's handshake could take 30 s, which is a suspect.
  It now has a deadline, as a listener's does.

## The deadline at every size

Waiting longer protects the healthy by breaking the promise. We now ask for evidence, and evict on time without it.

| at 1,000 and the default deadline, by design | was | is |
|---|---|---|
| a silent coordinator is doubted, and then replaced, after | 3 s and 3 s | 1 s and 1 s. Hosts that may stand beat at the usual rate. |
| a worker that misses the successor is evicted | at the end of a halt, or 15 s late | 4 s from the vacancy if no peer hears it, else 4.5 s from the election |
| a cut between two workers is acted on after | 7 s, or 14.5 s for a new link | 4 s, or 4.5 s |
| a worker that stops hearing the coordinator is evicted after | up to 5.2 s | 4.5 s |
| a long plan | was taken for a pause, and not counted | counts, up to 1.5 s, and does not start when an eviction is near |

A worker lists the peers that it hears only to a new coordinator, so ordinary reports have not grown. We did not use
the list of the unheard: it says nothing of a worker whose peers have all yet to report. **The price:** the run waits
for the lost coordinator's own workers until their peers give them up, which takes 0.6 deadlines.

The simulation had not been loosened, but it never checked the absent. Now it does, in crowds. With the old wait put
back, 5 of 20 runs with 1,000 workers fail. With the new rule none of 156 runs with 100 to 1,000 does: the seeds below
100,000 that end in 999, and those from 4000000000 with over 250 workers. Its hosts have no manners, and its limits for cuts
and lost orders are two and three deadlines at every size, so `tests/test_crowds.py` holds those to one.

Real processes, on 20 cores. All had the reference's bits, passed, and evicted no healthy worker.

| workers, hosts | deadline | faults | longest wait, and with a new coordinator |
|---|---|---|---|
| 1,000, 125: `make crowd` | 20 s | 6 of its 12 | 15.1 s, 13.4 s |
| 512, 512 | 5 s | the same six kinds, 6 s apart | 2.2 s, 4.6 s |
| 512, 512 | 5 s | `--flag=--faults=benchmarks/jobs/crowd-faults.jsonl`: 12 hosts frozen with the coordinator, and cuts | 3.2 s, 3.7 s |

**These do not repeat the failed runs,** which had eight cores. A step now took 4.3 s, so `make crowd` ended before its
last six faults. It ran twice: we stopped the first at 230 s, after its last step and before its verdict, and gave the second
a reference that was computed beforehand. After the 4.6 s we also counted the election's own time as vacancy. The last run's
cut between workers stopped no step, so it cannot have met a link in use.

## Not done

This was the state before [relays](relays.md), [the planning for a crowd](crowds.md) and [the quicker start](starting.md), which take up most of it.

- **A restore from a save** had every worker read its whole stage from the store. [Now one of each pool does](starting.md#reading-the-save), which we have not run at this size.
- **Peers.** A layout gives a worker about 25, of which 21 are its pool's exchange. But one had 362 sockets open, two for
  each peer, since new quotas and layouts bring new neighbours and an idle connection stays for four deadlines.
- **A coordinator that gets no core** cannot tell that from a freeze, and discounts it. Its evictions then come late.
- **Slow first packets** were never tested. Paths to etcd are kept warm, but those to likely successors are not.
- A cut between two workers of a crowd was tested only in the simulation and in `tests/test_crowds.py`.

## Wrong guesses

- That the messages of a step would be the trouble. Layouts were, and the repeats that slowness brought on.
- That a warning of an unanswering etcd showed it to be swamped. It came from a host that we had cut off.

## On real hosts

We had one pass, at `ab323dc`. The figures are in [benchmarks/README.md](../benchmarks/README.md#results-on-larkspur). No bit was wrong,
and most targets were missed.

**1. A coordinator on one core never began at 1,000.** In three minutes there were five coordinators and no layout. On these
machines the network is a tunnel that runs on the host's own core. At one look that and the hypervisor left the coordinator 15% of it, with
2,400 closed connections that it had yet to take up. Each eviction and election added traffic. Our stand-ins on one machine had
said a sixth of a core, but loopback's packets cost nearly nothing. With four cores the run began at once: there the tunnel
took a whole core. **So we were wrong not to combine heartbeats and votes on the way up.** What counts is the packets at one
host, not our own code. [Relays](relays.md) now do that.

**2. A failover at 1,000 evicts the healthy.** 449 workers had not reached the successor within the deadline. We had chosen the
promise over patience, and they were back in the next layout, which was a repair. Nothing keeps paths to the deputies warm.

**3. At 512, the coordinator lost everybody for about a minute,** before the storm's first fault: 918 evictions of healthy workers. We were
adding 457 machines to the network then, which we believe to be the cause, but did not prove. The run came back by itself, and this lies outside the timed
steps. The machines were also being added during the run with no faults.

**4. The slowest of 512.** In a traced step of 9.2 s, passes took 5.8 s, waiting for inputs 1.5, and the exchange 1.6, mostly
waiting. On rack the exchange takes 0.2. Errands stay within a row of eight, and a pool of 64 waits for its slowest row. The planner
also moved from `zb-h1` to `zb-v` once it had the real times; we did not race them here.

**5. Returns cost more than losses.** 125 hosts went with one repair, at a cost of 3.7 s. They came back in several layouts, one a step, and that stretch
with the failover cost 25 s. At 512, the eighth and what followed cost 31 s. Newcomers should be gathered into one layout.

**Our mistakes.** We copied logs from every host during about 14 steps of the run at 1,000. One run of 512 was spoilt by copying files to every host while it ran. The first try at 1,000 used up the time that
100 steps needed. Runs of 128 and 61 workers were stopped after ten steps, of 8.5 and 9.2 s, and are not verified.
