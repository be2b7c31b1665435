# Committing a step

## The problem

A step changes the state of every worker, and any worker, the coordinator or the network may fail in the middle of
it. A step must happen everywhere or nowhere, and nobody may wait for the dead. The rules are two pure state
machines, so that [the simulation](simulation.md) runs the very code that trains. The worker's is `worker/member.py`.
The coordinator's notices things in `coordinator/machine.py`, decides in `phases.py`, and leaves who goes where to
`placement.py`, `repair.py` and `school.py`.

## Reports are levels, not edges

A worker has one message, `Report`, and it holds the worker's whole state: the last order that it took, its answer,
the hashes of what it holds, its share of a save and its troubles. It is sent on every change and ten times a
deadline, with a serial number. The coordinator has one current order, and repeats it to anyone whose report lags.

So there are no acknowledgements and no queues to repair. A lost message is replaced by the next, and a late or
repeated one is dropped by its serial or its turn. A new coordinator needs no log: the reports tell it everything.

## Halt, assign, work

Orders are numbered by turn: a generation, and a number within it. A worker takes only a later `Halt`, or the very
next order of its own generation once it has answered the last. A newcomer also takes a later first `Learn`. Nothing
else can move a worker, which is all the fencing that there is.

| order | the worker | its answer |
|---|---|---|
| `Halt` | drops the step under way unless it was decided, and hashes its state | what it holds, the attempt that it is prepared for, the last decision that it applied, the steps that may not be in the history yet |
| `Assign` | takes its place in a layout; gets what it lacks from peers or from a save, and checks it by hash | done |
| `Work` | applies the last decision, copies its share of a save if told to, computes the next step, sums with its replicas, and hashes its state again | a vote |
| `Learn` | as a newcomer, builds its layers, or takes a step's state or update from its peers and checks it by hash | done |

When every worker has voted, the coordinator decides. The decision travels in the next `Work`, so a step costs one
round trip. A step is reported only once the replicas' hashes after the update agree. Any trouble starts the next
generation, and a pause is just a long halt.

## Rolling forward

A decision names the attempt that it is for, and a worker applies a gradient only on a decision for the very attempt
that summed it. If the coordinator dies in the middle of telling them, some workers have applied the step and the
rest are prepared for it. The next coordinator finds both in the answers to its `Halt`, and halts once more with
the decision in hand. Nothing is ever undone, so no worker keeps a second copy of its state. If nobody that is left
has applied the step, it is [repaired](repair.md) or computed again, and gives the same bits.

After a halt the run goes on from the latest step of which every part has a holder, unless a save is newer. If there
is no such step, it goes on from the newest save.

## Why rivals are harmless

The state after step N depends on nothing but N. Two coordinators that each have enough workers compute the same
steps, report the same numbers and seal the same states. They waste time, but cannot disagree. So no step waits for
etcd, and an emptied etcd costs an election. A worker follows the higher generation, and a coordinator that hears of
a higher one resigns.

In the store, shards carry their generation in their names, a manifest is created and never replaced, and each
coordinator writes a history file of its own. A seal looks for a newer save after it has written, because a rival's
clean-up may have taken its shards for orphans.

## What the simulation found

| what happened | why | the fix | kept as |
|---|---|---|---|
| A wrong state got a valid hash | A bit flipped between a worker's vote and the decision. The update hid it, and a lone holder has nobody to contradict it | Hash again before the update | a planted bug, and `test_corruption.py`, which found it at the same time |
| `saved` 6, and then `restored` 4 | The coordinator's own seal ended while its workers loaded the save before it | Halt again if a later save is known when loading ends | `test_findings.py` |
| Hosts only left politely, yet steps were lost | A new coordinator met a newcomer first, paused, and so stopped waiting. The first holder to come then made a pipeline, and the run went back to a save | Wait again on first learning of an earlier layout | `test_findings.py` |
| Healthy workers reported as evicted | A frozen coordinator woke just before its rival won, and took the workers' leaving for deaths | For a deadline after any freeze, ask etcd before believing a closed connection | the `healthy` check |
| The same, once in 100,000 runs | The rival froze too and its claim lapsed, so etcd showed none | Resign then also if our own claim had lapsed | `test_findings.py` |
| The run hung for ever | A worker's reports arrived, but no order reached it. It was neither silent nor stuck | Evict a worker that reports for 0.7 deadlines without taking its order | `test_findings.py`, and a planted bug |
| A healthy run failed with "the save is damaged" | A seal found the manifest there already, and a rival far ahead cleared it away before it could be read. Twice in the first 30,000 runs | If a newer save exists, that is no damage | `test_findings.py` |
| 1,000 workers would swamp a halted coordinator | While a halt waited for the store or for stragglers, each heartbeat went through all workers: 1 to 2 ms under the profiler, and 2,000 come in a second | Leave that to the tick | `test_findings.py` |
| The history lacked steps for good | All who had trained died, and the run went on from the pupils' state. Nobody had told them of the steps that were not in the store yet. Twice in the first 40,000 runs with pupils | `Learn` carries the news too | `test_findings.py` |
| A healthy job failed as "corrupt, again and again" | A step was repaired although its lost worker was known to be corrupt. The balance refused it, and that counted as one more corruption | No repair after a corruption | `test_findings.py` |
| Healthy workers were set aside | The coordinator had paused for a third of a second, and took that for their silence | Count quiet from the end of our own pause | `test_findings.py` |
| A worker back from a hiccup was evicted as deaf | It had missed an order before it was set aside, and from then on the order was not repeated | Setting it aside stops that clock | `test_findings.py` |
| A worker that heard nothing was taken back, evicted again, and cost a halt each time | Its reports were enough to bring it back | It must say that it hears us | `test_findings.py` |

The commit itself, the roll-forward, the fencing and the sums of a repair needed no fix.

## What remains

- A sum or an update that goes wrong is found only by a replica that lives to contradict it. A lone holder has none,
  and nor has one whose only replica dies or drops its state in that very step. The same goes for a layer between being
  built and being hashed. Two ways in which we had widened this gap were found by reading, and closed: a quiet worker is
  not set aside while it is the only witness of an unchecked update, and any dissent about a freshly built model has
  everyone build again, since copies of a tied weight that was built wrong could outvote the right one.
- A rival may finish a save after a coordinator has begun its search for the newest. The run then restores the one
  before it, which costs time and no bits. The summary counts these as "restored while a rival saved".
- A coordinator that was replaced and cannot reach etcd may still report the workers that left it as evicted.
- Bytes grow with the square of the workers. With 1,000 workers in two stages an `Assign` is 72 kB, or 200 kB when
  half of them are new, and each gets all of it, again with every report that lags. An answer to `Halt` holds the
  layout, 25 kB, and is repeated in each heartbeat of a halt. Choosing the givers for those 500 newcomers is
  quadratic too, and takes 36 ms.
