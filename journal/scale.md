# A thousand workers under one coordinator

The largest benchmarks run on 512 and 1,000 one-core hosts, and nothing had run with more than 64. In a first test on one machine, 1,000 workers made no step in 95 s, and healthy ones were evicted.
We could combine messages in a tree of relays, or cut the coordinator's work for each worker, and we chose the second: it then took a sixth of a core for 1,000 stand-in workers.
On real hosts that proved the wrong choice. 997 workers trained with no wrong bit, but only with the coordinator on a host of four cores or more, and a failover evicted 449 healthy workers, so [relays](relays.md) followed.

## The coordinator's cost

The first test ran real workers with a tiny model and the default deadline (`make storm-scale`, raw results in `benchmarks/results/storm-scale.jsonl`).
That machine was shared and far too small, so its times say little. To measure the coordinator's costs we also gave the real
coordinator stand-in workers: the real protocol state machine (now `WorkerProtocol`) and connections, one host each, the shape of cluster-512, the default deadline, and a sleep of
6 s in place of a step. They offer no repair, so `Assign` is about half its real size. That script was not kept, and its output
is `benchmarks/results/crowd-stand-ins.txt` at commit `fae5830`.

| the coordinator's processor seconds, and megabytes | 128 | 256 | 512 | 1,000 |
|---|---|---|---|---|
| a step of 6.5 s, before | | 0.8, 6.4 | 1.4, 15 | 1.9, 29 |
| now | 0.5, 1.2 | 0.8, 1.7 | 0.7, 2.8 | 1.1, 4.5 |
| a step with a crash, before | | 1.6, 22 | 2.0, 70\* | 6.1, 430\* |
| now | 0.9, 2.5 | 1.3, 5.2 | 1.6, 14 | 1.9, 40 |

\* Two layouts, since new quotas then needed a layout of their own. They no longer do, by a separate change.

So the coordinator takes a sixth of a core at 1,000 workers, with 6,000 packets a second. Planning takes 0.35 s of a step's 1.1.
**We therefore did not combine votes and heartbeats on the way up,** although the first design called for it. A tree would add
relays that can fail. We expected to need one at some thousands of hosts.

## The bottlenecks, in the order that we took them

| what grew | what we did |
|---|---|
| Any closed connection made the coordinator ping all workers and hosts, four times. It also did so every second. | ZeroMQ names the descriptor that closed, so only that route is tried (`coordinator/connections.py`). |
| Every report that crossed a command in transit was answered with the command again. | A command is not repeated within a fifth of a deadline on one connection. |
| `Assign` lists all workers: 206 kB with a repair, to each of 1,000. | Long messages are compressed with zlib, once for all receivers: 24 to 29 kB. Deltas would be smaller, but need a common history. |
| At every quiesce, each worker sent the layout back, and again in each heartbeat. | The layout is sent only to a new coordinator, and a heartbeat with nothing new is a few bytes. |
| Each `Work` carried the 2,048 examples of two steps. | They stay with the coordinator. A new coordinator takes those of the last steps from the data order, and `verify` checks them against the workers' evidence. |
| The loss of 125 workers is 125 events, each to 1,000 hosts. | Events go in batches, and none twice. |
| A worker with no layout yet reported eight times a second. | The coordinator tells it the world size. From 250 up, `timeout_scale` lengthens the periods of heartbeats, pings, checks and plans. |
| Each worker rewrote its evidence every 5 s, and wrote a shard of each checkpoint. Every starting host lists those files. | Evidence is written every 20 s at 1,000, and a small stage has 16 writers. |
| All hosts asked etcd and stood for election at once. With 256 hosts that took two elections. | Eight preferred candidates stand, after any hosts without workers. The rest ask etcd one after another (`agent/following/election_backoff.py`). It then took one election, but no less time: 5.1 s against 5.2. |
| While 250 hosts started, a new host twice took the leadership from a live coordinator. We think that the coordinator's lease had lapsed. | In a large run the coordinator has twice the lease, and a starting host backs off when etcd is slow. We also gave etcd a core, so this was not tested alone. |

