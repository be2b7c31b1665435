# Committing a step on every worker or on none

A step changes the state of every worker, and any worker, the coordinator or the network may fail in the middle of it. The step must happen everywhere or nowhere, and nobody may wait
for a dead worker. We use a two-phase commit that only rolls forward, so no worker needs an undo copy of its state. Workers always report their whole protocol state, so there is no log and no acknowledgement.
A step costs one round trip to the coordinator, and a new coordinator needs only the workers' reports. The simulation found the bugs listed below, none of them in the commit itself.

## Where the code is

The rules are two pure state machines, so that [the simulation](simulation.md) runs the same code that trains. The worker's is `worker/protocol.py`.
The coordinator's receives its inputs in `coordinator/coordinator.py` and decides in `commit.py`. Which worker goes where is left to
`recovery.py`, `repair.py`, `admission.py` and `catch_up.py`.

## A report holds the worker's whole state

A worker sends one kind of message, `Report`, and it holds the worker's whole protocol state: the last command that it took, its answer,
its state hashes, its share of a checkpoint and its problems. It is sent on every change and ten times a
deadline, with a serial number. The coordinator has one current command, and repeats it to any worker whose report lags.

So there are no acknowledgements and no queues to repair. A lost message is replaced by the next, and a late or
repeated one is dropped by its serial number or sequence number. A new coordinator needs no log, because the reports tell it everything.

## Quiesce, assign, work

Each command has a sequence number: a generation, and a number within that generation. A worker accepts only a later `Quiesce`, or the very
next command of its own generation once it has answered the last. A newcomer also accepts a later first `Learn`. No
other message can change a worker's state, and that is the only fencing that the protocol needs.

| command | what the worker does | its answer |
|---|---|---|
| `Quiesce` | drops the step under way unless it was decided, and hashes its state | its state hashes, the attempt that it is prepared for, the last decision that it applied, the steps that may not be in the history yet |
| `Assign` | takes its place in a layout; gets the layer states that it lacks from peers or from a checkpoint, and checks them by hash | done |
| `Work` | applies the last decision, copies its share of a checkpoint if told to, computes the next step, all-reduces with its replicas, and hashes its state again | a vote |
| `Learn` | as a newcomer, builds its layers, or takes a step's state or update from its peers and checks it by hash | done |

When every worker has voted, the coordinator decides. The decision travels in the next `Work`, so a step costs one
round trip. A step is reported only once the replicas' hashes after the update agree. Any fault starts the next
generation, and a pause is just a long quiesce.

## Rolling forward

A decision names the attempt at the step that it is for, and a worker applies a gradient only on a decision for the very attempt
that summed it. If the coordinator dies while it is sending a decision, some workers have applied the step and the
rest are prepared for it. The next coordinator sees both in the answers to its `Quiesce`, and quiesces once more, this time with
the decision attached. Nothing is ever undone, so no worker keeps a second copy of its state. If no surviving worker
has applied the step, the step is [repaired](repair.md) or computed again, and gives the same bits.

After a quiesce the run continues from the latest step for which every layer state is on some live worker, unless a checkpoint is newer. If there
is no such step, it continues from the newest checkpoint.

## Why two coordinators at once are harmless

The state after step N depends on nothing but N. Two rival coordinators that each have enough workers compute the same
steps, report the same numbers and commit the same checkpoints. They waste time, but cannot disagree. So no step waits for
etcd, and an etcd that loses its data costs only an election. A worker follows the higher generation, and a coordinator that hears of
a higher one resigns.

In the store, shards carry their generation in their names, a manifest is created and never replaced, and each
coordinator writes a history file of its own. After committing a checkpoint, a coordinator looks for a newer one, because a rival's
clean-up may have deleted its shards as orphans.

## What the simulation found

