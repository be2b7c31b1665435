# Planted bugs: showing that each check can fail

A check that has never failed may be unable to fail. We could trust our checks because they pass, or test the checks themselves.
We do the latter: each bug below is planted alone, in the simulation or in a real run, and a test fails unless the named check catches it.
All eight of the most dangerous bugs are caught, and each bug in the simulation is caught within 3,000 seeds.

    pytest tests/observe/test_planted.py tests/checkpoint/test_durability.py tests/simulation -k "not promises"

## The eight that matter most

| bug | planted in | caught by |
|---|---|---|
| An update applied before the decision | the simulation: a quiesced worker applies the gradient that it has voted for | `commit` |
| An old generation accepted | the simulation: a worker obeys an earlier `Quiesce` | `fencing` |
| A manifest written before a shard | the simulation: a writer says that it is done before it writes | `saves` |
| A silent fall back to an older checkpoint | the simulation: the catalog passes over a damaged checkpoint | `saves` |
| A float sum | a real run of two workers: each sum is rounded to float32 after every addition | `verify --against` the reference: a step differs |
| A skipped example | a real run: one micro-batch of step 3 loses its first example | `verify`: the step's examples are not those of the data order |
| A snapshot without a copy | a real run: the checkpoint of step 2 reads its tensors after the next update | the coordinator: the shards' hashes are not the agreed ones, so it warns and writes no manifest |
| No fsync | the real directory store, over a model of a disk: once for files, once for folders | `test_durability.py`: a file gets its name before its bytes are synced; a file is lost after `put` has returned |

The one-process reference gets the same bug as the run, since the two share their arithmetic. So the comparison alone misses the
skipped example, and only `verify`'s own count of the examples catches it. A run with no bug passes the same checks.

The model of the disk watches the real system calls, and keeps a file's bytes or a folder's names as of its last fsync. That is
harsher than the disks of [the audit](audit.md). There, real losses of power also caught a missing fsync, but any
fsync keeps all names.

## The others, in the simulation

They are in `tests/simulation/planted.py`, and each must be caught within 3,000 seeds.
[simulation.md](simulation.md) says what each check means.

| check | bugs |
|---|---|
| `commit` | a step is decided without a lost worker's vote |
| `saves` | the shards of a checkpoint in progress are cleaned up; a lost coordinator's shards are deleted without claiming its attempt |
| `room` | uploads do not wait for room in the store; uploads to an abandoned checkpoint are not awaited |
| `replicas` | a micro-batch is skipped; a worker does not check its state for corruption; nor between vote and update; the hashes of tensors sent and received are not compared; a lost worker's micro-batches are not reassigned; an all-reduce overwrites the sums that are kept for a repair; deferred weight gradients are dropped at a quiesce; a learner's hash is not checked; an all-reduce does not wait for peer replicas |
| `exact` | replicas' hashes are not compared |
| `healthy` | a paused coordinator blames its workers; a lost command is not repeated |
| `deadline` | silent workers are never evicted; a worker that hears nothing is waited for; cuts between workers are ignored |
| `unreported` | a new coordinator forgets the suspected workers |
| `history` | a failover drops unrecorded steps |
| `liveness` | evicted workers never return; kept tensors are not sent again; learners never join; layouts never stop changing; an offloaded micro-batch's result is not passed on |
| `crash` | a repair mixes the work of two generations |
| `balance` | a step attempt that a repair keeps forgets its running total of hashes; a worker does not forget a micro-batch that it offloaded |
| `memory` | an offloaded micro-batch's outputs are sent again; a worker offloads without regard to its peer replica's memory; new quotas ignore the memory for repairs |

## What this does not show

- Up to commit `fae5830`, a bug in the trainer, the step attempt or the checkpoint writer was planted in the simulation's model of that file. That showed that the check would see the bug,
  and not that the real file was free of it. The simulation now runs the real files.
- When a repair mixes two generations, two workers claim the same passes, and the coordinator raises as it counts them, before any sum is computed.
  Since a new coordinator uses the latest layout, none of 3,000 seeds offers it such workers, where 12 did before. So that bug is planted
  together with the old choice of layout, and a scripted case in `test_findings.py` tests the guard alone.
  The all-reduce that overwrites kept sums is the bug that shows micro-batches counted twice.
- `hand-over` and `failed` have no planted bug. Each has found a real one.