Three more changes were precautions, since on some networks a first packet takes seconds and one machine cannot show
that. A newly connected peer had 7.5 s more to answer at 1,000. A new coordinator waits out gaps among the workers that report to it.
It evicted the last few only 15 s later. The first and the last change broke promise 4, eviction within the deadline, and [are gone](#the-deadline-at-every-size).

## The first storms

A storm is a run under a seeded series of faults. Every step of each had the reference's bits. **Both runs with 1,000 workers failed promise 4.**
They had eight cores, shared with other work, so a step took 14 s and the deadline was 20 s.

| workers, hosts | deadline | faults | step 1 | longest wait, and with a new coordinator | healthy ones evicted | result |
|---|---|---|---|---|---|---|
| 256, 256 | 5 s | 6 | 27 s | 2.1 s, 4.8 s | 0 | passed |
| 1,000, 125 | 20 s | 12 | 50 s | **22.6 s**, 19.0 s | **9** | failed |
| 1,000, 125 | 20 s | 6 | 51 s | 15.9 s, **26.7 s** | **1** | failed |

Each had crashes, freezes, cuts, slow hosts, and the loss of the coordinator and of an eighth of the hosts at once.

- **The wait of 22.6 s.** The coordinator's clock had lost over 4 s, we think while it waited for a core. In the run with 256 it
  waited for a core more than half of the time.
- **The nine evicted workers** took no command for 14 s. Our store was then on a disk, where 1,000 starved writers queued for the file
  system's one lock on renames, and a checkpoint took 160 s. We moved the store to memory (since undone: see [changed tests](changed-tests.md)), which
  [avoids the stall and does not fix it](changed-tests.md#the-scale-test-and-three-others).
- **The wait of 26.7 s.** In a large run a new coordinator waits a quarter of a deadline after the last worker that reports, and the first layout
  came only after that. We had chosen this over evicting workers that are slow to connect.
- **The one evicted worker** was "cut off" from a single peer, on a host that had been frozen over a minute before. The link seems to have been
  dead for 25 s from a new layout on. We did not find out why. The connecting side's handshake could take 30 s, which is a suspect.
  It now times out after a deadline, as the listening side's does.

## The deadline at every size

Waiting longer protects healthy workers by breaking the promise. We now ask for evidence that a missing worker is alive, and evict it on time without that evidence.

| at 1,000 and the default deadline, by design | was | is |
|---|---|---|
| a silent coordinator is doubted, and then replaced, after | 3 s and 3 s | 1 s and 1 s. Hosts that may stand for election send heartbeats at the usual rate. |
| a worker that does not reach the new coordinator is evicted | at the end of a quiesce, or 15 s late | 4 s from the loss of the old coordinator if no peer hears the worker, else 4.5 s from the election |
| a cut between two workers is acted on after | 7 s, or 14.5 s for a new link | 4 s, or 4.5 s |
| a worker that stops hearing the coordinator is evicted after | up to 5.2 s | 4.5 s |
| a long plan | was taken for a pause, and not counted | counts, up to 1.5 s, and does not start when an eviction is near |

A worker lists the peers that it hears only to a new coordinator, so ordinary reports have not grown. We did not use
the list of the peers that it does not hear: that says nothing of a worker whose peers have all yet to report. **The price:** the run waits
for the lost coordinator's own workers until their peers give them up, which takes 0.6 deadlines.

The simulation had not been loosened, but it never checked the eviction of workers that miss a new coordinator. Now it does, in large runs. With the old wait put
back, 5 of 20 runs with 1,000 workers fail. With the new rule none of 156 runs with 100 to 1,000 does: the seeds below
100,000 that end in 999, and those from 4000000000 with over 250 workers. Its hosts have no election backoff, and its limits for cuts
and lost commands are two and three deadlines at every size, so `tests/coordinator/test_large_runs.py` holds those to one.

These runs had real processes, on 20 cores. All had the reference's bits, passed, and evicted no healthy worker.

| workers, hosts | deadline | faults | longest wait, and with a new coordinator |
|---|---|---|---|
| 1,000, 125: `make storm-scale` | 20 s | 6 of its 12 | 15.1 s, 13.4 s |
| 512, 512 | 5 s | the same six kinds, 6 s apart | 2.2 s, 4.6 s |
| 512, 512 | 5 s | `--flag=--faults=benchmarks/jobs/scale-freezes-and-cuts.jsonl`: 12 hosts frozen with the coordinator, and cuts | 3.2 s, 3.7 s |

**These do not repeat the failed runs,** which had eight cores. A step now took 4.3 s, so `make storm-scale` ended before its
last six faults. It ran twice: we stopped the first run at 230 s, after its last step and before its result, and gave the second
a reference that was computed beforehand. After seeing the 4.6 s we also counted the election's own time as time without a coordinator. The last run's
cut between workers stopped no step, so it cannot have hit a link in use.

## Not done

This was the state before [relays](relays.md), [the planning for large runs](large-runs.md) and [the quicker start](starting.md), which address most of it.

- **A restore from a checkpoint** had every worker read its whole stage from the store. [Now one worker of each data-parallel group does](starting.md#reading-the-checkpoint), which we have not run at this size.
- **Peers.** A layout gives a worker about 25 peers, of which 21 are for its group's all-reduce. But one worker had 362 sockets open, two for
  each peer, since new quotas and layouts bring new neighbours and an idle connection stays for four deadlines.
- **A coordinator that gets no core** cannot tell that from a freeze, and does not count that time against workers. Its evictions then come late.
- **Slow first packets** were never tested. Paths to etcd are kept warm, but those to likely successors are not.
- A cut between two workers of a large run was tested only in the simulation and in `tests/coordinator/test_large_runs.py`.

## Wrong guesses

- That the messages of a step would be the trouble. The messages of a new layout were, and the repeats that slowness brought on.
- That a warning that etcd did not answer showed it to be overloaded. The warning came from a host that we had cut off.

## On real hosts

We had one series of runs, at `ab323dc`. The figures are [below](#the-figures-on-512-and-1000-hosts). No bit was wrong,
and most targets were missed.

**1. With a coordinator on one core, the run at 1,000 never began.** In three minutes there were five coordinators and no layout. On these
machines the network is a tunnel that runs on the host's own core. When we looked, the tunnel and the hypervisor left the coordinator 15% of the core, with
2,400 closed connections that it had yet to handle. Each eviction and election added traffic. Our stand-ins on one machine had
said a sixth of a core, but loopback's packets cost nearly nothing. With four cores the run began at once: there the tunnel
took a whole core. **So we were wrong not to combine heartbeats and votes on the way up.** What counts is the packets at one
host, not our own code. [Relays](relays.md) now do that.

**2. A failover at 1,000 evicts healthy workers.** 449 workers had not reached the new coordinator within the deadline. We had chosen to keep the
deadline and not to wait, and they were back in the next layout, which was a repair. Nothing keeps the paths to the preferred candidates warm.

**3. At 512, the coordinator lost everybody for about a minute,** before the storm's first fault: 918 evictions of healthy workers. We were
adding 457 machines to the network then, which we believe to be the cause, but did not prove. The run came back by itself, and this lies outside the timed
steps. The machines were also being added during the run with no faults.

**4. The slowest of 512.** In a traced step of 9.2 s, passes took 5.8 s, waiting for inputs 1.5, and the all-reduce 1.6, mostly
waiting. On cluster-64 the all-reduce takes 0.2. Micro-batches are offloaded only within a row of eight workers, and a group of 64 waits for its slowest row. The planner
also moved from `zb-h1` to `zb-v` once it had the real times; we did not compare the two here.

**5. Returns cost more than losses.** 125 hosts went with one repair, at a cost of 3.7 s. They came back in several layouts, one a step, and that stretch
with the failover cost 25 s. At 512, the loss of an eighth of the hosts and what followed cost 31 s. Joins should be batched into one layout.

**Our mistakes.** We copied logs from every host during about 14 steps of the run at 1,000. One run of 512 was spoilt by copying files to every host while it ran. The first try at 1,000 used up the time that
100 steps needed. Runs of 128 and 61 workers were stopped after ten steps, of 8.5 and 9.2 s, and are not verified.

## The figures on 512 and 1,000 hosts

One run each, at `ab323dc`, on one-core virtual machines (AMD EPYC) with a further one of eight cores for etcd and S3. They were
slower than cluster-64's, and unequal: a host did 239 to 974 tokens a second with stock MKL. The ideal (a plain PyTorch loop on every host, like for like) was measured once, on 512 hosts,
before these runs: 610,767 tokens a second.
`verify` passed on all three runs. Their losses, norms and hashes are equal in every step that they share: 60 between 512 and 1,000 hosts.
Before its timed steps, the storm at 512 stalled for about a minute and **evicted healthy workers 918 times,** while we were adding machines to its network.

| | timed steps | tokens/s | share | target | |
|---|---|---|---|---|---|
| 512 workers, no faults | 11 | 213,254 | 34.9% | 75% | **missed** |
| 512 workers, 10 faults, about 40 s apart | 56 | 176,651 | 29.0%, or 83% of the above | 90% at one a minute | **missed** |
| 997 workers, 10 faults, among them 125 hosts at once and the coordinator | 62 | 254,845 | not measured like for like | more tokens than 512 | met |

| at 1,000 hosts | | |
|---|---|---|
| 100 steps | 66, as our time on the machines ran out | **missed** |
| step 1 within 60 s | 48 s | met |
| no healthy worker evicted | 450, all but one at the failover. They were back in the next layout | **missed** |
| the coordinator under half a core | 0.58 in the median. **On a host of one core the run never began,** so it had four or eight | **missed** |
| few connections | up to 341 sockets, two for a peer, on the 23 hosts whose count we have | doubtful |
| checkpoints cost at most 2% | not measured | |

Below 512 the batch is four sequences a worker. 8, 16 and 32 workers trained 4,218, 9,138 and 16,221 tokens a second, in one run of 8 timed steps each.
[The section above](#on-real-hosts) has what went wrong. At commit `fae5830`, `benchmarks/results/larkspur.jsonl` has the runs, and `scaling.svg` beside it a plot.

### Since then

[Relays](relays.md) and [a new order of passes](large-runs.md) answer most of these misses. [An audit](cluster-64.md#the-figures-of-earlier-versions)
ran them on 512 hosts, but **they have not run on 1,000.** We also have a test of the coordinator alone, at `57c4a11`:
512 hosts with a tiny model on 64 one-core virtual machines (AMD EPYC), a one-core machine for each of two coordinators, and 11 faults. It is one run each,
in `benchmarks/results/relays.jsonl` at commit `fae5830`. `verify` passed on both, and their hashes are equal.

| workers | step 1 | the coordinator, share of a core | its whole machine | most sockets | healthy ones evicted |
|---|---|---|---|---|---|
| 512 | 29 s | 0.08 to 0.18 | 13 to 31% | 207 | none, through two failovers and the loss of an eighth |
| 1,028 | 37 s | 0.11 to 0.24 | 23 to 42%, until the failover | 383 | none until the failover, and **2,663 after it** |

In the second run we gave the coordinators' hosts workers by mistake. So the spare coordinator was not preferred, and a machine with 16 busy workers
on its one core won the election.