| what happened | why | the fix | regression test |
|---|---|---|---|
| A wrong state got a valid hash | A bit flipped between a worker's vote and the decision. The update hid the flip, and a layer's only holder has no replica to contradict it | Hash again before the update | a planted bug, and `test_corruption.py`, which found it at the same time |
| `saved` 6, and then `restored` 4 | The coordinator's own commit of a checkpoint ended while its workers were loading the previous one | Quiesce again if a later checkpoint is known when loading ends | `test_findings.py` |
| Hosts only shut down cleanly, yet steps were lost | A new coordinator heard from a newcomer first, paused, and so stopped waiting for the old workers. The first worker with state to arrive then completed a pipeline, and the run went back to a checkpoint | Wait again on first learning of an earlier layout | `test_findings.py` |
| Healthy workers were reported as evicted | A frozen coordinator woke just before its rival won, and mistook the workers' leaving for deaths | For a deadline after any freeze, ask etcd before treating a closed connection as a death | the `healthy` check |
| The same, once in 100,000 runs | The rival froze too and its claim in etcd lapsed, so etcd showed no coordinator | The woken coordinator also resigns if its own claim had lapsed | `test_findings.py` |
| The run hung for ever | A worker's reports arrived, but no command reached it. It was neither silent nor stuck | Evict a worker that reports for 0.7 deadlines without accepting its command | `test_findings.py`, and a planted bug |
| A healthy run failed with "the checkpoint is damaged" | A commit found the manifest already there, and a rival far ahead deleted it before it could be read. Twice in the first 30,000 runs | If a newer checkpoint exists, a missing manifest is not damage | `test_findings.py` |
| 1,000 workers would swamp a quiescing coordinator | While a quiesce waited for the store or for stragglers, each heartbeat caused a scan of all workers: 1 to 2 ms under the profiler, and 2,000 heartbeats come in a second | Scan only on the timer's tick | `test_findings.py` |
| The history permanently lacked steps | All workers that had trained died, and the run continued from the learners' state. Nobody had told the learners of the steps that were not in the store yet. Twice in the first 40,000 runs with learners | `Learn` carries those steps too | `test_findings.py` |
| A healthy job failed as "corrupt, again and again" | A step was repaired although its lost worker was known to be corrupt. The repair's hash check refused the step, and that counted as one more corruption | No repair after a corruption | `test_findings.py` |
| Healthy workers were suspected | The coordinator had itself been paused for a third of a second, and counted that time as their silence | Count silence from the end of the coordinator's own pause | `test_findings.py` |
| A worker back from a brief stall was evicted for not accepting commands | It had missed a command before it was suspected, and from then on the command was not repeated | Suspecting a worker stops that timer | `test_findings.py` |
| A worker that could not receive was readmitted, evicted again, and cost a quiesce each time | Its reports were enough to readmit it | It must report that it hears the coordinator | `test_findings.py` |

The commit itself, the roll-forward, the fencing and the sums of a repair needed no fix.

## What remains

- A wrong sum or update is found only by a replica that lives to contradict it. A layer's only holder has no such replica,
  and nor has a worker whose only replica dies or drops its state in that very step. The same goes for a layer between being
  built and being hashed. By reading the code we found two ways in which we had widened this gap, and closed both. A silent worker is
  not suspected while it is the only witness of an unchecked update. And any disagreement about a freshly built model makes
  every worker build again, since copies of a tied weight that was built wrong could outvote the right one.
- A rival may finish a checkpoint after a coordinator has begun its search for the newest. The run then restores the one
  before it, which costs time and no bits. The simulation's summary counts these as "restored while a rival saved".
- A coordinator that was replaced and cannot reach etcd may still report the workers that left it as evicted.
- The bytes sent grow with the square of the number of workers. With 1,000 workers in two stages an `Assign` is 72 kB, or 200 kB when
  half of them are new, and each worker gets all of it, again with every report that lags. An answer to `Quiesce` holds the
  layout, 25 kB, and is repeated in each heartbeat during a quiesce. Choosing which peers send state to those 500 newcomers is
  quadratic too, and takes 36 ms.
