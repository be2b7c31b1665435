# Simulating whole runs from a seed

The protocol's vulnerable moments last milliseconds, and its worst cases need two or three faults inside one of them. Tests with real
processes take seconds for each fault, and never fail the same way twice. So `tests/simulation/` runs the real state machines over a simulated network, store and clock, in
one thread, with all timing and chance drawn from a seed. It plays 100,000 runs in 7 minutes on 32 cores. The bugs that it found were in waiting, in restoring and in the store, and none in the commit of a step.

    make simulate                               # 100,000 runs, and 3,000 each on relays, checkpoints and failovers
    python -m tests.simulation --seed 1234      # one run, as a transcript
    pytest tests/simulation                     # 1,300 runs, the planted bugs and the findings

The last summary is in [benchmarks/results/simulation.txt](../benchmarks/results/simulation.txt). It counts the code paths
that the runs reached. The bugs that they found are in [commit.md](commit.md#what-the-simulation-found),
and for relays in [relay-bugs.md](relay-bugs.md).

## What is real

This entry describes the simulation up to commit `fae5830`, and its seeds repeat their runs only at the commits that it names. Since then the simulation [also runs the real trainer, stage runtime, all-reduce and checkpoint writer](simulating-the-real-worker.md).

| real | modelled |
|---|---|
| `Coordinator` and all its parts, `WorkerProtocol`, the planner, `PassScheduler`, `judge`, `Lease`, `Stopwatch` | the I/O loops of the coordinator and the worker, the storage thread, the trainer with its stage runtime and step attempt, the transport, the checkpoint writer, the agent |
| the checkpoint catalog, manifests and the history's log | the store's bytes, etcd, the network, tensors |

Each model names the file that it follows. When that file changes, the model has to be changed by hand. That is the weak
point, and the tests against real processes cover it. For a while the agent's model lacked the marking of a silent coordinator's
claim as doubted, and only reading the two side by side showed that.

**State.** A tensor is an integer. A pass hashes its input with the weights that it goes through, a gradient is
the sum of what the backward passes add, and the next state is a hash of the state, the gradient and the step result.
Each worker runs its passes as the real `PassScheduler` picks them, one at a time or in bunches, and sends their results as
messages. It keeps its sums and messages across generations, unless it lacks the memory or repair is off. So a micro-batch
that a repair misses or counts twice changes the hash. The expected result is the same arithmetic in a plain loop.

**The store.** The checkpoint catalog is blocking code, and its races lie between two of its requests. Threads would give up
repeatability, and a copy written as a generator would not be the real code. So a request may raise an exception that stops
the function. Later the function runs again from its start, and gets the recorded answers up to where it was.

**Faults.** There are 50 kinds. Most runs draw only a few, so that the same ones meet again and again. A fault
usually waits for a coordinator's Nth effect or message and not for a time, which puts it in the middle of a broadcast
or next to the commit of a checkpoint. Other faults wait for a worker to reach a pass, an all-reduce, a repair or a learner's update.
After two to nine faults everything is healed, and the run must finish within 60 deadlines. In about one
run of ten a worker stays frozen, or a network cut stays, and the run must finish all the same.

**Offloading.** A micro-batch is offloaded only from a worker that is behind and has micro-batches to spare, and few of the usual runs have one. So
every sixth seed from 3,005 is "restless": 12 or 20 micro-batches, any schedule, and speeds that change from step to step.
Seven further kinds of fault wait there for a moment of an offload or for new quotas, and hit either of the two workers.

**Relays.** The seeds from 6,000,000,000 run `relayed/`, where ZeroMQ and TCP are modelled and all above them is real:
`CoordinatorConnection`, `CoordinatorClient`, `AgentConnections`, `RouteSelector`, `Relay`, `Bundler`, `Connections`, `Packer`, `Dispatcher`, `Subscribers` and `Relays`, with
encoded messages. Most have 7 to 16 workers and a fan-in of 2 or 3. Two in a hundred have the usual fan-in and 130 to 400, and two in a thousand
have 1,000. An odd seed has one of 27 faults, which may evict only the workers that it hit. An even seed piles faults up. The `deadline` check counts from the fault
itself. The `events` check says that a host gets each event once and in order, and `end` that it hears of the end from the coordinator that ended the run.

**Settling.** A short run can finish while a new worker is still shut out. So 15% of the runs have no last step. They
end when every worker that no lasting fault has touched is in one layout, and that layout has lasted for 12 steps and 1.5
deadlines.

## The checks, and the proof that they can fail

[planted-bugs.md](planted-bugs.md) has the bugs that each check is shown to catch.

| check | says |
|---|---|
| `commit` | nothing is applied without a decision, or decided without every vote |
| `fencing` | a worker moves only to a later quiesce or catch-up, or to its next sequence number |
| `saves` | after every change to the store, the newest checkpoint is complete, right and no older than any reported one; so is what gets restored |
| `room` | a shard arrives in a store of four checkpoints at most, not counting what silent workers, lost workers and rival coordinators have sent since the last clean-up, unless the clean-up has failed |
| `replicas` | what a worker applies, loads or learns is the true state |
| `balance` | the tensors consumed in a step are those that were produced, unless something was corrupt |
| `memory` | no peer replica offloads more micro-batches than it may, no message for a pass is left unread, and new quotas leave room for the buffers for repairs |
| `exact` | every step event, repeats too, has the true hash, loss, norm, count and examples |
| `history` | no step up to a reported checkpoint is missing from the store's history |
| `deadline` | silent and stuck workers are evicted within a deadline of the coordinator's true running time; so, later, are workers that hear nothing or are cut off from a peer |
| `unreported` | a stopped worker that drops out of the layout is evicted by some coordinator, however often the leadership changes |
| `healthy` | no worker is evicted or suspected for being slow, or for a fault of the coordinator, the store or etcd; nor evicted for a command that was not repeated |
| `liveness` | the run finishes, or its layout settles with everyone in it |
| `hand-over`, `failed` | hosts that only leave lose no step; a run fails only for a checkpoint that was damaged on purpose |
| `crash` | no code raises |

## What the checks excuse

A second reader went through each place where a fault had been taken out or a check narrowed.

| what had been given up | why | the reader's finding |
|---|---|---|
| Flipped bits in a layer that has no hash yet | A layer's only holder cannot know | The excuse was too wide, since a replica can know. A layer that has a replica is now built wrong in some runs, and learners' bits flip at any time |
| Flipped bits in runs with wrong updates | The flip may take away the only witness | Too wide. Bits flip again where every data-parallel group has three workers |
| `healthy` in any run with a fault of etcd | A failover needs etcd | Too wide. One case stays excused: etcd is down in a run whose coordinator dies or freezes. An etcd that is emptied during an election was excused too, until [the work on failover](failover.md) |
| The planted bug "a lost command is not repeated" | Evicting workers that hear nothing lets such a run finish | The run finishes by evicting a healthy worker. `healthy` now sees that, and at once found a real bug |
| Hosts that look for a coordinator slowly, and a coordinator that wakes slowly | The real ones are quicker | Right: the models' waits are those of `agent/following/coordinator_client.py` and `coordinator/lease.py` |

## The last runs

The result files are in `benchmarks/results/` at commit `fae5830`.

| commit | seeds | violations | results |
|---|---|---|---|
| 59f556c | 0 to 99,999 | none | `simulation-59f556c.txt` |
| 5688be7 | 0 to 99,999 | four of `crash`, one of `healthy` | `simulation-5688be7.txt` |
| 5688be7 | 6,000 of the four aimed scenarios, and 1,000 with a held-out set | none | the same |
| 46eacbf | 0 to 99,999, in 7 minutes on 32 cores | the same one of `healthy` | `simulation-46eacbf.txt` |
| 8cc9969 | 0 to 99,999 | one of `healthy`: in seed 78661 a coordinator stepped down while etcd was away. It now stays | `simulation-8cc9969.txt` |
| 024e0e2 | 0 to 99,999, and 3,000 with relays | none, and one of `healthy` (seed 6000002501) once [an excuse was taken out](changed-tests.md#three-loosened-checks-are-restored) | `simulation-024e0e2.txt`, `simulation-relays-024e0e2.txt` |
| 27e7ea0 | from 0, until we stopped it | five of `liveness` (4767, 8150, 13377, 17186, 26371): after an outage the last checkpoint never got its upload permits. [A review](checkpoints.md) had just found the same, and 72b4adc fixes it | |
| c324267 (its `src/`) | 0 to 99,999; 3,000 with relays; 900 of each of the six aimed scenarios, and with a held-out set | none | |
| e2b9664 | `make simulate`: 0 to 99,999, and 3,000 with relays | none | `simulation-e2b9664.txt`, `simulation-relays-e2b9664.txt` |
| cbd48c0 | `make simulate`: 0 to 99,999, and 3,000 each on relays, checkpoints and failovers | one of the new `unreported` (seed 78035): the model lacked timestamps, see below | `simulation-cbd48c0.txt` |
| d461590 | the same, until we stopped it | eight or more of `healthy`: a bug in the check, see below | |
| 8971ddc, whose `src/` is cbd48c0's | the same | none | |
| 8971ddc | 138,000 new ones | five, see below | |
| ffcd8bf, whose `src/` is 098c823's | `make simulate` | none | `simulation-ffcd8bf.txt`, and `simulation-relays.txt`, `-saves`, `-failovers` |
| **5ff0f6b** | the first fifth of each range of `make simulate`, for want of time: 23,900 runs | none | `simulation.txt` at fae5830 |

**The crashes were bugs in the model** (seeds 52043, 61247, 68819 and 83958). Once a message had been lost, the modelled transport dropped all
further ones, even a worker's messages to itself. An offloaded micro-batch in the last model chunk takes such a message without waiting for it.
`comm/transport.py` delivers those directly, and since 46eacbf so does the model. No check, limit or seed changed.

**The eviction was a real bug** (seed 39753). etcd is emptied during an election, so two coordinators win, and the second one's host
moves its worker to it. 11 ms later etcd is cut off from every host. The first coordinator cannot ask etcd whether it has a rival, takes the
closed connection for a death, and reports a healthy worker as evicted. With that one check off, the run finishes with the
right bits under the other coordinators. Without etcd this looked just like a crash. Since d947b82 a worker that moves to another coordinator
sends `Disconnect` first, and the seed passes.

That left the case in which the coordinator on the host itself has the lower generation. That coordinator resigns, and without etcd its host cannot find the other one again.
We thought of having a host remember its former coordinator, but connecting to an old address would reset the silence by which the host judges that the leadership is vacant.
It is simpler never to leave: a host that is in touch with a later coordinator ends its own. Left alive, its own coordinator had reported a pause of the run.

**A healthy worker was reported as evicted at the run's end** (seed 6000002501), as it was just changing relays. At the end, the coordinator used to report all suspected workers.
Reporting none would hide a worker that froze in the last seconds. So `finished` now waits until each suspected worker is back or evicted.
The last checkpoint is complete by then. In that seed the wait costs 2.6 s, since another worker really was frozen.

**Seed 78035 failed the new `unreported` check** at cbd48c0, alone among 109,000. A frozen worker's last report came 2 s late, and the worker was still
not evicted 5.7 s after the freeze. The real coordinator recognises such a report by its timestamp, but only the runs with relays had timestamps. Now all runs have them, with
no further message or random draw. That seed is the same run until the timestamp evicts the worker, 4.85 s after the freeze. The check is unchanged, and
a test shows that the seed fails again if the coordinator ignores timestamps.

That change (d461590) then set off `healthy`, first in seed 19, and we stopped the series. In the seven failures that we read, a network that delays and reorders messages came together with a cut.
Only old messages reached the worker, so it believed that it was in touch, and the check believed the worker. The evictions were right. The check now asks when
the newest of those messages was really sent. Over TCP, and so with relays, messages do not overtake each other, and the check is as before.

**Seeds that had never been run found more.** With `make simulate` clean at 8971ddc, we ran 100,000 to 199,999, 3,000 of each other series, and 20,000 more on failovers.
Five of those 138,000 failed.

| seed | cause | outcome |
|---|---|---|
| 2000001421 | **A real bug.** All of a checkpoint's writers were on the coordinator's host, which then lost the store for good. The coordinator waited for another host's write before it would step down, so checkpoints stopped. | Fixed in 6b5f3e1: it also steps down if no other host had a share to write. A review found that it still stays if a second host has lost the store too. To fix that, any worker elsewhere without trouble should count while a checkpoint is being committed. [It now does](store-trouble.md). |
| 10000021989, 10000022022 | **A real bug, not fixed.** A worker died with its coordinator, and all workers that knew of it were frozen until a new coordinator had assigned a layout from nothing. The worker got no `evicted` event. Nobody waited for it. | docs/failures.md lists it. The check is unchanged, so these seeds still failed. |
| 10000015776 | A bug in the check. The worker had been evicted, and a rival coordinator that woke then listed it. | A dead worker now stays reported. |
| 173836 | A bug in the check. The worker that could not hear its peer was in no layout. | Only a member's or a learner's complaint counts. |

## Two-way pipelines of 4 to 6 stages

The simulation missed the coordinator's crash that ac5f757 fixed, in which a repair left fewer workers than `--stages`.
Its two-way seeds never ask for more than 3 stages. The seeds from 31,000,000,000 on ask for 4 to 6, with at most 4 workers to spare.

| the first 1,000 of them | violations |
|---|---|
| with the fix | none |
| with the fix reverted | 4, all that crash (seeds ending in 099, 539, 629 and 749). The first is in `make test` |

In the one that we read, two workers of a host froze, and new ones arrived before their eviction. So the run had enough workers, and the repair did not.
Drawing more freezes did not find the crash more often: 1 of the first 200 seeds either way.

## Wrong guesses

- We thought that `deadline` covered every eviction. It watches one coordinator at a time, so it missed a suspected worker that a
  new coordinator forgot. [The audit](second-audit.md) found that, and `unreported` now guards it.
- We took 100,000 clean seeds for proof that no more bugs were to be found. But those are the seeds that we have fixed the code for.
- We expected bugs in the commit. There were none: they were in waiting, in restoring and in the store.
- A network cut that is always healed hides a hang. The wait for a worker that hears nothing showed only once some cuts were left for good, and then
  in 48 of 8,000 runs.
- Some early violations were bugs in the simulation. Hosts that looked for a coordinator only ten times a deadline
  made healthy workers late, and so did a coordinator that woke without renewing its lease at once.
- We expected bugs in the repair's arithmetic, and found none. The bugs were in what a learner or a suspected worker is not told.
- A repair was almost never offered work from two generations by chance. That takes a suspected worker that wakes just as the
  coordinator is replaced, which is now a fault of its own.

## Left out

The simulation leaves out `--from-save`, workers with unequal memory, the batches of events for hosts in runs without relays, workers' evidence, a write that arrives long after it was
given up, a tied weight that is built wrong, the hops of an all-reduce, and more than two hangs or corruptions in a
run, for which the coordinator rightly blames the job.
