# The simulation

## The problem

The protocol's windows last milliseconds, and its worst cases need two or three faults inside one of them. Real
processes take seconds for each fault, and never fail the same way twice. So `tests/simulation/` plays whole runs in
one thread, with all time and chance drawn from a seed.

    make simulate                               # 100,000 runs, and 3,000 each on relays, saves and failovers
    python -m tests.simulation --seed 1234      # one run, as a transcript
    pytest tests/simulation                     # 1,300 runs, the planted bugs and the findings

The last summary is in [benchmarks/results/simulation.txt](../benchmarks/results/simulation.txt). It counts the paths
that the runs reached. What they found is in [commit.md](commit.md#what-the-simulation-found),
and for relays in [relay-bugs.md](relay-bugs.md).

## What is real

| real | modelled |
|---|---|
| `Coordinator` and all its parts, `Member`, the planner, `Agenda`, `judge`, `Tenure`, `Stopwatch` | the two shells, the clerk, the trainer, its seat and attempt, the mail, the writer, the host |
| the catalogue, manifests and the history's log | the store's bytes, etcd, the network, tensors |

Each model names the file that it follows. When that file changes, the model has to follow by hand. That is the weak
point, and the tests against real processes cover it. The host's model went for a while without the doubting of
claims, and nothing showed that but reading the two side by side.

**State.** A tensor is an integer. A pass hashes what it takes with the weights that it goes through, a gradient is
the sum of what the backward passes add, and the next state is a hash of the state, the gradient and the verdict.
Each worker runs its passes as the real `Agenda` picks them, one at a time or in bunches, and sends their results as
letters. It keeps its sums and letters across generations, unless it lacks the memory or the wish. So a micro-batch
that a repair misses or counts twice changes the hash. The truth is the same arithmetic in a plain loop.

**The store.** The catalogue is blocking code, and its races lie between two of its requests. Threads would give up
repeatability, and a copy as a generator would not be the real code. So a request may raise an exception that stops
the function. Later it runs again from its start, and gets the recorded answers up to where it was.

**Faults.** There are 50 kinds. Most runs draw only a few, so that the same ones meet again and again. A fault
usually waits for a coordinator's Nth effect or message and not for a time, which puts it in the middle of a broadcast
or next to a seal. Others lie in wait for a worker to reach a pass, an exchange, a repair or a lesson.
After two to nine faults all is mended, and the run must finish within 60 deadlines. In about one
run of ten a worker stays frozen, or a cut stays, and it must finish all the same.

**Errands.** They need a worker that is behind, with micro-batches to spare, and few of the usual runs have one. So
every sixth seed from 3,005 is restless: 12 or 20 micro-batches, any schedule, and speeds that change from step to step.
Seven further kinds of fault wait there for a moment of an errand or for new quotas, and strike either of the two parties.

**Relays.** The seeds from 6,000,000,000 run `relayed/`, where ZeroMQ and TCP are modelled and all above them is real:
`Tether`, `Liaison`, `Uplink`, `Ways`, `Relay`, `Bundler`, `Switchboard`, `Packer`, `Reception`, `Audience` and `Relays`, with
encoded messages. Most have 7 to 16 workers and a fan-in of 2 or 3. Two in a hundred have the usual fan-in and 130 to 400, and two in a thousand
have 1,000. An odd seed has one of 27 faults, which may evict only whom it struck. An even one piles them up. `deadline` counts from the fault
itself. `events` says that a host gets each event once and in order, and `end` that it hears of the end from the coordinator that ended the run.

**Settling.** A short run can finish while a newcomer is still shut out. So 15% of the runs have no last step. They
end when every worker that no lasting fault has touched is in one layout, and it has stayed for 12 steps and 1.5
deadlines.

## The checks, and the proof that they can fail

[planted-bugs.md](planted-bugs.md) has the bugs that each check is shown to catch.

| check | says |
|---|---|
| `commit` | nothing is applied without a decision, or decided without every vote |
| `fencing` | a worker moves only to a later halt or course, or to its next turn |
| `saves` | after every change to the store, the newest save is whole, right and no older than any reported; so is what gets restored |
| `room` | a shard lands in a store of four saves at most, not counting what the silent, the lost and rivals have sent since it was tidied, unless tidying has failed |
| `replicas` | what a worker applies, loads or learns is the true state |
| `balance` | the tensors taken in a step are those that were made, unless something was corrupt |
| `memory` | no mate hands over more errands than it may, no letter for a pass is left untaken, and new quotas leave room for the buffers for repairs |
| `exact` | every step event, repeats too, has the true hash, loss, norm, count and examples |
| `history` | no step up to a reported save is missing from the store's history |
| `deadline` | the silent and the stuck are out within a deadline of the coordinator's true running time; so, later, are the deaf and the cut off |
| `unreported` | a stopped worker that drops out of the layout is evicted by some coordinator, however often the office changes hands |
| `healthy` | nobody is evicted or set aside for being slow, or for a fault of the coordinator, the store or etcd; nor evicted for an order that was not repeated |
| `liveness` | the run finishes, or its layout settles with everyone in it |
| `hand-over`, `failed` | hosts that only leave lose no step; a run fails only for a save that was damaged on purpose |
| `crash` | no code raises |

## What the checks excuse

A second reader went through each place where a fault had been taken out or a check narrowed.

| what had been given up | why | now |
|---|---|---|
| Flipped bits in a layer that has no hash yet | A lone holder cannot know | Too wide, since a replica can. A layer that has one is built wrong in some runs, and pupils' bits flip at any time |
| Flipped bits in runs with wrong updates | The flip may take away the only witness | Too wide. They flip again where every pool has three workers |
| `healthy` in any run with a fault of etcd | A failover needs etcd | Too wide. One case stays excused: etcd is away in a run whose coordinator dies or freezes. An etcd that is emptied during an election was too, until [failover](failover.md) |
| The planted bug "a lost order is not repeated" | Evicting the deaf lets such a run finish | It does so by evicting a healthy worker. `healthy` now sees that, and at once found a real bug |
| Hosts that look for a coordinator slowly, and a coordinator that wakes slowly | The real ones are quicker | Right: the models' waits are those of `host/liaison.py` and `coordinator/tenure.py` |

## The last runs

| commit | seeds | violations | results |
|---|---|---|---|
| 59f556c | 0 to 99,999 | none | `simulation-59f556c.txt` |
| 5688be7 | 0 to 99,999 | four of `crash`, one of `healthy` | `simulation-5688be7.txt` |
| 5688be7 | 6,000 of the four aimed scenarios, and 1,000 with a held-out set | none | the same |
| 46eacbf | 0 to 99,999, in 7 minutes on 32 cores | the same one of `healthy` | `simulation-46eacbf.txt` |
| 8cc9969 | 0 to 99,999 | one of `healthy`: in seed 78661 a coordinator stepped down while etcd was away. It now stays | `simulation-8cc9969.txt` |
| 024e0e2 | 0 to 99,999, and 3,000 with relays | none, and one of `healthy` (seed 6000002501) once [an excuse was taken out](changed-tests.md#three-easings-are-undone) | `simulation-024e0e2.txt`, `simulation-relays-024e0e2.txt` |
| 27e7ea0 | from 0, until we stopped it | five of `liveness` (4767, 8150, 13377, 17186, 26371): after an outage the last save never got its permits. [A review](saves.md) had just found the same, and 72b4adc mends it | |
| c324267 (its `src/`) | 0 to 99,999; 3,000 with relays; 900 of each of the six aimed scenarios, and with a held-out set | none | |
| e2b9664 | `make simulate`: 0 to 99,999, and 3,000 with relays | none | `simulation-e2b9664.txt`, `simulation-relays-e2b9664.txt` |
| cbd48c0 | `make simulate`: 0 to 99,999, and 3,000 each on relays, saves and failovers | one of the new `unreported` (seed 78035): the model lacked stamps, see below | `simulation-cbd48c0.txt` |
| d461590 | the same, until we stopped it | eight or more of `healthy`: the check's own, see below | |
| 8971ddc, whose `src/` is cbd48c0's | the same | none | |
| 8971ddc | 138,000 new ones | five, see below | |
| ffcd8bf, whose `src/` is 098c823's | `make simulate` | none | `simulation-ffcd8bf.txt`, and `simulation-relays.txt`, `-saves`, `-failovers` |
| **5ff0f6b** | the first fifth of each range of `make simulate`, for want of time: 23,900 runs | none | `simulation.txt` |

**The crashes were the model's** (seeds 52043, 61247, 68819 and 83958). Once a letter had been lost, its mail dropped all
further ones, even a worker's to itself. An errand in the last span takes such a letter without waiting for it.
`worker/mail.py` delivers those directly, and since 46eacbf so does the model. No check, limit or seed changed.

**The eviction was real** (seed 39753). etcd is emptied during an election, so two win, and the second's host
takes its worker along. 11 ms later etcd is cut off from every host. The first coordinator cannot ask it for a rival, takes the
closed connection for a death, and reports a healthy worker as evicted. With that one check off, the run finishes with the
right bits under the other coordinators. Without etcd this looked just like a crash. Since d947b82 a worker that moves
says farewell, and the seed passes.

That left the case in which the host's own winner has the lower generation. It resigns, and without etcd its host cannot find the other again.
We thought of a host that remembers its former coordinator, but to dial an old address would reset the silence by which it judges a vacancy.
It is simpler never to leave: a host that is in touch with a later coordinator ends its own winner. Left alive, that one reported a pause of its own.

**A healthy worker was reported at the run's end** (seed 6000002501), as it was just changing relays. The end used to report all who were quiet.
To report none would hide a worker that froze in the last seconds. So `finished` now waits until each is back or evicted.
The last save is whole by then. In that seed it costs 2.6 s, since another worker really was frozen.

**Seed 78035 failed the new `unreported` check** at cbd48c0, alone among 109,000. A frozen worker's last report came 2 s late, and it was still
in 5.7 s after the freeze. The real coordinator knows such a report by its stamp, but only the runs with relays had stamps. Now all have, with
no further message or draw. That seed is the same run until the stamp evicts the worker, 4.85 s after the freeze. The check is unchanged, and
a test shows that the seed fails again if the coordinator ignores stamps.

That change (d461590) then set off `healthy`, first in seed 19, and we stopped the series. In the seven that we read, a bad network went with a cut.
Only old messages reached the worker, so it took itself for in touch, and the check believed it. The evictions were right. The check now asks when
the newest of those messages was really sent. Over TCP, and so with relays, messages do not overtake each other, and it is as before.

**Seeds that had never been run found more.** With `make simulate` clean at 8971ddc, we ran 100,000 to 199,999, 3,000 of each other series, and 20,000 more on failovers.
Five of those 138,000 failed.

| seed | | |
|---|---|---|
| 2000001421 | **Real.** All of a save's writers were on the coordinator's host, which then lost the store for good. It waited for another host's write before it would step down, so saves stopped. | Mended in 6b5f3e1: it also steps down if no other host had a part. A review found that it still stays if a second host has lost the store too. To mend that, any untroubled worker elsewhere should count while a save is being sealed. [It now does](store-trouble.md). |
| 10000021989, 10000022022 | **Real, and not mended.** A worker died with its coordinator, and all that knew of it were frozen until a successor had assigned a layout from nothing. It got no `evicted`. Nobody waited for it. | docs/failures.md lists it. The check is unchanged, so these seeds still fail. |
| 10000015776 | The check's. The worker had been evicted, and a rival that woke then listed it. | A dead worker now stays reported. |
| 173836 | The check's. The worker that could not hear its peer was in no layout. | Only a member's or a pupil's complaint counts. |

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

- We thought that `deadline` covered every eviction. It watches one coordinator at a time, so it missed a quiet worker that a
  successor forgot. [The audit](second-audit.md) found that, and `unreported` now guards it.
- We took 100,000 clean seeds for proof that no more were to be found. They are the seeds that we have mended the code for.
- We expected bugs in the commit. There were none: they were in waiting, in restoring and in the store.
- A cut that is always mended hides a hang. The deaf worker showed only once some cuts were left for good, and then
  in 48 of 8,000 runs.
- Some early violations were the simulation's own. Hosts that looked for a coordinator only ten times a deadline
  made healthy workers late, and so did a coordinator that woke without renewing its lease at once.
- We expected bugs in the repair's arithmetic, and found none. They were in what a pupil or a quiet worker is not told.
- Offers of two generations almost never met by chance. It takes a worker that was gone round and wakes just as the
  coordinator is replaced, which is now a fault of its own.

## Left out

`--from-save`, workers of unlike memory, hosts' bulletins in runs without relays, workers' evidence, a write that lands long after it was
given up, a tied weight that is built wrong, the hops of an exchange, and more than two hangs or corruptions in a
run, for which the coordinator rightly blames the job.
